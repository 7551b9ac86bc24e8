package ocpp

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/draft"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/metering"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/sessionlog"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file derives Status.connectors from the charger's calls. A tag is hashed here, and kept nowhere.

// logSession passes a call to the log of sessions, if it has anything for that, and returns the result of its HandleEvent.
func (s *Session) logSession(now time.Time, action string, message connector.Message, values *metering.Values) (needsStorage bool) {
	event := sessionlog.Event{
		ConnectorID: cmp.Or(message.EVSE.ID, message.EVSEID, message.ConnectorID).ParseID(), TransactionID: strings.Clone(message.GetTransactionID()),
		IsIDExact: s.config.Version == codec.Version201, OccurredAt: message.OccurredAt, IsQueued: message.IsQueued, Reading: values.GetReading(),
		WrittenAt: message.WrittenAt,
	}
	switch {
	case action == codec.ActionStartTransaction:
		event.Kind, event.Reading = sessionlog.EventStart, metering.Reading{StartWh: parseWattHours(message.MeterStart)}
	case action == codec.ActionStopTransaction:
		event.Kind, event.Reading = sessionlog.EventEnd, metering.Reading{RegisterWh: parseWattHours(message.MeterStop)}
	case action == codec.ActionTransactionEvent && message.EventType == "Started":
		event.Kind = sessionlog.EventStart
	case action == codec.ActionTransactionEvent && message.EventType == "Ended":
		event.Kind = sessionlog.EventEnd
	case action == codec.ActionChargingNeeds:
		event.Kind = sessionlog.EventNeeds
		event.Needs, event.Reading.StateOfChargePercent = convertNeeds(message.ParseChargingNeeds())
	case action != codec.ActionTransactionEvent && action != codec.ActionMeterValues:
		return false
	}
	event.Reading.IsLive = s.backlog.isDrained && !message.IsQueued
	if tag, tagType := message.GetIDToken(); tag != "" {
		event.VehicleKey, event.NamesVehicle = charger.HashVehicleID(tag), strings.EqualFold(tagType, "MacAddress")
	}
	digest := fnv.New64a()
	fmt.Fprint(digest, message.Timestamp, "/", values.Timestamp, "/", message.MeterStart, "/", event.TransactionID)
	event.Digest, event.IsUnplugged = digest.Sum64(), message.GetStopReason() == "EVDisconnected"
	return s.sessions.HandleEvent(now, event)
}

// parseWattHours returns nil unless text is a plausible energy.
func parseWattHours(text codec.Text) *float64 {
	if energyWh, isNumber := text.ParseNumber(); isNumber && energyWh >= 0 && energyWh < metering.MaxRegisterWh {
		return &energyWh
	}
	return nil
}

func convertNeeds(sent codec.ChargingNeeds) (needs *chargerpb.ChargingNeeds, stateOfChargePercent *int32) {
	parseEnergy := func(text codec.Text) int64 { return int64(*cmp.Or(parseWattHours(text), new(0.0))) }
	parsePercent := func(text codec.Text) int32 {
		value, _ := text.ParseNumber() // 0 stands for unknown.
		return metering.ConvertPercent(value)
	}
	needs = &chargerpb.ChargingNeeds{
		EnergyWh: parseEnergy(cmp.Or(sent.DC.EnergyWh, sent.AC.EnergyWh)), TargetPercent: parsePercent(sent.DC.FullPercent), BatteryCapacityWh: parseEnergy(sent.DC.CapacityWh),
	}
	// A time without a zone may be local, and a departure that is hours off does more harm than none.
	if departure, hasZone := sent.DepartureTime.ParseTimestamp(); hasZone {
		needs.DepartureAt = departure.UnixMicro()
	}
	if percent := parsePercent(sent.DC.StateOfChargePercent); percent > 0 {
		stateOfChargePercent = &percent
	}
	return needs, stateOfChargePercent
}

// appendConnectors omits a connector of which this connection knows nothing yet, so that it keeps its last report.
func (s *Session) appendConnectors(reports []*chargerpb.Connector, now time.Time, messages *draft.Messages) []*chargerpb.Connector {
	for c := range s.station.All() {
		report := messages.Connectors.Copy(&chargerpb.Connector{Id: c.ID})
		s.station.FillConnector(c, report)
		if !s.sessions.FillConnector(report) || report.State == chargerpb.ConnectorState_CONNECTOR_STATE_UNKNOWN && report.Session == nil && len(report.EndedSessions) == 0 {
			continue
		}
		if report.PowerWatts = s.meters.FindPowerWatts(now, c.ID); report.PowerWatts == nil && c.IsReported() && c.State != connector.StateCharging && c.State != connector.StatePlugged {
			report.PowerWatts = new(int32)
		}
		reports = append(reports, report)
	}
	return reports
}
