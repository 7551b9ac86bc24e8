package totals

import (
	"cmp"
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/division"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// A share between two vehicles' minimums starts only the first, and its rest may be what another depot's vehicle lacks (P8).

// findAdmission returns the claim's SumAdmittedAmps, or nil unless its minimums alone explain its StageMinimum. Floors do not, for example.
func (d *depotEstimate) findAdmission(claim *division.Claim, demand *wire.DepotDemand) func(shareAmps int32) int32 {
	fixedAmps, neededAmps := claim.StageAmps[division.StageFixed], claim.StageAmps[division.StageMinimum]
	if startAmps := demand.LowestStartAmps; startAmps == demand.HighestStartAmps {
		if startAmps <= 0 || claim.FloorAmps > 0 || (neededAmps-fixedAmps)%startAmps != 0 {
			return nil
		}
		return func(shareAmps int32) int32 { return shareAmps - max(shareAmps-fixedAmps, 0)%startAmps }
	}
	order := demand.AdmissionOrder
	if d.demand == nil {
		order = d.estimateAdmissionOrder(fixedAmps)
	}
	// The length bounds the work that a site can cause (D12).
	if order == nil || len(order.Vehicles) > len(d.Records) || order.SumAdmittedAmps(math.MaxInt32) != neededAmps {
		return nil
	}
	return order.SumAdmittedAmps
}

// estimateAdmissionOrder reads the records of a depot that has not reported. Only its owner knows the priorities.
func (d *depotEstimate) estimateAdmissionOrder(fixedAmps int32) *wire.AdmissionOrder {
	var indexes []int
	for index := range d.Records {
		if r := &d.Records[index]; r.IsResponsive && getLowestAmps(r, d.Loads.Slots[index]) > 0 {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int {
		return cmp.Compare(d.Records[a].SessionEnergyWh/charger.EnergyStepWh, d.Records[b].SessionEnergyWh/charger.EnergyStepWh)
	})
	order := &wire.AdmissionOrder{FixedAmps: []int32{fixedAmps, fixedAmps, fixedAmps}}
	for _, index := range indexes {
		order.AddVehicle(getLowestAmps(&d.Records[index], d.Loads.Slots[index]), d.Loads.Slots[index].GetPhaseMask())
	}
	return order
}
