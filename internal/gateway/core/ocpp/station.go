package ocpp

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	demandUnknown = chargerpb.OcppDemand_OCPP_DEMAND_UNKNOWN
	demandNone    = chargerpb.OcppDemand_OCPP_DEMAND_NONE
	demandMinimum = chargerpb.OcppDemand_OCPP_DEMAND_MINIMUM
	demandMaximum = chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM

	maxFirmwareVersionLength = 50
	// guardYear sorts after the timestamps of an unset clock.
	guardYear = "2020"
)

// station is what a charger has reported of its vehicles on one connection.
type station struct {
	// outlets is indexed by the connector id of OCPP 1.6 or the EVSE id of 2.0.1.
	// Index 0 is the whole station, which has a meter but no vehicle.
	outlets []outlet
	// hasSetClock is set by a StatusNotification with a plausible timestamp.
	hasSetClock bool
}

// outlet serves one vehicle at a time.
type outlet struct {
	demand chargerpb.OcppDemand
	// occupiedMask has a bit for each occupied connector of an EVSE.
	occupiedMask uint32
	// transactionID finds the EVSE, which only a transaction's first event must name.
	transactionID string
	meter         meter
}

// getOutlet returns nil for an id that no station has.
func (s *station) getOutlet(id int32) *outlet {
	if id < 0 || id > topology.MaxConnectorCount+1 {
		return nil
	}
	for len(s.outlets) <= int(id) {
		s.outlets = append(s.outlets, outlet{})
	}
	return &s.outlets[id]
}

// report has the fields of all the calls that the session observes, in both versions.
type report struct {
	FirmwareVersion string `json:"firmwareVersion"`
	ChargingStation struct {
		FirmwareVersion string `json:"firmwareVersion"`
	} `json:"chargingStation"`

	ConnectorID     int32  `json:"connectorId"`
	EVSEID          int32  `json:"evseId"`
	Status          string `json:"status"`
	ConnectorStatus string `json:"connectorStatus"`
	Timestamp       string `json:"timestamp"`

	MeterStart  float64      `json:"meterStart"`
	MeterValues []meterValue `json:"meterValue"`

	EventType string `json:"eventType"`
	IsOffline bool   `json:"offline"`
	EVSE      struct {
		ID int32 `json:"id"`
	} `json:"evse"`
	TransactionInfo struct {
		TransactionID string `json:"transactionId"`
		ChargingState string `json:"chargingState"`
	} `json:"transactionInfo"`
}

var observers = map[string]func(*Session, time.Time, *report){
	"BootNotification":   (*Session).observeBoot,
	"StatusNotification": (*Session).observeStatus,
	"StartTransaction":   (*Session).observeStart,
	"MeterValues":        (*Session).observeMeterValues,
	"TransactionEvent":   (*Session).observeTransactionEvent,
}

func (s *Session) observeCall(now time.Time, request Frame) error {
	observe := observers[request.Action]
	if observe == nil {
		return nil
	}
	var decoded report
	if err := json.Unmarshal(request.Payload, &decoded); err != nil {
		return err
	}
	observe(s, now, &decoded)
	s.isStatusDue = true
	return nil
}

func (s *Session) observeBoot(_ time.Time, boot *report) {
	version := cmp.Or(boot.FirmwareVersion, boot.ChargingStation.FirmwareVersion, "unknown")
	s.firmwareVersion = fmt.Sprintf("%.*s", maxFirmwareVersionLength, version)
}

func (s *Session) observeStatus(_ time.Time, notification *report) {
	// MicroOcpp sends a status from before its boot after the current one.
	if notification.Timestamp >= guardYear {
		s.station.hasSetClock = true
	} else if notification.Timestamp != "" && s.station.hasSetClock {
		return
	}
	if s.config.Version == Version16 {
		if o := s.station.getOutlet(notification.ConnectorID); o != nil {
			o.setDemand(getDemand(notification.Status))
		}
		return
	}
	o := s.station.getOutlet(notification.EVSEID)
	if o == nil {
		return
	}
	wasOccupied, bit := o.occupiedMask != 0, uint32(1)<<(notification.ConnectorID&31)
	if o.occupiedMask &^= bit; notification.ConnectorStatus == "Occupied" {
		o.occupiedMask |= bit
	}
	switch {
	case o.transactionID != "" && o.demand != demandUnknown && (o.occupiedMask != 0 || !wasOccupied):
		// The transaction's chargingState says more, and may be of another connector.
	case o.occupiedMask == 0:
		o.setDemand(demandNone)
	case !wasOccupied:
		o.setDemand(demandMaximum)
	}
}

// getDemand takes a status of OCPP 1.6 or a chargingState of 2.0.1.
func getDemand(state string) chargerpb.OcppDemand {
	switch state {
	case "Preparing", "EVConnected", "Charging", "SuspendedEVSE":
		return demandMaximum
	case "SuspendedEV":
		return demandMinimum
	}
	return demandNone
}

func (o *outlet) setDemand(demand chargerpb.OcppDemand) {
	if o.demand = demand; demand == demandNone {
		// Meter values end with the transaction, so the last one would stay for ever.
		o.meter = meter{}
	}
}

func (s *Session) observeStart(_ time.Time, start *report) {
	if o := s.station.getOutlet(start.ConnectorID); o != nil {
		o.meter.startSession(start.MeterStart)
	}
}

func (s *Session) observeMeterValues(now time.Time, values *report) {
	if o := s.station.getOutlet(max(values.ConnectorID, values.EVSEID)); o != nil {
		o.meter.record(now, values.MeterValues)
	}
}

func (s *Session) observeTransactionEvent(now time.Time, event *report) {
	o := s.findTransactionOutlet(event)
	// An event from the charger's queue says nothing about the present.
	if o == nil || event.IsOffline {
		return
	}
	if event.EventType == "Ended" {
		o.transactionID = ""
		o.setDemand(demandNone)
		return
	}
	o.transactionID = fmt.Sprintf("%.*s", maxIDLength, event.TransactionInfo.TransactionID)
	if state := event.TransactionInfo.ChargingState; state != "" {
		o.setDemand(getDemand(state))
	}
	o.meter.record(now, event.MeterValues)
}

func (s *Session) findTransactionOutlet(event *report) *outlet {
	if event.EVSE.ID != 0 {
		return s.station.getOutlet(event.EVSE.ID)
	}
	for index := range s.station.outlets {
		if o := &s.station.outlets[index]; o.transactionID == event.TransactionInfo.TransactionID {
			return o
		}
	}
	if s.grants.encoding.GetConnectorCount() == 1 {
		return s.station.getOutlet(1)
	}
	return nil
}

// requestStationState asks for what a charger reports by itself only after a boot.
func (s *Session) requestStationState() {
	if s.firmwareVersion != "" {
		return
	}
	if s.config.Version == Version16 {
		s.queueTrigger("StatusNotification", "")
		s.queueTrigger("MeterValues", "")
		return
	}
	// The transactions come first, or a full vehicle would demand the maximum for a moment.
	s.queueTrigger("TransactionEvent", "")
	for index := range s.grants.encoding.ConnectorCount {
		s.queueTrigger("StatusNotification", fmt.Sprintf(`,"evse":{"id":%d,"connectorId":1}`, index+1))
	}
}

// fillStatus adds the demand and the meter's values. encoding is nil before the first grant.
func (s *station) fillStatus(status *chargerpb.Status, encoding *chargerpb.OcppEncoding) {
	extension := status.Ocpp
	var reportedCount int32
	var energyWh float64
	for id := 1; id < len(s.outlets); id++ {
		o := &s.outlets[id]
		if o.demand != demandUnknown {
			reportedCount++
			extension.ConnectorCount, extension.Demand = int32(id), max(extension.Demand, o.demand)
		}
		energyWh += max(o.meter.registerWh-o.meter.startWh, 0)
		extension.IsEnergyPartial = extension.IsEnergyPartial || o.demand != demandNone && !o.meter.hasSessionStart
	}
	status.SessionEnergyWh = int64(min(energyWh, math.MaxInt32))
	// The idle connector that reports first must not pause the other's vehicle.
	if extension.Demand != demandMaximum && (encoding == nil || reportedCount < encoding.ConnectorCount) {
		extension.Demand = demandUnknown
	}
	if encoding != nil {
		s.fillMeasurement(extension, encoding)
	}
}
