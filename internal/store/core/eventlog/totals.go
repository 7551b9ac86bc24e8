package eventlog

import (
	"bytes"
	"maps"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// No owner knows whether a total holds. So the record store's leader reports the totals, as the subjects of a depot without an id.

// maxCoveredDepotCount leaves further changes of totals to the next command.
const maxCoveredDepotCount = 16_384

// TotalWatch turns successive readings of the totals into commands. Its zero value is ready, and belongs to one leader's term.
type TotalWatch struct {
	// Both are by rule id. reported is nil before the first command, and has a zero value for a total whose state is not reported yet.
	reported, observed map[string]totalState
}

type totalState struct {
	name    string
	version uint64
}

// ObserveTotals returns nil if nothing has changed since its previous result. A total is blocked only if it was in the previous call too.
func (w *TotalWatch) ObserveTotals(states []*wire.DepotEvent) *wire.TotalStates {
	command, reported, observed := &wire.TotalStates{}, map[string]totalState{}, map[string]totalState{}
	coveredCount := 0
	for _, event := range states {
		id, state := event.RuleId, totalState{event.State, event.Instance}
		reported[id], observed[id] = w.reported[id], state
		if state == reported[id] || state.name == "blocked" && state != w.observed[id] || coveredCount >= maxCoveredDepotCount {
			event = &wire.DepotEvent{Kind: event.Kind, RuleId: id}
		} else {
			reported[id], coveredCount = state, coveredCount+len(event.CoveredDepots)
		}
		command.Events = append(command.Events, event)
	}
	hasChanged := w.reported == nil || !maps.Equal(reported, w.reported)
	if w.reported, w.observed = reported, observed; !hasChanged {
		return nil
	}
	return command
}

// ApplyTotalStates logs the changes of the totals, and forgets those that states lacks. unixMicros is the time of the entry.
func ApplyTotalStates(store kv.Writer, formatVersion uint32, retention Retention, unixMicros int64, states *wire.TotalStates) error {
	a, err := newApplication(store, formatVersion, &wire.EventReport{UnixMicros: unixMicros})
	if err != nil {
		return err
	}
	isActive := map[string]bool{}
	for _, event := range states.Events {
		key, stored := buildSubjectKey("", event), &wire.DepotEvent{}
		if _, err := kv.ReadMessage(store, key, stored); err != nil {
			return err
		}
		// A new leader's control state may lag behind its predecessor's.
		if isActive[string(key)] = true; event.State == "" || event.Instance < stored.Instance {
			continue
		}
		if err := a.updateTotal(key, stored, event.CloneVT()); err != nil {
			return err
		}
	}
	var endedKeys [][]byte
	err = store.Scan(kv.NewPrefixRange(buildKindKey("", wire.DepotEvent_KIND_ENFORCEMENT)), func(key, _ []byte) bool {
		if !isActive[string(key)] {
			endedKeys = append(endedKeys, bytes.Clone(key))
		}
		return true
	})
	for ; err == nil && len(endedKeys) > 0; endedKeys = endedKeys[1:] {
		err = store.Delete(endedKeys[0])
	}
	if err != nil {
		return err
	}
	return a.saveLogs(&retention)
}

// updateTotal logs a change once for each of the total's depots, as for any other cap of several depots. It modifies event.
func (a *application) updateTotal(key []byte, stored, event *wire.DepotEvent) error {
	depots := event.CoveredDepots
	event.CoveredDepots, event.UnixMicros = nil, a.report.UnixMicros
	for _, change := range a.listChanges(stored, event) {
		for _, depot := range depots {
			a.report.DepotId, a.report.Labels = depot.Id, depot.Labels
			if err := a.appendEvent(change.CloneVT()); err != nil {
				return err
			}
		}
	}
	_, err := kv.WriteMessage(a.store, key, event)
	return err
}
