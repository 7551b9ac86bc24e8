package ocppcharger

import (
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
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
	// startWh is the meter's register at the start of the transaction.
	startWh          int64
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
		o.hasLeft = o.reported.isPlugged()
	}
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
	o := &c.connectors[index]
	timestamp := ocpp.FormatTime(c.clock.read(now))
	if o.hasLeft {
		// The status goes first, because it frees the vehicle's current.
		c.reportStatus(index, timestamp)
		c.reportEnd(index, timestamp)
		o.startWh, o.reported, o.hasLeft = o.startWh+o.reported.SessionEnergyWh, Vehicle{}, false
	}
	isSampleDue := !o.sampleAt.IsZero() && !now.Before(o.sampleAt)
	hasChanged := !o.reported.isPlugged() || o.vehicle.IsFull != o.reported.IsFull || o.vehicle.SessionEnergyWh != o.reported.SessionEnergyWh
	if !o.vehicle.isPlugged() {
		o.sampleAt = time.Time{}
	} else if isSampleDue || hasChanged {
		c.reportTransaction(index, timestamp)
		if o.reported, o.sampleAt = o.vehicle, (time.Time{}); c.Config.MeterPeriod > 0 {
			o.sampleAt = now.Add(c.Config.MeterPeriod)
		}
	}
	c.reportStatus(index, timestamp)
}

func (c *Charger) reportStatus(index int, timestamp string) {
	o := &c.connectors[index]
	status := "Available"
	if o.vehicle.isPlugged() {
		status = c.choose(o.vehicle.getChargingState(), "Occupied")
	}
	if status != o.reportedStatus {
		o.reportedStatus = status
		c.queueCall("StatusNotification", false, c.choose(`{"connectorId":%d,"errorCode":"NoError","status":%q,"timestamp":%q}`,
			`{"evseId":%d,"connectorId":1,"connectorStatus":%q,"timestamp":%q}`), index+1, status, timestamp)
	}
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
	}
	switch {
	case c.Config.Version == ocpp.Version16 && isNew:
		c.queueCall("StartTransaction", true, `{"connectorId":%d,"idTag":"sim","meterStart":%d,"timestamp":%q}`, index+1, o.startWh, timestamp)
		fallthrough
	case c.Config.Version == ocpp.Version16:
		c.queueCall("MeterValues", true, `{"connectorId":%d,"meterValue":[%s]}`, index+1, values)
	case isNew:
		start := fmt.Sprintf(`{"timestamp":%q,"sampledValue":[{"value":%d,"context":"Transaction.Begin"}]},`, timestamp, o.startWh)
		c.queueEvent(index, timestamp, "Started", "CablePluggedIn", o.vehicle.getChargingState(), start+values)
	default:
		c.queueEvent(index, timestamp, "Updated", "MeterValuePeriodic", o.vehicle.getChargingState(), values)
	}
}

func (c *Charger) reportEnd(index int, timestamp string) {
	o := &c.connectors[index]
	registerWh := o.startWh + o.reported.SessionEnergyWh
	if c.Config.Version == ocpp.Version16 {
		c.queueCall("StopTransaction", true, `{"transactionId":%d,"meterStop":%d,"timestamp":%q}`, o.transactionCount, registerWh, timestamp)
		return
	}
	values := fmt.Sprintf(`{"timestamp":%q,"sampledValue":[{"value":%d,"context":"Transaction.End"}]}`, timestamp, registerWh)
	c.queueEvent(index, timestamp, "Ended", "EVDeparted", "Idle", values)
}

func (c *Charger) queueEvent(index int, timestamp, eventType, reason, state, values string) {
	o := &c.connectors[index]
	o.eventCount++
	c.queueCall("TransactionEvent", true, `{"eventType":%q,"timestamp":%q,"triggerReason":%q,"seqNo":%d,"evse":{"id":%d},`+
		`"transactionInfo":{"transactionId":"%[5]d-%d","chargingState":%q},"meterValue":[%s]}`,
		eventType, timestamp, reason, o.eventCount, index+1, o.transactionCount, state, values)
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
	default:
		samples += fmt.Sprintf(","+value+`,"measurand":"Current.Import","phase":"L1"}`, amps)
	}
	return samples
}
