package routing

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// claim is one epoch of a depot on one stream. Each new one repeats the attachments.
type claim struct {
	depotID string
	epoch   uint64
	// stream is nil once the epoch is released or the stream closed.
	stream *Stream
	// ownedEpoch is that of the depot's owner in the directory, or 0 without one.
	ownedEpoch uint64
	// lostEpoch is as in a wire.Attachment.
	lostEpoch uint64
}

// isReachable reports whether the claim has a stream, and the directory shows no later owner.
func (c *claim) isReachable() bool {
	return c.stream != nil && c.epoch >= c.ownedEpoch
}

// listing has the claim with the highest epoch seen of a depot, and its chargers. It outlives the claim's stream and
// its release, so that lower epochs stay rejected and each charger's depot known. A takeover replaces only the claim.
type listing struct {
	*claim
	chargerIDs []string
	devices    []*wire.ClaimedDevices
	digest     []byte
}

// getEpochBefore returns the lostEpoch of the next claim, which has generationRevision. l may be nil.
func (l *listing) getEpochBefore(generationRevision uint64) uint64 {
	switch {
	case l == nil || generationRevision == 0:
		return 0
	case l.epoch < generationRevision:
		return l.epoch
	}
	return l.lostEpoch
}

func (r *Router) handleClaim(stream *Stream, message *wire.Claim) {
	previous := r.claimsByDepot[message.DepotId]
	hasSameChargers := previous != nil && len(message.Digest) > 0 && bytes.Equal(message.Digest, previous.digest)
	if hasSameChargers {
		message = &wire.Claim{
			DepotId: message.DepotId, Epoch: message.Epoch, GenerationRevision: message.GenerationRevision,
			ChargerIds: previous.chargerIDs, Devices: previous.devices, Digest: previous.digest,
		}
	} else if message.OmitsChargers {
		stream.unknownDigestDepotIDs, stream.isUplinkDue = append(stream.unknownDigestDepotIDs, message.DepotId), true
		return
	}
	if message.Released {
		delete(stream.receivedClaims, message.DepotId)
	} else {
		stream.receivedClaims[message.DepotId] = message
	}
	if previous != nil && message.Epoch < previous.epoch {
		return
	}
	if message.Released {
		if previous != nil {
			r.suspendClaim(previous)
		}
		return
	}
	// The owner has only bound further devices.
	if previous != nil && previous.stream == stream && previous.epoch == message.Epoch && len(message.Devices) > 0 && !hasSameChargers && slices.Equal(previous.chargerIDs, message.ChargerIds) {
		previous.devices, previous.digest = message.Devices, message.Digest
		return
	}
	next := &claim{depotID: message.DepotId, epoch: message.Epoch, stream: stream, ownedEpoch: r.directory.getOwnedEpoch(message.DepotId)}
	next.lostEpoch = previous.getEpochBefore(message.GenerationRevision)
	// A higher epoch changes no route unless several depots list one of the chargers.
	if hasSameChargers && !slices.ContainsFunc(previous.chargerIDs, func(id string) bool { return r.outrankedClaims[id] != nil }) {
		previous.claim = next
		r.attachListedChargers(previous)
		return
	}
	added := &listing{claim: next, chargerIDs: message.ChargerIds, devices: message.Devices, digest: message.Digest}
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

// IsPlanned reports whether a claim, which may be suspended, says that the store counts chargerID as 0 A (S20).
func (r *Router) IsPlanned(chargerID string) bool {
	owner := r.claimsByCharger[chargerID]
	return owner != nil && slices.ContainsFunc(owner.devices, func(known *wire.ClaimedDevices) bool { return known.IsPlanned && known.ChargerId == chargerID })
}

// suspendClaim detaches the connections that suspended routes.
func (r *Router) suspendClaim(suspended *listing) {
	suspended.stream = nil
	r.attachListedChargers(suspended)
}

// attachListedChargers looks in the smaller map first: most chargers of a large fleet are at other gateways.
func (r *Router) attachListedChargers(listed *listing) {
	for _, chargerID := range listed.chargerIDs {
		if len(r.connectionsByCharger[chargerID]) > 0 && r.claimsByCharger[chargerID] == listed {
			r.attachCharger(chargerID)
		}
	}
}

// resumeClaim gives a suspended claim to an open stream that has delivered its epoch too.
// Two streams can lead to one controller, which sends a claim only once on each.
func (r *Router) resumeClaim(suspended *listing) {
	for _, stream := range r.streams {
		if message := stream.receivedClaims[suspended.depotID]; message != nil {
			r.handleClaim(stream, message)
		}
	}
}

// removeRoutes gives the chargers of removed that no later claim lists to the next
// highest claim, or forgets them.
func (r *Router) removeRoutes(removed *listing) {
	for _, chargerID := range removed.chargerIDs {
		if r.claimsByCharger[chargerID] != removed {
			r.removeOutrankedClaim(chargerID, removed)
			continue
		}
		delete(r.claimsByCharger, chargerID)
		if others := r.outrankedClaims[chargerID]; len(others) > 0 {
			next := slices.MaxFunc(others, func(a, b *listing) int { return cmp.Compare(a.epoch, b.epoch) })
			r.claimsByCharger[chargerID] = next
			r.removeOutrankedClaim(chargerID, next)
		}
		r.attachCharger(chargerID)
	}
}

func (r *Router) removeOutrankedClaim(chargerID string, removed *listing) {
	if others := slices.DeleteFunc(r.outrankedClaims[chargerID], func(c *listing) bool { return c == removed }); len(others) > 0 {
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
	c.owner = nil
	if listed := r.claimsByCharger[c.chargerID]; listed != nil {
		c.owner = listed.claim
	}
	if c.owner != nil && c.owner.stream != nil {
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
