package roster

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/connectors"
)

// The plan gives a station's vehicles equal parts of its limit. This file compares that with the power of each connector.

// getConnectorWatts returns the power of a plugged stay under the limit in force, or 0 if that is unknown.
func (d *depot) getConnectorWatts(s *stay) int64 {
	c := &d.Chargers[s.charger]
	index := slices.IndexFunc(c.Connectors, func(report connectors.Report) bool { return uint32(report.Id) == s.connectorID })
	if index < 0 || !d.isSettled(s.charger) || c.getPresentWatts() == 0 {
		return 0
	}
	return int64(max(c.Connectors[index].GetPowerWatts(), 0))
}

// lacksStationShare reports whether a vehicle that shares a station draws less than its part, and too little for its need.
func (d *depot) lacksStationShare(s *stay, g *group) bool {
	if len(g.stays) < 2 {
		return false
	}
	watts := d.getConnectorWatts(s)
	shareWatts := int64(d.Chargers[s.charger].LimitAmps) * chargeplan.GetWattsPerAmp(d.Layout, s.charger) / max(g.divisor, int64(len(g.stays)))
	return watts > 0 && 100*watts < (100-powerTolerancePercent)*shareWatts && !s.fitsPower(watts, d.Now)
}

// addStationForecast follows lacksStationShare. The vehicle may get more once it is alone, or under a higher limit.
func (d *depot) addStationForecast(v *wire.VehicleReadiness, s *stay, g *group) {
	watts := d.getConnectorWatts(s)
	if highestWatts := watts * int64(len(g.stays)) * int64(d.Layout.Chargers[s.charger].MaxAmps) / int64(d.Chargers[s.charger].LimitAmps); s.fitsPower(highestWatts, d.Now) {
		setUnknown(v, "it draws less than its part of its station's limit, and has its need only if that changes")
		return
	}
	setShort(v, s.getRemainingWh()-int64(float64(watts)*s.leavesAt.Sub(d.Now).Hours()), string(chargeplan.ShortfallTime))
	v.FinishUnixMicros = 0
}
