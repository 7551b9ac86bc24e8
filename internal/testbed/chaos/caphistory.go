package chaos

import (
	"context"
	"fmt"
	"maps"
	"net/http"

	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
)

// exportCapHistory reads the record of every depot, once the faults have ended.
func (r *run) exportCapHistory(ctx context.Context) error {
	r.capHistory = map[string]verify.CapHistory{}
	for _, depot := range r.config.Workload.Fleet.Depots {
		var exported verify.CapHistory
		if err := r.cluster.Request(ctx, http.MethodGet, r.cluster.APIURL+"/v1/depots/"+depot.ID+"/history", nil, &exported); err != nil {
			return fmt.Errorf("export the cap history of depot %s: %w", depot.ID, err)
		}
		r.capHistory[depot.ID] = exported
	}
	return nil
}

// addCapAccount turns the verifier's comparisons with the exported record into expectations.
func (l *expectationLog) addCapAccount(account *verify.CapAccount) {
	maps.Copy(l.counts, account.Checks)
	l.failures = append(l.failures, account.Disagreements...)
}
