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
	claimedChargers
	// number belongs to the listingIndex.
	number uint32
}

// claimedChargers is the part of a wire.Claim that its digest identifies.
type claimedChargers struct {
	chargerIDs idList
	devices    []*wire.ClaimedDevices
	digest     []byte
}

// receivedClaim is a wire.Claim that neither omits nor releases its chargers.
type receivedClaim struct {
	claimedChargers
	depotID                   string
	epoch, generationRevision uint64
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

// hasDigest reports whether l, which may be nil, has the chargers that digest identifies.
func (l *listing) hasDigest(digest []byte) bool {
	return l != nil && len(digest) > 0 && bytes.Equal(digest, l.digest)
}

func (r *Router) handleClaim(stream *Stream, message *wire.Claim) {
	previous := r.claimsByDepot[message.DepotId]
	received := &receivedClaim{depotID: message.DepotId, epoch: message.Epoch, generationRevision: message.GenerationRevision}
	switch {
	case message.Released:
		delete(stream.receivedClaims, message.DepotId)
		if previous != nil && message.Epoch >= previous.epoch {
			r.suspendClaim(previous)
		}
		return
	case previous.hasDigest(message.Digest):
		received.claimedChargers = previous.claimedChargers
	case message.OmitsChargers:
		stream.unknownDigestDepotIDs, stream.isUplinkDue = append(stream.unknownDigestDepotIDs, message.DepotId), true
		return
	default:
		received.claimedChargers = claimedChargers{newIDList(message.ChargerIds), message.Devices, message.Digest}
	}
	stream.receivedClaims[message.DepotId] = received
	r.applyClaim(stream, received)
}

func (r *Router) applyClaim(stream *Stream, received *receivedClaim) {
	previous := r.claimsByDepot[received.depotID]
	if previous != nil && received.epoch < previous.epoch {
		return
	}
	hasSameChargers := previous.hasDigest(received.digest)
	// The owner has only bound further devices.
	if previous != nil && previous.stream == stream && previous.epoch == received.epoch && len(received.devices) > 0 && !hasSameChargers && previous.chargerIDs.isEqual(received.chargerIDs) {
		previous.claimedChargers = received.claimedChargers
		return
	}
	next := &claim{depotID: received.depotID, epoch: received.epoch, stream: stream, ownedEpoch: r.directory.getOwnedEpoch(received.depotID)}
	next.lostEpoch = previous.getEpochBefore(received.generationRevision)
	// A higher epoch changes no route unless several depots list one of the chargers.
	if hasSameChargers && !r.hasOutrankedClaim(previous.chargerIDs) {
		previous.claim = next
		r.attachListedChargers(previous)
		return
	}
	added := &listing{claim: next, claimedChargers: received.claimedChargers}
	r.claimsByDepot[added.depotID] = added
	r.claimsByCharger.addListing(added)
	for chargerID := range added.chargerIDs.listIDs() {
		hash := hashID(chargerID)
		other := r.claimsByCharger.getListing(hash)
		if other != nil && other.epoch > added.epoch {
			r.outrankedClaims[chargerID] = append(r.outrankedClaims[chargerID], added)
			continue
		}
		if other != nil && other != previous {
			r.outrankedClaims[chargerID] = append(r.outrankedClaims[chargerID], other)
		}
		r.claimsByCharger.setListing(hash, added)
		r.attachCharger(chargerID)
	}
	if previous != nil {
		r.removeRoutes(previous)
	}
}

func (r *Router) hasOutrankedClaim(chargerIDs idList) bool {
	for chargerID := range chargerIDs.listIDs() {
		if r.outrankedClaims[chargerID] != nil {
			return true
		}
	}
	return false
}

// IsDeviceExpected reports whether a claim, which may be suspended, lists chargerID and does not exclude deviceID.
// A claim from before a site's epoch does not count.
func (r *Router) IsDeviceExpected(chargerID string, deviceID []byte) bool {
	owner, isSameDevice := r.claimsByCharger.getListing(hashID(chargerID)), func(other []byte) bool { return bytes.Equal(other, deviceID) }
	return owner != nil && r.getDepotReachability(owner.depotID) != ownerSite && !slices.ContainsFunc(owner.devices, func(known *wire.ClaimedDevices) bool {
		return known.ChargerId == chargerID && (len(known.DeviceId) > 0 && !isSameDevice(known.DeviceId) || slices.ContainsFunc(known.RetiredDeviceIds, isSameDevice))
	})
}

// IsPlanned reports whether a claim, which may be suspended, says that the store counts chargerID as 0 A (S20).
func (r *Router) IsPlanned(chargerID string) bool {
	owner := r.claimsByCharger.getListing(hashID(chargerID))
	return owner != nil && slices.ContainsFunc(owner.devices, func(known *wire.ClaimedDevices) bool { return known.IsPlanned && known.ChargerId == chargerID })
}

// suspendClaim detaches the connections that suspended routes.
func (r *Router) suspendClaim(suspended *listing) {
	suspended.stream = nil
	r.attachListedChargers(suspended)
}

// attachListedChargers looks in the smaller map first: most chargers of a large fleet are at other gateways.
func (r *Router) attachListedChargers(listed *listing) {
	for chargerID := range listed.chargerIDs.listIDs() {
		if len(r.connectionsByCharger[chargerID]) > 0 && r.claimsByCharger.getListing(hashID(chargerID)) == listed {
			r.attachCharger(chargerID)
		}
	}
}

// resumeClaim gives a suspended claim to an open stream that has delivered its epoch too.
// Two streams can lead to one controller, which sends a claim only once on each.
func (r *Router) resumeClaim(suspended *listing) {
	for _, stream := range r.streams {
		if received := stream.receivedClaims[suspended.depotID]; received != nil {
			r.applyClaim(stream, received)
		}
	}
}

// removeRoutes gives the chargers of removed that no later claim lists to the next
// highest claim, or forgets them.
func (r *Router) removeRoutes(removed *listing) {
	for chargerID := range removed.chargerIDs.listIDs() {
		hash := hashID(chargerID)
		if r.claimsByCharger.getListing(hash) != removed {
			r.removeOutrankedClaim(chargerID, removed)
			continue
		}
		r.claimsByCharger.deleteCharger(hash)
		if others := r.outrankedClaims[chargerID]; len(others) > 0 {
			next := slices.MaxFunc(others, func(a, b *listing) int { return cmp.Compare(a.epoch, b.epoch) })
			r.claimsByCharger.setListing(hash, next)
			r.removeOutrankedClaim(chargerID, next)
		}
		r.attachCharger(chargerID)
	}
	r.claimsByCharger.removeListing(removed)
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
	c.owner, c.isAttachmentSent, c.sentDetails = nil, false, wire.StatusDetails{}
	if listed := r.claimsByCharger.getListing(hashID(c.chargerID)); listed != nil {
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
