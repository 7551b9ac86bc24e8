package offline

import (
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// idleCountPerArrival is the number of idle chargers for which a circuit keeps room for one arrival.
	idleCountPerArrival = 50
	// raiseReservePercent of that room must be free for a share to rise, or a small change would withdraw it again.
	raiseReservePercent = 125
)

// FitStandby sets standby to as much of each idle charger's share as fits room, which is what the present
// caps leave beside all other targets. The result is never above the charger's share or MaxAmps.
func (d *Divider) FitStandby(room layout.Counters, shares, standby []unit.Amps) {
	clear(standby)
	d.subtractArrivals(room, 100)
	copy(d.free, d.standbyFree)
	for index := range d.Members {
		if m := &d.Members[index]; m.Role == Idle {
			standby[index] = m.roundToMinimum(min(shares[index], m.MaxAmps))
			d.free.Add(&d.layout.Chargers[index], -max(standby[index]-m.BaseAmps, 0))
		}
	}
	if !layout.ContainsIndex(len(standby), func(index int) bool {
		return standby[index] > d.Members[index].BaseAmps && d.getLowest(d.free, index) < 0
	}) {
		return
	}
	copy(d.upperAmps, standby)
	clear(standby)
	d.fillStandby(nil, d.standbyFree, shares, standby)
}

// subtractArrivals sets d.standbyFree to room, less percent of what vehicles that arrive at once may take.
// They then get their current without waiting for the withdrawal of any standby current.
func (d *Divider) subtractArrivals(room layout.Counters, percent unit.Amps) {
	idleCounts, highestAmps := d.free, d.standbyFree
	clear(idleCounts)
	clear(highestAmps)
	for index := range d.layout.Chargers {
		if config := &d.layout.Chargers[index]; d.Members[index].IsVacant {
			for _, counter := range config.Counters {
				idleCounts[counter]++
				highestAmps[counter] = max(highestAmps[counter], config.MaxAmps)
			}
		}
	}
	for counter, idleCount := range idleCounts {
		// A circuit's only idle charger competes with no other for that room.
		arrivalCount := min((idleCount+idleCountPerArrival-1)/idleCountPerArrival, max(idleCount-1, 0))
		d.standbyFree[counter] = room[counter] - arrivalCount*highestAmps[counter]*percent/100
	}
}
