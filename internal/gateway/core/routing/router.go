// Package routing holds the decisions of a gateway: which controller receives
// a charger's Status, which frame a charger receives next, and when a
// connection is closed. It never creates or changes a grant.
//
// The package does no I/O and reads no clock. Its caller reports events, calls
// Tick a few times a second or more, and takes the output from PopFrame and
// PopUplink. The same calls in the same order give the same output.
//
// Memory is bounded by the number of connections and claimed chargers: each
// connection has one slot for its newest Status and one for its next frame.
package routing

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/idmap"
	"github.com/veltra-depots/ampgrant/internal/common/core/lanes"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// Timeouts. Each one can expire up to SweepInterval late.
const (
	// HelloTimeout is the time from Connect within which the Hello must arrive.
	HelloTimeout = 10 * time.Second
	// IdleTimeout is the time without a frame from a charger after which its
	// connection is closed.
	IdleTimeout = 60 * time.Second
	// StreamTimeout is the time without a message after which a stream is closed.
	StreamTimeout = 2500 * time.Millisecond
	// ShedTimeout is how long a charger's owner may be unreachable before the
	// charger is sent to another gateway.
	ShedTimeout = 2 * time.Second
	// MinTrialInterval is how long a gateway without the store keeps a charger that it has sent
	// away once. The time doubles with each further trial, up to MaxTrialInterval.
	MinTrialInterval = 20 * time.Second
	MaxTrialInterval = 16 * MinTrialInterval
	// UnclaimedTimeout is how long a charger that is in no depot stays connected.
	UnclaimedTimeout = 10 * time.Second
	// SolePathDelay is how long a charger has to notice by itself that it has lost a path.
	// The frames that tell it would otherwise join the storm after a gateway's failure.
	SolePathDelay = time.Second
	// SolePathTimeout is how long a standby session may stay silent once it is its charger's
	// only path. No close of a socket shows that such a charger has lost power.
	SolePathTimeout = 3 * time.Second
	// Drain spreads the closes over DrainIntervalPerConnection each, within these bounds. Chargers
	// then have both paths again before the next gateway of a rolling restart drains.
	DrainIntervalPerConnection = 500 * time.Microsecond
	MinDrainDuration           = 1500 * time.Millisecond
	MaxDrainDuration           = 15 * time.Second
	// OverloadDelay is how long frames must have been waiting before spare ones are dropped.
	OverloadDelay = time.Second
	// SweepInterval is the time in which Tick checks every connection once.
	SweepInterval = 500 * time.Millisecond
)

// Limits.
const (
	// MaxConnectionsPerCharger bounds the connections that share a charger id.
	MaxConnectionsPerCharger = 4
	// MaxFramesPerSecond bounds the frames from a charger that answer no frame
	// from the gateway.
	MaxFramesPerSecond = 200
	// MaxBatchSize bounds the connections that one RelayUplink covers.
	MaxBatchSize = 256
)

// Router is the state of one gateway. It is not safe for concurrent use.
type Router struct {
	// now is the time of the latest Tick. It timestamps all other events.
	now       time.Duration
	directory directory
	// observeUnclaimed may be nil.
	observeUnclaimed StatusObserver

	streams         []*Stream
	claimsByDepot   map[string]*listing
	claimsByCharger listingIndex
	// outrankedClaims has the other claims that list a charger. An owner that misses the edits
	// which take a charger to another depot and back sends no new claim, so its old one must apply again.
	outrankedClaims map[string][]*listing

	isolation isolation
	// trialIntervals has, by device id, the least time for which a charger is kept once it has
	// returned from a trial. It is emptied when the store is reached.
	trialIntervals map[string]time.Duration

	lastConnectionID ConnectionID
	// connections, connectionsByID and connectionsByCharger hold the same open
	// connections. A closed one remains only as a Close in frames.
	connections          []*connection
	connectionsByID      idmap.Map[connection]
	connectionsByCharger map[string][]*connection
	// standbyCount of the connections are standby sessions.
	standbyCount int
	frames       lanes.Queue[ConnectionID, queuedFrame]
	backlog      backlog

	// sweepIndex is the number of connections that the current sweep has yet to check.
	sweepIndex    int
	sweepDeadline time.Duration
	isDraining    bool
	drainDeadline time.Duration

	counters Counters
}

// queuedFrame spares PopFrame a lookup. Its connection may have ended.
type queuedFrame struct {
	connection *connection
	frame      *chargerpb.Downlink
}

// Counters count events since New.
type Counters struct {
	ReceivedFrames uint64
	SentFrames     uint64
	// SupersededDeliveries were replaced by a newer delivery while queued.
	SupersededDeliveries uint64
	// DroppedDeliveries addressed a connection that was closed or attached to
	// another stream, or were spare during an overload.
	DroppedDeliveries uint64
	// SupersededStatuses were not relayed because a newer Status had arrived.
	SupersededStatuses uint64
	Closes             [CloseReasonCount]uint64
}

// New returns a Router without connections, streams or directory, at time 0.
func New() *Router {
	return &Router{
		trialIntervals:       make(map[string]time.Duration),
		claimsByDepot:        make(map[string]*listing),
		outrankedClaims:      make(map[string][]*listing),
		connectionsByCharger: make(map[string][]*connection),
	}
}

// GetCounters returns a copy of the event counters.
func (r *Router) GetCounters() Counters {
	return r.counters
}

// GetConnectionCount returns the number of open connections, without standby sessions.
func (r *Router) GetConnectionCount() int {
	return len(r.connections) - r.standbyCount
}

// GetStandbyCount returns the number of standby sessions.
func (r *Router) GetStandbyCount() int {
	return r.standbyCount
}

// GetQueuedFrameCount includes the frames that LimitFrames holds back.
func (r *Router) GetQueuedFrameCount() int {
	return r.frames.Len()
}
