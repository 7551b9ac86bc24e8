// Package eventlog keeps the events of depots in the record store.
//
// Owners report states, and the log gets an event only where one differs from the subject's stored state.
// So a new owner can report all that it sees, and repeats no event of its predecessor. A former owner's late
// report counts for the chargers that no later owner has reported. Its other changes are listed in a gap. See journal/events.md.
package eventlog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/reportorder"
)

// docs/data-formats.md lists the keys.
const (
	takeoverPrefix  = "vb"
	closedPrefix    = "vc"
	depotPrefix     = "vd"
	eventPrefix     = "ve"
	formerPrefix    = "vf"
	locationPrefix  = "vh"
	logPrefix       = "vl"
	lateStatePrefix = "vp"
	ruleEndPrefix   = "vr"
	subjectPrefix   = "vs"
	tierEventPrefix = "vt"

	maxReportBytes = 4 << 20
)

func buildKindKey(depotID string, kind wire.DepotEvent_Kind) []byte {
	return append([]byte(subjectPrefix+depotID), 0, byte(kind))
}

func buildSubjectKey(depotID string, event *wire.DepotEvent) []byte {
	key := binary.BigEndian.AppendUint32(buildKindKey(depotID, event.Kind), event.ConnectorId)
	return append(key, event.ChargerId+"\x00"+event.RuleId+"\x00"+event.DepartureId...)
}

// Validate must accept a report before it is proposed.
func Validate(report *wire.EventReport) error {
	switch sizeBytes := report.SizeVT(); {
	case sizeBytes > maxReportBytes:
		return fmt.Errorf("the event report has %d bytes; the limit is %d", sizeBytes, maxReportBytes)
	case report.DepotId == "" || strings.Contains(report.DepotId, "\x00"):
		return fmt.Errorf("depot_id %.128q is empty or has a zero byte", report.DepotId)
	case report.Epoch == 0 || report.Number == 0:
		return errors.New("the event report lacks its epoch or number")
	case slices.ContainsFunc(report.Events, func(event *wire.DepotEvent) bool { return event.Kind <= 0 || event.Kind > wire.DepotEvent_KIND_GAP }):
		return errors.New("an event is of a kind that this build does not know")
	case slices.ContainsFunc(report.Events, func(event *wire.DepotEvent) bool { return len(event.LateEvents)+len(event.CoveredDepots) > 0 }):
		return errors.New("an event has late_events or covered_depots, which only the store may set")
	}
	return nil
}

// application is the state of one call of Apply.
type application struct {
	store            kv.Writer
	formatVersion    uint32
	report           *wire.EventReport
	logs             map[partition]*wire.EventLog
	takesLateReports bool
	// isLate is set if a later owner has reported, and hasDroppedChange once that has superseded a change in this report.
	isLate, hasDroppedChange bool
	// lateEvents has the superseded changes, and lateStates the last state of each of their subjects, by its key.
	lateEvents []*wire.DepotEvent
	lateStates map[string]*wire.DepotEvent
	// takeoverUnixMicros is, with isLate, the time of the latest owner's first report, or 0 if that is unknown.
	takeoverUnixMicros int64
}

func newApplication(store kv.Writer, formatVersion uint32, report *wire.EventReport) (*application, error) {
	a := &application{store: store, formatVersion: formatVersion, report: report, logs: map[partition]*wire.EventLog{}}
	_, err := a.getLog(depotPartition)
	return a, err
}

// Apply applies a valid report of an entry with formatVersion. After an error, store may hold a part of it.
func Apply(store kv.Writer, formatVersion uint32, retention Retention, report *wire.EventReport) error {
	lacksEvents, err := checkPreviousEpoch(store, formatVersion, report)
	if err != nil {
		return err
	}
	order, err := reportorder.RecordReport(store, formatVersion, reportorder.Prefixes{Latest: depotPrefix, Former: formerPrefix}, report)
	takesLateReports := !migrate.NoLateReports.AppliesTo(formatVersion)
	if err != nil || order == reportorder.Repeated || order != reportorder.Latest && !takesLateReports {
		return err
	}
	a, err := newApplication(store, formatVersion, report)
	if err != nil {
		return err
	}
	a.takesLateReports, a.isLate = takesLateReports, order != reportorder.Latest
	if err := a.trackTakeover(); err != nil {
		return err
	}
	if lacksEvents {
		if err := a.appendGap(); err != nil {
			return err
		}
	}
	if order == reportorder.Unknown { // It may have been applied.
		a.hasDroppedChange = len(report.Events) > 0
	} else if err := a.applyEvents(); err != nil {
		return err
	}
	if err := a.appendLateEvents(); err != nil {
		return err
	}
	return a.saveLogs(&retention)
}

// checkPreviousEpoch reports whether report starts an epoch after an outage of the record store, and the
// previous owner has not sent its final report. It also saves the epoch of a final report.
func checkPreviousEpoch(store kv.Writer, formatVersion uint32, report *wire.EventReport) (lacksEvents bool, err error) {
	if !report.IsFinal && !report.FollowsOutage || migrate.UnnoticedEventLosses.AppliesTo(formatVersion) {
		return false, nil
	}
	closedKey, latest, closed := []byte(closedPrefix+report.DepotId), &wire.DepotAccount{}, &wire.DepotAccount{}
	if _, err := kv.ReadMessage(store, []byte(depotPrefix+report.DepotId), latest); err != nil {
		return false, err
	}
	if _, err := kv.ReadMessage(store, closedKey, closed); err != nil {
		return false, err
	}
	if report.IsFinal && report.Epoch > closed.Epoch {
		_, err = kv.WriteMessage(store, closedKey, &wire.DepotAccount{Epoch: report.Epoch})
	}
	return report.FollowsOutage && closed.Epoch < latest.Epoch && latest.Epoch < report.Epoch, err
}

func (a *application) appendGap() error {
	return a.appendEvent(&wire.DepotEvent{Kind: wire.DepotEvent_KIND_GAP, UnixMicros: a.report.UnixMicros})
}

func (a *application) applyEvents() (err error) {
	for _, event := range a.report.Events {
		switch {
		case event.Kind == wire.DepotEvent_KIND_GAP && !event.CompletesKind:
			err = a.appendEvent(event.CloneVT())
		case !event.CompletesKind:
			err = a.updateSubject(event.CloneVT())
		case !a.isLate:
			err = a.clearUnreportedSubjects(event)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isOfCharger is true for the kinds that an owner reports only once the charger has answered it. Their normal
// states are stored too, with the epoch. Every other subject belongs to the latest owner of the depot.
func isOfCharger(kind wire.DepotEvent_Kind) bool {
	return kind == wire.DepotEvent_KIND_PLUG || kind == wire.DepotEvent_KIND_FAULT
}

func (a *application) updateSubject(event *wire.DepotEvent) (err error) {
	key, stored := buildSubjectKey(a.report.DepotId, event), &wire.DepotEvent{}
	storesNormalState := a.takesLateReports && isOfCharger(event.Kind)
	if _, err := kv.ReadMessage(a.store, key, stored); err != nil || event.State == "" && stored.State == "" && !storesNormalState && a.lateStates[string(key)] == nil {
		return err
	}
	isNewestObservation := a.report.IsObserved && event.UnixMicros >= stored.UnixMicros
	isSuperseded := a.isLate && (stored.Epoch > a.report.Epoch && !isNewestObservation || !isOfCharger(event.Kind))
	if !isSuperseded {
		if isSuperseded, err = a.followMove(event); err != nil {
			return err
		}
	}
	if isSuperseded {
		return a.keepLateChange(key, stored, event)
	}
	for _, change := range a.listChanges(stored, event) {
		if err := a.appendEvent(change); err != nil {
			return err
		}
	}
	if event.State == "" && !storesNormalState {
		return a.store.Delete(key)
	}
	if event.Epoch = a.report.Epoch; a.isLate {
		event.Epoch = max(event.Epoch, stored.Epoch)
	}
	_, err = kv.WriteMessage(a.store, key, event)
	return err
}

// listChanges returns the events that lead from stored to reported. The end of a state has the details of its start.
func (a *application) listChanges(stored, reported *wire.DepotEvent) (changes []*wire.DepotEvent) {
	previousState := stored.State
	if previousState != "" && (reported.State == "" || reported.Instance != stored.Instance || a.isOtherVehicleAtRisk(stored, reported)) {
		// The audit trail has the end of a rule's version.
		if stored.Kind != wire.DepotEvent_KIND_ENFORCEMENT {
			end := stored.CloneVT()
			end.State, end.PreviousState, end.UnixMicros = "", previousState, reported.UnixMicros
			changes = append(changes, end)
		}
		previousState = ""
	}
	if reported.State != previousState {
		start := reported.CloneVT()
		start.PreviousState = previousState
		changes = append(changes, start)
	}
	return changes
}

// isOtherVehicleAtRisk goes by the charger while a vehicle is unknown, as before its arrival. No Instance could say that.
func (a *application) isOtherVehicleAtRisk(stored, reported *wire.DepotEvent) bool {
	switch {
	case stored.Kind != wire.DepotEvent_KIND_RISK || migrate.UnnoticedEventLosses.AppliesTo(a.formatVersion):
		return false
	case stored.VehicleId != "" && reported.VehicleId != "":
		return stored.VehicleId != reported.VehicleId
	}
	return stored.PluggedChargerId != reported.PluggedChargerId
}

func (a *application) clearUnreportedSubjects(completion *wire.DepotEvent) (err error) {
	var unreported []*wire.DepotEvent
	scanErr := a.store.Scan(kv.NewPrefixRange(buildKindKey(a.report.DepotId, completion.Kind)), func(key, value []byte) bool {
		stored := &wire.DepotEvent{}
		if err = kv.DecodeValue(key, value, stored); stored.Epoch < a.report.Epoch {
			stored.State, stored.UnixMicros, unreported = "", completion.UnixMicros, append(unreported, stored)
		}
		return err == nil
	})
	for err = cmp.Or(scanErr, err); err == nil && len(unreported) > 0; unreported = unreported[1:] {
		err = a.updateSubject(unreported[0])
	}
	return err
}
