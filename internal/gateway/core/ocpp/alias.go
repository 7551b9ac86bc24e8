package ocpp

import (
	"regexp"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// In OCPP 1.6 the reply to StartTransaction assigns the transaction id. If the gateway has
// answered in place of the CSMS, the two sides know the transaction by different ids.

const maxAliasCount = 16

var transactionIDField = regexp.MustCompile(`"transactionId"\s*:\s*(-?\d+)`)

// needsTransactionID reports whether a transaction that does not fit has survived every call that needs no id.
func (s *Session) needsTransactionID() bool {
	return s.config.Version == codec.Version16 && slices.ContainsFunc(s.station.outlets, func(o outlet) bool {
		return o.stopCount >= maxStopCount && o.transaction.state == transactionRunning && o.transaction.id == ""
	})
}

// acknowledgeBilling answers a billing message in place of the CSMS, which gets the gateway's copy later.
func (s *Session) acknowledgeBilling(now time.Time, pending *request) {
	s.isStatusDue = true
	payload := codec.EmptyPayload
	if pending.frame.Action == "StartTransaction" {
		// The expiry keeps the unchecked id tag out of the charger's authorization cache.
		payload = s.config.Version.EncodeAuthorization("Accepted", now, codec.AssignTransactionID(pending.frame))
		if o := s.station.getStartingOutlet(); o != nil && s.admission.refusesTransactions {
			o.transaction.stopSentAt = now // This reply becomes a refusal.
		}
	}
	s.relayReply(now, pending, codec.NewResult("", payload))
}

// updateAliases takes the CSMS's result for a billing message.
func (s *Session) updateAliases(answered *request, result codec.Frame) {
	p := &s.proxy
	switch frame := answered.frame; {
	case frame.Action == "StartTransaction" && answered.isOnlyCopy && answered.isAnswered:
		if upstreamID := findTransactionID(result.Payload); upstreamID != "" {
			p.aliases = append(p.aliases, &chargerpb.OcppTransactionAlias{LocalId: codec.AssignTransactionID(frame), UpstreamId: upstreamID})
			p.aliases = p.aliases[max(len(p.aliases)-maxAliasCount, 0):]
		}
	case frame.Action == "StopTransaction":
		s.removeAlias(findTransactionID(frame.Payload))
	}
}

func (s *Session) removeAlias(localID string) {
	p := &s.proxy
	s.isStatusDue = s.isStatusDue || len(p.aliases) > 0
	p.aliases = slices.DeleteFunc(p.aliases, func(alias *chargerpb.OcppTransactionAlias) bool { return alias.LocalId == localID })
}

// awaitsDeferredStart reports whether r names a transaction by the gateway's id while the CSMS has not assigned its own.
func (p *proxyState) awaitsDeferredStart(r *request) bool {
	return r.isBilling && r.isOfTransaction() && slices.ContainsFunc(p.requests, func(start *request) bool {
		return start.isDeferred && start.frame.Action == "StartTransaction" && codec.AssignTransactionID(start.frame) == findTransactionID(r.frame.Payload)
	})
}

// stopUnauthorized ends a running transaction whose id tag the CSMS refuses in a result that the charger does not get.
func (s *Session) stopUnauthorized(answered *request, result codec.Frame) {
	if !answered.isOnlyCopy || !answered.isAnswered || !codec.RefusesIDTag(result) {
		return
	}
	transactionID := codec.CopyValue(parseReport(answered.frame).TransactionInfo.TransactionID)
	if answered.frame.Action == "StartTransaction" {
		transactionID = codec.AssignTransactionID(answered.frame)
	}
	if transactionID != "" && slices.ContainsFunc(s.station.outlets, func(o outlet) bool { return o.transaction.id == transactionID }) {
		action, payload := s.config.Version.Choose("RemoteStopTransaction", "RequestStopTransaction"), formatPayload(`{"transactionId":%s}`, transactionID)
		s.vetoResume(codec.Frame{Action: action, Payload: payload})
		s.calls.urgent = append(s.calls.urgent, &call{Call: codec.Call{Action: action, Payload: payload}})
	}
}

func (p *proxyState) translateForUpstream(frame codec.Frame) codec.Frame {
	for _, alias := range p.aliases {
		frame.Payload = replaceTransactionID(frame.Payload, alias.LocalId, alias.UpstreamId)
	}
	return frame
}

func (p *proxyState) translateForCharger(frame codec.Frame) codec.Frame {
	for _, alias := range p.aliases {
		frame.Payload = replaceTransactionID(frame.Payload, alias.UpstreamId, alias.LocalId)
	}
	return frame
}

// findTransactionID returns "" if payload has no numeric one.
func findTransactionID(payload jsontext.Value) string {
	if match := transactionIDField.FindSubmatch(payload); match != nil {
		return string(match[1])
	}
	return ""
}

func replaceTransactionID(payload jsontext.Value, oldID, newID string) jsontext.Value {
	if findTransactionID(payload) != oldID {
		return payload
	}
	return transactionIDField.ReplaceAllLiteral(payload, formatPayload(`"transactionId":%s`, newID))
}
