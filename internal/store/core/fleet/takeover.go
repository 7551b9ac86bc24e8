package fleet

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// IsTakenOver reports whether the depot belongs to the central controllers although its delegation is open.
func (d *Depot) IsTakenOver() bool {
	return d.Delegation.GetTakeover() != nil
}

// IsReservedForSite reports whether only the site of the depot's delegation may own it.
func (d *Depot) IsReservedForSite() bool {
	return d.Delegation != nil && !d.IsTakenOver()
}

// GainsByTakeover reports whether most native chargers that last answered the site are stray, and whether
// the ceilings of all others leave them at least their fallbacks of the depot's offline limit (D1).
func (d *Depot) GainsByTakeover(isStray func(chargerID string) bool) bool {
	var strayCount, nativeCount, delegatedCount int
	var sums [topology.PhaseCount]int32
	for index, slot := range d.DecodeLayout().Slots {
		record := &d.Records[index]
		if !record.IsDelegated {
			continue
		}
		delegatedCount++
		amps, isNative := max(record.LimitCeilingAmps, slot.Charger.HardwareMaxAmps), slot.Charger.Ocpp == nil
		if isNative && isStray(slot.Charger.Id) {
			amps, strayCount, nativeCount = record.FallbackCeilingAmps, strayCount+1, nativeCount+1
		} else if isNative && record.IsResponsive {
			nativeCount++
		}
		for phase := range sums {
			sums[phase] += amps * int32(slot.Charger.PhaseMask>>phase&1)
		}
	}
	return 2*strayCount > nativeCount && (strayCount == delegatedCount || slices.Max(sums[:]) <= d.GetOfflineAmps())
}
