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
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/roster"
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

// fixture connects a reconciler to reference chargers and to the store's state
// machine. Messages take one step unless a link is delayed, and each link can be switched off.
type fixture struct {
	// usesFleetRules gives every rule the fleet as its scope.
	usesFleetRules bool
	// jitterPercent is the part of its spread that every jitter has. test/simulation covers pseudorandom jitter.
	jitterPercent int

	t        *testing.T
	config   reconciler.Config
	now      unit.Instant
	owner    *reconciler.Reconciler
	devices  map[string]*device
	inFlight []message
	// loadAmps is the most that each circuit carried at the latest step.
	loadAmps map[string]int32
	storeFixture

	// stallDuration is the time that the chargers' clocks have counted and the owner's has not.
	stallDuration time.Duration
	// isOwnerDead also stops the store and the meters.
	isOwnerDead        bool
	dropsConfirmations bool
	dropsWrites        bool
	// writtenDeviceState is the latest that the owner has written, before the store edits it.
	writtenDeviceState []byte
	// droppedReport is the latest dropped write with a report.
	droppedReport *wire.DepotWrite
	writeCount    int
	expiryCount   int
	deliveries    []delivery.Delivery
	// planInput is the latest that awaits finishPlan.
	planInput *roster.Input

	// These are the latest that were committed.
	capReport    *wire.CapReport
	budgetReport *wire.BudgetReport
	nights       []*wire.NightTotals
}

type message struct {
	arrivesAt unit.Instant
	deliver   func()
}

type device struct {
	*charger.Charger
	config     *wire.Charger
	handle     reconciler.Handle
	route      delivery.Route
	stored     charger.Persistent
	demand     charger.Demand
	applyDelay time.Duration
	// linkDelay is added in each direction.
	linkDelay                  time.Duration
	dropsDownlink, dropsUplink bool
	lacksSteps                 bool
	ignoresForbidsIncrease     bool
	declaresNothing            bool
	// changeStatus, unless it is nil, alters each Status before it is sent.
	changeStatus func(*chargerpb.Status)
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
	f := &fixture{t: t, config: config, jitterPercent: 50, devices: map[string]*device{}, loadAmps: map[string]int32{}, storeFixture: newStoreFixture(ratingAmps)}
	f.config.Delivery.GetJitter = func(spread time.Duration) time.Duration { return spread / 100 * time.Duration(f.jitterPercent) }
	return f
}

func (f *fixture) addCharger(id string) *wire.Charger {
	config := &wire.Charger{Id: id, Circuit: "main", MinAmps: 6, MaxAmps: 32, FallbackAmps: 6, PhaseMask: 7}
	f.depot.Chargers = append(f.depot.Chargers, config)
	f.devices[id] = &device{config: config, Charger: charger.Boot(charger.Persistent{}), route: delivery.Route{ConnectionID: uint64(len(f.devices) + 1)}}
	return config
}

// readClock returns the chargers' clock.
func (f *fixture) readClock() int64 {
	return (time.Duration(f.now) + f.stallDuration).Microseconds()
}

func (f *fixture) listIDs() []string {
	return slices.Sorted(maps.Keys(f.devices))
}

func (f *fixture) attachDevices() {
	for _, id := range f.owner.GetClaim().ChargerIds {
		var err error
		d, isInstalled := f.devices[id]
		if !isInstalled {
			continue
		}
		d.handle, err = f.owner.Attach(id, []byte(id))
		require.NoError(f.t, err)
		f.sendHello(d)
		f.perform(d, d.HandleConnect(f.readClock()))
	}
}

func (f *fixture) sendHello(d *device) {
	hello := charger.NewHello(d.config.Id, false)
	if d.lacksSteps || d.ignoresForbidsIncrease || d.declaresNothing {
		hello.Capabilities = nil
	}
	f.owner.HandleHello(d.handle, hello.Capabilities)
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
		if d.changeStatus != nil {
			d.changeStatus(status)
		}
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

func (f *fixture) stepServers() {
	if !f.dropsConfirmations {
		if f.state.IsScheduleDue(int64(f.readStoreClock())) {
			f.commit(&wire.Entry{})
		}
		f.timeline.RecordConfirmation(f.now, unit.Revision(f.state.GetRevision()))
		reading := f.takeClockReading()
		pendingMicros := f.state.MeasurePendingMicros(reading, cmp.Or(int64(f.unappliedDate), reading.UnixMicros))
		f.owner.HandleConfirmation(f.now, f.now, reading, time.Duration(pendingMicros)*time.Microsecond)
	}
	f.repeatReadings()
	output := f.owner.Step(f.now)
	if output.Failure != nil {
		f.t.Fatalf("%s\n%s", output.Failure.Message, output.Failure.Stack)
	}
	f.expiryCount += output.ExpiryCount
	f.deliveries, f.planInput = append(f.deliveries, output.Deliveries...), cmp.Or(output.PlanInput, f.planInput)
	for _, sent := range output.Deliveries {
		f.deliver(f.devices[sent.ChargerID], sent.Frame)
	}
	if output.Write != nil && !f.dropsWrites {
		f.commitDepotWrite(output.Write)
	} else if output.Write.GetCapReport() != nil {
		f.droppedReport = output.Write
	}
}

func (f *fixture) advance(duration time.Duration) {
	if f.now = f.now.Add(duration); !f.isOwnerDead {
		f.stepServers()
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
	for _, circuit := range f.depot.Circuits {
		f.checkRating(circuit)
	}
}

// checkRating lets the chargers stay above a lowered rating, but not rise.
func (f *fixture) checkRating(circuit *wire.Circuit) {
	var sums [3]int32
	for _, d := range f.devices {
		for phase := range sums {
			if d.config.PhaseMask>>phase&1 != 0 && (circuit.Parent == "" || d.config.Circuit == circuit.Id) {
				sums[phase] += d.GetLimit().ActiveAmps
			}
		}
	}
	amps := slices.Max(sums[:])
	if savedAt, exists := f.savedAt[circuit.Id]; !exists || f.now.Sub(savedAt) >= wire.ReadingDuration {
		amps += circuit.MaxBaseLoadAmps
	}
	if amps > max(circuit.RatingAmps, f.loadAmps[circuit.Id]) {
		f.t.Fatalf("at %v circuit %s may carry %d A on a rating of %d A", time.Duration(f.now), circuit.Id, amps, circuit.RatingAmps)
	}
	f.loadAmps[circuit.Id] = amps
}

func (f *fixture) deliver(d *device, frame *chargerpb.Downlink) {
	if d.dropsDownlink {
		return
	}
	if (d.lacksSteps || d.ignoresForbidsIncrease) && frame.Grant.GetForbidsIncrease() { // Firmware without steps predates that field too.
		frame = frame.CloneVT()
		frame.Grant.ForbidsIncrease = false
	}
	f.transmit(d, func() {
		if frame.Grant != nil {
			f.perform(d, d.HandleGrant(f.readClock(), frame.Grant))
		} else {
			f.perform(d, d.HandleFence(f.readClock(), frame.Fence))
		}
	})
}

func (f *fixture) commitDepotWrite(write *wire.DepotWrite) {
	f.capReport, f.budgetReport = cmp.Or(write.CapReport, f.capReport), cmp.Or(write.BudgetReport, f.budgetReport)
	if nights := write.CapReport.GetNights(); len(nights) > 0 {
		f.nights = nights
	}
	if isHeartbeat := write.CapReport != nil && len(write.Records) == 0; !isHeartbeat {
		f.writeCount++
	}
	for _, record := range write.Records {
		if record.OcppDeviceState != nil {
			f.writtenDeviceState = record.OcppDeviceState
		}
	}
	f.commit(&wire.Entry{DepotWrites: []*wire.DepotWrite{write}})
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

// getLatestGrant returns nil if none has been sent since clearLogs.
func (f *fixture) getLatestGrant(id string) *chargerpb.Grant {
	for _, sent := range slices.Backward(f.deliveries) {
		if sent.ChargerID == id && sent.Frame.Grant != nil {
			return sent.Frame.Grant
		}
	}
	return nil
}
