package ocpp

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file passes the calls that the CSMS has not received to the charger's next connection.

const (
	// maxHandoverBytes and maxHandoverCalls bound them, because the store keeps the handover.
	maxHandoverBytes = 16 << 10
	maxHandoverCalls = maxQueuedCalls * 3 / 4
)

// selectUnrelayedFrames returns the calls that the charger may not repeat, as far as they fit.
// The more important ones get the room first, and an only copy is abridged before another call is left out.
// Any other call is compressed before an only copy is left out.
func (s *Session) selectUnrelayedFrames() (selected map[*request]codec.Frame, compressedPayloads map[*request][]byte) {
	selected, compressedPayloads = map[*request]codec.Frame{}, map[*request][]byte{}
	byteCount, expandedByteCount := 0, 0
	addCompressed := func(r *request, abridgedByteCount int) (fits bool) {
		if expandedByteCount+len(r.frame.Payload) > maxExpandedBytes || byteCount+abridgedByteCount+len(r.getCompressedPayload()) > maxHandoverBytes {
			return false
		}
		compressedPayloads[r] = r.getCompressedPayload()
		byteCount, expandedByteCount = byteCount+abridgedByteCount+len(compressedPayloads[r]), expandedByteCount+len(r.frame.Payload)
		return true
	}
	// reservedByteCount is that of the only copies that have not been considered yet.
	reservedByteCount := 0
	for _, r := range s.proxy.requests {
		if r.isOnlyCopy {
			reservedByteCount += len(r.getAbridgedFrame().Payload)
		}
	}
	for _, importance := range descendingImportances {
		for _, r := range s.proxy.requests {
			isNeeded := r.isAnswered && r.frame.Action != "Heartbeat" || r.isOnlyCopy || r.isBilling && r == s.outage.failedRequest
			if !isNeeded || r.importance != importance {
				continue
			}
			frame := r.frame
			if r.isOnlyCopy {
				frame = r.getAbridgedFrame()
				reservedByteCount -= len(frame.Payload)
			}
			switch needsCompression := byteCount+len(frame.Payload)+reservedByteCount > maxHandoverBytes; {
			case len(selected) >= maxHandoverCalls:
			case needsCompression && r.isBilling && len(r.getAbridgedFrame().Payload) < len(frame.Payload) && addCompressed(r, len(r.getAbridgedFrame().Payload)):
				// Without the whole payload, the charger's repetition would not be recognized.
				selected[r] = r.getAbridgedFrame()
			case byteCount+len(frame.Payload) <= maxHandoverBytes:
				selected[r], byteCount = frame, byteCount+len(frame.Payload)
			}
		}
	}
	for _, r := range s.proxy.requests {
		switch frame, isSelected := selected[r]; {
		case !isSelected || compressedPayloads[r] != nil:
		case byteCount+len(r.frame.Payload)-len(frame.Payload) <= maxHandoverBytes:
			selected[r], byteCount = r.frame, byteCount+len(r.frame.Payload)-len(frame.Payload)
		default:
			addCompressed(r, 0)
		}
	}
	return selected, compressedPayloads
}

// fitsHandover reports whether the handover has room for every request.
func (p *proxyState) fitsHandover() bool {
	return len(p.requests) <= maxHandoverCalls && p.countQueuedBytes() <= maxHandoverBytes
}

func (s *Session) fillUnrelayedCalls(handover *chargerpb.OcppHandover) {
	p := &s.proxy
	handover.TransactionAliases, handover.CopiedStarts = slices.Clone(p.aliases), slices.Clone(p.copiedStarts)
	frames, compressedPayloads := s.selectUnrelayedFrames()
	for _, r := range p.requests {
		frame, isSelected := frames[r]
		if !isSelected {
			continue
		}
		handover.UnrelayedCalls = append(handover.UnrelayedCalls, frame.Encode())
		if r.isBilling {
			handover.BillingStates = append(handover.BillingStates, &chargerpb.OcppBillingState{
				Digest: computeDigest(frame), FirstErrorAt: max(r.firstErrorAt.Unix(), 0), IsOnlyCopy: r.isOnlyCopy, IsDeferred: r.isDeferred,
				IsAbridged: r.hasLostSamples || len(frame.Payload) < len(r.frame.Payload), CompressedPayload: compressedPayloads[r],
			})
		}
	}
	if p.cachedResult != nil && len(p.cachedResult) <= maxHandoverBytes {
		handover.BillingStates = append(handover.BillingStates, &chargerpb.OcppBillingState{Digest: p.cachedDigest, Result: p.cachedResult})
	}
}

func (s *Session) inheritOutage(now time.Time, handover *chargerpb.OcppHandover) {
	p, o := &s.proxy, &s.outage
	if !o.hasRestarted {
		o.observedRisk = handover.GetBillingRisk()
	}
	if handover.GetHasBacklog() && !o.hasReceivedCall {
		// libocpp sends nothing on a new connection until the call from the last one has timed out.
		o.failedRequest, o.isBlocked = &request{}, true
	}
	p.aliases = slices.Concat(handover.GetTransactionAliases(), p.aliases)
	if !p.hasRelayedBill {
		p.copiedStarts = slices.Clone(handover.GetCopiedStarts())
	}
	states := slices.Clone(handover.GetBillingStates())
	for _, message := range slices.Backward(handover.GetUnrelayedCalls()) {
		if frame, isRecovered, err := codec.ParseChargerFrame(s.config.Version, message); err == nil || isRecovered {
			inherited := newRequest(now, frame)
			s.expandCopy(inherited, states)
			s.inheritRequest(inherited, states)
		}
	}
	for _, state := range states {
		s.inheritBillingState(now, state)
	}
	p.earlyStatusSubjects = nil
}

// inheritRequest queues a call of an earlier connection, unless the charger has sent it, or a newer one, on this one.
func (s *Session) inheritRequest(inherited *request, states []*chargerpb.OcppBillingState) {
	p, o := &s.proxy, &s.outage
	inherited.isAnswered, inherited.needsOwnID, inherited.isBilling = true, true, !inherited.canAnswerLocally()
	isOnlyCopy := slices.ContainsFunc(states, func(state *chargerpb.OcppBillingState) bool {
		return state.Digest == inherited.digest && state.IsOnlyCopy
	})
	version := cmp.Or(findCallVersion(inherited.frame), s.config.Version)
	switch action := inherited.frame.Action; {
	case version != s.config.Version && inherited.isBilling:
		// The charger's queue may not have survived the change, and a duplicate costs less than a loss.
		inherited.isOnlyCopy, inherited.isDeferred, inherited.isOfOtherVersion = true, true, true
	case version != s.config.Version:
		return
	case inherited.digest == o.firstBillingDigest, inherited.digest == s.config.History.cachedDigest,
		action == codec.ActionBoot && s.boot.firmwareVersion != "",
		action == codec.ActionStatus && slices.Contains(p.earlyStatusSubjects, inherited.parseSubject()):
		return
	case !inherited.isBilling:
	case o.firstBillingDigest != 0 || isOnlyCopy:
		inherited.isOnlyCopy = true
	default:
		o.failedRequest, o.firstBillingDigest = inherited, inherited.digest
	}
	p.requests = slices.Insert(p.requests, 0, inherited)
}

// findCallVersion returns the only version that has a call like frame, or "" if both may.
func findCallVersion(frame codec.Frame) codec.Version {
	hasField := func(name string) bool { return bytes.Contains(frame.Payload, []byte(`"`+name+`"`)) }
	switch frame.Action {
	case "StartTransaction", "StopTransaction":
		return codec.Version16
	case "TransactionEvent":
		return codec.Version201
	case codec.ActionBoot, codec.ActionStatus, "MeterValues":
		if hasField("evseId") || hasField("chargingStation") {
			return codec.Version201
		} else if hasField("connectorId") || hasField("chargePointVendor") {
			return codec.Version16
		}
	}
	return ""
}

func (s *Session) inheritBillingState(now time.Time, state *chargerpb.OcppBillingState) {
	p := &s.proxy
	index := slices.IndexFunc(p.requests, func(r *request) bool { return r.digest == state.Digest })
	if len(state.Result) > 0 && cmp.Or(s.outage.firstBillingDigest, state.Digest) == state.Digest {
		p.cachedDigest, p.cachedResult = state.Digest, state.Result
	}
	if index < 0 {
		return
	}
	switch r := p.requests[index]; {
	case len(state.Result) > 0 && r != p.inFlight:
		if p.removeRequest(r); !r.isAnswered {
			s.relayReply(now, r, codec.NewResult("", state.Result))
		}
	case state.FirstErrorAt != 0:
		r.firstErrorAt, r.isDeferred = time.Unix(state.FirstErrorAt, 0), state.IsDeferred || r.isOfOtherVersion
		r.failedAt = cmp.Or(r.failedAt, r.firstErrorAt)
		// No other sample is deferred this soon after its first error.
		r.isTriggeredSample = r.isTriggeredSample || state.IsDeferred && !r.isOfOtherVersion && r.frame.Action == "MeterValues" && now.Sub(r.firstErrorAt) < deferredRetryDelay
	}
}
