package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
)

// scheduleCapDuringOutage makes a cap start exceeded, which the history must show. It may fail the owner meanwhile.
func (i *injection) scheduleCapDuringOutage(ctx context.Context) error {
	const leadTime, exceededTime = 2 * time.Second, 6 * time.Second
	depot := drawElement(i.getBusyDepots(), i.random)
	var ids []string
	i.record.faultyChargers = make(map[string]bool)
	for _, charger := range depot.Chargers {
		ids, i.record.faultyChargers[charger.ID] = append(ids, charger.ID), true
	}
	repair, err := i.patchChargers(ctx, ids, func() sim.ChargerPatch { return sim.ChargerPatch{UplinkLoss: new(1.0), DownlinkLoss: new(1.0)} })
	if err != nil {
		return err
	}
	err = errors.Join(i.putCap(ctx, depot, new(time.Now().Add(leadTime))), wait.Sleep(ctx, leadTime+exceededTime/2))
	if err == nil && i.drawBool() {
		err = i.forceTakeover(ctx)
	}
	if err != nil {
		return err
	}
	return undoAfter(ctx, exceededTime/2, func() error { return errors.Join(repair(), i.deleteCap(ctx)) })
}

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
