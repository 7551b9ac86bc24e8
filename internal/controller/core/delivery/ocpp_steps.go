package delivery

import (
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file times the steps of an OCPP charger's grants (O4).

const (
	// maxOCPPStepCount keeps a profile within four periods, which even small firmware stores.
	maxOCPPStepCount = 2
	// maxStepError is how much earlier than necessary a step may be. Anchors are whole seconds.
	maxStepError = 2 * clockResolution
	// dueStepMargin covers the way of a grant to the charger, and the error of its clock.
	dueStepMargin = 5 * time.Second
)

func (o *ocpp) offerTerms(now unit.Instant, limitAmps unit.Amps, from anchor) ledger.Profile {
	terms := o.Authority.Offer(limitAmps, from.receivedAt.Add(GetHold(o.getConfig())), false)
	if len(terms.Steps) == 0 {
		return terms
	}
	terms.TakeSteps(o.getImminentTime(now), unit.DistantPast)
	terms.Steps = mergeSteps(terms.Steps, time.Duration(o.encoding.GetReadingPeriodSeconds())*time.Second)
	return terms
}

// mergeSteps returns at most maxOCPPStepCount steps that allow no more than steps. The second has
// the lowest current, so it must be replaced before it is due, which takes up to readingPeriod
// from the first. A cap of 0 A that is hours away would otherwise stop a reachable vehicle.
func mergeSteps(steps []ledger.Step, readingPeriod time.Duration) []ledger.Step {
	if len(steps) <= maxOCPPStepCount {
		return steps
	}
	last, next := len(steps)-1, 1
	for next < last && steps[next].From.Nominal.Sub(steps[0].From.Nominal) <= readingPeriod {
		next++
	}
	return []ledger.Step{ledger.NewStep(steps[0].From, steps[next-1].Amps), ledger.NewStep(steps[next].From, steps[last].Amps)}
}

// getImminentTime returns the store time up to which steps count as taken. A step is
// early by its hold, and by the margin for drift since the renewal before.
func (o *ocpp) getImminentTime(now unit.Instant) ledger.Breakpoint {
	lead := getStepLead(o.getConfig()) + min(o.usualAnswerTime, maxStepError) // A longer answer time may include an outage.
	return ledger.Breakpoint{Nominal: o.depot.Clock.GetStoreTime(now.Add(lead))}
}

func getStepLead(config *layout.Charger) time.Duration {
	return getPeriodHold(config, 2*clockResolution) + getLeaseDuration(config)/50
}

// GetLongestStepLead returns how long before a scheduled cap the first of the depot's
// chargers steps down, apart from a native one's margin for drift.
func GetLongestStepLead(depot *layout.Layout) (lead time.Duration) {
	for index := range depot.Chargers {
		lead = max(lead, GetStepLead(&depot.Chargers[index]))
	}
	return lead
}

// GetStepLead is GetLongestStepLead for one charger.
func GetStepLead(config *layout.Charger) time.Duration {
	if config.OCPP != nil {
		return getStepLead(config)
	}
	return config.Settle
}

// timeSteps puts steps on the charger's clock in grant, and returns them with their release times.
func (o *ocpp) timeSteps(grant *chargerpb.Grant, steps []ledger.Step, from anchor) (timed []ledger.Step) {
	for _, step := range steps {
		delay := o.getStepDelay(step, from)
		step.Latest = from.receivedAt.Add(getPeriodHold(o.getConfig(), delay))
		if o.Authority.KeepsLimit() {
			step.Latest = unit.DistantFuture
		}
		timed = append(timed, step)
		grant.Steps = append(grant.Steps, &chargerpb.Step{Clock: from.clock + delay.Microseconds(), MaxAmps: int32(step.Amps)})
	}
	return timed
}

// getStepDelay returns the time from an anchor to a step. The hold of the period before must have ended when the cap starts.
func (o *ocpp) getStepDelay(step ledger.Step, from anchor) time.Duration {
	return o.depot.Clock.GetTimeUntil(from.receivedAt, step.From.Nominal)/103*100 - getClockMargin(o.getConfig())
}

// keepDueSteps precedes a grant. Until a restore is confirmed, that grant and all later ones repeat each step that the charger may have
// taken by its arrival. Otherwise a renewal with a later step, or the postponement of the cap, would raise the limit again (S15).
func (o *ocpp) keepDueSteps(now unit.Instant) {
	if !o.Authority.IsUnconfirmed() {
		return
	}
	offset := time.Duration(max(o.status.Ocpp.ClockOffsetSeconds, 0)) * time.Second
	dueClock := o.status.Clock + (offset + now.Sub(o.heardAt) + dueStepMargin).Microseconds()
	steps := slices.DeleteFunc(slices.Concat(o.lease.steps, o.accepted.GetSteps()), func(step *chargerpb.Step) bool { return step.GetClock() > dueClock })
	o.inheritedSteps = mergeGrantSteps(inheritedSteps(steps).appendTo(o.inheritedSteps), math.MaxInt)
}

func findStepWithinLease(grant *chargerpb.Grant) *chargerpb.Step {
	if len(grant.Steps) == 0 || grant.Steps[0].Clock >= grant.ExpiresAt {
		return nil
	}
	return grant.Steps[0]
}

// hasEarlyStep reports whether a renewal from the newest anchor would postpone a step of the lease.
func (o *ocpp) hasEarlyStep() bool {
	granted, newest := o.lease.firstStep, o.anchors.newest
	return granted != nil && newest.clock+(o.getStepDelay(o.lease.terms.Steps[0], newest)-maxStepError).Microseconds() > granted.Clock
}

// awaitsStepTiming holds back a grant of terms for limitAmps whose steps would be seconds early,
// until the next reading or confirmation. No cut waits for that.
func (o *ocpp) awaitsStepTiming(now unit.Instant, limitAmps unit.Amps, terms *ledger.Profile) bool {
	confirmed, newest := o.anchors.confirmed, o.anchors.newest
	var needsConfirmation bool
	switch {
	case len(terms.Steps) == 0 && terms.LimitAmps == limitAmps:
	case limitAmps < o.GrantedAmps || o.Authority.IsUnderPendingCap() || o.Authority.ExceedsSafetyCap():
	case terms.LimitAmps < o.GrantedAmps:
		needsConfirmation = !o.isCutCertain(now, limitAmps, terms)
	case len(terms.Steps) > 0 && o.getStepDelay(terms.Steps[0], newest) < getLeaseDuration(o.getConfig()):
		if o.awaitsNewReading(now) {
			return true
		}
		needsConfirmation = confirmed.bootID == newest.bootID && confirmed.getDelayOver(newest) > maxStepError
	}
	if needsConfirmation {
		o.depot.Unanchored.Add(o.Index)
		o.depot.NeedsConfirmation = true
	}
	return needsConfirmation
}

// isCutCertain reports whether a step lowers the charger even by the earliest time that the store's clock
// may show. After a confirmation that took 6 s, the owner's estimate of that clock may be 6 s ahead.
func (o *ocpp) isCutCertain(now unit.Instant, limitAmps unit.Amps, terms *ledger.Profile) bool {
	certain := o.Authority.Offer(limitAmps, terms.HeldUntil, false)
	certain.TakeSteps(o.getImminentTime(now.Add(maxStepError-o.depot.Clock.GetUncertainty())), unit.DistantPast)
	return certain.LimitAmps < o.GrantedAmps
}

// awaitsNewReading asks for a reading if this machine has only its first. After a takeover
// or an edit the gateway hands it the last one, whose unknown age would make the steps that much early.
func (o *ocpp) awaitsNewReading(now unit.Instant) bool {
	if o.readingCount > 1 {
		return false
	}
	if o.readingRequestedAt == unit.DistantFuture {
		o.readingRequestedAt = now
		o.requestReading()
	}
	isWaiting := now.Sub(o.readingRequestedAt) < maxStepError
	o.needsGrant = o.needsGrant || isWaiting
	return isWaiting
}
