package sim

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// ChargerPatch changes the fields that are not nil. The control API enforces the
// ranges in the tags.
type ChargerPatch struct {
	DemandMaxAmps   *int32   `json:"demand_max_amps,omitempty" minimum:"0" maximum:"100000"`
	DemandMinAmps   *int32   `json:"demand_min_amps,omitempty" minimum:"0" maximum:"100000"`
	SessionEnergyWh *int64   `json:"session_energy_wh,omitempty" minimum:"0" maximum:"1000000000"`
	DelayMs         *float64 `json:"delay_ms,omitempty" minimum:"0" maximum:"3600000"`
	JitterMs        *float64 `json:"jitter_ms,omitempty" minimum:"0" maximum:"3600000"`
	UplinkLoss      *float64 `json:"uplink_loss,omitempty" minimum:"0" maximum:"1"`
	DownlinkLoss    *float64 `json:"downlink_loss,omitempty" minimum:"0" maximum:"1"`
	Duplicate       *float64 `json:"duplicate,omitempty" minimum:"0" maximum:"1"`
	ApplyDelayMs    *float64 `json:"apply_delay_ms,omitempty" minimum:"0" maximum:"3600000"`
	ClockDriftPPM   *int32   `json:"clock_drift_ppm,omitempty" minimum:"-100000" maximum:"100000"`
	// MeasuredAmps makes a native charger report this reading, whatever its limit.
	MeasuredAmps *int32 `json:"measured_amps,omitempty" minimum:"0" maximum:"100000"`

	// A patch with one of the first two plugs in another vehicle, which the next three describe. It needs a demand.
	VehicleID            *string  `json:"vehicle_id,omitempty" pattern:"^[!-~]{1,20}$"`
	BatteryWh            *int64   `json:"battery_wh,omitempty" minimum:"1" maximum:"1000000000"`
	StateOfChargePercent *float64 `json:"state_of_charge_percent,omitempty" minimum:"0" maximum:"100"`
	EnergySpeedup        *float64 `json:"energy_speedup,omitempty" exclusiveMinimum:"0" maximum:"100000"`
	DepartureInSeconds   *float64 `json:"departure_in_seconds,omitempty" minimum:"0" maximum:"10000000"`
	// ConnectorFault is the error code of the first connector, or empty to repair it.
	ConnectorFault *string `json:"connector_fault,omitempty" pattern:"^[A-Za-z]{0,30}$"`

	// Only OCPP chargers use these.
	ProfileFault    *ocppcharger.ProfileFault `json:"profile_fault,omitempty" enum:"none,ignore,reject,fail_write,unsupported"`
	ClockStepMs     *float64                  `json:"clock_step_ms,omitempty" minimum:"-86400000" maximum:"86400000"`
	MeterPeriodMs   *float64                  `json:"meter_period_ms,omitempty" minimum:"0" maximum:"3600000"`
	FirmwareVersion *string                   `json:"firmware_version,omitempty" pattern:"^[ -~]{1,50}$"`
}

func (d *device) applyPatch(patch *ChargerPatch) {
	d.update(func(now time.Time) {
		patch.applyToLinks(&d.uplink.impairment, &d.downlink.impairment)
		patchDuration(&d.applyDelay, patch.ApplyDelayMs)
		d.logic.SetApplyDelay(d.applyDelay)
		if patch.MeasuredAmps != nil {
			d.logic.SetMeasurement(*patch.MeasuredAmps)
		}
		if patch.ClockDriftPPM != nil {
			d.clock.setDrift(now, *patch.ClockDriftPPM)
		}
		demand, isChanged := patch.applyToDemand(d.demand)
		if patch.applyToVehicle(now, &d.vehicle, &demand) {
			d.connector.endSession(now)
			d.connector.isEnabled, isChanged = true, true
		}
		if isChanged {
			d.churn = nil
		}
		patchValue(&d.connector.fault, patch.ConnectorFault)
		d.connector.isEnabled = d.connector.isEnabled || patch.ConnectorFault != nil
		d.setDemandLocked(now, demand)
	})
}

func (patch *ChargerPatch) applyToLinks(uplink, downlink *impairment) {
	for _, direction := range [...]*impairment{uplink, downlink} {
		patchDuration(&direction.delay, patch.DelayMs)
		patchDuration(&direction.jitter, patch.JitterMs)
		patchValue(&direction.duplicateProbability, patch.Duplicate)
	}
	patchValue(&uplink.lossProbability, patch.UplinkLoss)
	patchValue(&downlink.lossProbability, patch.DownlinkLoss)
}

func (patch *ChargerPatch) applyToDemand(demand charger.Demand) (result charger.Demand, isPatched bool) {
	patchValue(&demand.MaxAmps, patch.DemandMaxAmps)
	patchValue(&demand.MinAmps, patch.DemandMinAmps)
	patchValue(&demand.SessionEnergyWh, patch.SessionEnergyWh)
	return demand, patch.DemandMaxAmps != nil || patch.DemandMinAmps != nil || patch.SessionEnergyWh != nil
}

func patchValue[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

func patchDuration(field *time.Duration, milliseconds *float64) {
	if milliseconds != nil {
		*field = time.Duration(*milliseconds * float64(time.Millisecond))
	}
}
