package night

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/controller/core/roster"
)

var faultNightCount = flag.Uint64("fault-nights", 4, "the number of seeds of TestReadinessIsAPromise for each fault")

const (
	// faultPeriod is the start of a night, in which faults begin.
	faultPeriod = 90 * time.Minute
	// detectionDelay covers a lease, and a sample under a constant limit.
	detectionDelay = 2 * time.Minute
)

// faultNight is a night with vehicles that arrive in its first minute, unless a fault changes that.
type faultNight struct {
	*testDepot
	random *rand.Rand
	events map[time.Duration][]func()
	// isAbsent has the vehicles that never arrive, and isSlow those that draw less than their charger offers.
	isAbsent, isSlow map[*testVehicle]bool
	// offeredDuration is the time for which the first vehicle has been offered more than it draws. Only that can show that it is slow.
	offeredDuration time.Duration
	// waiting has arrived, and takes the first charger once that is vacant.
	waiting *testVehicle
}

func (n *faultNight) scheduleEvent(at time.Duration, event func()) {
	at = at.Truncate(testTickDuration)
	n.events[at] = append(n.events[at], event)
}

func (n *faultNight) drawFaultTime() time.Duration {
	return 2*time.Minute + time.Duration(n.random.Int64N(int64(faultPeriod-10*time.Minute)))
}

// faults has, by name, functions that schedule a fault of v, whose departure names port. spare is a charger that no departure names.
var faults = map[string]func(n *faultNight, v *testVehicle, port, spare *testPort){
	"none": func(*faultNight, *testVehicle, *testPort, *testPort) {},
	"cut-off charger": func(n *faultNight, _ *testVehicle, port, _ *testPort) {
		n.scheduleEvent(faultPeriod-n.drawFaultTime()/60, func() { port.isCutOff = true })
	},
	"fault before the arrival": func(n *faultNight, v *testVehicle, port, _ *testPort) {
		n.delayArrival(v)
		n.scheduleEvent(n.drawFaultTime(), func() { port.isFaulted = true })
	},
	"cut-off before the arrival": func(n *faultNight, v *testVehicle, port, _ *testPort) {
		n.delayArrival(v)
		n.scheduleEvent(n.drawFaultTime(), func() { port.isCutOff = true })
	},
	"occupied charger": func(n *faultNight, v *testVehicle, port, _ *testPort) {
		n.delayArrival(v)
		other := n.addVehicle(port, 5*time.Hour, 10_000)
		n.scheduleEvent(time.Minute, func() { n.plugVehicle(other, port) })
	},
	"another vehicle at its charger": func(n *faultNight, v *testVehicle, port, spare *testPort) {
		other := n.addVehicle(spare, 3*time.Hour, v.departure.EnergyWh)
		n.isAbsent[v], n.isAbsent[other] = true, true
		n.scheduleEvent(time.Minute, func() { n.plugVehicle(other, port) })
	},
	"moved to another charger": func(n *faultNight, v *testVehicle, _, spare *testPort) {
		at := n.drawFaultTime()
		n.scheduleEvent(at, func() { n.unplugVehicle(v) })
		n.scheduleEvent(at+time.Minute, func() { n.plugVehicle(v, spare) })
	},
	"single phase": func(n *faultNight, v *testVehicle, _, _ *testPort) {
		v.phaseCount, v.departure.EnergyWh, v.capacityWh, n.isSlow[v] = 1, 9000, 9000, true
		n.saveDeparture(v)
	},
	"low maximum": func(n *faultNight, v *testVehicle, _, _ *testPort) {
		v.maxAmps, v.departure.EnergyWh, v.capacityWh, n.isSlow[v] = 6, 10_000, 10_000, true
		n.saveDeparture(v)
	},
	"falls asleep": func(n *faultNight, v *testVehicle, _, _ *testPort) {
		n.scheduleEvent(n.drawFaultTime(), func() { v.isAsleep, n.isSlow[v], n.offeredDuration = true, true, 0 })
	},
	"stops at 70% of its need": func(n *faultNight, v *testVehicle, _, _ *testPort) {
		v.capacityWh, n.isSlow[v] = 0.7*v.capacityWh, true
	},
	"false state of charge": func(n *faultNight, v *testVehicle, _, _ *testPort) {
		v.falsePercent = 100
		n.scheduleEvent(time.Minute+3*testTickDuration, func() { v.falsePercent = 20 })
	},
	"tiny own need": func(_ *faultNight, v *testVehicle, _, _ *testPort) { v.ownNeedWh = 60 },
}

// delayArrival declares an arrival after the fault period.
func (n *faultNight) delayArrival(v *testVehicle) {
	const arrival = faultPeriod + 10*time.Minute
	n.isAbsent[v], v.departure.ArrivalUnixMicros, v.departure.EnergyWh = true, testStartTime.Add(arrival).UnixMicro(), 5000
	n.saveDeparture(v)
	n.scheduleEvent(arrival, func() { n.waiting = v })
}

func newFaultNight(t *testing.T, seed uint64, fault string) *faultNight {
	random := rand.New(rand.NewPCG(seed, 0))
	ratingAmps := []int32{20, 32, 80}[random.IntN(3)]
	n := &faultNight{
		testDepot: newTestDepot(t, 5, ratingAmps, []string{"cost", "", "peak"}[seed%3]), random: random,
		events: map[time.Duration][]func(){}, isAbsent: map[*testVehicle]bool{}, isSlow: map[*testVehicle]bool{},
	}
	for _, port := range n.ports[:4] {
		v := n.addVehicle(port, 3*time.Hour+time.Duration(random.IntN(60))*time.Minute, 4000+random.Int64N(12_000))
		n.scheduleEvent(time.Minute, func() {
			if !n.isAbsent[v] {
				n.plugVehicle(v, port)
			}
		})
	}
	faults[fault](n, n.vehicles[0], n.ports[0], n.ports[4])
	if seed%2 == 1 {
		n.scheduleEvent(n.drawFaultTime(), func() { require.NoError(t, n.startOwner()) })
	}
	return n
}

// In nights with faults, a vehicle is ready only with its need, and one that is on track after the last fault leaves with its need.
// One that has had its need is not short. A charged vehicle is unplugged 10 minutes later, and its departure is then delayed.
func TestReadinessIsAPromise(t *testing.T) {
	for _, fault := range slices.Sorted(maps.Keys(faults)) {
		for seed := range *faultNightCount {
			t.Run(fmt.Sprintf("%s/seed=%d", fault, seed), func(t *testing.T) {
				t.Parallel()
				newFaultNight(t, seed, fault).checkPromises()
			})
		}
	}
}

// runStep runs a tick and its events, and returns its time.
func (n *faultNight) runStep() time.Duration {
	n.runTick()
	now := time.Duration(n.now).Truncate(testTickDuration)
	for _, event := range n.events[now] {
		event()
	}
	if n.waiting != nil && n.ports[0].vehicle == nil {
		n.plugVehicle(n.waiting, n.ports[0])
		n.waiting = nil
	}
	if v := n.vehicles[0]; v.port != nil && n.isSlow[v] && v.port.limitAmps > 0 && (v.port.limitAmps == testChargerAmps && v.capacityWh >= float64(v.departure.EnergyWh) || v.deliveredWh >= v.capacityWh) {
		n.offeredDuration += testTickDuration
	}
	return now
}

func (n *faultNight) checkPromises() {
	promisedAt, chargedAt, remaining, readyCount := map[*testVehicle]time.Duration{}, map[*testVehicle]time.Duration{}, slices.Clone(n.vehicles), 0
	for len(remaining) > 0 {
		now := n.runStep()
		isKnown := now >= faultPeriod+detectionDelay && (!n.isSlow[n.vehicles[0]] || n.offeredDuration >= detectionDelay)
		remaining = slices.DeleteFunc(remaining, func(v *testVehicle) (hasLeft bool) {
			if n.readStoreClock() >= v.departure.DepartureUnixMicros {
				assert.True(n.t, promisedAt[v] == 0 || v.hasNeed(), "%s was on track at %v, and leaves with %.0f of %d Wh", v.departure.Id, promisedAt[v], v.deliveredWh, v.departure.EnergyWh)
				n.unplugVehicle(v)
				return true
			}
			if chargedAt[v] == 0 && v.deliveredWh >= float64(v.departure.EnergyWh) {
				chargedAt[v] = now
			}
			isCutOff := v.port != nil && v.port.isCutOff
			if chargedAt[v] > 0 && now == chargedAt[v]+10*time.Minute && !isCutOff {
				n.unplugVehicle(v)
				v.departure.DepartureUnixMicros += (10 * time.Minute).Microseconds()
				n.saveDeparture(v)
			}
			switch listed := n.findReadiness(v); listed.GetState() {
			case roster.StateReady:
				readyCount++
				require.True(n.t, v.hasNeed(), "at %v, %.0f Wh are delivered to %v", now, v.deliveredWh, listed)
			case roster.StateOnTrack:
				// Without a declared arrival, an absent vehicle is on track only on the condition that it comes now.
				if isKnown && (listed.IsPlugged || v.departure.ArrivalUnixMicros != 0) {
					promisedAt[v] = now
				}
			case roster.StateShort:
				require.False(n.t, chargedAt[v] > 0 && now > chargedAt[v]+detectionDelay && !isCutOff, "at %v, %.0f Wh are delivered to %v", now, v.deliveredWh, listed)
			}
			return false
		})
	}
	assert.Positive(n.t, readyCount)
}

// The most urgent vehicle stops far below its declared need, on a circuit with room for two minimums.
func TestStoppedVehicleDoesNotKeepPausingOthers(t *testing.T) {
	d := newTestDepot(t, 3, 16, "")
	stopped := d.addVehicle(d.ports[0], 4*time.Hour, 30_000)
	stopped.capacityWh = 6000
	d.plugVehicle(stopped, d.ports[0])
	d.runFor(40 * time.Minute)
	for _, port := range d.ports[1:] {
		d.plugVehicle(d.addVehicle(port, 10*time.Hour, 30_000), port)
	}
	d.runFor(20 * time.Minute)
	assert.LessOrEqual(t, d.ports[0].stopCount+d.ports[1].stopCount+d.ports[2].stopCount, 2)
	assert.Equal(t, "stopped", d.findReadiness(stopped).ShortfallReason)

	stopped.capacityWh = 30_000
	d.runFor(3 * time.Hour)
	assert.True(t, stopped.hasNeed(), "a vehicle that wakes up has %.0f Wh at its departure", stopped.deliveredWh)
}
