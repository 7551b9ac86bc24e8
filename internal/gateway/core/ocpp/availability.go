package ocpp

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
)

// An inoperative outlet is the last means against a transaction that does not fit (O11), and keeps vehicles away while a
// clear may leave it without a limit. The gateway and the CSMS share that one switch, so an outlet is operative only if both allow it.

// availability is an outlet's part in that.
type availability struct {
	// isDisabled is set from the decision to make the outlet inoperative until it is operative
	// again. isInoperative is set once the charger has answered that call.
	isDisabled, isInoperative bool
	availabilityDueAt         time.Time
	isDisabledByUpstream      bool
	// isDisabledForClear is set if clearVacantDefault has made that decision.
	isDisabledForClear bool
}

// disableOutlet lets the store learn of it first, so that a later connection can undo it.
func (s *Session) disableOutlet(now time.Time, o *outlet) {
	if !o.isDisabled {
		o.isDisabled, o.availabilityDueAt = true, now.Add(admissionTimeout)
		s.isStatusDue = true
		s.timer.Schedule(o.availabilityDueAt)
	}
}

// updateAvailability keeps a disabled outlet inoperative for as long as transactions are refused, or its clear lasts.
func (s *Session) updateAvailability(now time.Time, o *outlet) {
	isRefused := s.admission.refusesTransactions
	staysDisabled := o.isDisabledForClear && s.setup.isClearing(o.ID) || isRefused && (!o.isDisabledForClear || o.stopCount >= maxStopCount)
	if !isRefused {
		o.stopCount = 0
	}
	o.isDisabled = o.isDisabled && (staysDisabled || !o.isDisabledByUpstream)
	o.isDisabledForClear = o.isDisabledForClear && o.isDisabled
	// Without a CSMS, no other server can have disabled it.
	if isRefused && s.proxy == nil && s.mayBeDisabled(o) {
		o.isDisabled, o.isInoperative, o.availabilityDueAt = true, true, now
		s.isStatusDue = true
	}
	if !o.isDisabled || staysDisabled && o.isInoperative || !s.isDue(now, o.availabilityDueAt) {
		return
	}
	o.availabilityDueAt = now.Add(stopRetryDelay)
	s.timer.Schedule(o.availabilityDueAt)
	s.calls.urgent = append(s.calls.urgent, &call{Call: s.config.Version.NewAvailabilityChange(o.ID, !staysDisabled), handleReply: func(now time.Time, reply codec.Frame) {
		if isTimeout(reply) {
			return
		}
		o.isDisabled, o.isInoperative, s.isStatusDue = staysDisabled, staysDisabled, true
		if !staysDisabled && o.Status == connector.StateUnavailable {
			o.Status = connector.StateUnreported // Its next status follows.
		}
		if o.isDisabledForClear {
			o.availabilityDueAt = now
		} else {
			s.admission.requestedAt = now // The admission must last until the vehicle has started again.
		}
	}})
}

// mayBeDisabled reports whether a gateway may have made the outlet inoperative without the handover showing that.
func (s *Session) mayBeDisabled(o *outlet) bool {
	return s.mayHaveDisabled && o.ID > 0 && o.Status == connector.StateUnavailable && !o.isDisabled && !o.isDisabledByUpstream
}

func (s *Session) getAvailabilityWarning() string {
	if index := slices.IndexFunc(s.listOutlets(), s.mayBeDisabled); index >= 0 {
		return fmt.Sprintf("has had connector %d Unavailable since its record was restored or created, and may need a %s", index, codec.ActionChangeAvailability)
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
	fields, _ := codec.ParseReport(request) // A call that names nothing applies to every outlet.
	return upstreamTarget{
		outletID:       int(cmp.Or(fields.EVSE.ID, fields.EVSEID, fields.ConnectorID).ParseID()),
		transactionID:  fields.GetTransactionID(),
		isOperative:    request.Action == codec.ActionChangeAvailability && cmp.Or(fields.OperationalStatus, fields.Type) != "Inoperative",
		isOneConnector: fields.EVSE.ConnectorID != "",
	}
}

func (s *Session) selectOutlets(target upstreamTarget) []*outlet {
	outlets := s.listOutlets()
	if target.outletID <= 0 {
		return outlets
	}
	return outlets[min(target.outletID, len(outlets)):min(target.outletID+1, len(outlets))]
}

// deferOperative reports whether a ChangeAvailability of the CSMS would enable a disabled outlet.
// The gateway then carries it out once transactions are admitted.
func (s *Session) deferOperative(request codec.Frame) bool {
	target := parseUpstreamTarget(request)
	outlets := s.selectOutlets(target)
	if !target.isOperative || target.isOneConnector || !s.admission.refusesTransactions || !slices.ContainsFunc(outlets, func(o *outlet) bool { return o.isDisabled }) {
		return false
	}
	for _, o := range outlets {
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
	// In OCPP 2.0.1, an EVSE keeps its own availability through a change of the station's.
	isSeparate := target.isOneConnector || s.config.Version == codec.Version201 && target.outletID <= 0
	for _, o := range s.selectOutlets(target) {
		if o.isInoperative = o.isInoperative && !target.isOperative; !isSeparate || o.ID == 0 {
			o.isDisabledByUpstream = !target.isOperative
		}
	}
	s.isStatusDue = true
}
