package observer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/accounting"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/store/core/energy"
	"github.com/veltra-depots/ampgrant/internal/store/core/eventlog"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/recordstate"
	firmware "github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

var origin = unit.StoreTime(time.Date(2027, 1, 11, 0, 0, 0, 0, time.UTC).UnixMicro())

type fixture struct {
	*testing.T
	store    kv.Memory
	observer *Observer
	elapsed  time.Duration
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, elapsed: time.Hour}
	// The owner has used the numbers up to 9,000 in this epoch.
	f.applyReports([]*wire.RecordCommand{
		{Kind: &wire.RecordCommand_Events{Events: &wire.EventReport{DepotId: "north", Epoch: 5, Number: 9000}}},
		{Kind: &wire.RecordCommand_Energy{Energy: &wire.EnergyReport{DepotId: "north", Epoch: 7, Number: 9000, UnixMicros: int64(origin), Context: &wire.DepotContext{TimeZone: "UTC"}}}},
	})
	f.restartProcess()
	return f
}

func (f *fixture) restartProcess() {
	f.observer = New(&wire.ReportingState{
		DepotId: "north", EventEpoch: 5, EnergyEpoch: 7, Context: &wire.DepotContext{TimeZone: "UTC"},
		Chargers: []*wire.ReportingCharger{{Id: "a", DeviceId: []byte("bound"), MaxWatts: 22_000}},
		Planning: &wire.PlanningUpdate{PutItems: []*wire.PlanningItem{
			{Vehicle: &wire.Vehicle{Id: "van"}}, {Tariff: &wire.Tariff{Currency: "EUR", BaseMicrosPerKwh: new(int64(1e6))}},
		}},
	}, time.UTC, unit.Instant(f.elapsed), origin.Add(f.elapsed))
}

func (f *fixture) applyReports(reports []*wire.RecordCommand) {
	for _, report := range reports {
		require.NoError(f, recordstate.Validate(report))
	}
	_, err := recordstate.Apply(&f.store, &wire.RecordEntry{FormatVersion: wire.Version, Commands: reports})
	require.NoError(f, err)
}

// sendStatus is followed by a collection and by a minute.
func (f *fixture) sendStatus(deviceID string, status *chargerpb.Status) {
	if status.BootId = 1; status.Clock == 0 {
		status.Clock = f.elapsed.Microseconds()
	}
	f.observer.HandleStatus(unit.Instant(f.elapsed), "a", []byte(deviceID), status)
	f.applyReports(f.observer.Collect(unit.Instant(f.elapsed), accounting.Periodic))
	f.elapsed += time.Minute
}

func (f *fixture) listRecords() (sessions, events []string) {
	page, err := energy.ReadPage(&f.store, &wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_SESSIONS, Until: int64(origin.Add(24 * time.Hour)), Limit: 100})
	require.NoError(f, err)
	for _, session := range page.Sessions {
		sessions = append(sessions, fmt.Sprintf("%s %d Wh %.1f", session.VehicleId, session.Amount.EnergyWh, session.Amount.Cost))
	}
	log, err := eventlog.ReadPage(&f.store, &wire.EventQuery{AfterNumber: new(uint64(0))})
	require.NoError(f, err)
	for _, event := range log.Events {
		events = append(events, fmt.Sprintf("%s>%s", event.PreviousState, event.State))
	}
	return sessions, events
}

func TestEachProcessContinuesTheReportsOfTheEpoch(t *testing.T) {
	f := newFixture(t)
	for _, energyWh := range []int64{300, 200, 100} {
		f.sendStatus("bound", &chargerpb.Status{DemandMaxAmps: 32, SessionEnergyWh: 10})
		f.restartProcess()
		f.sendStatus("bound", &chargerpb.Status{DemandMaxAmps: 32, SessionEnergyWh: 50})
		f.sendStatus("bound", &chargerpb.Status{SessionEnergyWh: energyWh})
	}
	sessions, events := f.listRecords()
	assert.Equal(t, []string{" 300 Wh 0.3", " 200 Wh 0.2", " 100 Wh 0.1"}, sessions)
	assert.Equal(t, []string{">plugged", "plugged>", ">plugged", "plugged>", ">plugged", "plugged>"}, events)
}

func TestSessionBetweenTwoConnectionsHasItsEvents(t *testing.T) {
	f := newFixture(t)
	newSession := func(id uint64, ageMinutes time.Duration) *chargerpb.Session {
		end := (f.elapsed - ageMinutes*time.Minute).Microseconds()
		return &chargerpb.Session{Id: id, StartedAt: end - 20e6, EndedAt: end, EnergyWh: 100 * int64(id), VehicleKey: firmware.HashVehicleID("van")}
	}
	ended := []*chargerpb.Session{newSession(1, 9)}
	f.sendStatus("bound", &chargerpb.Status{Connectors: []*chargerpb.Connector{{Id: 1, EndedSessions: ended}}})
	f.elapsed += 5 * time.Minute
	ended = append(ended, newSession(2, 2), newSession(3, 1))
	for range 2 {
		f.sendStatus("bound", &chargerpb.Status{Connectors: []*chargerpb.Connector{{Id: 1, EndedSessions: ended}}})
	}
	sessions, events := f.listRecords()
	assert.Equal(t, []string{"van 100 Wh 0.1", "van 200 Wh 0.2", "van 300 Wh 0.3"}, sessions)
	assert.Equal(t, []string{">plugged", "plugged>", ">plugged", "plugged>"}, events, "an earlier owner may have logged the first session")
}

func TestOtherDeviceAndOutdatedStatusAreIgnored(t *testing.T) {
	f := newFixture(t)
	f.sendStatus("other", &chargerpb.Status{DemandMaxAmps: 32, SessionEnergyWh: 900})
	assert.Empty(t, f.observer.Collect(unit.Instant(f.elapsed), accounting.Final))
	f.sendStatus("bound", &chargerpb.Status{SessionEnergyWh: 200})
	f.sendStatus("bound", &chargerpb.Status{Clock: 1, DemandMaxAmps: 32, SessionEnergyWh: 100})
	sessions, events := f.listRecords()
	assert.Equal(t, []string{" 200 Wh 0.2"}, sessions)
	assert.Empty(t, events)
}
