package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// Lookahead is how long before a cap starts the chargers are told.
	Lookahead = rules.Lookahead
	// MaxHorizonCount bounds the steps in a record. The caps of later starts are
	// added to the last horizon, which is safe, and get their own as earlier ones pass.
	MaxHorizonCount = 5
	// nearDuration is the time before a start from which targets follow demand. It
	// exceeds a lease, so before it only fallbacks can reach the start.
	nearDuration = 45 * time.Second
	// stepNotice extends it for OCPP chargers and those with a settle time, which step down early. They would
	// otherwise go to their fallbacks before even the mildest cap. It allows for a slow charger's grant.
	stepNotice = 30 * time.Second
	// activationTimeout is how long a horizon outlives its start while the store has
	// not yet activated its rules.
	activationTimeout = 5 * time.Second
)

// Calendar finds the starts of rules in a depot's time zone.
type Calendar struct {
	// Location is nil if the zone is unknown on this host. No daily cap is secured then.
	Location *time.Location
	// Uncertainty is by how much the store's clock may be behind the now of each call. Only a site has any (D10).
	Uncertainty time.Duration
}

// FindStart returns the rule's next start, or one that has just passed.
func (c Calendar) FindStart(rule *wire.Rule, now unit.StoreTime) (startsAt unit.StoreTime, exists bool) {
	if c.Location == nil && rule.Daily != nil {
		return 0, false
	}
	start, exists := wire.FindNextStart(rule, now.Add(-activationTimeout-c.Uncertainty).ToTime(), cmp.Or(c.Location, time.UTC))
	return unit.StoreTime(start.UnixMicro()), exists
}

// Horizon adds to the authority's view what the targets are computed from.
type Horizon struct {
	authority.Horizon
	// AfterReadings is for the time when the readings have ended too. Until then, a metered
	// circuit has what its reading leaves of the caps.
	AfterReadings authority.Horizon
	// Policy is nil unless the start is near. With Caps, it has the rules that will be active then.
	Policy *policy.Policy
}

// Plan is the horizons of one set of scheduled rules.
type Plan struct {
	Horizons []*Horizon
	// Outside these times the plan must be rebuilt even if no rule changes. The
	// store's clock falls below the first only if it is set back.
	ValidFrom, ValidUntil unit.StoreTime

	// hasBudget is set if a budget of a total starts. Each Horizon.Policy then has all
	// of its horizon's Caps as rules, so that the budget can be taken out of them.
	hasBudget bool
	layout    *layout.Layout
}

type start struct {
	startsAt unit.StoreTime
	rule     *wire.Rule
}

// NewPlan returns the plan at now, with targets of 0 A.
func NewPlan(depot *layout.Layout, active *policy.Policy, scheduled Rules, calendar Calendar, now unit.StoreTime) *Plan {
	p := &Plan{ValidFrom: now.Add(-activationTimeout), ValidUntil: math.MaxInt64, layout: depot}
	var starts []start
	for rule := range scheduled.Iterate() {
		switch startsAt, exists := calendar.FindStart(rule, now); {
		case !exists:
		case startsAt > now.Add(Lookahead):
			p.ValidUntil = min(p.ValidUntil, startsAt.Add(-Lookahead))
		default:
			starts = append(starts, start{startsAt, rule})
		}
	}
	slices.SortStableFunc(starts, func(a, b start) int { return cmp.Compare(a.startsAt, b.startsAt) })

	if len(starts) == 0 {
		return p
	}
	caps := newCapBuilder(depot, active)
	var last *Horizon
	var started []*wire.Rule
	var includesUntil unit.StoreTime
	p.hasBudget = slices.ContainsFunc(starts, func(s start) bool { return s.rule.IsBudget() })
	for position, s := range starts {
		if p.hasBudget || s.rule.Priority != nil || s.rule.FloorAmps != nil {
			started = append(started, s.rule)
		}
		if isBinding := caps.add(s.rule); isBinding && (last == nil || s.startsAt > includesUntil) {
			last = &Horizon{Horizon: authority.Horizon{From: ledger.Breakpoint{Nominal: s.startsAt}, Targets: make([]unit.Amps, len(depot.Chargers))}}
			p.Horizons = append(p.Horizons, last)
			includesUntil = p.getLatestIncludedStart(s.startsAt, starts[len(starts)-1].startsAt)
		}
		isIncluded := last != nil && s.startsAt <= includesUntil
		if isIncluded && (position == len(starts)-1 || starts[position+1].startsAt > includesUntil) {
			p.finishHorizon(last, caps, active, started, calendar, now)
		}
	}
	return p
}

// getLatestIncludedStart returns the latest start whose caps the newest horizon has. The last
// horizon has all, so it must not be near before the first has passed: after a burst of mild
// caps, one of 0 A that is hours away would otherwise stop reachable vehicles.
func (p *Plan) getLatestIncludedStart(startsAt, finalStart unit.StoreTime) unit.StoreTime {
	burstEnd := max(startsAt, p.Horizons[0].From.Nominal.Add(GetNearDuration(p.layout)))
	switch freeCount := p.countFreeHorizons(); {
	case freeCount == 0:
		return finalStart
	case freeCount == 1 && finalStart > burstEnd:
		return burstEnd
	}
	return startsAt
}

// countFreeHorizons allows more of them within the step lead of OCPP chargers and the time to settle. Such
// a charger takes the step of a horizon before the earlier ones have passed, and so before its caps could be separated.
func (p *Plan) countFreeHorizons() int {
	leadEnd, extraCount := p.Horizons[0].From.Nominal.Add(delivery.GetLongestStepLead(p.layout)), 0
	for _, h := range p.Horizons[1:] {
		if h.From.Nominal <= leadEnd {
			extraCount++
		}
	}
	return MaxHorizonCount + min(extraCount, MaxHorizonCount) - len(p.Horizons)
}

// GetNearDuration returns the time before a start from which the depot's targets follow demand.
func GetNearDuration(depot *layout.Layout) time.Duration {
	return max(nearDuration, delivery.GetLongestStepLead(depot)+stepNotice)
}

func (p *Plan) finishHorizon(h *Horizon, caps *capBuilder, active *policy.Policy, started []*wire.Rule, calendar Calendar, now unit.StoreTime) {
	startsAt := h.From.Nominal
	nearFrom := startsAt.Add(-GetNearDuration(p.layout))
	h.Caps, h.IsNear = caps.build(), now >= nearFrom
	h.AfterReadings = authority.Horizon{From: ledger.Breakpoint{Nominal: startsAt, IsAfterReadings: true}, Caps: h.Caps, Targets: slices.Clone(h.Targets)}
	if !h.IsNear {
		p.ValidUntil = min(p.ValidUntil, nearFrom)
		return
	}
	p.ValidUntil = min(p.ValidUntil, startsAt.Add(activationTimeout+calendar.Uncertainty))
	h.Policy = active.CloneAt(startsAt, func(rule *wire.Rule) bool {
		mayEnd := rule.EndUnixMicros != nil || rule.Daily != nil && calendar.Location != nil
		return mayEnd && !rule.GetSchedule().IsActiveAt(startsAt.ToTime(), cmp.Or(calendar.Location, time.UTC))
	})
	h.Policy.Apply(started, nil)
}

// GetLimits returns the limits from a near horizon on. active is its Policy, or a copy that lacks some budgets.
func (p *Plan) GetLimits(h *Horizon, active *policy.Policy) *policy.Limits {
	if p.hasBudget && active != h.Policy {
		return &active.Limits
	}
	return active.AddCaps(h.Caps)
}

// IsNear reports whether any target follows demand.
func (p *Plan) IsNear() bool {
	return len(p.Horizons) > 0 && p.Horizons[0].IsNear
}

// ApplyActiveRules keeps the near horizons current, and reports whether one changed.
func (p *Plan) ApplyActiveRules(put []*wire.Rule, deletedIDs []string) (changed bool) {
	for _, h := range p.Horizons {
		if h.IsNear {
			changed = h.Policy.Apply(put, deletedIDs) || changed
		}
	}
	return changed
}
