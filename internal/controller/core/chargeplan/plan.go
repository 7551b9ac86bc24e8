package chargeplan

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// Interval is the time after which a plan should be replaced, if no event has replaced it before.
	Interval = 5 * time.Minute
	// CeilingLifetime is the age at which a plan stops deferring.
	CeilingLifetime = 3 * Interval
	// Lifetime is the age at which a plan's order gives way to equal sharing.
	Lifetime = 12 * time.Hour
)

// Plan is the immutable result of one Snapshot.
type Plan struct {
	Time unit.StoreTime
	// Vehicles has one entry for each of Snapshot.Sessions, in the same order.
	Vehicles []Vehicle
	// Load is the forecast from Time until the last departure, at most 48 hours.
	Load []LoadInterval
	// IsInfeasible is set if no schedule can meet the expected needs, by more than their uncertainty.
	IsInfeasible bool
	// DeficitWh estimates the energy that the best schedule would miss because vehicles compete. Neither
	// field covers a vehicle that would be short on its own; Vehicle.ShortfallWh does.
	DeficitWh int64
	// Problem says which part of the snapshot was unusable, apart from single sessions. It is empty if none was.
	Problem string

	layout     *layout.Layout
	outageMode outageMode
}

// Vehicle is the plan for one session.
type Vehicle struct {
	SessionID string
	Charger   int
	// Rank orders the plugged sessions, from 1 for the first to be served. It is 0 for any other session.
	Rank int
	// FloorAmps is the vehicle's current under the snapshot's limits. Overlay adapts it to later limits.
	FloorAmps unit.Amps
	// CeilingAmps is unit.Unlimited unless the objective defers charging, or the plan keeps current for expected vehicles.
	CeilingAmps unit.Amps
	// SteadyAmps is the lowest constant limit that meets the need in time. It is 0 if the need is unknown or met.
	SteadyAmps unit.Amps
	// WaitReason is empty unless FloorAmps is 0.
	WaitReason WaitReason
	// Start is when the vehicle is forecast to draw current, and Finish when it has its need. Either is 0 for never.
	Start, Finish unit.StoreTime
	// ExpectedWh is the session's delivered energy at departure, and ShortfallWh what is then
	// missing. Both are 0 if the need or the departure is unknown.
	ExpectedWh, ShortfallWh int64
	// PossibleShortfallWh is what is missing if unknown needs are as high as they can be, no need is below its declaration, and nothing is delivered after the forecast's 48 hours.
	PossibleShortfallWh int64
	// ShortfallReason is empty unless ShortfallWh is positive.
	ShortfallReason ShortfallReason
	// LimitingCircuit is the id of the circuit that makes the vehicle wait now, or else the last that holds back one that is short.
	LimitingCircuit string
	// IsShed is set for a vehicle that is served last, so that more of the others are fully charged.
	IsShed bool
	// Problem says which of the session's data is missing or implausible. Such a vehicle is never deferred or shed.
	Problem string

	// usableAmps is the most that the vehicle would draw, and protectedAmps what the plan may not take from it.
	usableAmps, protectedAmps unit.Amps
	// firstTurnAmps is Directive.SteadyAmps. taperAmps is 0, or the steady current for a high need of a vehicle in its taper.
	firstTurnAmps, taperAmps unit.Amps
	sharesEqually            bool
	accepted                 acceptedRate
	// wattsPerAmp is that of a Session, and outlasts the measurement that has shown it.
	wattsPerAmp int64
}

// WaitReason says why a vehicle gets no current.
type WaitReason string

// These are all reasons to wait.
const (
	WaitNotPlugged WaitReason = "not_plugged"
	// WaitUncontrolled means that the limit is 0 and cannot be changed.
	WaitUncontrolled WaitReason = "uncontrolled"
	// WaitCap means that the caps leave less than the vehicle's minimum, even if no other vehicle charges.
	WaitCap WaitReason = "cap"
	// WaitOrder means that vehicles with a higher priority or urgency use the capacity.
	WaitOrder WaitReason = "order"
	WaitShed  WaitReason = "shed"
	WaitPrice WaitReason = "price"
	WaitPeak  WaitReason = "peak"
	// WaitStandby lowers a limit, but never to 0 A. The current is kept for vehicles that may arrive during an outage.
	WaitStandby WaitReason = "standby"
)

// ShortfallReason says why a vehicle will miss energy.
type ShortfallReason string

// These are all reasons for a shortfall.
const (
	// ShortfallTime means that the stay is too short for the need at the vehicle's maximum current.
	ShortfallTime ShortfallReason = "time"
	// ShortfallCap means that the caps leave too little, even if no other vehicle charges.
	ShortfallCap ShortfallReason = "cap"
	// ShortfallUncontrolled means that the limit is too low and cannot be changed.
	ShortfallUncontrolled ShortfallReason = "uncontrolled"
	// ShortfallCapacity means that the vehicles together need more than a circuit carries.
	ShortfallCapacity ShortfallReason = "capacity"
)

// LoadInterval is the forecast mean power at the depot's root circuit.
type LoadInterval struct {
	Start, End unit.StoreTime
	// CapacityWatts is the most that the chargers can draw under all limits. BaseLoadWatts is the present value.
	ChargerWatts, CapacityWatts, BaseLoadWatts int64
}
