package connector

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// fault is what a charger has said of a defect, with or without the status Faulted.
type fault struct {
	code, text string
}

func newFault(code, vendorCode, vendorText codec.Text) fault {
	if strings.EqualFold(string(code), "NoError") {
		code = ""
	}
	// Many models fill the vendor's fields in every status.
	if strings.Trim(string(vendorCode), "0x") == "" {
		vendorCode = ""
	}
	return fault{fmt.Sprintf("%.50s", code), fmt.Sprintf("%.100s", strings.TrimSpace(string(vendorCode+" "+vendorText)))}
}

// recordFault takes a status. In OCPP 2.0.1 that has no code, and only ends the fault that an event has described.
func (s *Station) recordFault(c *Connector, bit uint32, notification *codec.Report) {
	wasFaulted := c.faultedMask != 0
	if c.faultedMask &^= bit; c.Status == StateFaulted {
		c.faultedMask |= bit
	}
	reported := newFault(notification.ErrorCode, notification.VendorErrorCode, notification.Info)
	switch {
	case s.config.Version == codec.Version16 && (reported.code != "" || c.faultedMask != 0):
		c.fault = reported
	case s.config.Version == codec.Version16 || wasFaulted && c.faultedMask == 0:
		c.fault = fault{}
	}
}

// HandleProblem takes an event of OCPP 2.0.1.
func (s *Station) HandleProblem(problem codec.Problem) {
	// An EVSE that no other message has named must not count as a connector.
	id := problem.EVSEID.ParseID()
	if id < 0 || id > max(s.GetHighestID(), s.limits.GetEncoding().GetConnectorCount()) {
		return
	}
	if c, reported := s.GetConnector(id), newFault(problem.Code, problem.VendorCode, problem.VendorText); problem.IsActive {
		c.fault = reported
	} else if c.fault.code == reported.code {
		c.fault = fault{}
	}
}

// GetFault names a connector that reports Faulted, or returns "".
func (s *Station) GetFault() string {
	for _, c := range s.connectors {
		if c.faultedMask == 0 {
			continue
		}
		subject, cause := fmt.Sprintf("connector %d", c.ID), ""
		if c.ID == 0 {
			subject = "the whole station"
		}
		if c.fault.code != "" {
			cause = fmt.Sprintf(" (%s)", c.fault.code)
		}
		return fmt.Sprintf("reports %s as Faulted%s", subject, cause)
	}
	return ""
}

var reportedStates = [...]chargerpb.ConnectorState{
	StateUnreported:         chargerpb.ConnectorState_CONNECTOR_STATE_UNKNOWN,
	StateAvailable:          chargerpb.ConnectorState_CONNECTOR_STATE_AVAILABLE,
	StateReserved:           chargerpb.ConnectorState_CONNECTOR_STATE_RESERVED,
	StateUnavailable:        chargerpb.ConnectorState_CONNECTOR_STATE_UNAVAILABLE,
	StateFaulted:            chargerpb.ConnectorState_CONNECTOR_STATE_FAULTED,
	StateIdle:               chargerpb.ConnectorState_CONNECTOR_STATE_FINISHED,
	StatePlugged:            chargerpb.ConnectorState_CONNECTOR_STATE_PREPARING,
	StateCharging:           chargerpb.ConnectorState_CONNECTOR_STATE_CHARGING,
	StateSuspendedByVehicle: chargerpb.ConnectorState_CONNECTOR_STATE_SUSPENDED_BY_VEHICLE,
	StateSuspendedByStation: chargerpb.ConnectorState_CONNECTOR_STATE_SUSPENDED_BY_CHARGER,
}

// FillConnector adds the state and the fault of c.
func (s *Station) FillConnector(c *Connector, report *chargerpb.Connector) {
	state, station := c.State, s.connectors[0]
	switch {
	case c.Transaction.Phase == PhaseInterrupted && state != StateFaulted:
		state = StateSuspendedByStation
	case c.faultedMask != 0 && c.occupiedMask == 0, station.faultedMask != 0 && (state == StateUnreported || state.IsVacant()):
		state = StateFaulted
	case state == StatePlugged && c.Transaction.offer.followsEnd:
		state = StateIdle
	}
	shown := cmp.Or(c.fault, station.fault)
	report.State, report.FaultCode, report.FaultText = reportedStates[state], shown.code, shown.text
}
