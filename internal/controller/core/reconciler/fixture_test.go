package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const stepDuration = 10 * time.Millisecond

// fixture connects a reconciler to reference chargers and to a model of the
// store. Messages take one step, and each link can be switched off.
type fixture struct {
	t          *testing.T
	config     reconciler.Config
	now        time.Duration
	revision   uint64
	assignment *wire.Assignment
	rules      []*wire.Rule
	owner      *reconciler.Reconciler
	devices    map[string]*device

	dropsConfirmations bool
	dropsWrites        bool
	writeCount         int
	deliveries         []reconciler.Delivery
}

type device struct {
	*charger.Charger
	index         int
	route         reconciler.Route
	stored        charger.Persistent
	dropsDownlink bool
	// limits lists each distinct limit that has been in force.
	limits []int32
}

// newFixture starts chargers of 32 A with a fallback of 6 A, all plugged, on a
// circuit "main", and runs until they have settled.
func newFixture(t *testing.T, config reconciler.Config, ratingAmps int32, chargerIDs ...string) *fixture {
	f := &fixture{t: t, config: config, devices: map[string]*device{}, assignment: &wire.Assignment{
		Depot: &wire.Depot{Id: "north", Circuits: []*wire.Circuit{{Id: "main", RatingAmps: ratingAmps}}},
	}}
	for index, id := range chargerIDs {
		f.assignment.Depot.Chargers = append(f.assignment.Depot.Chargers,
			&wire.Charger{Id: id, Circuit: "main", MinAmps: 6, MaxAmps: 32, FallbackAmps: 6, PhaseMask: 7})
		f.assignment.Records = append(f.assignment.Records, &wire.ChargerRecord{})
		f.devices[id] = &device{Charger: charger.Boot(charger.Persistent{}), route: reconciler.Route{ConnectionID: uint64(index + 1)}}
	}
	f.takeOver()
	for _, id := range chargerIDs {
		f.setDemand(id, 32)
	}
	f.run(2 * time.Second)
	return f
}

// takeOver starts a new epoch from the stored records.
func (f *fixture) takeOver() {
	f.revision++
	f.owner = reconciler.New(f.config, f.now, &wire.DepotUpdate{
		DepotId: "north", Epoch: f.revision, Revision: f.revision, Assignment: f.assignment.CloneVT(), PutRules: f.rules,
	})
	for id, d := range f.devices {
		var err error
		d.index, err = f.owner.Attach(id, []byte(id))
		require.NoError(f.t, err)
		f.perform(d, d.HandleConnect(f.now.Microseconds()))
	}
}

func (f *fixture) putCap(tier string, amps int32) *wire.Rule {
	f.revision++
	rule := &wire.Rule{Id: "cap", Version: f.revision, Tier: tier, Scope: &wire.Scope{Depot: "north"}, MaxAmps: &amps}
	f.rules = []*wire.Rule{rule}
	f.owner.HandleUpdate(&wire.DepotUpdate{Revision: f.revision, PutRules: f.rules})
	return rule
}

func (f *fixture) setDemand(id string, maxAmps int32) {
	d := f.devices[id]
	f.perform(d, d.HandleDemand(f.now.Microseconds(), charger.Demand{MaxAmps: maxAmps}))
}

func (f *fixture) reboot(id string) {
	d := f.devices[id]
	d.Charger = charger.Boot(d.stored)
	f.perform(d, d.HandleConnect(f.now.Microseconds()))
	f.setDemand(id, 32)
}

func (f *fixture) perform(d *device, actions charger.Actions) {
	if actions.Persist != nil {
		d.stored = *actions.Persist
	}
	if count := len(d.limits); count == 0 || d.limits[count-1] != actions.CommandAmps {
		d.limits = append(d.limits, actions.CommandAmps)
	}
	if actions.Status != nil {
		f.owner.HandleStatus(f.now, d.index, d.route, actions.Status)
	}
}

// run advances the clock, and checks the rating after every step.
func (f *fixture) run(duration time.Duration) {
	for end := f.now + duration; f.now < end; {
		f.now += stepDuration
		if !f.dropsConfirmations {
			f.owner.HandleConfirmation(f.now)
		}
		output := f.owner.Step(f.now)
		f.deliveries = append(f.deliveries, output.Deliveries...)
		for _, delivery := range output.Deliveries {
			f.deliver(f.devices[delivery.ChargerID], delivery.Frame)
		}
		if output.Write != nil && !f.dropsWrites {
			f.commit(output.Write)
		}
		var sumAmps int32
		for _, d := range f.devices {
			f.perform(d, d.Advance(f.now.Microseconds()))
			sumAmps += d.GetLimit().ActiveAmps
		}
		require.LessOrEqual(f.t, sumAmps, f.assignment.Depot.Circuits[0].RatingAmps, "at %v", f.now)
	}
}

func (f *fixture) deliver(d *device, frame *chargerpb.Downlink) {
	switch {
	case d.dropsDownlink:
	case frame.Grant != nil:
		f.perform(d, d.HandleGrant(f.now.Microseconds(), frame.Grant))
	default:
		f.perform(d, d.HandleFence(f.now.Microseconds(), frame.Fence))
	}
}

func (f *fixture) commit(write *wire.DepotWrite) {
	f.writeCount++
	for _, record := range write.Records {
		if len(record.DeviceId) == 0 {
			record.DeviceId = f.assignment.Records[record.Index].DeviceId
		}
		f.assignment.Records[record.Index] = record
	}
	f.owner.HandleUpdate(&wire.DepotUpdate{CommittedWriteNumber: write.Number})
}

// requireLimits checks the limits in force, in the order of the chargers' ids.
func (f *fixture) requireLimits(expected ...int32) {
	f.t.Helper()
	var actual []int32
	for _, id := range f.owner.ListChargerIDs() {
		actual = append(actual, f.devices[id].GetLimit().ActiveAmps)
	}
	require.Equal(f.t, expected, actual, "at %v", f.now)
}

func (f *fixture) clearLogs() {
	f.deliveries, f.writeCount = nil, 0
	for _, d := range f.devices {
		d.limits = []int32{d.GetLimit().ActiveAmps}
	}
}

func (f *fixture) getReport(id string) *wire.ChargerReport {
	return f.owner.Report(f.now, id).Chargers[0]
}
