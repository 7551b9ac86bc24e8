// Package charger is the reference implementation of the charger's side of the
// grant protocol: safety rules S1, S2, S3, S11 and S14 of docs/protocol.md.
//
// It does no I/O. Each method takes a reading of the charger's monotonic clock,
// in microseconds, and returns Actions for the firmware to perform. The clock
// must never decrease or stop within a boot, and may be at most 1% slow.
//
// It must therefore count through suspend. On Linux, CLOCK_BOOTTIME does, and
// CLOCK_MONOTONIC, which Go's time.Since and timers use, does not. Firmware that
// suspends while current can flow must also wake at Actions.Deadline. Firmware
// that cannot do both must go to its fallback before it suspends, and call Boot after.
package charger

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// maxPendingGrants bounds the grants that wait for the apply delay. Further
// ones are discarded, and the owner resends the newest.
const maxPendingGrants = 64

// Persistent is the state that survives a reboot. A new charger has the zero
// value, so it boots at 0 A.
type Persistent struct {
	BootID       uint64
	FallbackAmps int32
}

// Limit is what a charger enforces.
type Limit struct {
	Epoch       uint64
	Sequence    uint64
	RuleVersion uint64
	// ActiveAmps equals FallbackAmps if there is no lease.
	ActiveAmps   int32
	FallbackAmps int32
	// ExpiresAt is the end of the lease, or 0 if there is none.
	ExpiresAt int64
}

// Actions are to be performed in the order of the fields. The pointers are
// valid until the next call of a method of the Charger.
type Actions struct {
	// Persist, if not nil, must be durable before the other actions (S3).
	Persist *Persistent
	// CommandAmps is the limit to signal to the vehicle from now on. The vehicle
	// must follow it within the apply delay.
	CommandAmps int32
	// Status, if not nil, is to be sent to the gateway.
	Status *chargerpb.Status
	// Deadline is the clock reading at which to call Advance.
	Deadline int64
}

// Charger is the state of one boot. It is not safe for concurrent use.
type Charger struct {
	persistent       Persistent
	isPersisted      bool
	applyDelayMicros int64
	// hasShorterApplyDelay is set until the charger has asked for a grant that shows the owner that delay.
	hasShorterApplyDelay bool
	inForce              terms
	// pending holds what was accepted and is not yet in force, in increasing
	// order of (epoch, sequence) and of inForceAt.
	pending  []transition
	reporter reporter
}

// transition is an accepted Grant or Fence.
type transition struct {
	inForceAt    int64
	requiresIdle bool
	terms
}

// Boot starts a charger at its stored fallback (S3). The caller must call
// Advance next, which asks it to persist the new boot id.
func Boot(stored Persistent) *Charger {
	return &Charger{
		persistent: Persistent{BootID: stored.BootID + 1, FallbackAmps: stored.FallbackAmps},
		inForce:    terms{Limit: Limit{ActiveAmps: stored.FallbackAmps, FallbackAmps: stored.FallbackAmps}},
	}
}

// GetLimit returns the limit in force as of the latest call.
func (c *Charger) GetLimit() Limit {
	return c.inForce.Limit
}

// GetNextDecrease returns the clock reading at which the lease ends or a step
// applies, whichever is first, or NoDeadline.
func (c *Charger) GetNextDecrease() int64 {
	clock := int64(NoDeadline)
	if c.inForce.ExpiresAt != 0 {
		clock = c.inForce.ExpiresAt
	}
	if len(c.inForce.steps) > 0 {
		clock = min(clock, c.inForce.steps[0].clock)
	}
	return clock
}

// SetApplyDelay sets the longest time that the vehicle takes to follow a
// command. The default is 0. The caller must call Advance after lowering it.
func (c *Charger) SetApplyDelay(delay time.Duration) {
	c.hasShorterApplyDelay = c.hasShorterApplyDelay || delay.Microseconds() < c.applyDelayMicros
	c.applyDelayMicros = delay.Microseconds()
}

// SetMeasurement sets the metered current on the most loaded phase, which each later
// Status carries. Firmware with a meter calls it at least once a second.
func (c *Charger) SetMeasurement(amps int32) {
	c.reporter.measuredAmps = &amps
}

// HandleConnect is called after Hello has been sent on a new connection.
func (c *Charger) HandleConnect(now int64) Actions {
	c.reporter.isConnected = true
	c.reporter.requestEcho(ConnectResendDelay)
	return c.Advance(now)
}

// HandleDisconnect is called when the connection ends. The lease keeps running.
func (c *Charger) HandleDisconnect(now int64) Actions {
	c.reporter.isConnected = false
	return c.Advance(now)
}

// HandleDemand is called when the vehicle's demand or session energy changes.
func (c *Charger) HandleDemand(now int64, demand Demand) Actions {
	c.reporter.setDemand(demand)
	if demand.MaxAmps > 0 && len(c.pending) > 0 {
		c.discardIdleGrants(now)
	}
	return c.Advance(now)
}

// discardIdleGrants drops the newest pending grants if they require an idle charger (P8). It keeps them if one
// allows more than would remain, because the hardware may follow that command for another apply delay.
func (c *Charger) discardIdleGrants(now int64) {
	accepted := c.pending
	for len(c.pending) > 0 && c.getNewestTransition().requiresIdle {
		c.pending = c.pending[:len(c.pending)-1]
	}
	remainingAmps := c.predictTerms(now + c.applyDelayMicros).ActiveAmps
	if slices.ContainsFunc(accepted[len(c.pending):], func(t transition) bool { return t.ActiveAmps > remainingAmps }) {
		c.pending = accepted
	}
}

// HandleGrant accepts or discards a grant. A Status answers an accepted grant
// once it is in force (S2), and a discarded one at once.
func (c *Charger) HandleGrant(now int64, grant *chargerpb.Grant) Actions {
	if grant.BootId == c.persistent.BootID {
		c.reporter.handleEcho(grant.SeenClock)
		c.reporter.ended.handleEcho(now, grant.SeenClock)
	}
	newest := c.getNewestTransition()
	inForceAt := max(now+c.applyDelayMicros, newest.inForceAt)

	// S1: the lease belongs to this boot and outlasts the apply delay.
	isLive := grant.BootId == c.persistent.BootID && inForceAt < grant.ExpiresAt
	// S2: a late grant never replaces a later one.
	isNewer := grant.Epoch > newest.Epoch || grant.Epoch == newest.Epoch && grant.Sequence > newest.Sequence
	// S3: neither expiry nor a reboot raises the limit.
	isWellFormed := 0 <= grant.FallbackAmps && grant.FallbackAmps <= grant.LimitAmps && areStepsWellFormed(grant.Steps)

	// P8: the owner withdrew this current before it knew of the vehicle, and decides again once it does.
	// It takes a Status with a vehicle as proof of the discard, so that holds even if the vehicle has left again.
	isOutdated := grant.RequiresIdle && (c.reporter.demand.MaxAmps > 0 || grant.SeenClock < c.reporter.vehicleClock)

	if isLive && isNewer && isWellFormed && !isOutdated && len(c.pending) < maxPendingGrants {
		accepted := terms{Limit{
			Epoch:        grant.Epoch,
			Sequence:     grant.Sequence,
			RuleVersion:  grant.RuleVersion,
			ActiveAmps:   grant.LimitAmps,
			FallbackAmps: grant.FallbackAmps,
			ExpiresAt:    grant.ExpiresAt,
		}, copySteps(grant.Steps)}
		// S5: the owner may not know that an earlier grant was lost, or that a step or an expiry has lowered the limit.
		if kept := newest.advance(inForceAt); grant.ForbidsIncrease && kept.ActiveAmps < grant.LimitAmps {
			accepted.ActiveAmps, accepted.FallbackAmps = kept.ActiveAmps, min(kept.FallbackAmps, grant.FallbackAmps)
		}
		c.pending = append(c.pending, transition{inForceAt, grant.RequiresIdle, accepted})
	} else {
		c.reporter.isDue = true
	}
	return c.Advance(now)
}

// HandleFence discards grants of lower epochs from now on. A Status carries the
// new epoch only when every accepted grant is in force (S11). A repetition is
// answered at once, or a slow charger would pass for a silent one.
func (c *Charger) HandleFence(now int64, fence *chargerpb.Fence) Actions {
	newest := c.getNewestTransition()
	if fence.Epoch > newest.Epoch {
		newest.Epoch, newest.Sequence = fence.Epoch, 0
	} else {
		c.reporter.isDue = true
	}
	if len(c.pending) == 0 {
		c.inForce = newest.terms
		c.reporter.isDue = true
	} else {
		c.pending[len(c.pending)-1] = newest
	}
	return c.Advance(now)
}

// Advance performs what is due at now. It may be called at any time.
func (c *Charger) Advance(now int64) Actions {
	dueCount, previousAmps := c.countDueTransitions(now), c.inForce.ActiveAmps
	c.inForce = c.predictTerms(now)
	c.reporter.recordLimit(now, previousAmps, c.inForce.ActiveAmps)
	if dueCount > 0 {
		c.pending = append(c.pending[:0], c.pending[dueCount:]...)
		c.reporter.isDue = true
	}
	// The owner gives a slow charger no current that a meter frees, and only a new grant measures it again.
	if c.hasShorterApplyDelay && len(c.pending) == 0 {
		c.hasShorterApplyDelay = false
		c.reporter.requestEcho(DemandResendDelay)
	}

	// Commands run one apply delay ahead, so that the fallback is in force by
	// the end of the lease (S11). A shorter delay must not bring back a superseded command.
	newest := c.getNewestTransition()
	actions := Actions{CommandAmps: newest.advance(now + c.applyDelayMicros).ActiveAmps}
	// A fallback is stored when it comes into force and not on acceptance, so a
	// reboot in between does not raise the limit.
	if bootAmps := c.inForce.getBootAmps(); !c.isPersisted || c.persistent.FallbackAmps != bootAmps {
		c.persistent.FallbackAmps, c.isPersisted = bootAmps, true
		actions.Persist = &c.persistent
	}
	actions.Status = c.reporter.takeStatus(now, c.persistent.BootID, c.inForce)
	actions.Deadline = c.getDeadline(now)
	return actions
}

func (c *Charger) getNewestTransition() transition {
	if len(c.pending) == 0 {
		return transition{terms: c.inForce}
	}
	return c.pending[len(c.pending)-1]
}

func (c *Charger) countDueTransitions(clock int64) int {
	count := 0
	for count < len(c.pending) && c.pending[count].inForceAt <= clock {
		count++
	}
	return count
}

// predictTerms returns the terms in force at clock if no other message arrives.
func (c *Charger) predictTerms(clock int64) terms {
	if dueCount := c.countDueTransitions(clock); dueCount > 0 {
		return c.pending[dueCount-1].advance(clock)
	}
	return c.inForce.advance(clock)
}

// getDeadline returns the next time at which the command or the limit in force
// can change, or a Status is due.
func (c *Charger) getDeadline(now int64) int64 {
	deadline := c.reporter.getDeadline()
	includeChange := func(inForceAt int64) {
		for _, clock := range [...]int64{inForceAt - c.applyDelayMicros, inForceAt} {
			if clock > now {
				deadline = min(deadline, clock)
			}
		}
	}
	includeTerms := func(t *terms) {
		includeChange(t.ExpiresAt)
		for _, step := range t.steps {
			includeChange(step.clock)
		}
	}
	includeTerms(&c.inForce)
	for _, pending := range c.pending {
		includeChange(pending.inForceAt)
		includeTerms(&pending.terms)
	}
	return deadline
}
