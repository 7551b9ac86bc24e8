package reconciler_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/accounting"
	"github.com/veltra-depots/ampgrant/internal/controller/core/events"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/store/core/energy"
	"github.com/veltra-depots/ampgrant/internal/store/core/eventlog"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// A vehicle stays for the first stayDuration of each visitPeriod.
	visitPeriod, stayDuration = 40 * time.Second, 24 * time.Second
	visitCount                = 2
	recordedDuration          = visitCount*visitPeriod + 70*time.Second
)

// recordFixture has a charger "plain" that reports only its energy, a charger "listed" with sessions, and the record store.
type recordFixture struct {
	*fixture
	records kv.Memory
	// tracker belongs to trackedOwner.
	tracker      *events.Tracker
	trackedOwner *reconciler.Reconciler
	// statuses has all that each charger has sent.
	statuses map[string][]*chargerpb.Status
}

func newRecordFixture(t *testing.T) *recordFixture {
	f := &recordFixture{fixture: newEmptyFixture(t, reconciler.DefaultConfig, 100), statuses: map[string][]*chargerpb.Status{}}
	for _, id := range []string{"listed", "plain"} {
		f.addCharger(id)
		f.devices[id].changeStatus = func(status *chargerpb.Status) {
			addVisit(status, time.Duration(f.now), id == "listed")
			f.statuses[id] = append(f.statuses[id], status)
		}
	}
	f.takeOver()
	return f
}

// findVisit returns the number of the latest visit, from 1, and the time since its start.
func findVisit(now time.Duration) (number int, elapsed time.Duration) {
	number = min(int(now/visitPeriod)+1, visitCount)
	return number, now - time.Duration(number-1)*visitPeriod
}

func addVisit(status *chargerpb.Status, now time.Duration, listsConnectors bool) {
	number, elapsed := findVisit(now)
	buildSession := func(number int, elapsed time.Duration) *chargerpb.Session {
		start := time.Duration(number-1) * visitPeriod
		session := &chargerpb.Session{Id: uint64(number), StartedAt: start.Microseconds() + 1, SampledAt: now.Microseconds(), EnergyWh: int64(min(elapsed, stayDuration).Seconds() * 5)}
		if elapsed >= stayDuration {
			session.EndedAt = (start + stayDuration).Microseconds()
		}
		return session
	}
	latest, connector := buildSession(number, elapsed), &chargerpb.Connector{Id: 1}
	if status.SessionEnergyWh = latest.EnergyWh; latest.EndedAt != 0 {
		connector.EndedSessions = []*chargerpb.Session{latest}
	} else if connector.Session = latest; number > 1 {
		connector.EndedSessions = []*chargerpb.Session{buildSession(number-1, stayDuration)}
	}
	if listsConnectors {
		status.Connectors = []*chargerpb.Connector{connector}
	}
}

func (f *recordFixture) saveReports(mode accounting.Mode) {
	if f.trackedOwner != f.owner {
		f.trackedOwner, f.tracker = f.owner, &events.Tracker{}
	}
	if report := f.owner.CollectEnergy(f.now, mode); report != nil {
		require.NoError(f.t, energy.Validate(report))
		require.NoError(f.t, energy.Apply(&f.records, wire.Version, energy.DefaultRetention, report))
	}
	header, _ := f.owner.ObserveStates(f.now, f.tracker)
	if changes := f.tracker.TakeReport(); changes != nil {
		header.Number, header.Events = changes.Number, changes.Events
		require.NoError(f.t, eventlog.Apply(&f.records, wire.Version, eventlog.DefaultRetention, header))
	}
}

// runVisits calls disturb at disturbedAt, and returns the sessions and the chargers' events.
func (f *recordFixture) runVisits(disturbedAt time.Duration, disturb func(*recordFixture)) (sessions, changes []string) {
	for now := time.Duration(f.now); now < recordedDuration; now = time.Duration(f.now) {
		demandAmps := int32(0)
		if _, elapsed := findVisit(now); elapsed < stayDuration {
			demandAmps = 32
		}
		for _, id := range f.listIDs() {
			f.setDemand(id, demandAmps)
		}
		if now == disturbedAt {
			disturb(f)
		}
		if f.advance(accounting.CollectionPeriod / 10); time.Duration(f.now)%accounting.CollectionPeriod == 0 {
			f.saveReports(accounting.Periodic)
		}
	}
	sessionPage, err := energy.ReadPage(&f.records, &wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_SESSIONS, Until: 2 * startTime.UnixMicro(), Limit: energy.MaxPageCount})
	require.NoError(f.t, err)
	for _, s := range sessionPage.Sessions {
		sessions = append(sessions, fmt.Sprintf("%s #%d: %d Wh, ended %t, incomplete %t", s.ChargerId, s.Number, s.Amount.GetEnergyWh(), s.HasEnded, s.LacksFinalReading))
	}
	eventPage, err := eventlog.ReadPage(&f.records, &wire.EventQuery{AfterNumber: new(uint64(0)), Kinds: []wire.DepotEvent_Kind{wire.DepotEvent_KIND_PLUG, wire.DepotEvent_KIND_FAULT}})
	require.NoError(f.t, err)
	for _, event := range eventPage.Events {
		changes = append(changes, fmt.Sprintf("%v %s #%d: %q", event.Kind, event.ChargerId, event.Instance, event.State))
	}
	slices.Sort(sessions)
	slices.Sort(changes)
	return sessions, changes
}

// repeatStatus delivers the Status of each charger from age ago, as the gateway of its second path does.
func (f *recordFixture) repeatStatus(age time.Duration) {
	for _, id := range f.listIDs() {
		if index := slices.IndexFunc(f.statuses[id], func(status *chargerpb.Status) bool { return status.Clock >= f.readClock()-age.Microseconds() }); index >= 0 {
			f.owner.HandleStatus(f.now, f.devices[id].handle, f.devices[id].route, f.statuses[id][index])
		}
	}
}

// takeOverWithOldStatus gives the new owner an old Status of each charger before the present one.
func (f *recordFixture) takeOverWithOldStatus(age time.Duration) {
	f.saveReports(accounting.Final)
	for _, d := range f.devices {
		d.dropsUplink = true
	}
	f.takeOver()
	f.repeatStatus(age)
	for _, d := range f.devices {
		d.dropsUplink = false
	}
	f.attachDevices()
}

// addChargersAgain removes the chargers, and adds them again once they are drained.
func (f *recordFixture) addChargersAgain() {
	configs := f.depot.Chargers
	f.depot.Chargers = nil
	f.putTopology()
	for len(f.owner.GetClaim().ChargerIds) > 0 {
		f.advance(accounting.CollectionPeriod / 10)
	}
	f.depot.Chargers = configs
	f.putTopology()
}

func TestTakeoversEditsAndReconnectsChangeNoSessionAndNoEvent(t *testing.T) {
	expectedSessions, expectedChanges := newRecordFixture(t).runVisits(-1, nil)
	require.Equal(t, []string{
		"listed #1: 120 Wh, ended true, incomplete false", "listed #2: 120 Wh, ended true, incomplete false",
		"plain #1: 120 Wh, ended true, incomplete false", "plain #2: 120 Wh, ended true, incomplete false",
	}, expectedSessions)
	require.Len(t, expectedChanges, 8)
	for name, c := range map[string]struct {
		disturb func(*recordFixture)
		// removesChargers is set if the vehicles leave the depot's events for a time.
		removesChargers bool
	}{
		"crash":                       {disturb: func(f *recordFixture) { f.takeOver() }},
		"takeover with an old status": {disturb: func(f *recordFixture) { f.takeOverWithOldStatus(15 * time.Second) }},
		"edit":                        {disturb: func(f *recordFixture) { f.putTopology() }},
		"reconnect":                   {disturb: func(f *recordFixture) { f.attachDevices(); f.repeatStatus(15 * time.Second) }},
		"removal":                     {disturb: (*recordFixture).addChargersAgain, removesChargers: true},
	} {
		t.Run(name, func(t *testing.T) {
			for _, seconds := range []time.Duration{5, 17, 29, 45, 57, 69} {
				sessions, changes := newRecordFixture(t).runVisits(seconds*time.Second, c.disturb)
				require.Equal(t, expectedSessions, sessions, "at %d s", seconds)
				if !c.removesChargers {
					require.Equal(t, expectedChanges, changes, "at %d s", seconds)
				}
			}
		})
	}
}

func TestCapsBeyondTheLimitOfATierAreAGap(t *testing.T) {
	f := newRecordFixture(t)
	batch := &wire.RuleBatch{}
	for index := range 1001 {
		id := fmt.Sprint("a-", index)
		batch.Operations = append(batch.Operations, &wire.RuleOperation{Id: id, Rule: &wire.Rule{Id: id, Tier: "utility", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(90))}})
	}
	f.saveWrite(&wire.Write{Change: &wire.Write_Rules{Rules: batch}})
	f.putCap("safety", 80)
	f.advance(time.Second)
	tracker, counts := &events.Tracker{}, map[string]int{}
	header, view := f.owner.ObserveStates(f.now, tracker)
	for range 2 {
		tracker.ObserveCaps(unit.StoreTime(header.UnixMicros), view)
	}
	for _, event := range tracker.TakeReport().Events {
		if event.Kind == wire.DepotEvent_KIND_GAP || event.RuleId != "" {
			counts[cmp.Or(event.Tier, "gap")]++
		}
	}
	require.Equal(t, map[string]int{"utility": 1000, "safety": 1, "gap": 1}, counts)
}
