package ocppcharger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// connector is a vehicle and what the server has been told of it.
type connector struct {
	vehicle Vehicle
	// reported is the vehicle as of the last queued call.
	reported Vehicle
	// hasLeft is set if that vehicle has been unplugged since.
	hasLeft bool
	// reportedStatus is empty if a StatusNotification is due.
	reportedStatus string
	// stopReason is set if the transaction has ended with the vehicle plugged in. It then draws nothing.
	stopReason string
	// errorCode is set while the connector is faulted. Its transaction goes on, without current.
	errorCode string
	// startWh is the meter's register at the vehicle's arrival, and endedWh the energy of its ended transactions.
	startWh, endedWh int64
	// transactionID is JSON.
	transactionID    string
	transactionCount int
	eventCount       int
	// sampleAt is when the next meter values are due, or zero.
	sampleAt time.Time
}

// SetVehicle changes the vehicle at a connector, whose index starts at 0. Less
// energy than before means another vehicle.
func (c *Charger) SetVehicle(index int, vehicle Vehicle) {
	o := &c.connectors[index]
	o.vehicle = vehicle
	if !vehicle.isPlugged() || vehicle.SessionEnergyWh < o.reported.SessionEnergyWh {
		o.hasLeft, o.stopReason = o.reported.isPlugged(), ""
		if !o.hasLeft {
			o.startWh, o.endedWh = o.startWh+o.endedWh, 0
		}
	}
}

// SetConnectorFault takes an error code of OCPP 1.6, or "" for the end of a fault.
func (c *Charger) SetConnectorFault(index int, errorCode string) {
	c.connectors[index].errorCode = errorCode
}

func (v Vehicle) getIDTag() string {
	return cmp.Or(v.IDTag, "sim")
}

// IsStopped reports whether the vehicle at a connector waits for a new transaction.
func (c *Charger) IsStopped(index int) bool {
	return c.connectors[index].stopReason != ""
}

// HasUnreportedVehicle reports whether the server has yet to answer the start of the transaction of the vehicle at a connector.
func (c *Charger) HasUnreportedVehicle(index int) bool {
	o := &c.connectors[index]
	isQueued := slices.ContainsFunc(c.link.queue, func(queued call) bool { return queued.startedConnector == o })
	return o.vehicle.isPlugged() && o.stopReason == "" && (isQueued || !o.isRunning())
}

func (v Vehicle) isPlugged() bool {
	return v.MaxAmps > 0 || v.IsFull
}

// reportVehicles queues the calls that are due, and returns the time of the next sample.
// A charger reports only the latest state after an outage, so its queue stays short.
func (c *Charger) reportVehicles(now time.Time) time.Time {
	deadline := now.Add(maxIdleTime)
	if !c.link.isAccepted || !c.link.isConnected || len(c.link.queue) > 0 {
		return deadline
	}
	for index := range c.connectors {
		c.reportVehicle(now, index)
		if sampleAt := c.connectors[index].sampleAt; !sampleAt.IsZero() {
			deadline = getEarlier(deadline, sampleAt)
		}
	}
	return deadline
}

func (c *Charger) reportVehicle(now time.Time, index int) {
	o, timestamp := &c.connectors[index], c.formatTimestamp(now)
	if c.HasQuirk(EndsAtZero) && c.isCommissioned && o.reported.isPlugged() && c.inForce.LimitAmps == 0 && !o.hasLeft {
		o.stopReason = cmp.Or(o.stopReason, "Other")
	}
	if o.hasLeft || o.stopReason != "" && o.reported.isPlugged() {
		// The status goes first, because it frees the vehicle's current.
		c.reportStatus(index, timestamp)
		c.reportEnd(index, timestamp)
		o.endedWh = o.reported.SessionEnergyWh
		if o.hasLeft {
			o.startWh, o.endedWh = o.startWh+o.reported.SessionEnergyWh, 0
		}
		o.reported, o.hasLeft = Vehicle{}, false
	}
	isSampleDue := !o.sampleAt.IsZero() && !now.Before(o.sampleAt)
	hasChanged := !o.reported.isPlugged() || o.vehicle.IsFull != o.reported.IsFull || o.vehicle.SessionEnergyWh != o.reported.SessionEnergyWh
	if !o.vehicle.isPlugged() || o.stopReason != "" {
		o.sampleAt = time.Time{}
	} else if isSampleDue || hasChanged {
		c.reportTransaction(index, timestamp)
		o.reported, o.sampleAt = o.vehicle, (time.Time{})
		if c.Config.MeterPeriod > 0 {
			o.sampleAt = now.Add(c.Config.MeterPeriod)
		}
	}
	c.reportStatus(index, timestamp)
}

func (c *Charger) formatTimestamp(now time.Time) string {
	if c.HasQuirk(NonstandardSamples) {
		return c.clock.read(now).UTC().Add(localTimeOffset).Format("2006-01-02T15:04:05")
	}
	return codec.FormatTime(c.clock.read(now))
}

func (c *Charger) reportStatus(index int, timestamp string) {
	o := &c.connectors[index]
	status := "Available"
	switch {
	case o.errorCode != "":
		status = "Faulted"
	case o.stopReason != "":
		status = c.choose("Finishing", "Occupied")
	case o.vehicle.isPlugged():
		status = c.choose(o.vehicle.getChargingState(), "Occupied")
	}
	if status != o.reportedStatus {
		o.reportedStatus = status
		c.queueStatus(index, status, timestamp)
	}
}

func (c *Charger) queueStatus(index int, status, timestamp string) {
	errorCode := "NoError"
	if status == "Faulted" {
		errorCode = c.connectors[index].errorCode
	}
	if c.Config.Version == codec.Version16 {
		c.queueCall("StatusNotification", false, `{"connectorId":%d,"errorCode":%q,"status":%q,"timestamp":%q}`, index+1, errorCode, status, timestamp)
		return
	}
	if status == "Faulted" {
		c.queueCall("NotifyEvent", false, `{"generatedAt":%[1]q,"seqNo":0,"eventData":[{"eventId":1,"timestamp":%[1]q,"trigger":"Delta","actualValue":"true","techCode":%[2]q,`+
			`"eventNotificationType":"HardWiredNotification","component":{"name":"Connector","evse":{"id":%[3]d,"connectorId":1}},"variable":{"name":"Problem"}}]}`, timestamp, errorCode, index+1)
	}
	c.queueCall("StatusNotification", false, `{"evseId":%d,"connectorId":1,"connectorStatus":%q,"timestamp":%q}`, index+1, status, timestamp)
}

// handleStartReply ends a transaction that the server has not authorized.
func (o *connector) handleStartReply(reply codec.Frame) error {
	type authorization struct {
		Status string `json:"status"`
	}
	var result struct {
		TransactionID jsontext.Value `json:"transactionId"`
		Info16        authorization  `json:"idTagInfo"`
		Info201       authorization  `json:"idTokenInfo"`
	}
	if err := json.Unmarshal(reply.Payload, &result); err != nil {
		return fmt.Errorf("reply to the start of a transaction: %w", err)
	}
	o.transactionID = cmp.Or(string(result.TransactionID), o.transactionID)
	if cmp.Or(result.Info16.Status, result.Info201.Status, "Accepted") != "Accepted" && o.isRunning() {
		o.stopReason = "DeAuthorized"
	}
	return nil
}

func (o *connector) isRunning() bool {
	return o.reported.isPlugged() && !o.hasLeft
}

func (v Vehicle) getChargingState() string {
	if v.IsFull {
		return "SuspendedEV"
	}
	return "Charging"
}

// reportTransaction starts a transaction if there is none, and sends its meter values.
func (c *Charger) reportTransaction(index int, timestamp string) {
	o := &c.connectors[index]
	isNew := !o.reported.isPlugged()
	values := fmt.Sprintf(`{"timestamp":%q,"sampledValue":[%s]}`, timestamp, c.formatSamples(index))
	if isNew {
		o.transactionCount++
		o.transactionID = fmt.Sprintf(c.choose("%d%02d", `"%d-%d"`), o.transactionCount, index+1)
		if c.HasQuirk(ProvisionalTransactionID) {
			o.transactionID = c.choose("-1", o.transactionID)
		}
	}
	position := len(c.link.queue)
	switch {
	case c.Config.Version == codec.Version16 && isNew:
		c.queueCall("StartTransaction", true, `{"connectorId":%d,"idTag":%q,"meterStart":%d,"timestamp":%q}`, index+1, o.vehicle.getIDTag(), o.startWh+o.endedWh, timestamp)
		fallthrough
	case c.Config.Version == codec.Version16:
		c.queueCall("MeterValues", true, `{"connectorId":%d,"transactionId":%s,"meterValue":[%s]}`, index+1, o.transactionID, values)
	case isNew:
		start := fmt.Sprintf(`{"timestamp":%q,"sampledValue":[{"value":%d,"context":"Transaction.Begin"}]},`, timestamp, o.startWh+o.endedWh)
		c.queueEvent(index, timestamp, "Started", "CablePluggedIn", o.vehicle.getChargingState(), start+values)
		if v := &o.vehicle; !v.DepartureAt.IsZero() {
			c.queueCall("NotifyEVChargingNeeds", false, `{"evseId":%d,"chargingNeeds":{"requestedEnergyTransfer":"AC_three_phase","departureTime":%q,`+
				`"acChargingParameters":{"energyAmount":%d,"evMinCurrent":6,"evMaxCurrent":%d,"evMaxVoltage":400}}}`, index+1, codec.FormatTime(v.DepartureAt), v.NeededWh-v.SessionEnergyWh, v.MaxAmps)
		}
	default:
		c.queueEvent(index, timestamp, "Updated", "MeterValuePeriodic", o.vehicle.getChargingState(), values)
	}
	if isNew {
		c.link.queue[position].startedConnector = o
	}
}

func (c *Charger) reportEnd(index int, timestamp string) {
	o := &c.connectors[index]
	registerWh := o.startWh + o.reported.SessionEnergyWh
	if c.Config.Version == codec.Version16 {
		c.queueCall("StopTransaction", true, `{"transactionId":%s,"meterStop":%d,"timestamp":%q,"reason":%q}`,
			o.transactionID, registerWh, timestamp, o.getEndReason())
		return
	}
	values := fmt.Sprintf(`{"timestamp":%q,"sampledValue":[{"value":%d,"context":"Transaction.End"}]}`, timestamp, registerWh)
	if o.hasLeft {
		c.queueEvent(index, timestamp, "Ended", "EVDeparted", "Idle", values)
	} else {
		c.queueEvent(index, timestamp, "Ended", "ChargingStateChanged", "EVConnected", values)
	}
}

func (o *connector) getEndReason() string {
	return cmp.Or(o.stopReason, "EVDisconnected")
}

func (c *Charger) queueEvent(index int, timestamp, eventType, reason, state, values string) {
	o := &c.connectors[index]
	o.eventCount++
	stoppedReason, tagged := "", o.vehicle
	if eventType == "Ended" {
		stoppedReason, tagged = fmt.Sprintf(`,"stoppedReason":%q`, o.getEndReason()), o.reported
	}
	c.queueCall("TransactionEvent", true, `{"eventType":%q,"timestamp":%q,"triggerReason":%q,"seqNo":%d,"evse":{"id":%d},`+
		`"idToken":{"idToken":%q,"type":"ISO14443"},"transactionInfo":{"transactionId":%s,"chargingState":%q%s},"meterValue":[%s]}`,
		eventType, timestamp, reason, o.eventCount, index+1, tagged.getIDTag(), o.transactionID, state, stoppedReason, values)
}

func (c *Charger) formatSamples(index int) string {
	o := &c.connectors[index]
	value := c.choose(`{"value":"%.0f"`, `{"value":%.0f`)
	samples := fmt.Sprintf(value+"}", float64(o.startWh+o.vehicle.SessionEnergyWh))
	amps := float64(c.getConnectorAmps(index))
	switch {
	case c.Config.MeterPeriod == 0:
	case c.Config.WattsPerAmp != 0:
		samples += fmt.Sprintf(","+value+`,"measurand":"Power.Active.Import"}`, amps*c.Config.WattsPerAmp)
	case c.HasQuirk(NonstandardSamples):
		samples += fmt.Sprintf(`,{"value":" %.1f","measurand":"Current.Import"}`, amps)
	default:
		samples += fmt.Sprintf(","+value+`,"measurand":"Current.Import","phase":"L1"}`, amps)
	}
	if o.vehicle.IDTag != "" && c.Config.WattsPerAmp == 0 && c.Config.OutputWattsPerAmp != 0 && c.Config.MeterPeriod != 0 {
		samples += fmt.Sprintf(","+value+`,"measurand":"Power.Active.Import"}`, amps*c.Config.OutputWattsPerAmp)
	}
	if percent := o.vehicle.StateOfChargePercent; percent > 0 {
		samples += fmt.Sprintf(","+value+`,"measurand":"SoC"}`, float64(percent))
	}
	return samples
}
