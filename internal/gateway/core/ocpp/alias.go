package ocpp

import (
	"regexp"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// In OCPP 1.6 the reply to StartTransaction assigns the transaction id. If the gateway has
// answered in place of the CSMS, the two sides know the transaction by different ids.

const maxAliasCount = 16

var transactionIDField = regexp.MustCompile(`"transactionId"\s*:\s*(-?\d+)`)

// needsTransactionID reports whether a transaction that does not fit has survived every call that needs no id.
func (s *Session) needsTransactionID() bool {
	return s.config.Version == Version16 && slices.ContainsFunc(s.station.outlets, func(o outlet) bool {
		return o.stopCount >= maxStopCount && o.transaction.state == transactionRunning && o.transaction.id == ""
	})
}

// acknowledgeBilling answers a billing message in place of the CSMS, which gets the gateway's copy later.
func (s *Session) acknowledgeBilling(now time.Time, pending *request) {
	pending.isOnlyCopy, s.isStatusDue = true, true
	payload := emptyPayload
	if pending.frame.Action == "StartTransaction" {
		// The expiry keeps the unchecked id tag out of the charger's authorization cache.
		payload = formatPayload(`{%s,"transactionId":%s}`, s.encodeAuthorization("Accepted", now), computeTransactionID(pending.frame))
		if o := s.station.getOutlet(s.station.startingOutletID); o != nil && s.admission.refusesTransactions {
			o.transaction.stopSentAt = now // This reply becomes a refusal.
		}
	}
	s.relayReply(now, pending, NewResult("", payload))
}

// updateAliases takes the CSMS's result for a billing message.
func (s *Session) updateAliases(answered *request, result Frame) {
	p := &s.proxy
	switch frame := answered.frame; {
	case frame.Action == "StartTransaction" && answered.isOnlyCopy:
		if upstreamID := findTransactionID(result.Payload); upstreamID != "" {
			p.aliases = append(p.aliases, &chargerpb.OcppTransactionAlias{LocalId: computeTransactionID(frame), UpstreamId: upstreamID})
			p.aliases = p.aliases[max(len(p.aliases)-maxAliasCount, 0):]
		}
	case frame.Action == "StopTransaction" && len(p.aliases) > 0:
		localID := findTransactionID(frame.Payload)
		p.aliases = slices.DeleteFunc(p.aliases, func(alias *chargerpb.OcppTransactionAlias) bool { return alias.LocalId == localID })
		s.isStatusDue = true
	}
}

func (p *proxyState) translateForUpstream(frame Frame) Frame {
	for _, alias := range p.aliases {
		frame.Payload = replaceTransactionID(frame.Payload, alias.LocalId, alias.UpstreamId)
	}
	return frame
}

func (p *proxyState) translateForCharger(frame Frame) Frame {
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
