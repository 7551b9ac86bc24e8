package api

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func (s *server) registerRecoveryOperations(r *router) {
	register(r, operation{
		id: "confirm-recovery", route: "POST /v1/cluster/confirm",
		summary: "Attest that topology, safety rules and tokens are current after a restore or override", access: accessAdmin,
	}, s.confirmRecovery)
}

func (s *server) confirmRecovery(ctx context.Context, caller *wire.Token, input *struct{ WriteParameters }) (*output[client.WriteResult], error) {
	if !input.DryRun {
		s.waitForLostEpochs(ctx)
	}
	response, err := s.applyWrite(ctx, caller, input.WriteParameters, &wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
	if err == nil && !input.DryRun {
		// The caller's next request must not see the restore in a stale directory.
		s.directory.waitUntil(ctx, func(d *directory) bool { return d.entries.GetRecovery() == nil })
	}
	return response, err
}

// waitForLostEpochs precedes a confirmation, after which the store drops the former owners' reports.
func (s *server) waitForLostEpochs(ctx context.Context) {
	endDecoding(ctx) // A safety batch may need that slot meanwhile.
	isComplete := func(d *directory) bool { return !d.awaitsLostEpochs() }
	for ctx.Err() == nil && !isComplete(s.directory.getLatest()) {
		s.directory.waitUntil(ctx, isComplete)
	}
}

// delayDrain precedes a write that can start a drain, which could otherwise end by a trust that a report
// withdraws. With the returned context, the wait counts toward leaderlessTimeout.
func (s *server) delayDrain(parent context.Context, parameters WriteParameters) (ctx context.Context, stop func()) {
	if parameters.DryRun || !s.directory.getLatest().awaitsLostEpochs() {
		return parent, func() {}
	}
	ctx, stop = s.cancelWithoutLeader(parent)
	s.waitForLostEpochs(ctx)
	return ctx, stop
}

// addRecovery reports an unconfirmed restore, which may be nil, as a problem of the cluster.
func addRecovery(status *client.ClusterStatus, recovery *wire.Recovery) {
	if recovery == nil {
		return
	}
	status.Recovery = &client.Recovery{
		UnreportedDepots: recovery.UnreportedDepotIds,
		TokenID:          recovery.TokenId, RecoveredRevision: recovery.RecoveredRevision, RecoveredTime: time.UnixMicro(recovery.RecoveredUnixMicros).UTC(),
	}
	status.Problems = append(status.Problems, fmt.Sprintf(
		"The store was restored to its state of %s. No limit rises until 'ampgrant cluster confirm' is run with token %s.",
		status.Recovery.RecoveredTime.Format(time.RFC3339), recovery.TokenId))
}

// markRestored gives a depot the condition of an unconfirmed restore, unless it has a more severe one.
func (d *directory) markRestored(header *client.DepotHeader) {
	isMoreSevere := slices.Index(conditionsBySeverity, header.Condition) < slices.Index(conditionsBySeverity, client.ConditionRestored)
	if d.entries.GetRecovery() != nil && !isMoreSevere {
		header.Condition = client.ConditionRestored
	}
}

// awaitsLostEpochs reports whether an owner from before a restore may yet report a load that the backup lacks.
// That load can be in any depot, because a repeated edit may have moved its charger.
func (d *directory) awaitsLostEpochs() bool {
	return len(d.entries.GetRecovery().GetUnreportedDepotIds()) > 0 && time.Now().Before(d.lostEpochDeadline)
}
