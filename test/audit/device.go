package main

import (
	"cmp"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	statusPeriod       = 5 * time.Second
	statusResendPeriod = 300 * time.Millisecond
	maxClockDrift      = 0.01
	maxDelayedFrames   = 1000
)

// grantKey orders the grants of one charger (S2).
type grantKey struct{ epoch, sequence uint64 }

func (k grantKey) compare(other grantKey) int {
	return cmp.Or(cmp.Compare(k.epoch, other.epoch), cmp.Compare(k.sequence, other.sequence))
}

type demand struct {
	minAmps, maxAmps int32
	energyWh         int64
}

// impairment applies to each frame of a device's link until endTime.
type impairment struct {
	uplinkLoss, downlinkLoss, duplication float64
	maxDelay                              time.Duration
	endTime                               time.Time
}

type delayedFrame struct {
	dueTime time.Time
	deliver func()
}

// device is a charger that follows docs/protocol.md, behind an unreliable link.
type device struct {
	id        deviceID
	record    *recordWriter
	tlsConfig *tls.Config

	// mutex guards the fields below. Methods that expect it held end in Locked.
	mutex         sync.Mutex
	random        *rand.Rand
	connection    net.Conn
	impairment    impairment
	delayedFrames []delayedFrame
	demand        demand

	// boot.ID and fallbackAmps are persistent.
	boot         boot
	fallbackAmps int32
	bootTime     time.Time
	key          grantKey
	lease        *chargerpb.Grant

	statusClock int64
	statusTime  time.Time
	// unechoedClock is that of the first Status with news that no grant has echoed, or 0.
	unechoedClock int64
}

// reboot loses all volatile state. Delayed frames are in the network, and survive.
func (d *device) reboot() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.boot = boot{ID: d.boot.ID + 1, ClockRate: 1 + maxClockDrift*float64(d.random.IntN(3)-1)}
	d.bootTime = d.record.addEvent(event{Device: d.id, Boot: &d.boot})
	d.key, d.lease, d.statusClock, d.unechoedClock = grantKey{}, nil, 0, 0
	d.disconnectLocked()
}

func (d *device) setDemand(value demand) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.demand = value
	d.sendStatusLocked()
	d.unechoedClock = d.statusClock
}

func (d *device) setImpairment(value impairment) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.impairment = value
}

func (d *device) getClockLocked() int64 {
	return int64(float64(time.Since(d.bootTime).Microseconds()) * d.boot.ClockRate)
}

func (d *device) handleDownlinkLocked(message *chargerpb.Downlink) {
	if grant := message.Grant; grant != nil && grant.BootId == d.boot.ID {
		if grant.SeenClock >= d.unechoedClock {
			d.unechoedClock = 0
		}
		if key := (grantKey{grant.Epoch, grant.Sequence}); key.compare(d.key) > 0 && d.getClockLocked() < grant.ExpiresAt {
			d.key, d.lease, d.fallbackAmps = key, grant, grant.FallbackAmps
		}
	}
	if epoch := message.Fence.GetEpoch(); epoch > d.key.epoch {
		d.key = grantKey{epoch: epoch}
	}
	d.sendStatusLocked()
}

// sendStatusLocked records a Status even without a connection, so that the
// record shows each grant that came into force.
func (d *device) sendStatusLocked() {
	d.statusClock, d.statusTime = max(d.getClockLocked(), d.statusClock+1), time.Now()
	status := &chargerpb.Status{
		BootId: d.boot.ID, Clock: d.statusClock, Epoch: d.key.epoch, Sequence: d.key.sequence,
		RuleVersion: d.lease.GetRuleVersion(), LimitAmps: d.fallbackAmps, FallbackAmps: d.fallbackAmps,
		DemandMinAmps: d.demand.minAmps, DemandMaxAmps: d.demand.maxAmps, SessionEnergyWh: d.demand.energyWh,
	}
	if d.statusClock < d.lease.GetExpiresAt() {
		status.LimitAmps = d.lease.LimitAmps
	}
	isLost := d.connection == nil || d.drawLocked(d.impairment.uplinkLoss)
	d.record.addEvent(event{Device: d.id, Status: status, IsLost: isLost})
	if !isLost {
		d.transmitLocked(func() { d.writeFrameLocked(&chargerpb.Uplink{Status: status}) })
	}
}

// runTimers delivers delayed frames, and sends a Status if one is due.
func (d *device) runTimers(now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for {
		index := slices.IndexFunc(d.delayedFrames, func(f delayedFrame) bool { return !f.dueTime.After(now) })
		if index < 0 {
			break
		}
		deliver := d.delayedFrames[index].deliver
		d.delayedFrames = slices.Delete(d.delayedFrames, index, index+1)
		deliver()
	}
	age := now.Sub(d.statusTime)
	if d.connection != nil && (age >= statusPeriod || d.unechoedClock != 0 && age >= statusResendPeriod) {
		d.sendStatusLocked()
	}
}

// drawLocked reports whether an impairment of the given probability hits a frame.
func (d *device) drawLocked(probability float64) bool {
	return time.Now().Before(d.impairment.endTime) && d.random.Float64() < probability
}

// transmitLocked calls deliver now or after a delay, and sometimes twice.
func (d *device) transmitLocked(deliver func()) {
	if !d.drawLocked(1) || d.impairment.maxDelay == 0 || len(d.delayedFrames) >= maxDelayedFrames {
		deliver()
		return
	}
	copyCount := 1
	if d.drawLocked(d.impairment.duplication) {
		copyCount = 2
	}
	for range copyCount {
		d.delayedFrames = append(d.delayedFrames, delayedFrame{time.Now().Add(drawDuration(d.random, d.impairment.maxDelay)), deliver})
	}
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit) + 1))
}
