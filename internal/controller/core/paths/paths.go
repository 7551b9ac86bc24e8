// Package paths selects the gateway through which each frame reaches a charger.
//
// A charger has a connection and may have a standby session at another gateway. A
// frame takes the connection unless its gateway is silent, and every other resend
// takes the standby session, which covers failures that only the charger's side
// would show. No safety rule depends on the choice: a charger discards a repeated or
// overtaken Grant (S2), and the reconciler an overtaken Status.
package paths

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// Gateway is one gateway's stream. Its zero value is no gateway.
type Gateway interface {
	comparable
	IsSilent() bool
}

// Path is a connection or a standby session.
type Path[G Gateway] struct {
	Gateway      G
	ConnectionID uint64
}

// Exists is false for the zero Path.
func (p Path[G]) Exists() bool {
	return p != Path[G]{}
}

func (p Path[G]) isUsable() bool {
	return p.Exists() && !p.Gateway.IsSilent()
}

// Transmission is a frame on its way.
type Transmission[G Gateway] struct {
	Path  Path[G]
	Lane  wire.Lane
	Frame *chargerpb.Downlink
	// IsSpare is that of a wire.Delivery.
	IsSpare bool
}

// stamp orders the Status messages of one charger.
type stamp struct {
	bootOrder uint64
	clock     int64
}

func (s stamp) isBefore(other stamp) bool {
	return s.bootOrder < other.bootOrder || s.bootOrder == other.bootOrder && s.clock < other.clock
}

// slot holds, of a charger's paths of one kind, the one with the newest Status.
// The charger has given the others up.
type slot[G Gateway] struct {
	path   Path[G]
	newest stamp
}

// Charger is the paths of one charger. The zero value has none.
type Charger[G Gateway] struct {
	connection, standby slot[G]
	// generation changes whenever the reconciler is to treat the charger as newly
	// connected, and so send it a Grant.
	generation uint64
	// unanswered is the latest frame, until a Status answers it.
	unanswered Transmission[G]
	// These are copied from that frame, which has left the CPU's cache by then. A Fence has sequence 0.
	awaitedEpoch, awaitedSequence uint64
	// silentFrameCount counts the frames since the latest Status.
	silentFrameCount int
	// isConnectionPending is set from a frame on the connection until a Status on it.
	isConnectionPending bool
	// prefersStandby is set if only the standby session has delivered a Status meanwhile. A
	// gateway that has lost its chargers' side would otherwise cost each frame a resend.
	prefersStandby bool
}

// maxSilentFrameCount new frames without a Status count like a resend. In a busy depot
// each one replaces the last before that is resent.
const maxSilentFrameCount = 2

// GetGeneration returns the value that stands for the charger's connection in the reconciler.
func (c *Charger[G]) GetGeneration() uint64 {
	return c.generation
}

// IsConnected reports whether the charger has any path.
func (c *Charger[G]) IsConnected() bool {
	return c.connection.path.Exists() || c.standby.path.Exists()
}

// HasTwoPaths reports whether the charger can be reached through two gateways.
func (c *Charger[G]) HasTwoPaths() bool {
	return c.connection.path.isUsable() && c.standby.path.isUsable() && c.connection.path.Gateway != c.standby.path.Gateway
}

// HandleStatus records a Status that has arrived on path.
func (c *Charger[G]) HandleStatus(path Path[G], isStandby bool, status *chargerpb.Status) {
	received := stamp{wire.GetBootOrder(status), status.Clock}
	own, other := &c.connection, &c.standby
	if isStandby {
		own, other = other, own
	}
	if received.isBefore(own.newest) {
		return
	}
	// A second path changes nothing for the reconciler, or a new owner would send two fences.
	// Beside a silent gateway it does: a cut that took the replaced path would wait for its next resend.
	if own.path != path && !other.path.isUsable() {
		c.generation++
	}
	*own = slot[G]{path, received}
	c.silentFrameCount = 0
	c.isConnectionPending = c.isConnectionPending && isStandby
	c.prefersStandby = c.isConnectionPending
	if status.Epoch == c.awaitedEpoch && status.Sequence >= c.awaitedSequence {
		c.unanswered = Transmission[G]{}
	}
}

// RemovePath forgets a path that has ended, and reports whether it was one of the charger's two.
func (c *Charger[G]) RemovePath(path Path[G]) (wasInUse bool) {
	for _, s := range []*slot[G]{&c.connection, &c.standby} {
		if s.path == path {
			*s, wasInUse = slot[G]{}, true
		}
	}
	return wasInUse
}

// SendFrame returns the transmission of a frame from the reconciler. Its Path does not
// exist if the charger has none.
func (c *Charger[G]) SendFrame(lane wire.Lane, frame *chargerpb.Downlink, isRepetition bool) Transmission[G] {
	usualPath := c.SelectPath()
	path := usualPath
	if isOverdue := isRepetition || c.silentFrameCount >= maxSilentFrameCount; isOverdue && path == c.unanswered.Path {
		other := c.standby.path
		if path == other {
			other = c.connection.path
		}
		if other.isUsable() {
			path = other
		}
	}
	c.silentFrameCount++
	c.isConnectionPending = c.isConnectionPending || path == c.connection.path
	c.unanswered = Transmission[G]{Path: path, Lane: lane, Frame: frame}
	c.awaitedEpoch, c.awaitedSequence = max(frame.GetGrant().GetEpoch(), frame.GetFence().GetEpoch()), frame.GetGrant().GetSequence()
	return Transmission[G]{path, lane, frame, isRepetition && path != usualPath && usualPath.isUsable()}
}

// SelectPath returns the path that a new frame takes.
func (c *Charger[G]) SelectPath() Path[G] {
	switch {
	case c.prefersStandby && c.standby.path.isUsable():
		return c.standby.path
	case c.connection.path.isUsable():
		return c.connection.path
	case c.standby.path.isUsable() || !c.connection.path.Exists():
		return c.standby.path
	default:
		return c.connection.path
	}
}

// RerouteFrame returns the unanswered frame on another path, if the one that it took has
// ended or gone silent. That is sooner than the reconciler's next resend.
func (c *Charger[G]) RerouteFrame() (transmission Transmission[G], isRerouted bool) {
	taken, path := c.unanswered.Path, c.SelectPath()
	isStillOpen := taken == c.connection.path || taken == c.standby.path
	if c.unanswered.Frame == nil || isStillOpen && taken.isUsable() || !path.isUsable() {
		return Transmission[G]{}, false
	}
	c.unanswered.Path = path
	return c.unanswered, true
}

// GetSolePath returns the charger's one usable path, if it has exactly one.
func (c *Charger[G]) GetSolePath() Path[G] {
	if c.connection.path.isUsable() == c.standby.path.isUsable() {
		return Path[G]{}
	}
	return c.SelectPath()
}

// UsesGateway reports whether one of the charger's paths goes through gateway.
func (c *Charger[G]) UsesGateway(gateway G) bool {
	return c.connection.path.Gateway == gateway || c.standby.path.Gateway == gateway
}
