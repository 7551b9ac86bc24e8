package ocpp

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/fnv"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// upstreamCallTimeout is how long the reply to a call of the CSMS is still relayed.
	upstreamCallTimeout = 2 * time.Minute
	// upstreamReplyTimeout is how long a call that the gateway can answer waits for the CSMS.
	upstreamReplyTimeout = 5 * time.Second
	// HoldTimeout is how long any other call waits, if it must not be answered with an error.
	// Most chargers count a timeout, typically of 30 s or more, as a failed attempt, but not
	// a disconnect. So the gateway closes the connection first, and the next one renews the lease.
	// It avoids the usual timeouts, such as MicroOcpp's 20 s for Authorize, at which the next call would be lost.
	HoldTimeout = 17 * time.Second
	// maxQueuedCalls bounds the calls that wait in each direction. A station has a
	// status for each connector, and otherwise one call at a time.
	maxQueuedCalls = 64
	// maxQueuedBytes admits one call of the largest size, and small ones beside it.
	maxQueuedBytes = codec.MaxMessageBytes + 64<<10
)

type upstreamState int

const (
	upstreamConnecting upstreamState = iota
	upstreamOpen
	upstreamDown
)

// proxyState follows the calls between a charger and its CSMS.
type proxyState struct {
	state upstreamState
	// generation counts the connections to the CSMS. A reply goes only to that of its call.
	generation int
	rate       rateWindow
	// requests holds the charger's calls that the CSMS has not answered, oldest first.
	requests []*request
	// inFlight is the one that was sent at sentAt under sentID on the current connection, or nil.
	inFlight *request
	sentAt   time.Time
	sentID   string
	// checkedAt is when confirmConnection last asked for a reading.
	checkedAt time.Time
	// ownIDCount counts the calls that the CSMS has got under an id of the gateway.
	ownIDCount uint64
	// isUnresponsive is set from a timeout until the next reply.
	isUnresponsive bool
	repliedAt      time.Time
	// cachedDigest is of the latest billing message whose reply may have missed the charger. Its
	// repetition gets cachedResult, unless that is nil, so that the CSMS does not record it twice.
	cachedDigest uint64
	cachedResult jsontext.Value
	aliases      []*chargerpb.OcppTransactionAlias
	copiedStarts []*chargerpb.OcppCopiedStart
	// hasRelayedBill is set once the CSMS has accepted a start or a stop, which outdates the copiedStarts of a later handover.
	hasRelayedBill bool
	// earlyStatusSubjects are those of the statuses that have preceded the handover.
	earlyStatusSubjects []subject
	// triggeredAction is the latest that the CSMS has requested before its acceptance of a boot.
	triggeredAction string
	// rejectedDigest is of the latest notification outside a transaction that the CSMS has answered with an error.
	rejectedDigest uint64
	// lossWarning names the latest message that was given up, or is empty.
	lossWarning string
	// refusal says why no connection to the CSMS can be opened although it is up, or is empty.
	refusal string
	// calls holds the CSMS's calls that have not been sent.
	calls []*call
	// unfilteredCalls precede them while the filter must wait for the charger's model.
	unfilteredCalls []unfilteredCall
	otherVersion    otherVersionState
}

// request is a CALL of the charger.
type request struct {
	frame codec.Frame
	// replyID and receivedAt are those of its latest repetition.
	replyID    string
	receivedAt time.Time
	// needsOwnID is set if the CSMS may have had another call under the id of frame, which OCPP-J forbids.
	needsOwnID bool
	// isBilling is set for a message of a transaction, and for any other that the charger repeats after an error.
	isBilling bool
	// isAnswered is set if the gateway has answered. The CSMS is still to learn of it.
	isAnswered bool
	// isOnlyCopy is set for a billing message that the charger will not repeat once it is answered.
	isOnlyCopy bool
	// isTriggeredSample is set for one that answers a TriggerMessage, and so may have bypassed the charger's billing queue.
	isTriggeredSample bool
	// isDeferred is set for one that no longer holds up the later ones.
	isDeferred bool
	// isOvertaken is set for a failing one once the CSMS has accepted a later one. It then holds up none either.
	isOvertaken bool
	// isOfOtherVersion is set for a deferred one that only a connection of the other OCPP version can carry.
	isOfOtherVersion bool
	upstreamFailures
	// digest is the same for each repetition.
	digest     uint64
	importance importance
	// abridgedPayload caches that of getAbridgedFrame.
	abridgedPayload jsontext.Value
	// compressedPayload caches that of getCompressedPayload.
	compressedPayload []byte
	// isExpanded is set for one that was inherited compressed, and hasLostSamples for one that was inherited only abridged.
	isExpanded, hasLostSamples bool
	// storageRequest is that for the copy in the handover.
	storageRequest uint64
}

// offlineField is the part of a TransactionEvent that a repetition may change.
var offlineField = regexp.MustCompile(`"offline"\s*:\s*\w+\s*,|,\s*"offline"\s*:\s*\w+`)

func computeDigest(frame codec.Frame) uint64 {
	payload, hash := frame.Payload, fnv.New64a()
	if bytes.Contains(payload, []byte(`"offline"`)) {
		payload = offlineField.ReplaceAll(payload, nil)
	}
	hash.Write([]byte(frame.Action))
	hash.Write(payload)
	return hash.Sum64()
}

func newRequest(now time.Time, frame codec.Frame) *request {
	added := &request{frame: frame, replyID: frame.ID, receivedAt: now, digest: computeDigest(frame), importance: getImportance(frame)}
	// Some chargers exceed the length of an id, which the CSMS would reject.
	if len(frame.ID) > codec.MaxIDLength {
		added.frame.ID, added.needsOwnID = strconv.FormatUint(added.digest, idBase), true
	}
	return added
}

// repeats reports whether r is another attempt at earlier, which may be nil.
func (r *request) repeats(earlier *request) bool {
	return earlier != nil && r.digest == earlier.digest
}

func (r *request) isOfBillingQueue() bool {
	return r.isBilling && !r.isTriggeredSample
}

// canAnswerLocally is true for the calls without which a charger stops working, and
// of which only the latest matters to the CSMS.
func (r *request) canAnswerLocally() bool {
	return slices.Contains([]string{codec.ActionBoot, "Heartbeat", codec.ActionStatus}, r.frame.Action)
}

// subject is the connector of a status. It is zero for a boot and a heartbeat.
type subject struct {
	ConnectorID codec.Text `json:"connectorId"`
	EVSEID      codec.Text `json:"evseId"`
}

func (r *request) parseSubject() (parsed subject) {
	_ = codec.DecodeLeniently(r.frame.Payload, &parsed) // What cannot be read names no connector.
	return parsed
}

// supersedes reports whether the CSMS needs no older once it has r.
func (r *request) supersedes(older *request) bool {
	return older.isAnswered && older.canAnswerLocally() && older.frame.Action == r.frame.Action && r.parseSubject() == older.parseSubject()
}

// HandleUpstreamState records that the connection to the CSMS has been opened, or
// has ended or failed to open. The calls that the CSMS has not answered are sent again.
func (s *Session) HandleUpstreamState(isOpen bool) {
	p := &s.proxy
	p.state = upstreamDown
	if isOpen {
		s.isStatusDue = s.isStatusDue || p.refusal != ""
		p.state, p.refusal = upstreamOpen, ""
	}
	if p.inFlight != nil {
		s.recordMissingReply()
	}
	p.generation++
	p.calls, p.unfilteredCalls, p.inFlight = nil, nil, nil
}

// HandleVersionMismatch records that the CSMS has refused the session's version.
func (s *Session) HandleVersionMismatch() {
	if s.proxy.otherVersion.isInUse {
		return
	}
	s.proxy.refusal = fmt.Sprintf("speaks %s, which the CSMS refuses, so nothing is relayed", s.config.Version)
	s.isStatusDue = true
}

// HandleUpstreamRefusal records that the CSMS is up, and that cause has failed the handshake with it.
func (s *Session) HandleUpstreamRefusal(cause string) {
	if s.proxy.otherVersion.isInUse {
		return
	}
	s.proxy.refusal = fmt.Sprintf("has no connection to the CSMS (%.200s), so nothing is relayed", codec.RemoveControlCharacters(cause))
	s.isStatusDue = true
}

// HandleUpstreamMessage processes a message from the CSMS without retaining it.
func (s *Session) HandleUpstreamMessage(now time.Time, message []byte) {
	p := &s.proxy
	frame, err := codec.ParseFrame(message)
	switch {
	case p.state != upstreamOpen:
	case err != nil:
		s.failUpstream(fmt.Errorf("%w: %w", ErrMalformed, err))
	case frame.Type != codec.TypeCall && p.inFlight != nil && frame.ID == p.sentID:
		s.handleUpstreamReply(now, frame)
	case !p.rate.admit(now, len(message)) || len(p.calls)+len(p.unfilteredCalls) >= maxQueuedCalls:
		s.failUpstream(newRateLimitError())
	case frame.Type == codec.TypeCall && p.otherVersion.isInUse:
		s.sendToUpstream(codec.NewError(frame.ID, "InternalError", "this connection only delivers billing messages of the charger's previous OCPP version; repeat the call"))
	case frame.Type == codec.TypeCall:
		p.unfilteredCalls = append(p.unfilteredCalls, unfilteredCall{frame, now})
		s.filterUpstreamCalls(now)
	}
}

func (s *Session) handleUpstreamReply(now time.Time, reply codec.Frame) {
	p, answered := &s.proxy, s.proxy.inFlight
	if action := answered.frame.Action; reply.ErrorCode == "InternalError" && (action == codec.ActionBoot || action == "Authorize") {
		// A CSMS whose database is down must not keep chargers from booting or vehicles from starting.
		s.failUpstream(fmt.Errorf("the CSMS has answered %s with %s", action, reply.ErrorCode))
		p.isUnresponsive = true
		return
	}
	p.inFlight, p.isUnresponsive, p.repliedAt = nil, false, now
	if !answered.isBilling && reply.Type == codec.TypeError {
		s.handleNotificationError(answered, &reply)
	}
	switch {
	case answered.isBilling && reply.Type == codec.TypeError:
		s.recordError(now, answered, reply.ErrorCode)
		s.deferIfRejected(answered)
		return
	case reply.Type == codec.TypeError && answered.isAnswered && answered.canAnswerLocally() && answered.frame.Action != "Heartbeat" && !p.isSuperseded(answered):
		if s.recordError(now, answered, reply.ErrorCode); !answered.isCalledInvalid() && !reply.IsUnsupported() {
			return
		}
		s.warnOfRejection(answered, reply)
	case answered.isBilling:
		s.station.hasQueuedTrigger = s.station.hasQueuedTrigger && !bytes.Contains(answered.frame.Payload, []byte(`"Trigger"`))
		s.recordOvertaking(answered)
		s.updateCopiedStarts(answered, reply)
		s.updateAliases(answered, reply)
		s.stopUnauthorized(answered, reply)
		// The answer to an earlier connection's only copy may have missed the charger.
		if answered == s.outage.failedRequest || answered.isOnlyCopy && !answered.isOfOtherVersion && s.outage.firstBillingDigest == 0 {
			p.cachedDigest, p.cachedResult = answered.digest, reply.Payload
		}
	case answered.frame.Action == codec.ActionBoot && answered.isAnswered && reply.Type == codec.TypeResult && !reply.IsAccepted() && !p.isSuperseded(answered):
		answered.recordUnacceptedBoot(now, reply)
		s.isStatusDue = true
		return
	}
	p.removeRequest(answered)
	// The handover and the faults no longer list this call.
	s.isStatusDue = s.isStatusDue || answered.isAnswered || answered.isOnlyCopy || answered == s.outage.failedRequest || !answered.firstErrorAt.IsZero()
	if !answered.isAnswered {
		s.relayReply(now, answered, reply)
	}
}

// findRequest returns the oldest one that is selected, or nil.
func (p *proxyState) findRequest(isSelected func(*request) bool) *request {
	if index := slices.IndexFunc(p.requests, isSelected); index >= 0 {
		return p.requests[index]
	}
	return nil
}

func (p *proxyState) removeRequest(removed *request) {
	p.requests = slices.DeleteFunc(p.requests, func(r *request) bool { return r == removed })
}

func (s *Session) answerRequest(now time.Time, pending *request, reply codec.Frame) {
	pending.isAnswered, reply.ID = true, pending.replyID
	s.replyToCharger(now, pending.frame.Action, reply)
}

func (s *Session) failUpstream(cause error) {
	s.output.UpstreamFailure, s.output.ToUpstream = cause, nil
	s.HandleUpstreamState(false)
}

func (s *Session) queueForUpstream(now time.Time, added *request) {
	p := &s.proxy
	if added.frame.Action == codec.ActionStatus && s.grants.encoding == nil && len(p.earlyStatusSubjects) < maxQueuedCalls {
		if reported := added.parseSubject(); !slices.Contains(p.earlyStatusSubjects, reported) {
			p.earlyStatusSubjects = append(p.earlyStatusSubjects, reported)
		}
	}
	if added.isOfBillingQueue() && added.digest != p.cachedDigest {
		p.cachedDigest, p.cachedResult = 0, nil
		s.outage.firstBillingDigest = cmp.Or(s.outage.firstBillingDigest, added.digest)
	}
	earlier := s.outage.failedRequest
	if !added.repeats(earlier) {
		s.observeNextCall(added)
		earlier = p.findRequest(func(r *request) bool { return r.isOnlyCopy && added.repeats(r) })
	}
	if earlier != nil {
		earlier.replyID, earlier.receivedAt, earlier.isAnswered = added.replyID, now, false
		added = earlier
	}
	if p.cachedResult != nil && added.digest == p.cachedDigest {
		if added.frame.Action == "StartTransaction" {
			s.removeAlias(codec.AssignTransactionID(added.frame))
		}
		s.relayReply(now, added, codec.NewResult("", p.cachedResult))
		return
	}
	p.requests = slices.DeleteFunc(p.requests, func(older *request) bool { return older != p.inFlight && added.supersedes(older) })
	if !slices.Contains(p.requests, added) {
		p.requests = append(p.requests, added)
	}
	if byteCount := p.countQueuedBytes(); len(p.requests) > maxQueuedCalls || byteCount > maxQueuedBytes {
		s.output.Failure = fmt.Errorf("%w: %d calls of %d bytes await the CSMS", ErrRateLimit, len(p.requests), byteCount)
	}
}

func (p *proxyState) countQueuedBytes() (byteCount int) {
	for _, pending := range p.requests {
		// Otherwise an expanded copy and a call of the largest size would end every connection.
		if pending.isExpanded {
			byteCount += len(pending.getAbridgedFrame().Payload)
		} else {
			byteCount += len(pending.frame.Payload)
		}
	}
	return byteCount
}

func (s *Session) stepProxy(now time.Time) {
	p := &s.proxy
	if expired := p.inFlight; expired != nil && s.isDue(now, p.sentAt.Add(HoldTimeout)) {
		s.failUpstream(fmt.Errorf("%w to %s within %v", ErrUpstreamUnavailable, expired.frame.Action, HoldTimeout))
		p.isUnresponsive = true
	}
	s.filterUpstreamCalls(now)
	for _, pending := range p.requests {
		pending.isDeferred = pending.isDeferred || p.awaitsDeferredStart(pending)
		if !pending.isAnswered {
			s.answerWithoutUpstream(now, pending)
		}
	}
	// Any other call is a question, whose answer the charger no longer waits for.
	p.requests = slices.DeleteFunc(p.requests, func(r *request) bool { return r.isAnswered && !r.isBilling && !r.canAnswerLocally() })
	s.limitDeferredRequests()
	if p.state == upstreamOpen && p.inFlight == nil {
		s.stepOtherVersion(now)
	}
	if p.state != upstreamOpen || p.inFlight != nil || len(p.requests) == 0 {
		return
	}
	if next := s.selectRequest(now, p.otherVersion.isInUse); next != nil && (!next.isAnswered || s.confirmConnection(now)) {
		p.inFlight = next
		frame := s.buildUpstreamFrame(next)
		if p.inFlight.needsOwnID {
			p.ownIDCount++
			frame.ID = "gw-" + strconv.FormatUint(s.config.ConnectionID, idBase) + "-" + strconv.FormatUint(p.ownIDCount, idBase)
		}
		p.sentAt, p.sentID, p.inFlight.needsOwnID = now, frame.ID, true
		s.sendToUpstream(frame)
		s.scheduleStep(now.Add(HoldTimeout))
	}
}

func (s *Session) sendToUpstream(frame codec.Frame) {
	s.output.ToUpstream = append(s.output.ToUpstream, frame.Encode())
}

// relayUpstreamCall queues a call of the CSMS under one of the session's own message
// ids. With the CSMS's id, its late reply could pass for the acceptance of a grant.
func (s *Session) relayUpstreamCall(action string, payload []byte, handleReply func(codec.Frame)) {
	generation := s.proxy.generation
	s.proxy.calls = append(s.proxy.calls, &call{kind: upstreamCall, Call: codec.Call{Action: action, Payload: payload}, handleReply: func(_ time.Time, reply codec.Frame) {
		if generation == s.proxy.generation && !isTimeout(reply) {
			handleReply(reply)
		}
	}})
}
