package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/deadlines"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

const (
	// maxTimerDelay stands in for charger.NoDeadline.
	maxTimerDelay = time.Hour
	// maxBootReading bounds the random start of a clock, which makes readings of
	// different chargers and boots incomparable, as they are in the field.
	maxBootReading = 100 * time.Second
)

var errRebooted = errors.New("the charger rebooted")

// device is the hardware around one charger.Charger: clock, storage, vehicle and
// network interface. Methods with the suffix Locked run inside update.
type device struct {
	fleet   *fleet
	network *network
	reader  *reader
	id      string
	ctx     context.Context
	cancel  context.CancelFunc

	mutex     sync.Mutex
	isStopped bool
	random    *rand.Rand
	record    *stateRecord
	logic     *charger.Charger
	clock     driftingClock
	// logicDeadline is the reading at which logic is to be advanced.
	logicDeadline int64
	applyDelay    time.Duration
	demand        charger.Demand
	churn         *churn // nil if the demand changes through the control API only
	vehicle       vehicle
	connector     nativeConnector
	// reportedWatts is the power in the latest report of connector.
	wattsPerAmp, reportedWatts float64

	// connection is nil while the charger is disconnected.
	connection *connection
	silent     silentConnection
	paths      *charger.Paths
	// pathsDeadline is the reading at which paths is to be advanced.
	pathsDeadline int64
	standby       standbyState
	// needsConnection tells the connector that no standby session serves the device.
	needsConnection chan struct{}
	offlineUntil    time.Time
	uplink          link
	downlink        link
	decoder         frame.DownlinkDecoder
	uplinkMessage   chargerpb.Uplink
	frameBuffer     []byte

	timer deadlines.Timer[*device]
	// timerDeadline is when timer fires, or zero if it has. A running timer is never postponed,
	// which saves a reset for nearly every message.
	timerDeadline time.Time

	recorded observableState
	event    historypb.Event
	// statusClock is the clock of this boot's latest Status, or 0.
	statusClock int64
}

func newDevice(f *fleet, config topology.Charger, datagrams *datagramSocket) *device {
	network := f.getNetworkLocked(config.ID)
	d := &device{
		network:         network,
		standby:         standbyState{socket: datagrams},
		needsConnection: make(chan struct{}, 1),
		reader:          f.reader,
		fleet:           f,
		id:              config.ID,
		random:          newRandom(f.config.Seed, "device/"+config.ID),
		record:          f.stateFile.getRecord(config.ID),
		uplink:          link{profile: network.profile},
		downlink:        link{profile: network.profile},
		event:           historypb.Event{ChargerId: config.ID, ChargerState: &historypb.ChargerState{}},
	}
	d.ctx, d.cancel = context.WithCancel(f.ctx)
	if f.config.Churn {
		d.churn, d.connector.isEnabled = newChurn(config), true
	}
	d.wattsPerAmp = float64(len(config.GetPhaseMask().List())) * float64(cmp.Or(f.config.VoltagesByCharger[config.ID], topology.DefaultVoltage))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.timer.Owner = d
	now := time.Now()
	d.bootLocked(now)
	d.processDueEventsLocked(now)
	return d
}

func newRandom(seed uint64, streamName string) *rand.Rand {
	hash := fnv.New64a()
	hash.Write([]byte(streamName))
	return rand.New(rand.NewPCG(seed, hash.Sum64()))
}

// Prefetch implements prefetch.Node.
func (d *device) Prefetch(depth int) {
	if depth == 0 {
		prefetch.Object(d)
	} else if depth <= 2 && d.mutex.TryLock() {
		defer d.mutex.Unlock()
		d.prefetchPartsLocked(depth)
	}
}

func (d *device) prefetchPartsLocked(depth int) {
	if depth == 1 {
		prefetch.Object(d.logic)
		prefetch.Object(d.paths)
		prefetch.Object(d.record)
		prefetch.Object(d.event.ChargerState)
		prefetch.Object(d.connection)
		prefetch.Slice(d.frameBuffer)
	} else if d.connection != nil {
		prefetch.Object(d.connection.tls)
	}
}

// update runs change under the mutex, unless the device is stopped, and then
// processes whatever is due.
func (d *device) update(change func(now time.Time)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.updateLocked(change)
}

func (d *device) updateLocked(change func(now time.Time)) {
	if d.isStopped {
		return
	}
	now := time.Now()
	d.expireLeaseLocked(now)
	change(now)
	d.processDueEventsLocked(now)
}

// expireLeaseLocked processes an expiry or a step at the time at which it happened, so
// that a late timer neither extends a lease in the history nor hides its end.
func (d *device) expireLeaseLocked(now time.Time) {
	for reading := d.clock.getReading(now); ; {
		decreasesAt := d.logic.GetNextDecrease()
		if decreasesAt > reading {
			return
		}
		lateness := max(now.Sub(d.clock.getTime(decreasesAt)), 0)
		d.performActionsLocked(now.Add(-lateness), d.logic.Advance(decreasesAt))
	}
}

func (d *device) processDueEventsLocked(now time.Time) {
	if d.isStopped {
		return
	}
	reading := d.clock.getReading(now)
	d.drainDownlinkLocked(now)
	if d.churn != nil && !now.Before(d.churn.deadline) {
		demand := d.churn.step(now, d.logic.GetLimit().ActiveAmps, d.random)
		d.vehicle = d.churn.vehicle
		d.setDemandLocked(now, demand)
	}
	if reading >= d.logicDeadline {
		d.performActionsLocked(now, d.logic.Advance(reading))
	}
	if d.vehicle.isChargeDue(now) || d.connector.isEnabled && d.getDrawWattsLocked() != d.reportedWatts {
		d.setDemandLocked(now, d.vehicle.charge(now, d.reportedWatts, d.demand))
	}
	d.drainUplinkLocked(now)
	d.advancePathsLocked(now)
	d.scheduleTimerLocked(now, reading)
}

func (d *device) scheduleTimerLocked(now time.Time, reading int64) {
	deadline := d.clock.getTime(min(d.logicDeadline, d.pathsDeadline, reading+maxTimerDelay.Microseconds()))
	deadline = d.vehicle.limitDeadline(d.uplink.limitDeadline(d.downlink.limitDeadline(deadline)))
	if d.churn != nil && d.churn.deadline.Before(deadline) {
		deadline = d.churn.deadline
	}
	if deadline.Before(d.timerDeadline) || d.timerDeadline.IsZero() {
		d.timerDeadline = deadline
		d.reader.timers.schedule(d, now, deadline)
	}
}

// performActionsLocked persists, records and sends, in that order.
func (d *device) performActionsLocked(now time.Time, actions charger.Actions) {
	d.logicDeadline = actions.Deadline
	if actions.Persist != nil {
		d.record.Persistent = *actions.Persist
		if err := d.fleet.stateFile.writeRecord(d.record); err != nil {
			d.fleet.reportFailure(fmt.Errorf("store state of charger %q: %w", d.id, err))
			d.stopLocked()
		}
	}
	d.recordStateLocked(now)
	if actions.Status != nil && !d.isStopped {
		d.sendStatusLocked(now, actions.Status)
	}
}

func (d *device) setDemandLocked(now time.Time, demand charger.Demand) {
	d.demand = demand
	d.reportConnectorLocked(now)
	if d.connector.fault != "" {
		demand.MinAmps, demand.MaxAmps = 0, 0
	}
	d.performActionsLocked(now, d.logic.HandleDemand(d.clock.getReading(now), demand))
}

// bootLocked loses all volatile state. The vehicle stays plugged in.
func (d *device) bootLocked(now time.Time) {
	d.closeConnectionLocked(errRebooted)
	d.forgetStandbyLocked()
	d.paths = charger.NewPaths(len(d.network.gateways), d.random.IntN(len(d.network.gateways)))
	d.uplink.inFlight, d.downlink.inFlight = nil, nil
	d.clock.baseTime = now
	d.clock.baseReading = drawDuration(d.random, time.Microsecond, maxBootReading).Microseconds()
	d.logic, d.statusClock = charger.Boot(d.record.Persistent), 0
	d.logic.SetApplyDelay(d.applyDelay)
	d.setDemandLocked(now, d.demand)
}

// reboot restarts the charger, which then stays offline for downtime.
func (d *device) reboot(downtime time.Duration) {
	d.update(func(now time.Time) {
		d.offlineUntil = now.Add(downtime)
		d.bootLocked(now)
	})
}

// replace installs a new device with another key. Its boot ids continue those of
// its predecessor, which keeps the history of the charger id unambiguous.
func (d *device) replace() {
	d.update(func(now time.Time) {
		d.record.generation++
		d.record.FallbackAmps = 0
		d.bootLocked(now)
	})
}

// decommission stops the charger at 0 A, which is also where it would boot.
func (d *device) decommission() {
	d.update(func(now time.Time) {
		d.record.FallbackAmps, d.demand, d.vehicle = 0, charger.Demand{}, vehicle{}
		d.bootLocked(now)
		d.stopLocked()
	})
}

func (d *device) stop() {
	d.update(func(time.Time) { d.stopLocked() })
}

func (d *device) stopLocked() {
	d.isStopped = true
	d.reader.timers.queue.Remove(&d.timer)
	d.cancel()
	d.closeConnectionLocked(context.Canceled)
	d.forgetStandbyLocked()
}
