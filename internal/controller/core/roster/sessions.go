package roster

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// group is the stays of one session of the plan. The connectors of a station share one limit, and so are one session.
type group struct {
	stays []*stay
	// These are set for several stays. At watts, the station delivers totalWh by deadline.
	watts, totalWh int64
	// divisor is that of getDivisor.
	divisor  int64
	deadline unit.StoreTime
}

// listSessions returns a session for each charger that demands current, and then the expected ones. It sets d.groups.
func (d *depot) listSessions() (sessions []chargeplan.Session) {
	for remaining := d.stays; len(remaining) > 0 && remaining[0].isPlugged; {
		count := 1
		for count < len(remaining) && remaining[count].isPlugged && remaining[count].charger == remaining[0].charger {
			count++
		}
		g := group{stays: slices.DeleteFunc(slices.Clone(remaining[:count]), func(s *stay) bool { return !s.isDemanding })}
		if remaining = remaining[count:]; len(g.stays) > 0 {
			sessions = append(sessions, d.buildPluggedSession(&g))
			d.groups = append(d.groups, g)
		}
	}
	return append(sessions, d.listExpectedSessions()...)
}

func (s *stay) buildSession() chargeplan.Session {
	return chargeplan.Session{
		ID: s.id, Charger: s.charger, Departure: s.leavesAt, NeededWh: s.declaredWh, DeliveredWh: s.deliveredWh, IsSatisfied: s.isSatisfied(), HasStopped: s.hasStopped,
		BatteryWh: s.batteryWh, TargetPercent: int(s.targetPercent), ChargePercent: int(s.getChargePercent()), MaxAmps: s.maxAmps,
	}
}

func (d *depot) buildPluggedSession(g *group) chargeplan.Session {
	first := g.stays[0]
	c, config, session := &d.Chargers[first.charger], &d.Layout.Chargers[first.charger], first.buildSession()
	if len(g.stays) > 1 {
		g.watts, g.divisor = max(int64(min(c.Demand.MaxAmps, config.MaxAmps))*chargeplan.GetWattsPerAmp(d.Layout, first.charger), 1), d.getDivisor(first.charger)
		session = g.mergeStays(d.Now)
	} else if session.ShareCount = max(d.getDivisor(first.charger), 1+first.sharerCount); first.hasStopped && !session.IsSatisfied && (!first.isRetryDue || first.getFullness() == full) {
		session.Departure = 0 // It may be full or may go on at any time. Either way, its equal share is right.
	}
	session.MinAmps, session.MaxAmps = c.Demand.MinAmps, min(c.Demand.MaxAmps, cmp.Or(session.MaxAmps, unit.Unlimited))
	session.LimitAmps, session.CannotResume, session.ProvenWatts = c.LimitAmps, c.Demand.IsUnresumable, d.getProvenWatts(first)
	session.MustNotWait = slices.ContainsFunc(g.stays, func(s *stay) bool { return s.isAwaited })
	if session.IsUncontrolled = c.IsUncontrolled; c.IsUnreachable {
		session.ExpiringAmps = max(c.LimitAmps-c.AssuredAmps, 0)
	}
	if !first.hasStopped {
		if d.addMeasurement(&session, len(g.stays)); session.MeasuredMilliamps > 0 && len(g.stays) == 1 {
			d.recordModel(first, session.WattsPerAmp)
		}
	}
	return session
}

// getRemainingWh returns what the vehicle may still draw. One without a known need may draw any amount.
func (s *stay) getRemainingWh() int64 {
	switch neededWh := s.getNeededWh(); {
	case s.hasStopped:
		return 0
	case neededWh == 0:
		return maxEnergyWh
	default:
		return max(neededWh-s.deliveredWh, 0)
	}
}

// getStationWh returns what the station must deliver until s has its need. The station divides its limit equally
// among the vehicles that draw, unless it has a divisor. sharingCount is the number of shares until then.
func (g *group) getStationWh(s *stay) (energyWh, sharingCount int64) {
	if g.divisor > 1 {
		return g.divisor * s.getRemainingWh(), g.divisor
	}
	for _, other := range g.stays {
		if energyWh += min(other.getRemainingWh(), s.getRemainingWh()); other.getRemainingWh() >= s.getRemainingWh() {
			sharingCount++
		}
	}
	return energyWh, sharingCount
}

func (s *stay) isPlannable(now unit.StoreTime) bool {
	return s.leavesAt > now && s.getNeededWh() > 0
}

// mergeStays returns a session whose deadline is the latest at which a station at full power serves each vehicle in time.
func (g *group) mergeStays(now unit.StoreTime) chargeplan.Session {
	session := chargeplan.Session{ID: g.stays[0].id, Charger: g.stays[0].charger, IsSatisfied: true}
	var earliest unit.StoreTime
	for _, s := range g.stays {
		session.DeliveredWh += s.deliveredWh
		session.IsSatisfied = session.IsSatisfied && s.isSatisfied()
		session.IsInflexible = session.IsInflexible || !s.isSatisfied() && (!s.isPlannable(now) || s.hasStopped)
		if s.leavesAt > now {
			earliest = min(cmp.Or(earliest, s.leavesAt), s.leavesAt)
		}
		if energyWh, _ := g.getStationWh(s); s.isPlannable(now) {
			g.totalWh = max(g.totalWh, energyWh)
		}
	}
	for _, s := range g.stays {
		if energyWh, _ := g.getStationWh(s); s.isPlannable(now) && energyWh > 0 {
			deadline := s.leavesAt.Add(min(time.Duration((g.totalWh-energyWh)*60/g.watts), horizon/time.Minute) * time.Minute)
			g.deadline = min(cmp.Or(g.deadline, deadline), deadline)
		}
	}
	if session.Departure = cmp.Or(g.deadline, earliest); g.totalWh > 0 || !session.IsInflexible {
		session.NeededWh = session.DeliveredWh + g.totalWh
	}
	return session
}

// getShortfallWh returns the part of the session's shortfall that s bears.
func (g *group) getShortfallWh(s *stay, planned *chargeplan.Vehicle) int64 {
	if planned.ShortfallWh == 0 {
		return 0
	}
	if len(g.stays) == 1 {
		if s.hasLeft {
			return max(s.getNeededWh()-s.deliveredWh-planned.ExpectedWh, 0)
		}
		return max(s.getNeededWh()-planned.ExpectedWh, 0)
	}
	energyWh, sharingCount := g.getStationWh(s)
	// The station's energy between the vehicle's departure and the deadline is lost to it. It gains that after the deadline only if no cap is the cause.
	laterWh := g.watts * int64(g.deadline.Sub(s.leavesAt)/time.Minute) / 60
	if planned.ShortfallReason != chargeplan.ShortfallTime {
		laterWh = max(laterWh, 0)
	}
	return min(max(energyWh-(g.totalWh-planned.ShortfallWh-laterWh), 0)/sharingCount, s.getRemainingWh())
}
