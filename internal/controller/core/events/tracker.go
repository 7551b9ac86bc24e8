// Package events compares the states of a depot's chargers, rules and vehicles with those of the previous round, and reports the changes to the record store.
package events

import (
	"cmp"
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// maxReportCount keeps a report far below the record store's limit.
	maxReportCount = 4096
	// maxQueuedCount bounds the changes that wait for the record store.
	maxQueuedCount = 8 * maxReportCount
)

// Subject is what has a state, within a kind.
type Subject struct {
	// ID is that of a charger, or with KIND_ENFORCEMENT that of a rule.
	ID          string
	ConnectorID uint32
	DepartureID string
}

// State is as in a wire.DepotEvent.
type State struct {
	Name     string
	Instance uint64
	// The store decides by these whether a risk is that of another vehicle.
	vehicleID, chargerID string
}

// inheritedState stands for whatever an earlier owner has reported. It equals no observed state.
var inheritedState = State{Name: "inherited"}

type observation struct {
	State
	roundNumber uint64
}

// Tracker belongs to one epoch. Its zero value is ready.
type Tracker struct {
	kinds [wire.DepotEvent_KIND_GAP]Round
	// chargers is indexed like layout.Chargers.
	layout      *layout.Layout
	chargers    []chargerStates
	queued      []*wire.DepotEvent
	reportCount uint64
	// condition and pendingVersions are those of the latest rounds.
	condition       string
	pendingVersions map[string]uint64
	// omittedVersion is the highest of a cap that ObserveCaps has left out.
	omittedVersion uint64
}

// Round takes the states of one kind at one time.
type Round struct {
	tracker     *Tracker
	kind        wire.DepotEvent_Kind
	number      uint64
	storeTime   unit.StoreTime
	states      map[Subject]observation
	isCompleted bool
	// observedCount counts the calls of Observe since the round's start.
	observedCount int
}

// StartRound returns a round that is valid until the next one of that kind.
func (t *Tracker) StartRound(kind wire.DepotEvent_Kind, storeTime unit.StoreTime) *Round {
	r := &t.kinds[kind]
	if r.states == nil {
		r.states = map[Subject]observation{}
	}
	r.tracker, r.kind, r.number, r.storeTime, r.observedCount = t, kind, r.number+1, storeTime, 0
	return r
}

// Observe ignores a subject that the round has had. It returns nil if its state is unchanged, and otherwise the event, to which the caller may add details.
func (r *Round) Observe(subject Subject, state State) *wire.DepotEvent {
	previous, isKnown := r.states[subject]
	if previous.roundNumber == r.number {
		return nil
	}
	r.states[subject] = observation{state, r.number}
	if r.observedCount++; isKnown && previous.State == state {
		return nil
	}
	event := r.queueState(subject, state)
	if previous.State != inheritedState {
		event.PreviousState = previous.Name
	}
	return event
}

// Retain keeps the state of a subject that cannot be judged in this round.
func (r *Round) Retain(subject Subject) {
	previous, isKnown := r.states[subject]
	if !isKnown {
		previous.State = inheritedState
		r.states[subject] = previous
	}
	r.Observe(subject, previous.State)
}

// Finish returns the subjects that the round has left out to their normal state.
func (r *Round) Finish() {
	if r.observedCount == len(r.states) {
		return
	}
	for _, subject := range slices.SortedFunc(maps.Keys(r.states), compareSubjects) {
		if previous := r.states[subject]; previous.roundNumber != r.number {
			delete(r.states, subject)
			if event := r.queueState(subject, State{}); previous.State != inheritedState {
				event.PreviousState = previous.Name
			}
		}
	}
}

// Complete says that the round has had every subject, so that those of earlier owners end too.
func (r *Round) Complete() {
	if !r.isCompleted {
		r.isCompleted = true
		r.queueState(Subject{}, State{}).CompletesKind = true
	}
}

func compareSubjects(a, b Subject) int {
	return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.ConnectorID, b.ConnectorID), cmp.Compare(a.DepartureID, b.DepartureID))
}

func (r *Round) queueState(subject Subject, state State) *wire.DepotEvent {
	return r.tracker.queueState(r.kind, r.storeTime, subject, state)
}

func (t *Tracker) queueState(kind wire.DepotEvent_Kind, storeTime unit.StoreTime, subject Subject, state State) *wire.DepotEvent {
	event := &wire.DepotEvent{
		Kind: kind, ChargerId: subject.ID, ConnectorId: subject.ConnectorID, DepartureId: subject.DepartureID,
		State: state.Name, Instance: state.Instance, UnixMicros: int64(storeTime),
	}
	if kind == wire.DepotEvent_KIND_ENFORCEMENT {
		event.ChargerId, event.RuleId = "", subject.ID
	}
	if t.queued = append(t.queued, event); len(t.queued) >= 2*maxQueuedCount {
		t.dropIntermediateStates()
	}
	return event
}

// dropIntermediateStates keeps the last state of as many subjects as fit, behind a gap.
func (t *Tracker) dropIntermediateStates() {
	type key struct {
		Subject
		kind          wire.DepotEvent_Kind
		completesKind bool
	}
	isKept := map[key]bool{{kind: wire.DepotEvent_KIND_GAP}: true}
	var kept []*wire.DepotEvent
	for _, event := range slices.Backward(t.queued) {
		next := key{Subject{event.ChargerId + event.RuleId, event.ConnectorId, event.DepartureId}, event.Kind, event.CompletesKind}
		if !isKept[next] && len(kept) < maxQueuedCount {
			isKept[next], kept = true, append(kept, event)
		}
	}
	slices.Reverse(kept)
	t.queued = slices.Insert(kept, 0, &wire.DepotEvent{Kind: wire.DepotEvent_KIND_GAP, UnixMicros: t.queued[0].UnixMicros})
}

// TakeReport returns nil, or a report that has only its number and events.
func (t *Tracker) TakeReport() *wire.EventReport {
	if len(t.queued) == 0 {
		return nil
	}
	count := min(len(t.queued), maxReportCount)
	t.reportCount++
	report := &wire.EventReport{Number: t.reportCount, Events: t.queued[:count:count]}
	t.queued = slices.Clone(t.queued[count:])
	return report
}

// TakeFinalReport returns the report that ends the epoch. It follows a call of TakeReport that has returned nil.
func (t *Tracker) TakeFinalReport() *wire.EventReport {
	t.reportCount++
	return &wire.EventReport{Number: t.reportCount, IsFinal: true}
}
