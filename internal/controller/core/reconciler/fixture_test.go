package reconciler_test

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const stepDuration = 10 * time.Millisecond

var (
	// startTime is the store's clock at the start of each test.
	startTime       = time.Date(2027, time.January, 8, 12, 0, 0, 0, time.UTC)
	slacklessConfig = reconciler.Config{Delivery: delivery.Config{AcknowledgementTimeout: time.Second, ResendDelay: time.Second}}
)

// fixture connects a reconciler to reference chargers and to a model of the
// store. Messages take one step unless a link is delayed, and each link can be switched off.
type fixture struct {
	// usesFleetRules gives every rule the fleet as its scope.
	usesFleetRules bool
	wide           *policy.WideRules

	t          *testing.T
	config     reconciler.Config
	now        unit.Instant
	revision   uint64
	assignment *wire.Assignment
	rules      []*wire.Rule
	// scheduled has the rules whose start is ahead.
	scheduled []*wire.Rule
	owner     *reconciler.Reconciler
	devices   map[string]*device
	inFlight  []message
	meterFixture

	dropsConfirmations bool
	dropsWrites        bool
	writeCount         int
	deliveries         []delivery.Delivery

	storeClockError time.Duration
	// These are the latest that were committed.
	capReport    *wire.CapReport
	budgetReport *wire.BudgetReport
}

type message struct {
	arrivesAt unit.Instant
	deliver   func()
}

type device struct {
	*charger.Charger
	handle     reconciler.Handle
	route      delivery.Route
	stored     charger.Persistent
	demand     charger.Demand
	applyDelay time.Duration
	// linkDelay is added in each direction.
	linkDelay                  time.Duration
	dropsDownlink, dropsUplink bool
	lacksSteps                 bool
	// limits lists each distinct limit that has been commanded.
	limits []int32
}

// newFixture starts chargers of 32 A with a fallback of 6 A, all plugged, on a
// circuit "main", and runs until they have settled.
func newFixture(t *testing.T, config reconciler.Config, ratingAmps int32, chargerIDs ...string) *fixture {
	f := newEmptyFixture(t, config, ratingAmps)
	for _, id := range chargerIDs {
		f.addCharger(id)
	}
	f.takeOver()
	for _, id := range chargerIDs {
		f.setDemand(id, 32)
	}
	f.run(2 * time.Second)
	return f
}

func newEmptyFixture(t *testing.T, config reconciler.Config, ratingAmps int32) *fixture {
	return &fixture{t: t, config: config, devices: map[string]*device{}, assignment: &wire.Assignment{
		Depot: &wire.Depot{Id: "north", TimeZone: "UTC", Circuits: []*wire.Circuit{{Id: "main", RatingAmps: ratingAmps}}},
	}}
}

func (f *fixture) addCharger(id string) *wire.Charger {
	config := &wire.Charger{Id: id, Circuit: "main", MinAmps: 6, MaxAmps: 32, FallbackAmps: 6, PhaseMask: 7}
	f.assignment.Depot.Chargers = append(f.assignment.Depot.Chargers, config)
	f.assignment.Records = append(f.assignment.Records, &wire.ChargerRecord{})
	f.devices[id] = &device{Charger: charger.Boot(charger.Persistent{}), route: delivery.Route{ConnectionID: uint64(len(f.devices) + 1)}}
	return config
}

// readClock returns the chargers' clock.
func (f *fixture) readClock() int64 {
	return time.Duration(f.now).Microseconds()
}

func (f *fixture) readStoreClock() unit.StoreTime {
	return unit.StoreTime(startTime.UnixMicro() + f.readClock()).Add(f.storeClockError)
}

func (f *fixture) buildAssignmentUpdate(epoch uint64) *wire.DepotUpdate {
	update := &wire.DepotUpdate{DepotId: "north", Epoch: epoch, Revision: f.revision, Assignment: f.assignment.CloneVT(), ReplaceRules: true, Readings: f.readings}
	if !f.usesFleetRules {
		update.PutRules, update.ScheduledRules = f.rules, f.scheduled
	}
	return update
}

func (f *fixture) publishRules(update *wire.DepotUpdate) {
	if f.usesFleetRules {
		f.wide = f.wide.Apply(&wire.WideRuleUpdate{
			Revision: f.revision, UnixMicros: int64(f.readStoreClock()),
			PutRules: slices.Concat(update.PutRules, update.ScheduledRules), DeletedRuleIds: update.DeletedRuleIds,
		})
		update = &wire.DepotUpdate{}
	}
	f.owner.HandleUpdate(f.now, update, f.wide)
}

// takeOver starts a new epoch from the stored records.
func (f *fixture) takeOver() {
	f.revision++
	f.owner = reconciler.New(f.config, f.now, f.buildAssignmentUpdate(f.revision), f.wide)
	f.owner.HandleReadings(f.now, f.timeline.DateReadings(f.readings))
	f.attachDevices()
}

// publishEdit tells the owner of a change of f.assignment.
func (f *fixture) publishEdit() {
	f.revision++
	f.assignment.EditRevision = f.revision
	claim := f.owner.GetClaim()
	f.owner.HandleUpdate(f.now, f.buildAssignmentUpdate(uint64(f.owner.GetEpoch())), f.wide)
	if f.owner.GetClaim() != claim {
		f.attachDevices()
	}
}

func (f *fixture) listIDs() []string {
	return slices.Sorted(maps.Keys(f.devices))
}

func (f *fixture) attachDevices() {
	for _, id := range f.listIDs() {
		var err error
		d := f.devices[id]
		d.handle, err = f.owner.Attach(id, []byte(id))
		require.NoError(f.t, err)
		f.perform(d, d.HandleConnect(f.readClock()))
	}
}

func (f *fixture) putCap(tier string, amps int32) *wire.Rule {
	return f.putRule(&wire.Rule{Id: "cap", Tier: tier, Scope: &wire.Scope{Depot: "north"}, MaxAmps: &amps})
}

func (f *fixture) putRule(rule *wire.Rule) *wire.Rule {
	f.removeRule(rule.Id)
	f.revision++
	rule.Version = f.revision
	if f.usesFleetRules {
		rule.Scope = &wire.Scope{Fleet: true}
	}
	if rule.GetStartUnixMicros() > int64(f.readStoreClock()) {
		f.scheduled = append(f.scheduled, rule)
		f.publishRules(&wire.DepotUpdate{Revision: f.revision, ScheduledRules: []*wire.Rule{rule}})
	} else {
		f.rules = append(f.rules, rule)
		f.publishRules(&wire.DepotUpdate{Revision: f.revision, PutRules: []*wire.Rule{rule}})
	}
	return rule
}

func (f *fixture) deleteRule(id string) {
	f.removeRule(id)
	f.revision++
	f.publishRules(&wire.DepotUpdate{Revision: f.revision, DeletedRuleIds: []string{id}})
}

func (f *fixture) removeRule(id string) {
	hasID := func(rule *wire.Rule) bool { return rule.Id == id }
	f.rules, f.scheduled = slices.DeleteFunc(slices.Clone(f.rules), hasID), slices.DeleteFunc(slices.Clone(f.scheduled), hasID)
}

func (f *fixture) startDueRules() {
	for _, rule := range f.scheduled {
		if *rule.StartUnixMicros <= int64(f.readStoreClock()) {
			f.removeRule(rule.Id)
			f.revision++
			f.rules = append(f.rules, rule)
			f.publishRules(&wire.DepotUpdate{Revision: f.revision, PutRules: []*wire.Rule{rule}})
		}
	}
}

func (f *fixture) setDemand(id string, maxAmps int32) {
	d := f.devices[id]
	d.demand.MaxAmps = maxAmps
	f.perform(d, d.HandleDemand(f.readClock(), d.demand))
}

func (f *fixture) reboot(id string) {
	d := f.devices[id]
	d.Charger = charger.Boot(d.stored)
	d.SetApplyDelay(d.applyDelay)
	f.perform(d, d.HandleConnect(f.readClock()))
	f.setDemand(id, d.demand.MaxAmps)
}

func (f *fixture) perform(d *device, actions charger.Actions) {
	if actions.Persist != nil {
		d.stored = *actions.Persist
	}
	if count := len(d.limits); count == 0 || d.limits[count-1] != actions.CommandAmps {
		d.limits = append(d.limits, actions.CommandAmps)
	}
	if actions.Status != nil && !d.dropsUplink {
		status := actions.Status.CloneVT()
		status.SupportsSteps = !d.lacksSteps
		f.transmit(d, func() { f.owner.HandleStatus(f.now, d.handle, d.route, status) })
	}
}

func (f *fixture) transmit(d *device, deliver func()) {
	if d.linkDelay == 0 {
		deliver()
		return
	}
	f.inFlight = append(f.inFlight, message{f.now.Add(d.linkDelay), deliver})
}

// run advances the clock, and checks the rating after every step.
func (f *fixture) run(duration time.Duration) {
	for end := f.now.Add(duration); f.now < end; {
		f.advance(stepDuration)
	}
}

func (f *fixture) advance(duration time.Duration) {
	f.now = f.now.Add(duration)
	if !f.dropsConfirmations {
		f.startDueRules()
		f.timeline.RecordConfirmation(f.now, unit.Revision(f.revision))
		f.owner.HandleConfirmation(f.now, f.now, f.readStoreClock())
	}
	f.repeatReading()
	output := f.owner.Step(f.now)
	if output.Failure != nil {
		f.t.Fatalf("%s\n%s", output.Failure.Message, output.Failure.Stack)
	}
	f.deliveries = append(f.deliveries, output.Deliveries...)
	for _, sent := range output.Deliveries {
		f.deliver(f.devices[sent.ChargerID], sent.Frame)
	}
	if output.Write != nil && !f.dropsWrites {
		f.commit(output.Write)
	}
	messages := f.inFlight
	f.inFlight = nil
	for _, m := range messages {
		if m.arrivesAt <= f.now {
			m.deliver()
		} else {
			f.inFlight = append(f.inFlight, m)
		}
	}
	for _, id := range f.listIDs() {
		d := f.devices[id]
		f.perform(d, d.Advance(f.readClock()))
	}
	if sumAmps, ratingAmps := f.sumLimits(), f.assignment.Depot.Circuits[0].RatingAmps; sumAmps > ratingAmps {
		f.t.Fatalf("at %v the chargers hold %d A on a rating of %d A", time.Duration(f.now), sumAmps, ratingAmps)
	}
	f.checkWorstCase()
}

func (f *fixture) sumLimits() (amps int32) {
	for _, d := range f.devices {
		amps += d.GetLimit().ActiveAmps
	}
	return amps
}

func (f *fixture) deliver(d *device, frame *chargerpb.Downlink) {
	if d.dropsDownlink {
		return
	}
	f.transmit(d, func() {
		if frame.Grant != nil {
			f.perform(d, d.HandleGrant(f.readClock(), frame.Grant))
		} else {
			f.perform(d, d.HandleFence(f.readClock(), frame.Fence))
		}
	})
}

func (f *fixture) commit(write *wire.DepotWrite) {
	f.capReport, f.budgetReport = cmp.Or(write.CapReport, f.capReport), cmp.Or(write.BudgetReport, f.budgetReport)
	if isHeartbeat := write.CapReport != nil && len(write.Records) == 0; !isHeartbeat {
		f.writeCount++
	}
	for _, record := range write.Records {
		if len(record.DeviceId) == 0 {
			record.DeviceId = f.assignment.Records[record.Index].DeviceId
		}
		f.assignment.Records[record.Index] = record
	}
	f.assignment.EnforcedRevision = write.EnforcedRevision
	f.expireReadings(write.ExpiredReadingRevision)
	f.owner.HandleUpdate(f.now, &wire.DepotUpdate{CommittedWriteNumber: write.Number}, f.wide)
}

// requireLimits checks the limits in force, in the order of the chargers' ids.
func (f *fixture) requireLimits(expected ...int32) {
	f.t.Helper()
	var actual []int32
	for _, id := range f.listIDs() {
		actual = append(actual, f.devices[id].GetLimit().ActiveAmps)
	}
	require.Equal(f.t, expected, actual, "at %v", time.Duration(f.now))
}

func (f *fixture) clearLogs() {
	f.deliveries, f.writeCount = nil, 0
	for _, d := range f.devices {
		d.limits = []int32{d.GetLimit().ActiveAmps}
	}
}

func (f *fixture) getReport(id string) *wire.ChargerReport {
	return f.owner.Snapshot(f.now).Report(id).Chargers[0]
}
