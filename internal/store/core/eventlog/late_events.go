package eventlog

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// A change that a later owner has superseded would leave a reader with an old state. So it is no event of its own, but is listed in a gap.

// maxLateEventCount bounds the size of one gap.
const maxLateEventCount = 100

// keepLateChange takes a reported state whose subject has a newer one, stored.
func (a *application) keepLateChange(key []byte, stored, reported *wire.DepotEvent) {
	previous := a.lateStates[string(key)]
	if previous == nil {
		if len(a.listChanges(stored, reported)) == 0 { // The later owner has logged the same.
			return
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
