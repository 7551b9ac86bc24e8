package reconciler

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/report"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// recordReachability precedes the review of a charger's record in a depot with an offline limit.
func (r *Reconciler) recordReachability(index int) {
	progress := r.chargers[index].progress
	state := progress.Authority.GetOfflineState()
	switch {
	case progress.GetState() != delivery.Silent:
		state.UnreachableSince = 0
	case state.UnreachableSince == 0 && r.clock.IsKnown():
		state.UnreachableSince = r.clock.GetStoreTime(progress.GetHeardTime())
	}
	progress.Authority.SetOfflineState(state)
}

// summarizeOffline returns nil for a depot without an offline limit.
func (r *Reconciler) summarizeOffline(now unit.Instant) *wire.OfflineReport {
	if r.layout.OfflineLimits == nil {
		return nil
	}
	summary := r.getDepot().ReportOffline(r.layout.Root, r.listKeptAmps(), func(index int) report.OfflineSupply {
		limitAmps, _ := r.describeSteps(now, index)
		return report.OfflineSupply{DemandAmps: r.chargers[index].progress.Demand.MaxAmps, LimitAmps: limitAmps, FallbackAmps: r.getFallbackInForce(index)}
	})
	summary.SinceUnixMicros = int64(r.findOutageStart(now))
	return summary
}

// findOutageStart returns since when no charger has answered or the store has confirmed nothing, whichever is earlier, or 0.
func (r *Reconciler) findOutageStart(now unit.Instant) (since unit.StoreTime) {
	for index := range r.chargers {
		progress := r.chargers[index].progress
		if !progress.Authority.IsBound() || r.layout.Chargers[index].IsForeign {
			continue
		}
		chargerSince := progress.Authority.GetOfflineState().UnreachableSince
		if chargerSince == 0 || progress.IsConnected && !progress.IsUnreachable(now) {
			since = 0
			break
		}
		since = max(since, chargerSince)
	}
	if confirmedAt := r.clock.GetStoreConfirmedAt(); r.clock.IsKnown() && now.Sub(confirmedAt) > maxConfirmationAge {
		if storeSince := r.clock.GetNominalStoreTime(confirmedAt); since == 0 || storeSince < since {
			return storeSince
		}
	}
	return since
}
