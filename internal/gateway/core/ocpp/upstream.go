package ocpp

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
)

// This file relays the CSMS's calls to the charger, and connects the session to its csms.Proxy.

// upstreamCallTimeout is how long the reply to a call of the CSMS is still relayed.
const upstreamCallTimeout = 2 * time.Minute

// upstreamState has the calls of the CSMS that have not been sent.
type upstreamState struct {
	// generation is that of their connection.
	generation int
	rate       rateWindow
	calls      []*call
	// unfilteredCalls precede them while the filter must wait for the charger's model or its billing queue.
	unfilteredCalls []unfilteredCall
	// description is what the latest Status has said of the proxy.
	description proxyDescription
}

type unfilteredCall struct {
	frame      codec.Frame
	receivedAt time.Time
}

type proxyDescription struct {
	fault, warning   string
	unrelayedReports [][]byte
}

// GetProxy returns nil without a CSMS. The caller passes it the events of the outbox and of the
// connection to the CSMS, except messages, and calls the session's Step after each.
func (s *Session) GetProxy() *csms.Proxy {
	return s.proxy
}

// HandleUpstreamMessage processes a message from the CSMS without retaining it.
func (s *Session) HandleUpstreamMessage(now time.Time, message []byte) {
	u := &s.upstream
	s.discardOutdatedCalls()
	switch frame, isUnsolicited := s.proxy.HandleMessage(now, message); {
	case !isUnsolicited:
	case !u.rate.admit(now) || len(u.calls)+len(u.unfilteredCalls) >= csms.MaxQueuedCalls:
		s.proxy.FailLink(now, newRateLimitError())
	case frame.Type == codec.TypeCall:
		u.unfilteredCalls = append(u.unfilteredCalls, unfilteredCall{frame, now})
	}
}

func (s *Session) discardOutdatedCalls() {
	if u, generation := &s.upstream, s.proxy.GetLinkGeneration(); generation != u.generation {
		u.generation, u.calls, u.unfilteredCalls = generation, nil, nil
	}
}

func (s *Session) stepProxy(now time.Time) {
	if s.proxy == nil {
		return
	}
	s.discardOutdatedCalls()
	s.filterUpstreamCalls(now)
	output := s.proxy.Step(now, csms.Conditions{
		IsUrgent: s.admission.refusesTransactions, RepeatsAfterErrors: s.retries.isReliable(), AcceptsAnyIDTagOffline: s.retries.allowsOfflineStart,
	})
	s.discardOutdatedCalls()
	s.output.ToUpstream, s.output.OutboxCommand, s.output.UpstreamFailure = output.ToCSMS, output.Command, output.LinkFailure
	s.output.Failure = cmp.Or(s.output.Failure, output.Failure)
	s.timer.Schedule(output.Deadline)
	for _, reply := range output.Replies {
		s.replyToCharger(now, reply.Action, reply.Frame)
	}
	if s.proxy.HasDroppedMessage() {
		s.recordDroppedMessage()
	}
	previous, latest := s.upstream.description, proxyDescription{s.proxy.GetFault(), s.proxy.GetWarning(), s.proxy.ListUnrelayedReports()}
	if latest.fault != previous.fault || latest.warning != previous.warning || !slices.EqualFunc(latest.unrelayedReports, previous.unrelayedReports, bytes.Equal) {
		s.upstream.description, s.isStatusDue = latest, true
	}
}

// filterUpstreamCalls keeps their order. One that has waited for ReplyTimeout gets an error, because the CSMS would take Rejected or Unknown for the charger's answer.
func (s *Session) filterUpstreamCalls(now time.Time) {
	for u := &s.upstream; len(u.unfilteredCalls) > 0; u.unfilteredCalls = slices.Delete(u.unfilteredCalls, 0, 1) {
		next := u.unfilteredCalls[0]
		switch reason := s.findWaitReason(next.frame); {
		case reason == "":
			s.filterUpstreamCall(now, next.frame)
		case s.isDue(now, next.receivedAt.Add(ReplyTimeout)):
			s.proxy.SendReply(codec.NewError(next.frame.ID, "InternalError", "the load manager "+reason+"; repeat the call"))
		default:
			return
		}
	}
}

// findWaitReason says why a call of the CSMS cannot be filtered yet, or returns "".
func (s *Session) findWaitReason(request codec.Frame) string {
	switch {
	case !s.grants.isModelKnown() && csms.ConcernsProfiles(request):
		return "has not limited this charger yet"
	case !s.proxy.KnowsQueue() && s.findUnknownTransactionID(request) != "":
		return "cannot look up this transactionId yet"
	}
	return ""
}

// findUnknownTransactionID returns the id in a call of the CSMS if the charger may know that transaction under another, or "".
func (s *Session) findUnknownTransactionID(request codec.Frame) string {
	if upstreamID, _ := codec.ParseTransaction(request); s.config.Version == codec.Version16 && s.station.FindTransaction(upstreamID) == nil {
		return upstreamID
	}
	return ""
}

// filterUpstreamCall relays a call of the CSMS, or answers it if it could lift a limit (O8).
func (s *Session) filterUpstreamCall(now time.Time, request codec.Frame) {
	if upstreamID := s.findUnknownTransactionID(request); upstreamID != "" {
		request.Payload = codec.ReplaceTransactionID(request.Payload, upstreamID, s.proxy.FindChargerTransactionID(upstreamID))
	}
	switch refusal, isRefused := s.config.Proxy.FindRefusal(request, s.mayUseTransactionProfiles()); {
	case strings.HasSuffix(request.Action, codec.ActionTrigger) && s.proxy.HandleTrigger(now, request):
		s.proxy.SendReply(codec.NewStatusResult(request.ID, "Accepted"))
	case request.Action == codec.ActionChangeAvailability && s.deferOperative(request):
		s.proxy.SendReply(codec.NewStatusResult(request.ID, "Scheduled"))
	case request.Action == codec.ActionClearProfile:
		s.filterClear(request)
	case request.Action == csms.ActionSetVariables:
		s.filterVariables(request, refusal)
	case isRefused:
		s.proxy.SendReply(refusal)
	default:
		s.terminateTransactions(now, request)
		s.relayUpstreamCall(codec.Call{Action: request.Action, Payload: request.Payload}, func(reply codec.Frame) {
			s.observeUpstreamCall(request, reply)
			reply.ID = request.ID
			s.proxy.SendReply(reply)
		})
	}
}

// filterVariables relays the allowed part of a SetVariables. One that cannot be read gets refusal.
func (s *Session) filterVariables(request, refusal codec.Frame) {
	switch filter, isValid := s.config.Proxy.FilterVariables(request.Payload); {
	case !isValid:
		s.proxy.SendReply(refusal)
	case filter.Allowed == nil:
		s.proxy.SendReply(filter.CompleteReply(codec.NewResult(request.ID, codec.EmptyPayload)))
	default:
		s.relayUpstreamCall(codec.Call{Action: request.Action, Payload: filter.Allowed}, func(reply codec.Frame) {
			s.checkSettings()
			reply.ID = request.ID
			s.proxy.SendReply(filter.CompleteReply(reply))
		})
	}
}

// terminateTransactions prevents the resume of the transactions that a call of the CSMS ends.
func (s *Session) terminateTransactions(now time.Time, request codec.Frame) {
	if !slices.Contains([]string{"RemoteStopTransaction", "RequestStopTransaction", "UnlockConnector", "Reset", codec.ActionChangeAvailability}, request.Action) {
		return
	}
	target := parseUpstreamTarget(request)
	for _, o := range s.selectOutlets(target) {
		if id := o.Transaction.ID; !target.isOperative && (target.transactionID == "" || id == "" || id == target.transactionID) {
			s.station.Terminate(now, o.Connector)
			s.isStatusDue = true
		}
	}
}

// observeUpstreamCall takes the charger's reply to a call of the CSMS.
func (s *Session) observeUpstreamCall(request, reply codec.Frame) {
	switch action := request.Action; {
	case action == "ChangeConfiguration":
		s.checkSettings()
	case action == codec.ActionChangeAvailability:
		s.recordUpstreamAvailability(request, reply)
	case action == "RequestStartTransaction" && reply.IsAccepted():
		s.openOffers(parseUpstreamTarget(request))
	case action == "Reset" && reply.IsAccepted():
		s.retries.recordRestart()
		s.isStatusDue = true
	}
}

func (g *grantState) isModelKnown() bool {
	return g.accepted != nil || g.refusal != nil
}

// mayUseTransactionProfiles is false while the charger's model is unknown, since for
// some models those profiles take precedence over the lease.
func (s *Session) mayUseTransactionProfiles() bool {
	g := &s.grants
	return g.isModelKnown() && !g.holdsTransactionDefault && !g.encoding.UsesTransactionDefault && !profile.Forms[s.setup.formIndex].UsesTransactionDefault
}

// filterClear narrows a ClearChargingProfile to the CSMS's own profiles.
func (s *Session) filterClear(request codec.Frame) {
	var calls []codec.Call
	if s.mayUseTransactionProfiles() {
		calls = csms.NarrowClear(s.config.Version, request)
	}
	status, remainingCount := "Unknown", len(calls)
	replyIfComplete := func() {
		if remainingCount == 0 {
			s.proxy.SendReply(codec.NewStatusResult(request.ID, status))
		}
	}
	replyIfComplete()
	for _, narrowed := range calls {
		s.relayUpstreamCall(narrowed, func(reply codec.Frame) {
			remainingCount--
			if reply.IsAccepted() {
				status = "Accepted"
			}
			replyIfComplete()
		})
	}
}

// relayUpstreamCall queues a call of the CSMS under one of the session's own message
// ids. With the CSMS's id, its late reply could be mistaken for the acceptance of a grant.
func (s *Session) relayUpstreamCall(relayed codec.Call, handleReply func(codec.Frame)) {
	generation := s.upstream.generation
	s.upstream.calls = append(s.upstream.calls, &call{kind: upstreamCall, Call: relayed, handleReply: func(_ time.Time, reply codec.Frame) {
		if generation == s.proxy.GetLinkGeneration() && !isTimeout(reply) {
			handleReply(reply)
		}
	}})
}
