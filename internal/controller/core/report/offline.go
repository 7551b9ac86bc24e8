package report

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// OfflineSupply is what a charger has in force. DemandAmps is 0 without a vehicle.
type OfflineSupply struct {
	DemandAmps, LimitAmps, FallbackAmps unit.Amps
}

// ReportOffline returns what a circuit draws without leases, or nil unless it has an offline limit or is the root above one.
// keptAmps is nil unless a site would go on granting, and then has those limits.
func (v *View) ReportOffline(circuit int, keptAmps []unit.Amps, getSupply func(charger int) OfflineSupply) *wire.OfflineReport {
	if v.Layout.OfflineLimits == nil {
		return nil
	}
	result := &wire.OfflineReport{}
	if amps := v.Layout.GetHighestPhase(v.Layout.OfflineLimits, circuit); amps != layout.NoOfflineLimit {
		result.LimitAmps = new(int32(amps))
	} else if circuit != v.Layout.Root {
		return nil
	}
	var maxSums, keptSums, presentSums [topology.PhaseCount]int32
	baseLoad := v.Layout.GetPhases(v.Policy.WorstBaseLoad, circuit)
	for phase := range maxSums {
		maxSums[phase] = int32(baseLoad[phase%len(baseLoad)])
	}
	for _, index := range v.Layout.Circuits[circuit].Chargers {
		account, supply := v.Ledger.GetAccount(index), getSupply(index)
		if supply.DemandAmps == 0 && supply.FallbackAmps > 0 {
			result.StandbyCount++
		}
		kept := supply.FallbackAmps
		if keptAmps != nil {
			kept = min(keptAmps[index], supply.LimitAmps)
		}
		for _, phase := range topology.PhaseMask(v.Layout.Chargers[index].PhaseMask).List() {
			maxSums[phase-1] += int32(min(account.GetOfflineExposure(), account.GetSteppedExposure()))
			keptSums[phase-1] += int32(min(kept, supply.DemandAmps))
			presentSums[phase-1] += int32(min(supply.LimitAmps, supply.DemandAmps))
		}
	}
	result.MaxAmps, result.KeptAmps, result.PresentAmps = slices.Max(maxSums[:]), slices.Max(keptSums[:]), slices.Max(presentSums[:])
	if keptAmps != nil {
		result.MaxAmps = max(result.MaxAmps, result.GetLimitAmps())
	}
	return result
}

func (s *Snapshot) getOfflineSupply(index int) OfflineSupply {
	c := &s.Chargers[index]
	return OfflineSupply{c.Demand.MaxAmps, c.LimitAmps, c.FallbackAmps}
}
