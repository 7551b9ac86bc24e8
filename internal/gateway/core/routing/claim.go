package routing

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// claim is the highest epoch seen of a depot. It outlives its stream and its
// release, so that lower epochs stay rejected and each charger's depot known.
type claim struct {
	depotID    string
	epoch      uint64
	chargerIDs []string
	devices    []*wire.ClaimedDevices
	// stream is nil once the epoch is released or the stream closed.
	stream *Stream
}

func (r *Router) handleClaim(stream *Stream, message *wire.Claim) {
	if message.Released {
		delete(stream.receivedClaims, message.DepotId)
	} else {
		stream.receivedClaims[message.DepotId] = message
	}
	previous := r.claimsByDepot[message.DepotId]
	if previous != nil && message.Epoch < previous.epoch {
		return
	}
	if message.Released {
		if previous != nil {
			r.suspendClaim(previous)
		}
		return
	}
	added := &claim{depotID: message.DepotId, epoch: message.Epoch, chargerIDs: message.ChargerIds, devices: message.Devices, stream: stream}
	r.claimsByDepot[added.depotID] = added
	for _, chargerID := range added.chargerIDs {
		other := r.claimsByCharger[chargerID]
		if other != nil && other.epoch > added.epoch {
			r.outrankedClaims[chargerID] = append(r.outrankedClaims[chargerID], added)
			continue
		}
		if other != nil && other != previous {
			r.outrankedClaims[chargerID] = append(r.outrankedClaims[chargerID], other)
		}
		r.claimsByCharger[chargerID] = added
		r.attachCharger(chargerID)
	}
	if previous != nil {
		r.removeRoutes(previous)
	}
}

// IsDeviceExpected reports whether a claim, which may be suspended, lists chargerID and does not exclude deviceID.
// A claim from before a site's epoch does not count.
func (r *Router) IsDeviceExpected(chargerID string, deviceID []byte) bool {
	owner, isSameDevice := r.claimsByCharger[chargerID], func(other []byte) bool { return bytes.Equal(other, deviceID) }
	return owner != nil && r.getDepotReachability(owner.depotID) != ownerSite && !slices.ContainsFunc(owner.devices, func(known *wire.ClaimedDevices) bool {
		return known.ChargerId == chargerID && (len(known.DeviceId) > 0 && !isSameDevice(known.DeviceId) || slices.ContainsFunc(known.RetiredDeviceIds, isSameDevice))
	})
}

// suspendClaim detaches the connections that suspended routes.
func (r *Router) suspendClaim(suspended *claim) {
	suspended.stream = nil
	for _, chargerID := range suspended.chargerIDs {
		if r.claimsByCharger[chargerID] == suspended {
			r.attachCharger(chargerID)
		}
	}
}

// resumeClaim gives a suspended claim to an open stream that has delivered its epoch too.
// Two streams can lead to one controller, which sends a claim only once on each.
func (r *Router) resumeClaim(suspended *claim) {
	for _, stream := range r.streams {
		if message := stream.receivedClaims[suspended.depotID]; message != nil {
			r.handleClaim(stream, message)
		}
	}
}

// removeRoutes gives the chargers of removed that no later claim lists to the next
// highest claim, or forgets them.
func (r *Router) removeRoutes(removed *claim) {
	for _, chargerID := range removed.chargerIDs {
		if r.claimsByCharger[chargerID] != removed {
			r.removeOutrankedClaim(chargerID, removed)
			continue
		}
		delete(r.claimsByCharger, chargerID)
		if others := r.outrankedClaims[chargerID]; len(others) > 0 {
			next := slices.MaxFunc(others, func(a, b *claim) int { return cmp.Compare(a.epoch, b.epoch) })
			r.claimsByCharger[chargerID] = next
			r.removeOutrankedClaim(chargerID, next)
		}
		r.attachCharger(chargerID)
	}
}

func (r *Router) removeOutrankedClaim(chargerID string, removed *claim) {
	if others := slices.DeleteFunc(r.outrankedClaims[chargerID], func(c *claim) bool { return c == removed }); len(others) > 0 {
		r.outrankedClaims[chargerID] = others
	} else {
		delete(r.outrankedClaims, chargerID)
	}
}

func (r *Router) attachCharger(chargerID string) {
	for _, c := range r.connectionsByCharger[chargerID] {
		if c.hasHello {
			r.attach(c)
		}
	}
}

// attach moves c to the stream of its charger's claim, or detaches it if there is none.
func (r *Router) attach(c *connection) {
	c.detach()
	if c.owner = r.claimsByCharger[c.chargerID]; c.owner != nil && c.owner.stream != nil {
		c.stream = c.owner.stream
		c.stream.markRouteChanged(c)
		c.reachability = ownerReachable
	}
}

func (c *connection) detach() {
	if c.stream != nil {
		c.stream.markDetached(c)
		c.stream = nil
	}
}
