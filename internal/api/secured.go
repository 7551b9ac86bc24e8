package api

import (
	"cmp"
	"context"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// checkSecured adds to the status whether the rule's next start is secured in the
// depots where that is ahead. A depot whose owner does not answer is not secured.
func (t *enforcementTracker) checkSecured(ctx context.Context, d *directory, rule *wire.Rule, read *wire.ReadResult) {
	depotIDs := read.ScheduledDepotIds
	if len(depotIDs) == 0 {
		return
	}
	reports := fetchEnforcement(ctx, d, rule, depotIDs)
	applyPendingBudgets(reports, listPendingBudgets(read.Total, true))
	for _, id := range depotIDs {
		t.addBaseLoadExcess(reports[id])
		// The rule may have started since the store was read.
		if report := reports[id]; !report.GetSecured() && !report.GetEnforced() {
			t.status.UnsecuredDepots = append(t.status.UnsecuredDepots, client.UnsecuredDepot{ID: id, UnconfirmedChargers: report.GetUnconfirmedChargerIds()})
		} else if len(report.UntrustedChargerIds) > 0 {
			t.status.UnsecuredDepots = append(t.status.UnsecuredDepots, client.UnsecuredDepot{ID: id, UnconfirmedChargers: report.UntrustedChargerIds})
		}
	}
	slices.SortFunc(t.status.UnsecuredDepots, func(a, b client.UnsecuredDepot) int {
		return cmp.Or(cmp.Compare(len(b.UnconfirmedChargers), len(a.UnconfirmedChargers)), cmp.Compare(a.ID, b.ID))
	})
	t.status.Secured = new(len(t.status.UnsecuredDepots) == 0)
}
