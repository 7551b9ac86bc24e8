package ocpp

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// An OCPP 1.6 charger that drops a StartTransaction gets no transaction id, and sends the samples and the
// stop under unassignedID. If the CSMS has the gateway's copy of that start, they get the id that it has assigned.

const unassignedID = "-1"

func parseReport(frame codec.Frame) *report {
	parsed := &report{}
	_ = codec.DecodeLeniently(frame.Payload, parsed) // What cannot be read names no transaction.
	return parsed
}

func parseIDTag(message *report) (idTag codec.Text) {
	_ = codec.DecodeLeniently(message.IDTag, &idTag) // A missing one is empty.
	return idTag
}

// updateCopiedStarts takes the CSMS's result for a billing message that is still among the requests.
func (s *Session) updateCopiedStarts(answered *request, result codec.Frame) {
	p, previousCount := &s.proxy, len(s.proxy.copiedStarts)
	switch answered.frame.Action {
	case "StartTransaction":
		start, upstreamID := parseReport(answered.frame), findTransactionID(result.Payload)
		connectorID := start.ConnectorID.ParseID()
		p.copiedStarts = slices.DeleteFunc(p.copiedStarts, func(copied *chargerpb.OcppCopiedStart) bool { return copied.ConnectorId == connectorID })
		// Once a message has passed another, the order no longer shows to which start an unassignedID belongs.
		isInOrder := !answered.isDeferred && !p.hasEarlierRequest(answered, func(r *request) bool { return findTransactionID(r.frame.Payload) == unassignedID })
		if answered.isAnswered && isInOrder && upstreamID != "" && connectorID > 0 && connectorID <= topology.MaxConnectorCount {
			p.copiedStarts = append(p.copiedStarts, &chargerpb.OcppCopiedStart{ConnectorId: connectorID, IdTag: string(parseIDTag(start)), UpstreamId: upstreamID})
		}
	case "StopTransaction":
		upstreamID := findTransactionID(s.buildUpstreamFrame(answered).Payload)
		p.copiedStarts = slices.DeleteFunc(p.copiedStarts, func(copied *chargerpb.OcppCopiedStart) bool { return copied.UpstreamId == upstreamID })
	default:
		return
	}
	p.hasRelayedBill = true
	s.isStatusDue = s.isStatusDue || previousCount > 0
}

func (p *proxyState) hasEarlierRequest(later *request, isSelected func(*request) bool) bool {
	return slices.ContainsFunc(p.requests[:slices.Index(p.requests, later)], isSelected)
}

// buildUpstreamFrame returns the call of r with the transaction id that the CSMS knows.
func (s *Session) buildUpstreamFrame(r *request) codec.Frame {
	p := &s.proxy
	frame := p.translateForUpstream(r.frame)
	// A sample outside the billing queue may be of a later transaction, whose start is still in the charger.
	isOutOfOrder := frame.Action == "MeterValues" && (r.isTriggeredSample || r.isDeferred)
	if len(p.copiedStarts) == 0 || isOutOfOrder || findTransactionID(frame.Payload) != unassignedID ||
		p.hasEarlierRequest(r, func(earlier *request) bool { return earlier.frame.Action == "StartTransaction" }) {
		return frame
	}
	message := parseReport(frame)
	matches := slices.DeleteFunc(slices.Clone(p.copiedStarts), func(copied *chargerpb.OcppCopiedStart) bool { return !s.belongsToStart(message, copied) })
	if len(matches) == 1 {
		frame.Payload = replaceTransactionID(frame.Payload, unassignedID, matches[0].UpstreamId)
	}
	return frame
}

// belongsToStart needs evidence, because a wrong id would bill another driver. A stop names no connector, and need not name its driver.
func (s *Session) belongsToStart(message *report, copied *chargerpb.OcppCopiedStart) bool {
	if message.ConnectorID != "" {
		return message.ConnectorID.ParseID() == copied.ConnectorId
	}
	if idTag := parseIDTag(message); idTag != "" && copied.IdTag != "" {
		return string(idTag) == copied.IdTag
	}
	outletCount := s.getOutletCount()
	return s.grants.encoding != nil && (outletCount == 1 || s.station.isOnlyPossibleOutlet(message, copied.ConnectorId, outletCount))
}
