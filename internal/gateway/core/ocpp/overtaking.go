package ocpp

import (
	"bytes"
	"slices"
	"time"
)

// An error such as InternalError does not show whether the CSMS fails on one billing message or on all. So after
// rejectionDuration the gateway takes that message from the charger, and sends the next directly after each of its
// failures. In an outage both fail, and they keep their order. Otherwise the later ones overtake it.
// Unlike a deferred message, it is never given up to make room.

// These bound the only copies, beyond which a failing message stays in the charger.
const (
	maxOvertakenCount = maxDeferredCount / 2
	maxOvertakenBytes = maxDeferredBytes / 2
)

// mayBeOvertaken is false for a start, without which the CSMS may discard the later messages,
// and for a message whose transaction id is translated by its position.
func (p *proxyState) mayBeOvertaken(r *request) bool {
	if !r.blocksBilling() || r.errorCode == "" || r.isCalledInvalid() || r.failedAt.Sub(r.firstErrorAt) < rejectionDuration {
		return false
	}
	isEnd := r.frame.Action == "StopTransaction" || r.frame.Action == "TransactionEvent" && bytes.Contains(r.frame.Payload, []byte(`"Ended"`))
	return (isEnd || r.importance == importanceOfSample) && len(p.aliases) == 0 && findTransactionID(r.frame.Payload) != unassignedID
}

func (p *proxyState) fitsOvertaken(added *request) bool {
	count, byteCount := 1, len(added.frame.Payload)
	for _, r := range p.requests {
		if r.isOnlyCopy && !r.isDeferred {
			count, byteCount = count+1, byteCount+len(r.frame.Payload)
		}
	}
	return count <= maxOvertakenCount && byteCount <= maxOvertakenBytes
}

// awaitsEarlierBilling is false if each billing message that blocks later may be overtaken, and has just failed again.
func (p *proxyState) awaitsEarlierBilling(now time.Time, later *request) bool {
	return p.hasEarlierRequest(later, func(r *request) bool {
		hasJustFailed := r.failedAt.After(later.failedAt) && now.Sub(r.failedAt) < errorDelay
		return r.blocksBilling() && (!hasJustFailed || !p.mayBeOvertaken(r))
	})
}

// recordOvertaking takes a billing message that the CSMS has accepted, and that is still among the requests.
func (s *Session) recordOvertaking(accepted *request) {
	p := &s.proxy
	for _, r := range p.requests[:slices.Index(p.requests, accepted)] {
		if accepted.isOfTransaction() && p.mayBeOvertaken(r) {
			r.isOvertaken, s.isStatusDue = true, true
		}
	}
}
