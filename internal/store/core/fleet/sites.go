package fleet

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// GetOfflineAmps returns the root circuit's offline limit, or else its rating, or 0 for a depot that was removed.
func (d *Depot) GetOfflineAmps() int32 {
	config := d.DecodeLayout().Config
	for _, circuit := range config.GetCircuits() {
		if circuit.Parent != "" {
			continue
		}
		if amps := topology.GetOfflineLimit(circuit.RatingAmps, circuit.OfflineAmps, config.OfflinePercent); amps != nil {
			return *amps
		}
		return circuit.RatingAmps
	}
	return 0
}

// A site node stands in a depot, where its key can be stolen. So its writes are checked like a client's (D12).

// isValidSiteWrite is false for a write with values that no reconciler produces.
func (d *Depot) isValidSiteWrite(write *wire.DepotWrite) bool {
	circuitCount := d.LastSummary.circuitIDs.GetLength()
	isValidSums := func(sums []int32) bool {
		return len(sums) == 0 || (len(sums) == circuitCount || len(sums) == topology.PhaseCount*circuitCount) && slices.Min(sums) >= 0
	}
	return isValidSums(write.SumCeilings) && isValidSums(write.StepFreeSumCeilings) && !slices.ContainsFunc(write.Records, func(r *wire.ChargerRecord) bool {
		currents := []int32{r.TargetAmps, r.LimitCeilingAmps, r.FallbackCeilingAmps, r.UsageAmps, r.SuspectedAmps}
		return slices.Min(currents) < 0 || slices.Max(currents) > topology.MaxCircuitAmps+1 || min(r.DemandMinAmps, r.DemandMaxAmps) < 0 ||
			(&chargerpb.OcppDeviceState{}).UnmarshalVT(r.OcppDeviceState) != nil
	})
}

// IsSite accepts nil.
func (c *Controller) IsSite() bool {
	return c != nil && c.Site != nil
}

// AllowsSite reports whether the depot may be delegated to a site node.
func (d *Depot) AllowsSite() bool {
	return d.LastSummary != nil && d.LastSummary.hasSite
}

// BuildClosureUpdate tells a site that does not own the depot whether a delegation awaits its closure.
func (d *Depot) BuildClosureUpdate() *wire.DepotUpdate {
	update := d.NewUpdate()
	update.Revoked, update.OpenDelegation = true, d.Delegation
	// The end of a site's own epoch starts a later one.
	update.IsDelegationAssumed = d.Owner == nil && d.Delegation != nil && d.Delegation.Epoch == d.Epoch
	return update
}

// EndDelegatedRecords replaces what the site may have changed without the store by the worst case.
func (d *Depot) EndDelegatedRecords(doubtEpoch uint64) {
	records := d.GetWritableRecords()
	for index, slot := range d.DecodeLayout().Slots {
		r := &records[index]
		if !r.IsDelegated {
			continue
		}
		r.IsDelegated, r.hasUnknownSteps, r.IsEstimate, d.AreSumCeilingsOutdated = false, true, true, true
		if slot.Charger.Ocpp != nil {
			deviceState := facts.MustDecode(d.GetBinding(index).OCPPDeviceState, &chargerpb.OcppDeviceState{})
			deviceState.MayLackGuard, deviceState.Handover = true, cmp.Or(deviceState.Handover, &chargerpb.OcppHandover{})
			// A failed write may have deleted either of its profiles (O6).
			deviceState.Handover.IsGuardUnconfirmed, deviceState.Handover.MayLackLease = true, true
			deviceState.Handover.ProfileDoubtEpoch = max(deviceState.Handover.ProfileDoubtEpoch, doubtEpoch)
			d.WriteBinding(&wire.ChargerRecord{Index: uint32(index), OcppDeviceState: facts.AppendMessage(nil, deviceState)})
		}
	}
}

// VoidExpiry is for the foreign copy of a delegated record. A site that has not heard of the drain goes on renewing the lease (D11).
func (r *Record) VoidExpiry() {
	r.IsDelegated, r.FallbackCeilingAmps = false, max(r.FallbackCeilingAmps, r.LimitCeilingAmps)
}
