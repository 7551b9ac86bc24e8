package ocpp

import (
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// componentEvent is an element of a NotifyEvent.
type componentEvent struct {
	Timestamp codec.Text `json:"timestamp"`
	Value     codec.Text `json:"actualValue"`
	Component struct {
		Name codec.Text `json:"name"`
		EVSE struct {
			ID          codec.Text `json:"id"`
			ConnectorID codec.Text `json:"connectorId"`
		} `json:"evse"`
	} `json:"component"`
	Variable struct {
		Name codec.Text `json:"name"`
	} `json:"variable"`
}

// observeEvents takes a connector's AvailabilityState, which some OCPP 2.0.1 stations send in place of StatusNotification.
func (s *Session) observeEvents(now time.Time, notification *report) {
	observeEvent := codec.EachElement[componentEvent](func(event *componentEvent) {
		if strings.EqualFold(string(event.Component.Name), "Connector") && strings.EqualFold(string(event.Variable.Name), "AvailabilityState") {
			evse := event.Component.EVSE
			status := &report{EVSEID: evse.ID, ConnectorID: evse.ConnectorID, ConnectorStatus: event.Value, Timestamp: event.Timestamp}
			s.dateReport(now, status)
			s.observeStatus(now, status)
		}
	})
	_ = codec.DecodeLeniently(notification.Events, &observeEvent) // The events before an error count.
}
