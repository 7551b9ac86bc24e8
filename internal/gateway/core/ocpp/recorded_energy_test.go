package ocpp_test

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/accounting"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/store/core/energy"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// These tests pass a model's messages through a session, an owner's collector and the record store, and compare the records with its meter.

const (
	stationWatts, lifetimeWh = 22_000, 5_000_000
	// Each transaction has sampleCount samples a minute apart, of which the first is at its start, and ends a minute after the last.
	sampleCount, minuteWh = 3, 300
)

// meteredModel describes how a model reports its register. The zero value follows the specification.
type meteredModel struct {
	// version is empty for both.
	version                       codec.Version
	hasTwoConnectors, sharesMeter bool
	// formatSample returns the lists of samples for the register of a transaction that began at startWh.
	formatSample               func(index, startWh, registerWh int) []string
	formatBegin                func(startWh int) []string
	startsAtZero, beginsLate   bool
	sampleID, stopID           string
	repeatsStop, losesFirstEnd bool
}

func formatRegister(valueWh int, fields string) string {
	return fmt.Sprintf(`{"value":"%d"%s}`, valueWh, fields)
}

const beginField = `,"context":"Transaction.Begin"`

func replaceSecondSample(format func(registerWh int) string) func(index, _, registerWh int) []string {
	return func(index, _, registerWh int) []string {
		if index == 1 {
			return []string{format(registerWh)}
		}
		return []string{formatRegister(registerWh, "")}
	}
}

var meteredModels = map[string]meteredModel{
	"plain":          {},
	"two connectors": {hasTwoConnectors: true},
	"shared meter":   {hasTwoConnectors: true, sharesMeter: true},
	"inlet after the outlet": {formatSample: func(_, _, wh int) []string {
		return []string{formatRegister(wh, `,"location":"Outlet"`) + "," + formatRegister(wh+300_000, `,"location":"Inlet"`)}
	}},
	"inlet in its own element": {formatSample: func(_, _, wh int) []string {
		return []string{formatRegister(wh, ""), formatRegister(wh+2000, `,"location":"Inlet"`)}
	}},
	"only the inlet in samples": {formatSample: func(_, _, wh int) []string { return []string{formatRegister(wh+300_000, `,"location":"Inlet"`)} }},
	"start of each phase in its own element": {version: codec.Version201, formatBegin: func(wh int) []string {
		return []string{formatRegister(wh-2000, beginField+`,"phase":"L1"`), formatRegister(2000, beginField+`,"phase":"L2"`)}
	}},
	"relative samples": {formatSample: func(index, startWh, wh int) []string {
		return []string{formatRegister(wh-startWh, map[int]string{0: beginField}[index])}
	}},
	"kilowatt-hours without their unit": {formatSample: func(_, _, wh int) []string { return []string{formatRegister(wh/1000, "")} }},
	"one sample in a wrong unit":        {formatSample: replaceSecondSample(func(wh int) string { return formatRegister(wh, `,"unit":"kWh"`) })},
	"one sample that is too high":       {formatSample: replaceSecondSample(func(wh int) string { return formatRegister(wh+20_000, "") })},
	"one sample of 0":                   {formatSample: replaceSecondSample(func(int) string { return formatRegister(0, "") })},
	"start of 0":                        {startsAtZero: true},
	"start only with the end":           {version: codec.Version201, beginsLate: true},
	"stop with the id -1":               {version: codec.Version16, hasTwoConnectors: true, stopID: "-1"},
	"local ids":                         {version: codec.Version16, hasTwoConnectors: true, sampleID: "-100", stopID: "-100"},
	"late repetition of a stop":         {repeatsStop: true},
	"lost stop":                         {losesFirstEnd: true},
}

// modelMessage is a call, with the register of connector 1 at its time.
type modelMessage struct {
	sentAt          time.Time
	action, payload string
	registerWh      int
}

// listMessages returns three transactions from now on.
func (m meteredModel) listMessages(version codec.Version, now time.Time) (messages []modelMessage) {
	registersWh := map[int]int{1: lifetimeWh, 2: lifetimeWh + 3_000_000}
	add := func(action, template string, arguments ...any) {
		messages = append(messages, modelMessage{now, action, fmt.Sprintf(template, arguments...), registersWh[1]})
	}
	formatValues := func(lists ...string) string {
		return fmt.Sprintf(`[{"timestamp":%[1]q,"sampledValue":[%[2]s]}]`, codec.FormatTime(now), strings.Join(lists, fmt.Sprintf(`]},{"timestamp":%q,"sampledValue":[`, codec.FormatTime(now))))
	}
	var previousEnd modelMessage
	for number := range 3 {
		connectorID, meterID, id := 1, 1, fmt.Sprintf(`"t%d"`, number)
		if m.hasTwoConnectors && number == 1 {
			connectorID, meterID = 2, map[bool]int{true: 1, false: 2}[m.sharesMeter]
		}
		addStatus := func(status16, status201 string) {
			add("StatusNotification", `{"evseId":%[1]d,"connectorId":%[2]s,"status":%[3]q,"connectorStatus":%[4]q,"timestamp":%[5]q}`,
				connectorID, version.Choose(strconv.Itoa(connectorID), "1"), status16, status201, codec.FormatTime(now))
		}
		addEvent := func(eventType string, lists ...string) {
			add("TransactionEvent", `{"eventType":%q,"timestamp":%q,"evse":{"id":%d},"idToken":{"idToken":"TAG-%d"},"transactionInfo":{"transactionId":%s},"meterValue":%s}`,
				eventType, codec.FormatTime(now), connectorID, number, id, formatValues(lists...))
		}
		now = now.Add(30 * time.Second)
		startWh := registersWh[meterID]
		reportedStartWh := map[bool]int{false: startWh}[m.startsAtZero]
		begin := []string{formatRegister(reportedStartWh, beginField)}
		if m.formatBegin != nil {
			begin = m.formatBegin(startWh)
		}
		switch {
		case version == codec.Version16:
			add("StartTransaction", `{"connectorId":%d,"idTag":"TAG-%d","meterStart":%d,"timestamp":%q}`, connectorID, number, reportedStartWh, codec.FormatTime(now))
			id = codec.AssignTransactionID(codec.Frame{Action: "StartTransaction", Payload: []byte(messages[len(messages)-1].payload)})
		case m.beginsLate:
			addEvent("Started")
		default:
			addEvent("Started", begin...)
		}
		addStatus("Charging", "Occupied")
		for index := range sampleCount {
			lists := []string{formatRegister(registersWh[meterID], "")}
			if m.formatSample != nil {
				lists = m.formatSample(index, startWh, registersWh[meterID])
			}
			switch {
			case m.beginsLate && index == 0:
			case version == codec.Version16:
				add("MeterValues", `{"connectorId":%d,"transactionId":%s,"meterValue":%s}`, connectorID, cmp.Or(m.sampleID, id), formatValues(lists...))
			default:
				addEvent("Updated", lists...)
			}
			if m.repeatsStop && index == 1 && number > 0 {
				add(previousEnd.action, "%s", previousEnd.payload)
			}
			now, registersWh[meterID] = now.Add(time.Minute), registersWh[meterID]+minuteWh
		}
		switch {
		case m.losesFirstEnd && number == 0:
		case version == codec.Version16:
			add("StopTransaction", `{"transactionId":%s,"meterStop":%d,"reason":"EVDisconnected","timestamp":%q}`, cmp.Or(m.stopID, id), registersWh[meterID], codec.FormatTime(now))
		case m.beginsLate:
			addEvent("Ended", append(begin, formatRegister(registersWh[meterID], ""))...)
		default:
			addEvent("Ended", formatRegister(registersWh[meterID], ""))
		}
		previousEnd = messages[len(messages)-1]
		addStatus("Available", "Available")
	}
	return messages
}

// recordingRun has the parts between a Status and the records.
type recordingRun struct {
	*harness
	startedAt time.Time
	collector accounting.Collector
	records   kv.Memory
}

func newRecordingRun(t *testing.T, version codec.Version, connectorCount int32) *recordingRun {
	h := newReportingHarness(t, version)
	h.encoding.ConnectorCount, h.encoding.MaxWatts = connectorCount, stationWatts
	h.charger.RequestHeartbeat(h.now.AddDate(1, 0, 0))
	h.sendGrant(20, 20)
	return &recordingRun{harness: h, startedAt: h.now}
}

func (r *recordingRun) recordStatus() {
	require.NoError(r.t, r.failure)
	now := unit.Instant(r.now.Sub(r.startedAt))
	r.collector.RecordStatus(now, accounting.Charger{ID: "a", MaxWatts: stationWatts}, r.status, func([]byte) string { return "" })
	report := r.collector.Collect(accounting.Sample{Now: now, StoreTime: unit.StoreTime(r.now.UnixMicro())}, accounting.Final)
	report.DepotId, report.Epoch, report.Context = "north", 1, &wire.DepotContext{TimeZone: "UTC"}
	require.NoError(r.t, energy.Validate(report))
	require.NoError(r.t, energy.Apply(&r.records, wire.Version, energy.DefaultRetention, report))
}

func (r *recordingRun) sendMessage(message modelMessage) {
	r.skipTime(max(message.sentAt.Sub(r.now), 0))
	r.receive(`[2,"model",%q,%s]`, message.action, message.payload)
	r.recordStatus()
}

func (r *recordingRun) reconnect() {
	r.connect()
	r.sendGrant(20, 20)
}

// readRecords returns the sessions by their start, and the depot's energy.
func (r *recordingRun) readRecords() (sessions []*wire.ChargingSession, depotWh int64) {
	r.skipTime(10 * time.Second)
	r.recordStatus()
	query := &wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_INTERVALS, DepotId: "north", Until: r.now.Add(time.Hour).UnixMicro(), Limit: energy.MaxPageCount}
	page, err := energy.ReadPage(&r.records, query)
	require.NoError(r.t, err)
	for _, interval := range page.Intervals {
		depotWh += interval.Amount.GetEnergyWh()
	}
	query.Kind = wire.EnergyQuery_KIND_SESSIONS
	page, err = energy.ReadPage(&r.records, query)
	require.NoError(r.t, err)
	return page.Sessions, depotWh
}

func TestRecordedEnergyEqualsTheMeterOfEachModelThroughReconnects(t *testing.T) {
	// Each fault follows the first sentCount messages.
	faults := map[string]func(r *recordingRun, messages []modelMessage, sentCount int){
		"reconnect": func(r *recordingRun, _ []modelMessage, _ int) { r.reconnect() },
		"lost reply": func(r *recordingRun, messages []modelMessage, sentCount int) {
			r.reconnect()
			r.sendMessage(messages[sentCount-1])
		},
		"sample that overtakes the queue": func(r *recordingRun, messages []modelMessage, _ int) {
			last := messages[len(messages)-1]
			r.now = last.sentAt.Add(time.Minute)
			r.reconnect()
			r.receiveSamples(1, formatRegister(last.registerWh, `,"context":"Trigger"`))
			r.recordStatus()
		},
	}
	for modelName, model := range meteredModels {
		for _, version := range []codec.Version{codec.Version16, codec.Version201} {
			if cmp.Or(model.version, version) != version {
				continue
			}
			for faultName, injectFault := range faults {
				t.Run(fmt.Sprint(modelName, ", ", version, ", ", faultName), func(t *testing.T) {
					for sentCount := 1; sentCount <= len(model.listMessages(version, time.Time{})); sentCount++ {
						r := newRecordingRun(t, version, map[bool]int32{false: 1, true: 2}[model.hasTwoConnectors])
						messages := model.listMessages(version, r.now)
						for index, message := range messages {
							if r.sendMessage(message); index+1 == sentCount {
								injectFault(r, messages, sentCount)
							}
						}
						r.requireRecords(model, sentCount)
					}
				})
			}
		}
	}
}

func (r *recordingRun) requireRecords(model meteredModel, sentCount int) {
	const sessionWh = sampleCount * minuteWh
	sessions, depotWh := r.readRecords()
	require.Len(r.t, sessions, 3, "fault after message %d", sentCount)
	require.EqualValues(r.t, 3*sessionWh, depotWh, "fault after message %d", sentCount)
	for index, session := range sessions {
		isIncomplete := model.losesFirstEnd && index == 0
		require.Equal(r.t, []bool{true, isIncomplete}, []bool{session.HasEnded, session.LacksFinalReading}, "session %d, fault after message %d", index, sentCount)
		require.EqualValues(r.t, sessionWh-map[bool]int{true: minuteWh}[isIncomplete], session.Amount.GetEnergyWh(), "session %d, fault after message %d", index, sentCount)
	}
}

func TestRestoredHandoverAddsNoEnergyToItsSession(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		r := newRecordingRun(t, version, 1)
		messages := meteredModel{}.listMessages(version, r.now)
		r.sendMessage(messages[0])
		backup := r.handover
		for index, message := range messages[1:] {
			if index == len(messages)-4 {
				r.connect()
				r.handover = backup
				r.sendGrant(20, 20)
			}
			r.sendMessage(message)
		}
		sessions, depotWh := r.readRecords()
		require.EqualValues(t, 3*sampleCount*minuteWh, depotWh)
		require.EqualValues(t, sampleCount*minuteWh, sessions[0].Amount.GetEnergyWh())
		require.False(t, sessions[0].LacksFinalReading)
	})
}

func TestLowSamplesAfterAReconnectKeepASampledStart(t *testing.T) {
	for _, lowWh := range []int{0, lifetimeWh / 1000} {
		r := newRecordingRun(t, codec.Version201, 1)
		for index, registerWh := range []int{lifetimeWh, lifetimeWh + 300, lowWh, lowWh, lifetimeWh + 600, lifetimeWh + 900} {
			if r.skipTime(time.Minute); index == 2 {
				r.reconnect()
			}
			r.receive(`[2,"a","TransactionEvent",{"eventType":%q,"timestamp":%[2]q,"evse":{"id":1},"transactionInfo":{"transactionId":"t"},"meterValue":[{"timestamp":%[2]q,"sampledValue":[%[3]s]}]}]`,
				cmp.Or(map[int]string{0: "Started", 5: "Ended"}[index], "Updated"), codec.FormatTime(r.now), formatRegister(registerWh, ""))
			r.recordStatus()
		}
		sessions, _ := r.readRecords()
		require.EqualValues(t, 900, sessions[0].Amount.GetEnergyWh(), "samples of %d Wh", lowWh)
	}
}

func TestSessionsInLocalTimeAreDatedInUTC(t *testing.T) {
	for _, offset := range []time.Duration{-5 * time.Hour, 2 * time.Hour} {
		r := newRecordingRun(t, codec.Version16, 1)
		messages := slices.DeleteFunc(meteredModel{}.listMessages(codec.Version16, r.now.Add(offset)), func(m modelMessage) bool { return m.action == "StatusNotification" })
		r.connect() // The simulated charger has sent a status in UTC.
		r.handover = nil
		r.sendGrant(20, 20)
		var expectedStarts []int64
		for _, message := range messages {
			if message.sentAt = message.sentAt.Add(-offset); message.action == "StartTransaction" {
				expectedStarts = append(expectedStarts, message.sentAt.UnixMicro())
				if len(expectedStarts) == 2 { // The other two transactions wait in the charger, and precede the handover.
					r.now = r.now.Add(20 * time.Minute)
					r.connect()
				}
			}
			r.sendMessage(message)
		}
		r.sendGrant(20, 20)
		sessions, _ := r.readRecords()
		require.Len(t, sessions, 3)
		for index, session := range sessions {
			require.InDelta(t, expectedStarts[index], session.Start, 1e6, "offset %v, session %d", offset, index)
		}
	}
}

func TestSessionsThatAreQueuedAfterTheClockIsSetToUTCKeepTheirDates(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, offset := range []time.Duration{-time.Hour, time.Hour} {
			for _, isHandoverEarly := range []bool{false, true} {
				r := newRecordingRun(t, version, 1)
				r.connect()
				r.handover = nil
				r.sendGrant(20, 20)
				local, corrected := meteredModel{}.listMessages(version, r.now.Add(offset)), meteredModel{}.listMessages(version, r.now)
				countPerSession := len(local) / 3
				for _, message := range local[:countPerSession] {
					message.sentAt = message.sentAt.Add(-offset)
					r.sendMessage(message)
				}
				r.now = r.now.Add(20 * time.Minute)
				if r.connect(); isHandoverEarly {
					r.sendGrant(20, 20)
				}
				for _, message := range corrected[countPerSession:] {
					r.sendMessage(message)
				}
				r.sendGrant(20, 20)
				sessions, _ := r.readRecords()
				require.Len(t, sessions, 3)
				for index, session := range sessions {
					require.InDelta(t, corrected[index*countPerSession].sentAt.UnixMicro(), session.Start, 1e6, "offset %v, isHandoverEarly %t, session %d", offset, isHandoverEarly, index)
				}
			}
		}
	})
}

func TestStopsWithOneIDEndTheirOwnConnectors(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.encoding.ConnectorCount = 2
	for _, step := range []string{"start 1", "stop 1", "start 2", "start 1", "stop 2", "stop 1"} {
		connectorID := int(step[len(step)-1] - '0')
		if h.skipTime(time.Minute); strings.HasPrefix(step, "start") {
			h.receive(`[2,"a","StartTransaction",{"connectorId":%d,"idTag":"A","meterStart":%d,"timestamp":%q}]`, connectorID, connectorID*lifetimeWh, codec.FormatTime(h.now))
			h.replyFromUpstream(`{"transactionId":0}`)
			continue
		}
		h.receive(`[2,"a","StopTransaction",{"transactionId":0,"meterStop":%d,"timestamp":%q}]`, connectorID*lifetimeWh+minuteWh, codec.FormatTime(h.now))
		h.answerUpstream()
		h.reportConnectorStatus(connectorID, "Available")
		ended := h.status.Connectors[connectorID-1].EndedSessions
		require.Nil(t, h.status.Connectors[connectorID-1].Session, step)
		require.EqualValues(t, minuteWh, ended[len(ended)-1].EnergyWh, step)
	}
}

func TestEqualStopsWithLocalIDsEndBothConnectors(t *testing.T) {
	h := newReportingHarness(t, codec.Version16)
	for _, template := range []string{
		`"StartTransaction",{"connectorId":%[1]d,"idTag":"A","meterStart":1000,"timestamp":%[2]q}`,
		`"MeterValues",{"connectorId":%[1]d,"transactionId":-10%[1]d,"meterValue":[{"timestamp":%[2]q}]}`,
		`"StopTransaction",{"transactionId":-10%[1]d,"meterStop":1300,"timestamp":%[2]q}`,
	} {
		h.skipTime(time.Minute)
		for connectorID := 1; connectorID <= 2; connectorID++ {
			h.receive(`[2,"a",`+template+`]`, connectorID, codec.FormatTime(h.now))
		}
	}
	for _, shown := range h.status.Connectors {
		require.EqualValues(t, 300, shown.Session.GetEnergyWh())
	}
	require.Len(t, h.status.Connectors, 2)
}

func TestEachStartWithoutAnEVSEKeepsItsTagThroughAReconnect(t *testing.T) {
	h := newReportingHarness(t, codec.Version201)
	for id := 1; id <= 2; id++ {
		h.receive(`[2,"a","TransactionEvent",{"eventType":"Started","idToken":{"idToken":"DRIVER-%[1]d"},"transactionInfo":{"transactionId":"%[1]d"}}]`, id)
	}
	h.connect()
	h.sendGrant(20, 20)
	for id := 1; id <= 2; id++ {
		h.receive(`[2,"b","TransactionEvent",{"eventType":"Updated","evse":{"id":%[1]d},"transactionInfo":{"transactionId":"%[1]d"}}]`, id)
		require.NotEmpty(t, h.status.Connectors[id-1].Session.VehicleKey)
		require.NotZero(t, h.status.Connectors[id-1].Session.StartedAt)
	}
}

func TestSampleThatAStatusHasOvertakenShowsNoPower(t *testing.T) {
	for _, status := range []string{"Available", "Finishing"} {
		h := newChargingHarness(t)
		sampledAt := h.now
		h.advance(time.Second)
		h.sendStatus(status, "")
		h.receive(`[2,"a","MeterValues",{"connectorId":1,"meterValue":[{"timestamp":%q,"sampledValue":[%s]}]}]`, codec.FormatTime(sampledAt), formatSample("Current.Import", "Outlet", 16))
		require.Zero(t, h.getConnector().GetPowerWatts(), status)
		require.Nil(t, h.status.Ocpp.MeasuredAmps, status)
	}
}

func TestDepartureLongAfterTheEndOfALeaseSeparatesTwoStays(t *testing.T) {
	h := newReportingHarness(t, codec.Version201)
	transaction := h.startTransaction(h.now, "VAN", lifetimeWh)
	h.sendStatus("", "Occupied")
	h.sendGrant(20, 0)
	startedAt := h.now
	h.now = h.now.Add(5 * time.Minute)
	h.connect()
	h.receive(`[2,"a","TransactionEvent",{"eventType":"Updated","timestamp":%q,"evse":{"id":1},"transactionInfo":{"transactionId":%s,"chargingState":"SuspendedEVSE"}}]`,
		codec.FormatTime(startedAt.Add(27*time.Second)), transaction.id)
	h.sendGrant(20, 0)
	transaction.end(startedAt.Add(time.Minute), "EVDisconnected", lifetimeWh+100)
	h.startTransaction(startedAt.Add(4*time.Minute), "VAN", lifetimeWh+100)
	require.Len(t, h.getConnector().EndedSessions, 1)
}
