package csms

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// This file has the calls that are not for billing. A report is a boot, a heartbeat or a status: the gateway
// can answer it, and the CSMS needs only the latest. Any other call is a question, which only the CSMS can answer.

const (
	// reportTimeout is how long a status or a heartbeat waits for the CSMS. The charger's next call waits with it.
	reportTimeout = time.Second
	// bootTimeout is longer, because the CSMS's answer to a boot matters.
	bootTimeout = 5 * time.Second
	// maxReportRetryDelay is the longest interval at which a failed report is repeated.
	maxReportRetryDelay = time.Minute
	// maxMissingReplyCount is that at which a status is given up, if the CSMS answers other calls in between.
	maxMissingReplyCount = 3
	// offlineAuthorizationLifetime keeps an unchecked id tag in the charger's cache until its driver has plugged in.
	offlineAuthorizationLifetime = 2 * time.Minute
	// maxUnrelayedBytes bounds ListUnrelayedReports, because the store keeps them.
	maxUnrelayedBytes = 8 << 10
)

// request is a report or a question that the CSMS has not answered.
type request struct {
	frame      codec.Frame
	subject    subject
	receivedAt time.Time
	// isAnswered is set once the gateway has answered it.
	isAnswered bool
	// needsOwnID is set if the CSMS may have had another call under the id of frame, which OCPP-J forbids.
	needsOwnID bool
	isInFlight bool

	// retryAt is zero until it has failed.
	retryAt           time.Time
	failureCount      int
	missingReplyCount int
	errorCode         string
	// bootStatus is Pending or Rejected for a boot that the CSMS expects again.
	bootStatus string
}

// subject is what a report is about. A later report with the same one supersedes it.
type subject struct {
	action      string
	ConnectorID codec.Text `json:"connectorId"`
	EVSEID      codec.Text `json:"evseId"`
}

type requestQueue struct {
	// pending is in the order of arrival.
	pending []*request
	// reported has the subjects of this connection's reports, until InheritReports.
	reported     []subject
	hasInherited bool
	// isBootRefused is set while the CSMS's latest answer to a boot is not Accepted.
	isBootRefused bool
	// triggeredAction is the latest that the CSMS has requested before its acceptance of a boot.
	triggeredAction string
}

func isReport(action string) bool {
	return action == codec.ActionBoot || action == codec.ActionHeartbeat || action == codec.ActionStatus
}

// HasQuestion reports whether the charger waits for an answer that only the CSMS can give, as to an Authorize.
func (p *Proxy) HasQuestion() bool {
	return slices.ContainsFunc(p.requests.pending, func(r *request) bool { return !isReport(r.frame.Action) })
}

func newRequest(now time.Time, frame codec.Frame) *request {
	added := &request{frame: frame, receivedAt: now, needsOwnID: len(frame.ID) > codec.MaxIDLength}
	if isReport(frame.Action) {
		_ = codec.DecodeLeniently(frame.Payload, &added.subject) // What cannot be read names no connector.
		added.subject.action = frame.Action
	}
	return added
}

func (p *Proxy) addRequest(now time.Time, frame codec.Frame) {
	q, added := &p.requests, newRequest(now, frame)
	if isReport(frame.Action) && !q.hasInherited && len(q.reported) < MaxQueuedCalls && !slices.Contains(q.reported, added.subject) {
		q.reported = append(q.reported, added.subject)
	}
	q.pending = append(q.pending, added)
	// A CSMS that is merely slow gets every status.
	if p.isFailing() || frame.Action != codec.ActionStatus || len(q.pending) > MaxQueuedCalls/2 || slices.ContainsFunc(q.pending, (*request).hasFailed) {
		q.removeSuperseded()
	}
}

func (r *request) hasFailed() bool {
	return !r.retryAt.IsZero()
}

func (q *requestQueue) isSuperseded(older *request) bool {
	later := q.pending[slices.Index(q.pending, older)+1:]
	return older.isAnswered && slices.ContainsFunc(later, func(r *request) bool { return r.subject == older.subject })
}

func (q *requestQueue) removeSuperseded() {
	for _, r := range slices.Clone(q.pending) {
		if !r.isInFlight && q.isSuperseded(r) {
			q.remove(r)
		}
	}
}

func (q *requestQueue) remove(removed *request) {
	q.pending = slices.DeleteFunc(q.pending, func(r *request) bool { return r == removed })
}

// findUnacceptedBoot returns the boot that the gateway has accepted and the CSMS has not, or nil.
func (q *requestQueue) findUnacceptedBoot() *request {
	if index := slices.IndexFunc(q.pending, func(r *request) bool { return r.bootStatus != "" }); index >= 0 {
		return q.pending[index]
	}
	return nil
}

// isRegistered reports whether the CSMS takes billing messages, as far as its answers to boots show.
func (p *Proxy) isRegistered() bool {
	return !p.requests.isBootRefused
}

// answerRequests answers in place of the CSMS, or closes the connection, once a call has waited long enough.
func (p *Proxy) answerRequests(now time.Time) {
	q, isSlow := &p.requests, false
	for _, r := range q.pending {
		hasWaited := func(delay time.Duration) bool { return p.timer.IsDue(now, r.receivedAt.Add(delay)) }
		switch action := r.frame.Action; {
		case r.isAnswered:
			isSlow = true
		case isReport(action):
			if p.isFailing() || action == codec.ActionBoot && hasWaited(bootTimeout) || action != codec.ActionBoot && (isSlow || p.isBillingSlow() || hasWaited(p.getRelayTimeout(reportTimeout))) {
				p.answerRequest(r, p.config.Version.NewStandaloneReply(r.frame))
			}
		case !hasWaited(ErrorDelay):
		case action != codec.ActionAuthorize:
			if p.isFailing() && !r.isInFlight || hasWaited(HoldTimeout) {
				p.answerRequest(r, codec.NewError("", "InternalError", "the CSMS has not answered the call"))
			}
		case p.isFailing() && p.isRegistered() && p.conditions.AcceptsAnyIDTagOffline:
			// The charger would decide the same if it knew that it is offline.
			p.answerRequest(r, codec.NewResult("", p.config.Version.EncodeAuthorization("Accepted", now.Add(offlineAuthorizationLifetime), "")))
		case hasWaited(HoldTimeout):
			p.output.Failure = fmt.Errorf("%w to %s within %v", ErrUnavailable, action, HoldTimeout)
		}
	}
	q.pending = slices.DeleteFunc(q.pending, func(r *request) bool { return r.isAnswered && !isReport(r.frame.Action) })
}

func (p *Proxy) answerRequest(r *request, reply codec.Frame) {
	r.isAnswered, reply.ID = true, r.frame.ID
	p.reply(r.frame.Action, reply)
}

// selectRequest returns the call to send next, or nil. A boot goes first, and a call that has failed last, so that it blocks no other.
func (p *Proxy) selectRequest(now time.Time) (selected *request) {
	q := &p.requests
	awaitsBoot := q.findUnacceptedBoot() != nil
	for _, r := range q.pending {
		action := r.frame.Action
		switch {
		case r.hasFailed() && !p.timer.IsDue(now, r.retryAt):
		case action == codec.ActionBoot:
			return r
		case awaitsBoot && action != q.triggeredAction && (isReport(action) || action == codec.ActionAuthorize):
		case selected == nil || r.retryAt.Before(selected.retryAt):
			selected = r
		}
	}
	return selected
}

func (p *Proxy) sendRequest(now time.Time, r *request) {
	frame, followsReply := r.frame, !p.link.needsHeartbeat
	if r.needsOwnID {
		frame.ID = p.newMessageID()
	}
	r.needsOwnID, r.isInFlight = true, true
	p.sendCall(now, frame, HoldTimeout, func(now time.Time, reply *codec.Frame) {
		switch r.isInFlight = false; {
		case !slices.Contains(p.requests.pending, r):
		case reply == nil:
			p.recordMissingReply(now, r, followsReply)
		default:
			p.finishRequest(now, r, *reply)
		}
	})
}

func (p *Proxy) recordMissingReply(now time.Time, r *request, followsReply bool) {
	if r.retryAt = now; followsReply {
		r.missingReplyCount++
	}
	if r.missingReplyCount > 1 && r.isAnswered {
		r.retryAt = now.Add(maxReportRetryDelay)
	}
	if r.missingReplyCount > maxMissingReplyCount && r.isAnswered && r.frame.Action != codec.ActionBoot {
		p.requests.remove(r)
		p.lossWarning = fmt.Sprintf("has given up a %s that the CSMS never answers", r.frame.Action)
	}
}

func (p *Proxy) finishRequest(now time.Time, r *request, reply codec.Frame) {
	q, action := &p.requests, r.frame.Action
	if action == codec.ActionBoot && reply.Type == codec.TypeResult {
		q.isBootRefused = !reply.IsAccepted()
	}
	switch {
	case reply.ErrorCode == "InternalError" && (action == codec.ActionBoot || action == codec.ActionAuthorize):
		// A CSMS whose database is down must not keep chargers from booting or vehicles from starting.
		p.FailLink(now, fmt.Errorf("the CSMS has answered %s with %s", action, reply.ErrorCode))
		p.link.isUnresponsive, r.retryAt = true, now
		return
	case !r.isAnswered:
		p.answerRequest(r, reply)
	case q.isSuperseded(r) || action == codec.ActionHeartbeat:
	case reply.Type == codec.TypeError && isRejection(reply):
		// Nobody repeats such a boot, so the billing messages would wait for it without end.
		q.isBootRefused = q.isBootRefused && action != codec.ActionBoot
		p.lossWarning = fmt.Sprintf("has given up a %s that the CSMS answers with %s", action, reply.ErrorCode)
	case reply.Type == codec.TypeError:
		r.failureCount++
		r.errorCode, r.retryAt = reply.ErrorCode, now.Add(getRetryDelay(ErrorDelay, maxReportRetryDelay, r.failureCount))
		return
	case action == codec.ActionBoot && q.isBootRefused:
		// The charger has been told Accepted, so the gateway repeats the boot in its place.
		result := codec.ParseBootResult(reply.Payload)
		if r.bootStatus, r.retryAt = result.Status, now.Add(maxReportRetryDelay); result.IntervalSeconds > 0 {
			r.retryAt = now.Add(time.Duration(result.IntervalSeconds) * time.Second)
		}
		return
	}
	q.remove(r)
}

// getRetryDelay doubles firstDelay for each failure after the first.
func getRetryDelay(firstDelay, maxDelay time.Duration, failureCount int) time.Duration {
	return min(firstDelay<<min(max(failureCount-1, 0), 16), maxDelay)
}

// HandleTrigger takes a TriggerMessage of the CSMS, and reports whether the proxy carries it out itself.
func (p *Proxy) HandleTrigger(now time.Time, trigger codec.Frame) bool {
	var fields struct {
		RequestedMessage string `json:"requestedMessage"`
	}
	boot := p.requests.findUnacceptedBoot()
	if boot == nil || codec.DecodeStrictly(trigger.Payload, &fields) != nil {
		return false
	}
	if p.requests.triggeredAction = fields.RequestedMessage; fields.RequestedMessage != codec.ActionBoot {
		return false
	}
	boot.retryAt = now.Add(min(boot.retryAt.Sub(now), time.Second))
	return true
}

// ListUnrelayedReports returns the latest boot and statuses that the gateway has answered and the CSMS has not.
func (p *Proxy) ListUnrelayedReports() (messages [][]byte) {
	byteCount := 0
	for _, r := range p.requests.pending {
		if r.isAnswered && r.frame.Action != codec.ActionHeartbeat && !p.requests.isSuperseded(r) && byteCount+len(r.frame.Payload) <= maxUnrelayedBytes {
			frame := r.frame
			frame.ID = string(p.config.Version)
			messages, byteCount = append(messages, frame.Encode()), byteCount+len(frame.Payload)
		}
	}
	return messages
}

// InheritReports takes ListUnrelayedReports of an earlier connection, whose version is their message id.
// It leaves out those that the charger has replaced on this one.
func (p *Proxy) InheritReports(now time.Time, messages [][]byte) {
	q := &p.requests
	for _, message := range slices.Backward(messages) {
		frame, _, _ := codec.ParseChargerFrame(p.config.Version, message) // Without an id it is left out.
		if inherited := newRequest(now, frame); frame.ID == string(p.config.Version) && !slices.Contains(q.reported, inherited.subject) {
			inherited.isAnswered, inherited.needsOwnID = true, true
			q.pending = slices.Insert(q.pending, 0, inherited)
		}
	}
	q.reported, q.hasInherited = nil, true
}

func (q *requestQueue) getFault() string {
	for _, r := range q.pending {
		switch {
		case r.bootStatus != "":
			return fmt.Sprintf("has a %s that the CSMS answers with %s, so its other messages wait", codec.ActionBoot, r.bootStatus)
		case r.errorCode != "":
			return fmt.Sprintf("repeats a %s that the CSMS answers with an error", r.frame.Action)
		case r.missingReplyCount > 1:
			return fmt.Sprintf("repeats a %s that the CSMS does not answer", r.frame.Action)
		}
	}
	return ""
}
