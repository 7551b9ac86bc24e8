package simulation

import (
	"cmp"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/clocksync"
)

const (
	voterCount = 3
	// comparisonStep is what each comparison adds to the time of the supervisor, so that a few outlast its settling time.
	comparisonStep = clocksync.SettlingTime / 4
)

// storeClock runs package clocksync. The leader's boot clock is the true time, and each
// leader carries the steady clock exactly. Package consensus tests that with delays.
type storeClock struct {
	steady     clocksync.Steady
	supervisor clocksync.Supervisor
	// supervisedTime is the supervisor's boot time.
	supervisedTime time.Duration
	// bootUnixMicros is the true wall clock at time 0. The wall clocks of the servers have these errors.
	bootUnixMicros   int64
	voterErrors      [voterCount]time.Duration
	controllerErrors [controllerCount]time.Duration
	// otherError is that of the api nodes and gateways.
	otherError time.Duration
	// clockErrors has the errors of the store's clock.
	clockErrors timeline[time.Duration]
	// hasClockJumped is set once the clock was corrected or disputed, and correctedAt is the time of the latest such change.
	hasClockJumped bool
	correctedAt    time.Duration
	// hasUnnoticedJump is set once all clocks have shared a new error after a reboot of all stores, at unnoticedJumpAt.
	hasUnnoticedJump bool
	unnoticedJumpAt  time.Duration
}

// readWallClock returns the store's clock.
func (s *store) readWallClock() int64 {
	return s.steady.Read(s.now.Microseconds()) + s.state.GetClockState().GetStepSumMicros()
}

func (s *store) readTrueTime() int64 {
	return s.bootUnixMicros + s.now.Microseconds()
}

func (s *store) getClockError() time.Duration {
	return time.Duration(s.readWallClock()-s.readTrueTime()) * time.Microsecond
}

// getTime returns the true time at which the store's clock shows unixMicros, unless it is corrected or slewed before.
func (s *store) getTime(unixMicros int64) time.Duration {
	return time.Duration(unixMicros-s.bootUnixMicros)*time.Microsecond - s.getClockError()
}

// setClockError steps the wall clocks of all servers.
func (s *store) setClockError(clockError time.Duration) {
	s.setWallClocks(clockError, clockError)
}

// setWallClocks gives the store no time to notice before its next entry.
func (s *store) setWallClocks(voterError, controllerError time.Duration) {
	s.setWallErrors(voterError, controllerError)
	s.sendOrdered(&s.log, s.settleClock)
}

// setWallErrors gives the other nodes the error of a source that has one, so that it is not outvoted.
func (s *store) setWallErrors(voterError, controllerError time.Duration) {
	s.otherError = cmp.Or(voterError, controllerError).Truncate(time.Millisecond)
	s.logf(s, "has wall clocks with an error of %v, and the controllers of %v", voterError, controllerError)
	for index := range s.voterErrors {
		s.voterErrors[index] = voterError.Truncate(time.Millisecond)
	}
	for index := range s.controllerErrors {
		s.controllerErrors[index] = controllerError.Truncate(time.Millisecond)
	}
}

// hasWrongClock reports whether any clock has an error, or the store takes one for wrong.
func (s *store) hasWrongClock() bool {
	replicated := s.state.GetClockState()
	return s.voterErrors != [voterCount]time.Duration{} || s.controllerErrors != [controllerCount]time.Duration{} ||
		s.getClockError() != 0 || replicated.GetLeadMicros()+replicated.GetLagMicros() > 0
}

func (s *store) compareClocks() clocksync.Comparison {
	findMedian := func(errors []time.Duration) clocksync.Offset {
		var offsets []clocksync.Offset
		for _, wallError := range errors {
			offsets = append(offsets, clocksync.NewExactOffset((wallError - s.getClockError()).Microseconds()))
		}
		return clocksync.FindMedian(offsets)
	}
	return clocksync.Comparison{
		UnixMicros: s.readWallClock(), Stores: findMedian(s.voterErrors[:]), Controllers: findMedian(s.controllerErrors[:]), HasControllerMajority: true,
		Others: findMedian([]time.Duration{s.otherError}),
	}
}

// settleClock has as many comparisons at one instant as a finding needs.
func (s *store) settleClock() {
	for range clocksync.SettlingTime/comparisonStep + 1 {
		s.superviseClock()
	}
}

func (s *store) superviseClock() {
	s.supervisedTime += comparisonStep
	slewPPM, update := s.supervisor.Compare(s.supervisedTime.Microseconds(), s.state.GetClockState(), s.compareClocks())
	if s.steady.SetSlew(s.now.Microseconds(), slewPPM); update != nil {
		s.commitClockUpdate(update)
	}
	s.recordClockError()
}

func (s *store) commitClockUpdate(update *wire.ClockUpdate) {
	s.logf(s, "commits the clock update {%v}", update)
	wasUnverified := s.state.GetClockState().GetIsUnverified()
	s.commit(&wire.Entry{ClockUpdate: update})
	if update.StartedOrigin == 0 && (update.SizeVT() > 0 || !wasUnverified) {
		s.observeClockChange()
	}
}

func (s *store) observeClockChange() {
	s.hasClockJumped, s.correctedAt = true, s.now
	s.recordClockError()
	s.oracle.observeClockJump()
	s.scheduleNextBoundary()
}

// restartClock follows the reboot of all stores, after which no member has the steady clock.
func (s *store) restartClock() {
	origin, replicated := s.steady.Origin+1, s.state.GetClockState()
	unixMicros := max(s.readTrueTime()+s.voterErrors[0].Microseconds(), s.state.GetUnixMicros())
	s.steady, s.supervisor = clocksync.StartSteady(origin, 0, s.now.Microseconds(), unixMicros, replicated), clocksync.Supervisor{}
	s.commitClockUpdate(&wire.ClockUpdate{StartedOrigin: origin})
	s.settleClock()
}

// rebootWithWallClocks restarts all stores within no time.
func (s *store) rebootWithWallClocks(voterError, controllerError time.Duration) {
	previousError := s.getClockError()
	s.setWallErrors(voterError, controllerError)
	s.changeLeader()
	s.restartClock()
	if min(voterError, controllerError) > previousError && !s.hasUnnoticedJump {
		s.hasUnnoticedJump, s.unnoticedJumpAt = true, s.now
	}
	s.observeClockChange()
}

func (s *store) recordClockError() {
	var previous time.Duration
	if count := len(s.clockErrors); count > 0 {
		previous = s.clockErrors[count-1].value
	}
	if clockError := s.getClockError(); clockError != previous {
		s.clockErrors = append(s.clockErrors, timelineEntry[time.Duration]{s.now, clockError})
	}
}

// hasUniqueDates reports whether the store's clock was right from start to end, and those dates denote no other time.
func (s *store) hasUniqueDates(start, end time.Duration) bool {
	overlaps := func(from, until time.Duration) bool { return from <= end && start <= until }
	var previous timelineEntry[time.Duration]
	for _, jump := range s.clockErrors {
		if offset := previous.value; offset != 0 && (overlaps(previous.since, jump.since) || overlaps(previous.since+offset, jump.since+offset)) {
			return false
		}
		// A clock that is set back repeats earlier dates. And a backup from before the step
		// has a future date, so no restore can know that it loses the time until then.
		isRepeated := jump.value < previous.value && overlaps(jump.since+jump.value, jump.since+previous.value)
		if isRepeated && (start < jump.since || len(s.oracle.restoreTimes) > 0) {
			return false
		}
		previous = jump
	}
	return true
}

// setStoreClock steps the wall clocks of all servers, of one source, or of one voter and one controller.
func (w *world) setStoreClock(time.Duration) {
	// The history is not checked while the clock is wrong, so most schedules with this action go without.
	if w.options.Seed%4 != 0 {
		return
	}
	s, clockError := w.store, drawOne[time.Duration](w.scheduler, -1, 1)*w.drawLogDuration(100*time.Millisecond, 30*time.Hour)
	switch w.options.Seed / 4 % 8 {
	case 1:
		s.setWallClocks(clockError, 0)
	case 3:
		s.setWallClocks(0, clockError)
	case 5:
		s.voterErrors[0], s.controllerErrors[0] = clockError, clockError
		s.changeLeader()
	default:
		s.setClockError(clockError)
	}
}

// runClockJumpPastStart cuts off chargers that have a step, and moves the store's clock to
// before or after its start. The cap that follows must not pass for enforced by that step.
func (w *world) runClockJumpPastStart() {
	amps, delay := w.random.Int32N(12), w.drawDuration(10*time.Second, 90*time.Second)
	end := w.now + delay + 5*time.Second
	rule := &wire.Rule{Id: "after-jump", Tier: "utility", Scope: &wire.Scope{Fleet: true}, MaxAmps: &amps}
	if w.HasTotals {
		rule.MaxAmps, rule.TotalMaxAmps = nil, &amps
	}
	scheduled := rule.CloneVT()
	scheduled.Id, scheduled.StartUnixMicros = "before-jump", new(w.store.readWallClock()+delay.Microseconds())
	w.saveRule(scheduled)
	w.runUntil(w.now + 3*time.Second)
	for _, d := range w.devices {
		if w.drawBool(0.7) {
			d.cutOff(end)
		}
	}
	w.store.setClockError(w.store.getClockError() + w.drawDuration(time.Second, 2*delay))
	w.runUntil(w.now + w.drawLogDuration(time.Millisecond, 5*time.Second))
	w.saveRule(rule)
	w.runUntil(end)
}

// requireStop reports a violation unless a fleet cap of 0 A holds from settleTime on for duration.
func (w *world) requireStop(settleTime, duration time.Duration) {
	w.runUntil(w.now + settleTime)
	for end := w.now + duration; w.now < end && w.oracle.violation == nil; w.runUntil(w.now + time.Second) {
		for _, d := range w.devices {
			if d.commandAmps > 0 {
				w.oracle.reportViolation(PropertyCaps, "%v has %d A under a cap of 0 A that is active by one source of time", d, d.commandAmps)
			}
		}
	}
}

// drawDispute returns errors of the voters and of the controllers, of which one is 0.
func (w *world) drawDispute(clockError time.Duration) (voterError, controllerError time.Duration) {
	if w.drawBool(0.5) {
		return clockError, 0
	}
	return 0, clockError
}

func (w *world) saveStop(start, end time.Duration) {
	now := w.store.readWallClock()
	w.saveRule(&wire.Rule{
		Id: "stop", Tier: "safety", Scope: &wire.Scope{Fleet: true}, MaxAmps: new(int32(0)),
		StartUnixMicros: new(now + start.Microseconds()), EndUnixMicros: new(now + end.Microseconds()),
	})
}

// runStartInDispute has a cap that has started by one source only (S18).
func (w *world) runStartInDispute() {
	w.saveStop(time.Hour, 3*time.Hour)
	w.store.setWallClocks(w.drawDispute(2 * time.Hour))
	w.requireStop(maxLease+5*time.Second, 5*time.Second)
}

// runEndInDispute has a cap that has ended by one source only, before or after it ends by the store's clock (S18).
func (w *world) runEndInDispute() {
	clockError := drawOne(w.scheduler, -time.Hour, 24*time.Hour)
	w.saveStop(0, drawOne(w.scheduler, 10*time.Second, time.Minute))
	if clockError > 0 {
		w.saveStop(0, time.Hour)
	}
	w.runUntil(w.now + 5*time.Second)
	if voterError, controllerError := w.drawDispute(clockError); w.drawBool(0.5) {
		w.store.setWallClocks(voterError, controllerError)
	} else {
		w.store.rebootWithWallClocks(voterError, controllerError)
	}
	w.requireStop(maxLease, 40*time.Second)
}

// runOutvotedSource has one source a day ahead, which must start no cap and end none (S18).
func (w *world) runOutvotedSource() {
	isActive := w.drawBool(0.5)
	if isActive {
		w.saveStop(0, time.Hour)
	} else {
		w.saveStop(time.Hour, 48*time.Hour)
	}
	w.store.setWallClocks(w.drawDispute(24 * time.Hour))
	w.store.otherError = 0
	if isActive {
		w.requireStop(maxLease+5*time.Second, 5*time.Second)
	} else if w.runUntil(w.now + 5*time.Second); w.store.state.GetClockState().GetLeadMicros() > 0 {
		w.oracle.reportViolation(PropertyNoStop, "a cap of 0 A starts an hour early by one source of time, against all other clocks")
	}
}

// runWrongMinority lets a voter whose clock is a day ahead lead, beside a controller with the same error (S18).
func (w *world) runWrongMinority() {
	w.saveStop(0, time.Hour)
	w.store.voterErrors[0], w.store.controllerErrors[0] = 24*time.Hour, 24*time.Hour
	w.store.changeLeader()
	w.requireStop(maxLease+5*time.Second, 5*time.Second)
}

// runDisputeBeforeSecuredStart starts a secured cap or total early, and may undo that. It must still hold from its own start (S18).
func (w *world) runDisputeBeforeSecuredStart() {
	const notice = 25 * time.Second
	end := w.now + notice + 5*time.Second
	w.saveBindingCap("boundary", w.drawBindingAmps(), notice)
	w.runUntil(w.now + 5*time.Second)
	w.drawDevice().cutOff(end)
	for range 1 + w.random.IntN(4) {
		w.store.setWallClocks(w.drawDispute(drawOne(w.scheduler, 0, w.drawDuration(time.Second, notice), time.Hour)))
		w.drawDevice().setPlugged(w.drawBool(0.7))
		drawOne(w.scheduler, func() {}, w.forceTakeover)()
		w.runUntil(w.now + w.drawLogDuration(time.Millisecond, 5*time.Second))
	}
	w.runUntil(end)
}

// runTakeoversAfterStoreStall stops the boot clock of the stores, as a paused virtual machine does. Until the
// correction, the store's clock understates the age of a stopped meter's reading (S17).
func (w *world) runTakeoversAfterStoreStall() {
	s, end := w.store, w.now+35*time.Second
	w.stopAllMeters()
	w.runUntil(w.now + w.drawDuration(0, 4*time.Second))
	s.pause(w.now + w.drawDuration(time.Second, 6*time.Second))
	stalledMicros := s.steady.Read(w.now.Microseconds())
	w.runUntil(s.pausedUntil - time.Microsecond)
	s.steady = clocksync.NewSteady(s.steady.Origin, 0, w.now.Microseconds(), stalledMicros)
	s.observeClockChange()
	w.schedule(w.now+w.drawLogDuration(time.Millisecond, 2*time.Second), nil, func() { w.drawDevice().cutOff(end) })
	w.schedule(w.now+w.drawLogDuration(time.Millisecond, 2*time.Second), nil, w.forceTakeover)
	w.runUntil(end)
}

// runStartBehindFrozenClock reboots the stores with clocks that are behind, so that no clock counts their outage (S17).
func (w *world) runStartBehindFrozenClock() {
	s, end := w.store, w.now+40*time.Second
	w.stopAllMeters()
	w.runUntil(w.now + w.drawDuration(0, 2*time.Second))
	s.pause(w.now + w.drawDuration(time.Second, 6*time.Second))
	for _, c := range w.controllers {
		c.freezeClock(s.pausedUntil)
	}
	w.runUntil(s.pausedUntil - time.Microsecond)
	s.rebootWithWallClocks(-time.Hour, 0)
	w.runUntil(end)
}
