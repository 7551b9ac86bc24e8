package simulation

import (
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// capSchedule is the phase of a cap, by the store's clock. One without a schedule is always active.
type capSchedule struct {
	isActive bool
	// nextChangeMicros is 0 until the phase is known, and rules.Never after the rule's end.
	phaseStartMicros, nextChangeMicros int64
	phaseStartedAt                     time.Duration
	// revision includes the cap's value and its phase. It is 0 until the store is in that phase.
	revision uint64
	// secured is nil unless the next or present window has been reported as secured.
	secured *securedWindow
}

// securedWindow is a time in which a cap must hold, by the store's clock.
type securedWindow struct {
	startMicros, endMicros int64
	// These are the times of the reporters' confirmations before the first report and before the latest.
	firstConfirmedAt, confirmedAt time.Duration
	// startsAt is the latest true time that startMicros has denoted since the report. A charger that is cut off steps no sooner.
	startsAt time.Duration
}

func hasSchedule(rule *wire.Rule) bool {
	return rule != nil && (rule.StartUnixMicros != nil || rule.Daily != nil)
}

func (p *promise) isScheduled() bool {
	return hasSchedule(p.rule)
}

func isActiveAt(rule *wire.Rule, unixMicros int64) bool {
	return !hasSchedule(rule) || rule.GetSchedule().IsActive(unixMicros, 0)
}

func findNextChange(rule *wire.Rule, unixMicros int64) int64 {
	if !hasSchedule(rule) {
		return rules.Never
	}
	return rule.GetSchedule().FindNextBoundary(unixMicros, 0)
}

// scheduleRule saves a cap that starts within a lease, a little after one, or hours from now.
func (w *world) scheduleRule() {
	w.saveRule(w.drawScheduledCap(drawOne(w.scheduler,
		w.drawDuration(0, 10*time.Second), w.drawDuration(0, 40*time.Second), w.drawDuration(30*time.Second, 90*time.Second),
		w.drawLogDuration(time.Minute, 30*time.Hour))))
}

// drawScheduledCap returns a cap that starts after delay, or a daily one from the next full minute after that.
func (w *world) drawScheduledCap(delay time.Duration) *wire.Rule {
	rule := w.drawRule()
	for rule.MaxAmps == nil {
		rule = w.drawRule()
	}
	rule.Id = drawOne(w.scheduler, "first-", "second-") + rule.Id
	start := time.UnixMicro(w.store.readWallClock()).UTC().Add(delay)
	switch w.random.IntN(4) {
	case 0:
		start = start.Truncate(time.Minute).Add(time.Minute)
		end := start.Add(drawOne(w.scheduler, time.Minute, 8*time.Hour))
		rule.Daily = &wire.DailyWindow{Start: start.Format("15:04"), End: end.Format("15:04")}
	case 1:
		rule.StartUnixMicros, rule.EndUnixMicros = new(start.UnixMicro()), new(start.Add(w.drawLogDuration(time.Second, time.Minute)).UnixMicro())
	default:
		rule.StartUnixMicros = new(start.UnixMicro())
	}
	return rule
}

// scheduleNextBoundary makes the oracle follow the next start or end of a rule at once,
// and the store after a commit.
func (w *world) scheduleNextBoundary() {
	nextMicros := rules.Never
	for _, rule := range w.site.rules {
		nextMicros = min(nextMicros, findNextChange(rule, w.store.readWallClock()))
	}
	if nextMicros == rules.Never {
		w.boundaryAt = 0
		return
	}
	at := w.store.getTime(nextMicros) + time.Microsecond
	if at == w.boundaryAt {
		return
	}
	w.boundaryAt = at
	w.schedule(at, nil, func() {
		if w.boundaryAt == at {
			w.sendOrdered(&w.store.log, w.store.commitDueSchedules)
			w.scheduleNextBoundary()
		}
	})
}

// listPromises yields those of all caps and totals.
func (o *oracle) listPromises(yield func(*promise) bool) {
	for _, c := range o.caps {
		if !yield(&c.promise) {
			return
		}
	}
	for _, t := range o.totals {
		if !yield(&t.promise) {
			return
		}
	}
}

// followSchedules moves each cap and total to its present phase.
func (o *oracle) followSchedules() {
	nowMicros := o.store.readWallClock()
	for p := range o.listPromises {
		if p.isActive && p.secured != nil && nowMicros < p.secured.startMicros {
			p.secured = nil // The clock was set back across the start, so the next one is another.
		}
		if nowMicros >= p.nextChangeMicros {
			p.capSchedule = capSchedule{
				isActive: isActiveAt(p.rule, nowMicros), phaseStartMicros: nowMicros, nextChangeMicros: findNextChange(p.rule, nowMicros), phaseStartedAt: o.now, secured: p.secured,
			}
			if p.isScheduled() {
				o.logf(label("oracle"), "%s is active: %t, secured: %t, at %d", p.name, p.isActive, p.secured != nil, nowMicros)
				p.enforcedAmps = unlimitedAmps
			}
		}
		switch window := p.secured; {
		case window == nil:
		case nowMicros >= window.endMicros || !p.isActive && p.nextChangeMicros != window.startMicros:
			p.secured = nil
		case nowMicros >= window.startMicros && o.now >= window.startsAt:
			if p.secured = nil; !o.store.hasUnnoticedJump {
				p.enforcedAmps = p.savedAmps
				o.countSecuredStart(p)
			}
		}
	}
}

func (o *oracle) countSecuredStart(p *promise) {
	if p.rule.IsTotal() {
		o.statistics.SecuredTotalCount++
	} else {
		o.statistics.SecuredCapCount++
	}
}

// isStoreInPhase reports whether the state machine's clock, which lags and never runs backwards at once, is in the phase of p.
func (o *oracle) isStoreInPhase(p *promise) bool {
	clock := o.store.state.GetUnixMicros()
	return clock >= p.phaseStartMicros && clock < p.nextChangeMicros
}

func (o *oracle) recordSecured(p *promise, reporter fmt.Stringer, revision uint64, confirmedAt time.Duration) {
	o.logf(reporter, "reports %s secured at %d A", p.name, p.savedAmps)
	startMicros := p.nextChangeMicros
	p.secured, p.reportedRevision = &securedWindow{startMicros, findNextChange(p.rule, startMicros), confirmedAt, confirmedAt, o.store.getTime(startMicros)}, revision
}

// allowWithdrawal lets owners take back what they have reported as secured without a confirmation after until. It must still hold.
func (o *oracle) allowWithdrawal(until time.Duration) {
	o.mayWithdrawUntil = max(o.mayWithdrawUntil, until)
}

// observeClockJump keeps what was secured. It still holds from its start by the slower of the two clocks.
func (o *oracle) observeClockJump() {
	o.reportsOutdatedAt, o.clockCorrectedAt = o.now, o.now
	o.allowWithdrawal(o.now)
	for p := range o.listPromises {
		if p.isScheduled() {
			p.nextChangeMicros = 0
		}
		if p.secured != nil {
			p.secured.startsAt = max(p.secured.startsAt, o.store.getTime(p.secured.startMicros))
		}
	}
	o.followSchedules()
}
