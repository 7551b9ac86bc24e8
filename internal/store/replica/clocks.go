package replica

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/store/core/clocksync"
	"github.com/veltra-depots/ampgrant/internal/store/replica/consensus"
	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// maxWallShiftMicros is the change of the wall clock against the monotonic one from which the boot clock is read again.
const maxWallShiftMicros = 1000

type (
	// HostClocks are simultaneous readings of a machine's clocks.
	HostClocks = consensus.HostClocks
	// MemberClock compares a member's wall clock with this node's boot clock.
	MemberClock = consensus.MemberClock
)

// bootCalibration has the offsets of two clocks from the monotonic one.
type bootCalibration struct {
	bootOffsetMicros, wallOffsetMicros int64
}

var (
	monotonicOrigin = time.Now()
	calibration     atomic.Pointer[bootCalibration]
)

// ReadHostClocks usually needs no system call. The boot clock moves against the monotonic one only in
// a suspend, which moves the wall clock too.
func ReadHostClocks() HostClocks {
	now := time.Now()
	clocks := HostClocks{MonotonicMicros: now.Sub(monotonicOrigin).Microseconds(), UnixMicros: now.UnixMicro()}
	current, wallOffsetMicros := calibration.Load(), clocks.UnixMicros-clocks.MonotonicMicros
	if current == nil || max(wallOffsetMicros-current.wallOffsetMicros, current.wallOffsetMicros-wallOffsetMicros) > maxWallShiftMicros {
		next := &bootCalibration{measureBootOffset(), wallOffsetMicros}
		// The true offset never falls, and no measurement is above it.
		if current != nil {
			next.bootOffsetMicros = max(next.bootOffsetMicros, current.bootOffsetMicros)
		}
		current = next
		calibration.Store(current)
	}
	clocks.BootMicros = clocks.MonotonicMicros + current.bootOffsetMicros
	return clocks
}

// measureBootOffset keeps the best of several lower bounds, since the thread may be preempted between two readings.
func measureBootOffset() (offsetMicros int64) {
	for attempt := range 5 {
		var boot unix.Timespec
		_ = unix.ClockGettime(bootClockID, &boot) // It fails only for an unknown clock.
		if measured := boot.Nano()/1000 - time.Since(monotonicOrigin).Microseconds(); attempt == 0 || measured > offsetMicros {
			offsetMicros = measured
		}
	}
	return offsetMicros
}

// ReadClocks returns the machine's clocks and this node's copy of the steady clock. It takes no lock.
func (r *Replica) ReadClocks() (HostClocks, clocksync.Steady) {
	return r.config.ReadClocks(), *r.steadyClock.Load()
}

// DrawClockOrigin returns the origin of a new steady clock.
func DrawClockOrigin() uint64 {
	return rand.Uint64() | 1
}

// StartSteadyClock replaces the steady clock, if this node leads in term.
func (r *Replica) StartSteadyClock(term uint64, steady clocksync.Steady) {
	r.update(func() { r.core.StartSteadyClock(term, steady) })
}

// SlewSteadyClock sets the rate of the steady clock, if this node leads in term.
func (r *Replica) SlewSteadyClock(term uint64, slewPPM int64) {
	r.update(func() { r.core.SlewSteadyClock(term, slewPPM) })
}

// ListMemberClocks returns one element for each member, in name order.
func (r *Replica) ListMemberClocks() (clocks []MemberClock) {
	r.update(func() { clocks = r.core.ListMemberClocks() })
	return clocks
}

func (r *Replica) newEnvelope() *replicapb.Envelope {
	host, steady := r.ReadClocks()
	return &replicapb.Envelope{SteadyOrigin: steady.Origin, SteadyMicros: steady.Read(host.BootMicros)}
}

// publishSteadyClock needs the mutex.
func (r *Replica) publishSteadyClock() {
	if steady := r.core.GetSteadyClock(); steady != *r.steadyClock.Load() {
		r.steadyClock.Store(new(steady))
	}
}
