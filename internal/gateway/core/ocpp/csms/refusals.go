package csms

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// This file follows the transactions that a gateway has accepted, and whose id tags the CSMS has then refused.

const (
	authorizationAccepted = wire.FinishBillingAttempt_AUTHORIZATION_ACCEPTED
	authorizationRefused  = wire.FinishBillingAttempt_AUTHORIZATION_REFUSED
	// maxRefusalCount is above the connectors of any station.
	maxRefusalCount = 64
)

// parseAuthorization reads the result for request. Only the acceptance of an id tag can end a refusal.
func parseAuthorization(request, reply codec.Frame) (authorization wire.FinishBillingAttempt_Authorization, assignedID string) {
	status, assignedID := codec.ParseAuthorization(reply)
	if status != "" && status != "Accepted" {
		authorization = authorizationRefused
	} else if status != "" && codec.NeedsAuthorization(request) {
		authorization = authorizationAccepted
	}
	return authorization, assignedID
}

// IsRefused reports whether the transaction with the JSON value transactionID must be stopped.
func (p *Proxy) IsRefused(transactionID string) bool {
	o := &p.outbox
	return slices.Contains(p.refusedIDs, transactionID) ||
		slices.Contains(o.queue.GetRefusedTransactionIds(), transactionID) && !slices.Contains(o.endedIDs, transactionID)
}

// endsRefusal reports whether the CSMS has the end of the transaction, or has accepted another id tag for it.
func (t *transmission) endsRefusal() bool {
	return t.isDelivered() && (t.message.EndsTransaction || t.outcome.Authorization == authorizationAccepted)
}

// recordAuthorization lets the session act before the outbox has the outcome of sent. isAnswered is set if the gateway has answered its message.
func (p *Proxy) recordAuthorization(sent *transmission, isAnswered bool) {
	switch id := sent.message.TransactionId; {
	case sent.endsRefusal():
		p.refusedIDs = slices.DeleteFunc(p.refusedIDs, func(other string) bool { return other == id })
	case isAnswered && sent.outcome.Authorization == authorizationRefused && id != "" && !slices.Contains(p.refusedIDs, id):
		p.refusedIDs = append(p.refusedIDs[max(len(p.refusedIDs)+1-maxRefusalCount, 0):], id)
	}
}
