package ocpp

import (
	"strings"
	"time"
)

// componentEvent is an element of a NotifyEvent.
type componentEvent struct {
	Timestamp lenientString `json:"timestamp"`
	Value     lenientString `json:"actualValue"`
	Component struct {
		Name lenientString `json:"name"`
		EVSE struct {
			ID          lenientString `json:"id"`
			ConnectorID lenientString `json:"connectorId"`
		} `json:"evse"`
	} `json:"component"`
	Variable struct {
		Name lenientString `json:"name"`
	} `json:"variable"`
}

// observeEvents takes a connector's AvailabilityState, which some OCPP 2.0.1 stations send in place of StatusNotification.
func (s *Session) observeEvents(now time.Time, notification *report) {
	observeEvent := eachElement[componentEvent](func(event *componentEvent) {
		if strings.EqualFold(string(event.Component.Name), "Connector") && strings.EqualFold(string(event.Variable.Name), "AvailabilityState") {
			evse := event.Component.EVSE
			status := &report{EVSEID: evse.ID, ConnectorID: evse.ConnectorID, ConnectorStatus: event.Value, Timestamp: event.Timestamp}
			s.dateReport(now, status)
			s.observeStatus(now, status)
		}
	})
	_ = decodeLeniently(notification.Events, &observeEvent) // The events before an error count.
}
