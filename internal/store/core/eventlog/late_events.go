package eventlog

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// A change that a later owner has superseded would leave a reader with an old state. So it is no event of its own, but is listed in a gap.

// maxLateEventCount bounds the size of one gap.
const maxLateEventCount = 100

// takeoverDuration is the time from an owner's failure until its successor's first report. Only the net changes of that time are events.
const takeoverDuration = 5 * time.Second

// trackTakeover saves the time of the latest epoch's first report, or reads it for a late one.
func (a *application) trackTakeover() (err error) {
	key, first := []byte(takeoverPrefix+a.report.DepotId), &wire.EventReport{UnixMicros: a.report.UnixMicros}
	if a.isLate {
		first.UnixMicros = 0
		_, err = kv.ReadMessage(a.store, key, first)
		a.takeoverUnixMicros = first.UnixMicros
	} else if a.takesLateReports && a.report.Number == 1 {
		_, err = kv.WriteMessage(a.store, key, first)
	}
	return err
}

// isViewOfDeposedOwner is true for a late state that its owner has seen after it had lost the depot or its link to the store.
// That is no state of the depot. What a charger has reported to that owner remains true.
func (a *application) isViewOfDeposedOwner(reported *wire.DepotEvent) bool {
	isInTakeover := a.takeoverUnixMicros != 0 && reported.UnixMicros >= a.takeoverUnixMicros-takeoverDuration.Microseconds()
	return !isOfCharger(reported.Kind) && isInTakeover || reported.Kind == wire.DepotEvent_KIND_CONDITION && reported.State == wire.ConditionUnconfirmed
}

// isCoveredBySuccessor is true if stored, the later owner's state, leaves nothing of reported to tell.
func (a *application) isCoveredBySuccessor(stored, reported *wire.DepotEvent) bool {
	hasEndedSession := reported.Kind == wire.DepotEvent_KIND_PLUG && reported.State == "" && stored.Instance != 0
	// A charger that has answered an owner tells earlier ones nothing more. One that has been paused still has its last Status.
	isOutdated := a.isLate && stored.Epoch > a.report.Epoch && reported.UnixMicros > stored.UnixMicros
	return hasEndedSession || isOutdated || len(a.listChanges(stored, reported)) == 0
}

// keepLateChange takes a reported state whose subject has a newer one, stored.
func (a *application) keepLateChange(key []byte, stored, reported *wire.DepotEvent) error {
	if a.isViewOfDeposedOwner(reported) {
		return nil
	}
	previous, err := a.findLateState(key, reported.Kind)
	if err != nil {
		return err
	}
	if previous == nil {
		if a.isCoveredBySuccessor(stored, reported) {
			return nil
		}
		previous = &wire.DepotEvent{
			Kind: reported.Kind, ChargerId: reported.ChargerId, ConnectorId: reported.ConnectorId, RuleId: reported.RuleId, DepartureId: reported.DepartureId,
			State: reported.PreviousState, PluggedChargerId: reported.PluggedChargerId,
		}
	}
	if a.lateStates == nil {
		a.lateStates = map[string]*wire.DepotEvent{}
	}
	a.lateStates[string(key)], a.hasDroppedChange = reported, true
	a.lateEvents = append(a.lateEvents, a.listChanges(previous, reported)...)
	return a.saveLateState(key, reported)
}

// findLateState returns the subject's last state in a gap of this owner, or nil. Only that of a charger outlasts its report.
func (a *application) findLateState(key []byte, kind wire.DepotEvent_Kind) (*wire.DepotEvent, error) {
	if state := a.lateStates[string(key)]; state != nil || !a.isLate || !isOfCharger(kind) {
		return state, nil
	}
	state := &wire.DepotEvent{}
	if _, err := kv.ReadMessage(a.store, buildLateStateKey(key), state); err != nil || state.Epoch != a.report.Epoch {
		return nil, err
	}
	state.Epoch = 0
	return state, nil
}

func (a *application) saveLateState(key []byte, state *wire.DepotEvent) error {
	if !a.isLate || !isOfCharger(state.Kind) {
		return nil
	}
	if state.State == "" {
		return a.store.Delete(buildLateStateKey(key))
	}
	state = state.CloneVT()
	state.Epoch = a.report.Epoch
	_, err := kv.WriteMessage(a.store, buildLateStateKey(key), state)
	return err
}

func buildLateStateKey(subjectKey []byte) []byte {
	return append([]byte(lateStatePrefix), subjectKey[len(subjectPrefix):]...)
}

// appendLateEvents logs at least one gap if the report has had a superseded change.
func (a *application) appendLateEvents() error {
	if a.hasDroppedChange && len(a.lateEvents) == 0 {
		return a.appendGap()
	}
	for events := range slices.Chunk(a.lateEvents, maxLateEventCount) {
		if err := a.appendEvent(&wire.DepotEvent{Kind: wire.DepotEvent_KIND_GAP, UnixMicros: a.report.UnixMicros, LateEvents: events}); err != nil {
			return err
		}
	}
	return nil
}
