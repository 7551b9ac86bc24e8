package reconciler

import (
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/offline"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// fitSiteFallbacks is divideOfflineLimits for a site, whose shares are at most the configured fallbacks. The topology fits those
// beside the stated base load, but not beside an observed maximum, an uncontrolled charger or an inherited fallback (S19).
func (r *Reconciler) fitSiteFallbacks(now unit.Instant) {
	s := r.siteFallbacks
	if s == nil || now.Sub(s.dividedAt) < divisionPeriod || r.needsAllocation || r.authority.IsUnconfirmed() {
		return
	}
	s.dividedAt = now
	for index := range r.chargers {
		c, config, m := &r.chargers[index], &r.layout.Chargers[index], &s.divider.Members[index]
		*m, s.present.Shares[index] = offline.Member{}, c.progress.Authority.GetFallbackShare()
		if config.Draining || c.condition == allocation.Silent {
			continue
		}
		demand := c.progress.Demand
		m.Role, m.MinAmps, m.Priority, m.EnergyWh = offline.Plugged, demand.GetLowerAmps(config.MinAmps), r.policy.Chargers[index].Priority, demand.EnergyWh
		if m.MaxAmps = c.progress.Authority.RoundToMinimum(min(config.FallbackAmps, r.targets[index], r.planner.GetWorstCaseTargets()[index])); demand.MaxAmps == 0 {
			m.Role = offline.Idle
		}
	}
	r.setCapacity(s, s.present, r.layout.OfflineLimits, func(index int) unit.Amps { return r.ledger.GetAccount(index).GetOfflineExposure() })
	s.divider.FitMaximums(s.present)
	for index, m := range s.divider.Members {
		var reductionAmps unit.Amps
		if shareAmps := s.present.Shares[index]; shareAmps < m.MaxAmps {
			reductionAmps = r.layout.Chargers[index].FallbackAmps - shareAmps
		}
		if m.Role != offline.Excluded && r.authority.GetCharger(index).ReduceFallback(reductionAmps) {
			r.dirty.Add(index)
		}
	}
}

// listKeptAmps returns what each charger would keep of its present limit while the site is offline, or nil for a central owner.
// The site then has the offline limits as caps (D4), and no readings.
func (r *Reconciler) listKeptAmps() []unit.Amps {
	if r.siteFallbacks == nil {
		return nil
	}
	limits, loads := r.policy.Limits.Clone(), r.appendLoads(make([]allocation.Load, 0, len(r.chargers)))
	for counter, amps := range r.layout.OfflineLimits {
		limits.WorstCaseCaps[counter] = min(limits.WorstCaseCaps[counter], policy.SubtractBaseLoad(amps, r.policy.WorstBaseLoad.Get(int32(counter))))
	}
	copy(limits.Caps, limits.WorstCaseCaps)
	for index, amps := range r.targets {
		limits.LowerChargerCap(index, amps)
	}
	p := allocation.NewPlanner(r.layout, r.demands, r.isFast)
	p.Allocate(limits, loads)
	for index, l := range loads {
		if l.Condition == allocation.Silent && !l.FollowsLimits {
			p.Targets[index] = r.getFallbackInForce(index)
		}
	}
	return p.Targets
}
