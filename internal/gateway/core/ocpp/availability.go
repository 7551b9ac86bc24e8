package ocpp

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// An inoperative outlet is the last means against a transaction that does not fit (O11). The
// gateway and the CSMS share that one switch, so an outlet is operative only if both allow it.

// availability is an outlet's part in that.
type availability struct {
	// isDisabled is set from the decision to make the outlet inoperative until it is operative
	// again. isInoperative is set once the charger has answered that call.
	isDisabled, isInoperative bool
	availabilityDueAt         time.Time
	isDisabledByUpstream      bool
	// reportsUnavailable is set if that is its latest status.
	reportsUnavailable bool
	// hasLostSession is set if that status, which hides a change of vehicles, has ended a stopped session. The next start or vacancy resets it.
	hasLostSession bool
}

// updateAvailability keeps a disabled outlet inoperative for as long as transactions are refused.
func (s *Session) updateAvailability(now time.Time, outletID int) {
	o, isRefused := &s.station.outlets[outletID], s.admission.refusesTransactions
	if !isRefused {
		o.stopCount, o.isDisabled = 0, o.isDisabled && !o.isDisabledByUpstream
	}
	// Without a CSMS, no other server can have disabled it.
	if isRefused && s.config.Proxy == nil && s.station.mayBeDisabled(outletID) {
		o.isDisabled, o.isInoperative, o.availabilityDueAt = true, true, now
		s.isStatusDue = true
	}
	if !o.isDisabled || isRefused && o.isInoperative || !s.isDue(now, o.availabilityDueAt) {
		return
	}
	o.availabilityDueAt = now.Add(stopRetryDelay)
	s.scheduleStep(o.availabilityDueAt)
	s.calls.urgent = append(s.calls.urgent, &call{Call: s.config.Version.NewAvailabilityChange(int32(outletID), !isRefused), handleReply: func(now time.Time, reply codec.Frame) {
		if isTimeout(reply) {
			return
		}
		changed := &s.station.outlets[outletID]
		changed.isDisabled, changed.isInoperative = isRefused, isRefused
		changed.reportsUnavailable = changed.reportsUnavailable && isRefused
		// The admission must last until the vehicle has started again.
		s.admission.requestedAt = now
		s.isStatusDue = true
	}})
}

// mayBeDisabled reports whether a gateway may have made the outlet inoperative without the handover showing that.
func (s *station) mayBeDisabled(outletID int) bool {
	o := &s.outlets[outletID]
	return s.mayHaveDisabled && outletID > 0 && o.reportsUnavailable && !o.isDisabled && !o.isDisabledByUpstream
}

func (s *station) getAvailabilityWarning() string {
	for id := range s.outlets {
		if s.mayBeDisabled(id) {
			return fmt.Sprintf("has had connector %d Unavailable since its record was restored or created, and may need a %s", id, codec.ActionChangeAvailability)
		}
	}
	return ""
}

// upstreamTarget is what a call of the CSMS applies to.
type upstreamTarget struct {
	// outletID is not positive for the whole station.
	outletID      int
	transactionID string
	isOperative   bool
	// isOneConnector is set for a connector of an EVSE, whose availability is separate from that of the EVSE.
	isOneConnector bool
}

func parseUpstreamTarget(request codec.Frame) upstreamTarget {
	var fields report
	_ = codec.DecodeLeniently(request.Payload, &fields) // A call that names nothing applies to every outlet.
	return upstreamTarget{
		outletID:       int(cmp.Or(fields.EVSE.ID, fields.EVSEID, fields.ConnectorID).ParseID()),
		transactionID:  codec.CopyValue(fields.TransactionID),
		isOperative:    request.Action == codec.ActionChangeAvailability && cmp.Or(fields.OperationalStatus, fields.Type) != "Inoperative",
		isOneConnector: fields.EVSE.ConnectorID != "",
	}
}

func (t upstreamTarget) selectOutlets(s *station) []outlet {
	if t.outletID <= 0 {
		return s.outlets
	}
	return s.outlets[min(t.outletID, len(s.outlets)):min(t.outletID+1, len(s.outlets))]
}

// deferOperative reports whether a ChangeAvailability of the CSMS would enable a disabled outlet.
// The gateway then carries it out once transactions are admitted.
func (s *Session) deferOperative(request codec.Frame) bool {
	target := parseUpstreamTarget(request)
	outlets := target.selectOutlets(&s.station)
	if !target.isOperative || target.isOneConnector || !s.admission.refusesTransactions || !slices.ContainsFunc(outlets, func(o outlet) bool { return o.isDisabled }) {
		return false
	}
	for index := range outlets {
		o := &outlets[index]
		if o.isDisabledByUpstream = false; !o.isDisabled {
			o.isDisabled, o.isInoperative, o.availabilityDueAt = true, true, s.openedAt
		}
	}
	s.isStatusDue = true
	return true
}

// recordUpstreamAvailability follows the charger's reply to a ChangeAvailability of the CSMS.
func (s *Session) recordUpstreamAvailability(request, reply codec.Frame) {
	if !reply.IsAccepted() && reply.GetStatus() != "Scheduled" {
		return
	}
	target := parseUpstreamTarget(request)
	outlets := target.selectOutlets(&s.station)
	// In OCPP 2.0.1, an EVSE keeps its own availability through a change of the station's.
	isSeparate := target.isOneConnector || s.config.Version == codec.Version201 && target.outletID <= 0
	for index := range outlets {
		o := &outlets[index]
		if o.isInoperative = o.isInoperative && !target.isOperative; !isSeparate || o == &s.station.outlets[0] {
			o.isDisabledByUpstream = !target.isOperative
		}
	}
	s.isStatusDue = true
}
