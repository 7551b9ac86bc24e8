package eventlog

import (
	"bytes"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// ListOpenStates returns those that are not normal among maxCount subjects, with their DepotId. start and next are as in kv.ScanPage.
func ListOpenStates(store kv.Reader, start []byte, maxCount int) (states []*wire.DepotEvent, next []byte, err error) {
	next, err = kv.ScanPage(store, []byte(subjectPrefix), start, maxCount, func(key, value []byte) error {
		stored := &wire.DepotEvent{}
		err := kv.DecodeValue(key, value, stored)
		// ApplyTotalStates ends the states without a depot.
		if depotID, _, _ := bytes.Cut(key[len(subjectPrefix):], []byte{0}); stored.State != "" && len(depotID) > 0 {
			stored.DepotId, states = string(depotID), append(states, stored)
		}
		return err
	})
	return states, next, err
}

// GetRequiredChargerID returns the charger without which no owner would end state, or "" if any owner of the depot does.
func GetRequiredChargerID(state *wire.DepotEvent) string {
	if isOfCharger(state.Kind) {
		return state.ChargerId
	}
	return ""
}

// ApplyRemovals returns the subjects of removals.States to their normal states.
func ApplyRemovals(store kv.Writer, formatVersion uint32, removals *wire.Removals) error {
	a, err := newApplication(store, formatVersion, nil)
	if err != nil {
		return err
	}
	for _, state := range removals.States {
		stored := &wire.DepotEvent{}
		if _, err := kv.ReadMessage(store, buildSubjectKey(state.DepotId, state), stored); err != nil {
			return err
		}
		if stored.Epoch != state.Epoch || stored.UnixMicros != state.UnixMicros {
			continue
		}
		if err := a.endState(state.DepotId, state.Labels, stored, removals.UnixMicros); err != nil {
			return err
		}
	}
	return a.saveLogs(nil)
}
