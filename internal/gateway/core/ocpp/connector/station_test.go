package connector_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/draft"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/timer"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// fixture implements connector.Limits and connector.Observer.
type fixture struct {
	*connector.Station
	now    time.Time
	pauses profile.Pauses
}

func newFixture(version codec.Version) *fixture {
	f := &fixture{now: time.Date(2030, time.March, 1, 12, 0, 0, 0, time.UTC)}
	f.Station = connector.NewStation(connector.Config{Version: version, HasCSMS: true, OpenedAt: f.now}, f, f)
	return f
}

func (f *fixture) GetEncoding() *chargerpb.OcppEncoding {
	return &chargerpb.OcppEncoding{ConnectorCount: 1}
}
func (f *fixture) IsPaused(now time.Time) bool { return f.pauses.IsPaused(now) }
func (f *fixture) FindPauseStart(instant, before time.Time) time.Time {
	return f.pauses.FindStart(instant, before)
}
func (f *fixture) MayHoldOnlyGuard() bool            { return false }
func (f *fixture) MayHaveLackedShare(time.Time) bool { return false }
func (f *fixture) HandleChargingChange(int32)        {}
func (f *fixture) HandleDemandEnd(int32)             {}
func (f *fixture) HandleInterruption(int32)          {}
func (f *fixture) HandleDeparture(int32)             {}

// run takes one step of a scenario each second. A word that is not listed here is a status.
func (f *fixture) run(scenario string) {
	for step := range strings.FieldsSeq(scenario) {
		f.now = f.now.Add(time.Second)
		message := connector.Message{Report: &codec.Report{ConnectorID: "1", EVSEID: "1", Status: codec.Text(step), ConnectorStatus: codec.Text(step)}, OccurredAt: f.now}
		switch name, reason, _ := strings.Cut(step, ":"); name {
		case "start":
			f.HandleStart(f.now, message)
		case "stop":
			message.Reason = codec.Text(reason)
			f.HandleEnd(f.now, message)
		case "pause":
			f.RecordPauseSending(f.now)
			f.pauses.RecordProfile(f.now, f.now)
			f.ReclassifyEnds(f.now)
		case "terminate":
			f.Terminate(f.now, f.GetConnector(1))
		case "refuse":
			f.GetConnector(1).Transaction.Stop.SentAt = f.now
		case "reconnect":
			handover := &chargerpb.OcppHandover{}
			f.FillHandover(f.now, handover, &draft.Messages{}, false)
			f.Station = connector.NewStation(connector.Config{Version: codec.Version16, HasCSMS: true, OpenedAt: f.now}, f, f)
			f.ApplyHandover(f.now, f.now, handover)
		default:
			f.HandleStatus(f.now, message)
		}
	}
}

func TestOnlyAnEndThatALimitOrTheGatewayHasCausedIsResumed(t *testing.T) {
	for scenario, expected := range map[string]connector.Phase{
		"":                                          connector.PhaseRunning,
		"pause stop:Other":                          connector.PhaseInterrupted,
		"pause Finishing":                           connector.PhaseInterrupted,
		"pause Finishing stop:EmergencyStop":        connector.PhaseEnded,
		"pause reconnect Finishing":                 connector.PhaseInterrupted,
		"pause stop:Other Faulted Finishing":        connector.PhaseInterrupted,
		"pause stop:Other Available Preparing":      connector.PhaseDeparted,
		"pause stop:Other terminate":                connector.PhaseClosed,
		"pause Unavailable":                         connector.PhaseRunning,
		"pause Unavailable stop:Other":              connector.PhaseDeparted,
		"stop:Other pause":                          connector.PhaseEnded,
		"Finishing pause stop:Other":                connector.PhaseEnded,
		"Finishing pause reconnect stop:Other":      connector.PhaseClosed,
		"Faulted pause stop:Other Finishing":        connector.PhaseEnded,
		"Faulted pause Charging stop:Other":         connector.PhaseInterrupted,
		"Available pause reconnect Preparing stop:": connector.PhaseDeparted,
		"terminate pause stop:Other":                connector.PhaseClosed,
		"terminate reconnect pause stop:Other":      connector.PhaseClosed,
		"refuse stop:Remote":                        connector.PhaseInterrupted,
		"refuse Unavailable Preparing":              connector.PhaseInterrupted,
		"refuse stop:Local":                         connector.PhaseEnded,
	} {
		f := newFixture(codec.Version16)
		f.run("Preparing start Charging " + scenario)
		require.Equal(t, expected, f.GetConnector(1).Transaction.Phase, scenario)
	}
}

func TestFaultedConnectorIsNamedUntilItsNextStatus(t *testing.T) {
	for _, version := range []codec.Version{codec.Version16, codec.Version201} {
		f := newFixture(version)
		f.run("Occupied Faulted")
		require.Equal(t, "reports connector 1 as Faulted", f.GetFault())
		require.Equal(t, connector.DemandNone, f.GetConnector(1).GetDemand())
		f.run("Available")
		require.Empty(t, f.GetFault())
	}
	f := newFixture(codec.Version16)
	f.HandleStatus(f.now, connector.Message{Report: &codec.Report{ConnectorID: "0", Status: "Faulted", ErrorCode: "GroundFailure"}})
	require.Equal(t, "reports the whole station as Faulted (GroundFailure)", f.GetFault())
}

func TestStopWhoseReportWaitsBehindARepeatedEventIsResumed(t *testing.T) {
	for isQueued, expected := range map[bool]connector.Phase{true: connector.PhaseInterrupted, false: connector.PhaseEnded} {
		f := newFixture(codec.Version201)
		event := connector.Message{Report: &codec.Report{EventType: "Updated"}, OccurredAt: f.now, IsQueued: isQueued}
		f.run("Occupied start refuse")
		if f.now = f.now.Add(time.Minute); !isQueued {
			event.OccurredAt = f.now
		}
		f.HandleEvent(f.now, event)
		f.run("stop:Remote")
		require.Equal(t, expected, f.GetConnector(1).Transaction.Phase, "IsQueued %t", isQueued)
	}
}

func TestRecentEventsOfADepartedVehicleInterruptNoTransactionOfTheNext(t *testing.T) {
	for _, eventTypes := range [][]codec.Text{{"Ended"}, {"Updated", "Ended"}} {
		f := newFixture(codec.Version201)
		handleEvent := func(eventType codec.Text, occurredAt time.Time) {
			report, err := codec.ParseReport(codec.Frame{Type: codec.TypeCall, Action: codec.ActionTransactionEvent, Payload: []byte(`{"eventType":"` + eventType +
				`","evse":{"id":1},"transactionInfo":{"transactionId":"a","stoppedReason":"EVDisconnected"}}`)})
			require.NoError(t, err)
			f.HandleEvent(f.now, connector.Message{Report: report, OccurredAt: occurredAt})
		}
		f.run("Occupied")
		handleEvent("Started", f.now)
		f.now = f.now.Add(time.Minute)
		f.run("Available")
		departedAt := f.now
		f.run("pause Occupied")
		f.Step(f.now, connector.Conditions{HasBacklog: true, IsQueueBlocked: true}, &timer.Timer{})
		f.Step(f.now, connector.Conditions{}, &timer.Timer{})
		for _, eventType := range eventTypes {
			handleEvent(eventType, departedAt)
		}
		c := f.GetConnector(1)
		require.False(t, c.AwaitsResume(), eventTypes)
		require.True(t, c.IsUnconfirmed(), "the next vehicle may have a transaction whose start still waits")
	}
}
