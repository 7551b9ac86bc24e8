// Package report describes a depot, and decides nothing. Status, explanations and previews read a Snapshot, and
// so run outside the depot's lock. History reads the live Depot, because it must see every change.
// Both measure caps through View.
package report

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/connectors"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/roster"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/controller/core/vehicle"
)

// Snapshot is a copy of what queries need, so that they run without the reconciler.
// Taking one costs time in proportion to the depot's chargers, whatever its rules.
// Its methods may run concurrently, except that calls of Preview and PreviewDemand must not overlap.
type Snapshot struct {
	View
	Summary       *wire.DepotSummary
	TimeZone      string
	IsUnconfirmed bool
	TakenAt       unit.Instant
	// PlanningItems has the registered vehicles. It may be nil.
	PlanningItems *planning.Depot
	// Plan and Order are nil without a charging plan.
	Plan  *roster.Result
	Order *allocation.Order

	Chargers       []Charger
	Demands        []allocator.Demand
	IsFast         []bool
	Loads          []allocation.Load
	DemandModel    allocation.DemandModel
	BudgetIDs      []string
	FrozenCounters []int32
	// OfflineKeptAmps is the keptAmps of ReportOffline.
	OfflineKeptAmps []unit.Amps
	// ExceededTotalIDs has the totals whose status in the store lacks an excess of this depot.
	ExceededTotalIDs []string
	// HasUnreportedLoad is set if a charger may draw more than any budget report has counted.
	HasUnreportedLoad bool

	Scheduled    schedule.Rules
	Calendar     schedule.Calendar
	StoreTime    unit.StoreTime
	IsClockKnown bool
	Horizons     []*schedule.Horizon
}

// Charger is the state of one charger in a Snapshot.
type Charger struct {
	// Demand is the vehicle's own. Snapshot.Demands has what DemandLimit leaves of it.
	Demand       allocator.Demand
	DemandLimit  vehicle.DemandLimit
	MeasuredAmps *int32
	Connectors   connectors.Reports
	// VehicleKey is as in a roster.Tracker.
	VehicleKey uint64
	// WorstCaseAmps is the target after the readings, and ExcessAmps how much the charger may draw above its target.
	TargetAmps, WorstCaseAmps, ExcessAmps unit.Amps
	// SteppedTargetAmps is the target less the steps that the charger takes early.
	SteppedTargetAmps unit.Amps
	// KeptAmps is the limit that the charger has as far as the owner knows.
	KeptAmps unit.Amps
	// LimitAmps and FallbackAmps are in force.
	LimitAmps, FallbackAmps unit.Amps
	RuleVersion             unit.Revision
	HoldRemaining           time.Duration
	Description             delivery.Description
	BlockerReason           string

	IsBound, IsPlanned bool
	// IsUnderEarlyLimit is set while a cap or a reading that Policy lacks lowers a limit above the charger (S21).
	IsUnderEarlyLimit bool
	// IsLimitUpperBound is set until the charger has shown this owner a limit.
	IsLimitUpperBound bool

	IsConnected, IsResponsive, IsRefusing, IsFenced, IsSlow, LacksSteps, KeepsLimit, IsWaitingForStore bool
}

// HasFailed reports whether the snapshot follows a failed assertion. It then has only a summary, and allows no preview.
func (s *Snapshot) HasFailed() bool {
	return s.Summary.AssertionFailure != ""
}
