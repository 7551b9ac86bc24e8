package chargeplan

import (
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Objective is what a plan minimizes once every vehicle can be charged.
type Objective string

// The objectives.
const (
	ObjectiveNone Objective = ""
	ObjectiveCost Objective = "cost"
	ObjectivePeak Objective = "peak"
)

// DefersCharging reports whether a plan may pause a vehicle beside unused current.
func (o Objective) DefersCharging() bool {
	return o == ObjectiveCost || o == ObjectivePeak
}

// GetCeilingReason says why a vehicle has a ceiling in a plan with this objective.
func (o Objective) GetCeilingReason() WaitReason {
	switch o {
	case ObjectiveCost:
		return WaitPrice
	case ObjectivePeak:
		return WaitPeak
	default:
		return WaitStandby
	}
}

// Snapshot is the input of one plan. The planner modifies nothing that it refers to.
type Snapshot struct {
	Now    unit.StoreTime
	Layout *layout.Layout
	// Limits are in force at Now, without any plan. They carry the ratings, caps and the
	// depot's budget of a total, less the base load, and the operator's priorities and floors.
	Limits *policy.Limits
	// LimitChanges lists the known later limits in ascending order of time.
	LimitChanges []LimitChange
	// BaseLoad is the present load other than chargers. Nil means none.
	BaseLoad layout.Counters
	// MeasuredBaseLoadWatts is nil unless a meter on the root has a power that differs from BaseLoad, which may include a margin.
	MeasuredBaseLoadWatts *int64
	// HeldAmps is nil, or has for each charger whose limit cannot be changed the current that stays reserved for it.
	HeldAmps []unit.Amps
	// Sessions has the vehicles that demand current, and those that are expected.
	Sessions []Session
	// Completions has the sessions that recently reached their target. They calibrate the declared needs.
	Completions []Completion
	Objective   Objective
	// Prices is in ascending order of time. ObjectiveCost defers nothing to a time without a price.
	Prices []Price
	// PeakWatts is the highest 15-minute mean of the billing period so far, base load included.
	// ObjectivePeak gains nothing by staying below it.
	PeakWatts int64
	// Previous is the depot's latest plan, or nil. It provides hysteresis.
	Previous *Plan
}

// LimitChange has the limits from Start until the next change.
type LimitChange struct {
	Start  unit.StoreTime
	Limits *policy.Limits
}

// Price applies from Start until End. Only the ratios of prices matter, so any unit will do.
type Price struct {
	Start, End unit.StoreTime
	Amount     int64
}

// Completion compares a finished session's declared need with the energy that it took.
type Completion struct {
	DeclaredWh, DeliveredWh int64
}

// Session is one stay of a vehicle at a charger. A zero value means unknown, except for Charger.
type Session struct {
	// ID is unique in the snapshot, and the same in successive snapshots.
	ID string
	// Charger is an index in Layout.Chargers. At most one plugged session may use it.
	Charger int
	// IsExpected is set for a vehicle that is not plugged in yet, and is due at Arrival.
	IsExpected         bool
	Arrival, Departure unit.StoreTime

	// NeededWh is the declared energy of the whole session, at the charger's input.
	NeededWh    int64
	DeliveredWh int64
	// BatteryWh and TargetPercent determine the taper. With ChargePercent, which is the reported state of
	// charge, they also give the need, which replaces NeededWh once it is more precise. A vehicle at its target is served last.
	BatteryWh                    int64
	TargetPercent, ChargePercent int

	// IsSatisfied is set for a vehicle that has had enough by any other measure. It is served last too.
	IsSatisfied bool
	// HasStopped is set for a vehicle that draws nothing although it may.
	HasStopped bool
	// IsInflexible keeps the session from being deferred or shed.
	IsInflexible bool
	// MustNotWait keeps it from being deferred only.
	MustNotWait bool

	// WattsPerAmp is the measured power for each ampere of the limit. It is below GetWattsPerAmp for a vehicle that leaves phases unused.
	WattsPerAmp int64
	// ShareCount is the number of equal parts of the charger's limit, of which the vehicle gets one.
	ShareCount int64
	// ProvenWatts is a power that the vehicle is certain to accept. It is deferred only while that would suffice. 0 means its maximum.
	ProvenWatts int64
	// MinAmps and MaxAmps are the vehicle's. If unknown, the charger's apply.
	MinAmps, MaxAmps unit.Amps
	// LimitAmps is the limit in force.
	LimitAmps unit.Amps
	// MeasuredMilliamps is the draw on the most loaded phase, measured under LimitAmps.
	MeasuredMilliamps int64
	// CannotResume is set if the charger may not start again after a limit of 0.
	CannotResume bool
	// IsUncontrolled is set if the limit cannot be changed, as for an unreachable charger.
	IsUncontrolled bool
	// ExpiringAmps is the part of an uncontrolled LimitAmps that ends with the charger's lease.
	ExpiringAmps unit.Amps
}
