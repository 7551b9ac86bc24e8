package connector

import (
	"cmp"
	"time"
)

// Phase is how far the transaction of a connector's vehicle has come. It changes only by the table of transitions.
type Phase int

// The phases.
const (
	// PhaseNone has had no transaction since the connection was opened, or since its vehicle arrived.
	PhaseNone Phase = iota
	// PhaseAssumed may have a transaction, whose start would wait in the charger.
	PhaseAssumed
	PhaseRunning
	// PhaseTerminating is running, and the CSMS has refused it or asked for its end.
	PhaseTerminating
	// PhaseEnded has ended, and nothing has shown yet that a limit was the cause.
	PhaseEnded
	// PhaseInterrupted was ended by a limit or by the gateway, and is resumed once it has current.
	PhaseInterrupted
	// PhaseResumeFailed was interrupted, and could not be resumed.
	PhaseResumeFailed
	// PhaseClosed has ended for good.
	PhaseClosed
	// PhaseDeparted has lost its vehicle. A late report of its end says nothing of the next one.
	PhaseDeparted
	phaseCount
)

// event is what moves a transaction to another phase.
type event int

const (
	// eventStart is a message that begins a transaction.
	eventStart event = iota
	// eventActivity is any other message that only a running transaction causes.
	eventActivity
	// eventFinishing is that status of OCPP 1.6, which follows a transaction of the present vehicle.
	eventFinishing
	eventEndByLimit
	eventOtherEnd
	// eventTermination is a refusal or a stop by the CSMS.
	eventTermination
	eventDeparture
	eventResumeFailure
	// eventNewIDTag gives a resume another chance.
	eventNewIDTag
	// eventHiddenQueue begins a time in which a start could not be reported. eventEmptyQueue shows that none was made.
	eventHiddenQueue
	eventEmptyQueue
	// These two are what the handover says of an earlier connection.
	eventInheritedRun
	eventInheritedDeparture
)

// transitions has the next phase for each phase and event. An event that is not listed changes nothing.
var transitions = [phaseCount]map[event]Phase{
	PhaseNone: {
		eventStart: PhaseRunning, eventActivity: PhaseRunning, eventEndByLimit: PhaseInterrupted, eventOtherEnd: PhaseEnded,
		eventTermination: PhaseClosed, eventHiddenQueue: PhaseAssumed, eventInheritedRun: PhaseRunning, eventInheritedDeparture: PhaseDeparted,
	},
	PhaseAssumed: {
		eventStart: PhaseRunning, eventActivity: PhaseRunning, eventEndByLimit: PhaseInterrupted, eventOtherEnd: PhaseEnded,
		eventTermination: PhaseTerminating, eventDeparture: PhaseDeparted, eventEmptyQueue: PhaseNone, eventInheritedRun: PhaseRunning,
	},
	PhaseRunning: {
		eventEndByLimit: PhaseInterrupted, eventOtherEnd: PhaseEnded, eventTermination: PhaseTerminating, eventDeparture: PhaseDeparted,
		eventEmptyQueue: PhaseNone,
	},
	PhaseTerminating: {
		eventStart: PhaseRunning, eventEndByLimit: PhaseClosed, eventOtherEnd: PhaseClosed, eventDeparture: PhaseDeparted,
	},
	PhaseEnded: {
		eventStart: PhaseRunning, eventActivity: PhaseRunning, eventEndByLimit: PhaseInterrupted,
		eventTermination: PhaseClosed, eventDeparture: PhaseDeparted, eventHiddenQueue: PhaseAssumed, eventInheritedDeparture: PhaseDeparted,
	},
	PhaseInterrupted: {
		eventStart: PhaseRunning, eventActivity: PhaseRunning, eventOtherEnd: PhaseEnded,
		eventTermination: PhaseClosed, eventDeparture: PhaseDeparted, eventResumeFailure: PhaseResumeFailed, eventHiddenQueue: PhaseAssumed,
		eventInheritedDeparture: PhaseDeparted,
	},
	PhaseResumeFailed: {
		eventStart: PhaseRunning, eventActivity: PhaseRunning, eventOtherEnd: PhaseEnded, eventNewIDTag: PhaseInterrupted,
		eventTermination: PhaseClosed, eventDeparture: PhaseDeparted, eventHiddenQueue: PhaseAssumed,
	},
	PhaseClosed: {
		eventStart: PhaseRunning, eventActivity: PhaseRunning, eventDeparture: PhaseDeparted, eventHiddenQueue: PhaseAssumed,
		eventInheritedRun: PhaseTerminating, eventInheritedDeparture: PhaseDeparted,
	},
	PhaseDeparted: {
		eventStart: PhaseRunning, eventActivity: PhaseRunning, eventFinishing: PhaseNone, eventHiddenQueue: PhaseAssumed,
	},
}

// IsRunning reports whether a vehicle may draw current in p.
func (p Phase) IsRunning() bool {
	return p == PhaseAssumed || p == PhaseRunning || p == PhaseTerminating
}

// apply moves the transaction of c by the table, and forgets what belongs to an earlier transaction or vehicle.
func (s *Station) apply(now time.Time, c *Connector, cause event) {
	t := &c.Transaction
	previous := t.Phase
	next, exists := transitions[previous][cause]
	if !exists {
		next = previous
	}
	switch {
	case cause == eventInheritedRun:
	case cause == eventStart || next.IsRunning() && !previous.IsRunning():
		*t = Transaction{StartedAt: now}
	case cause == eventDeparture:
		c.departedID = cmp.Or(t.ID, c.departedID)
		*t = Transaction{}
		s.observer.HandleDeparture(c.ID)
	case cause == eventEmptyQueue && next != previous:
		*t = Transaction{}
	case next == PhaseInterrupted && previous != next:
		s.observer.HandleInterruption(c.ID)
	}
	t.Phase = next
}
