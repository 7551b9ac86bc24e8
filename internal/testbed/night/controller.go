package night

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// A vehicle that leaves unusedThresholdAmps of its limit unused demands usageMarginAmps above its draw from then on.
const (
	unusedThresholdAmps = 6
	usageMarginAmps     = 3
)

// CoreController runs the allocator in every minute, without leases or grants. It plans every
// chargeplan.Interval, and after an arrival or a change of a cap.
type CoreController struct {
	// ComputePlan is a method of chargeplan.Planner, or nil for equal sharing. If it returns nil, the previous plan stays.
	ComputePlan func(*chargeplan.Snapshot) *chargeplan.Plan
	Objective   chargeplan.Objective

	setup     *Setup
	layout    *layout.Layout
	ratings   *policy.Limits
	allocator *allocator.Allocator
	overlay   *chargeplan.Overlay
	prices    []chargeplan.Price
	plan      *chargeplan.Plan
	sessions  []sessionRecord
	// curtailmentCount is the number of announcements so far.
	curtailmentCount int
	completions      []chargeplan.Completion
	peak             peakMeter
}

type sessionRecord struct {
	charger    int
	state      SessionState
	demandAmps unit.Amps
}

// Start implements Controller.
func (c *CoreController) Start(setup *Setup) error {
	*c = CoreController{ComputePlan: c.ComputePlan, Objective: c.Objective, setup: setup, layout: layout.New(wire.EncodeDepot(setup.Depot), nil)}
	c.allocator, c.overlay = allocator.New(c.layout), chargeplan.NewOverlay(c.layout)
	c.ratings = policy.New(c.layout, nil).Limits.Clone()
	for index, circuit := range c.layout.Circuits {
		c.layout.SetPhases(c.ratings.Caps, index, circuit.RatingAmps)
	}
	for _, entry := range setup.Roster {
		charger, _ := c.layout.FindCharger(entry.Charger)
		c.sessions = append(c.sessions, sessionRecord{charger: charger, demandAmps: unit.Amps(entry.DemandMaxAmps)})
	}
	for index, price := range setup.Prices.EURPerMWh {
		minutes := setup.Prices.IntervalMinutes
		c.prices = append(c.prices, chargeplan.Price{Start: c.getTime(index * minutes), End: c.getTime((index + 1) * minutes), Amount: int64(math.Round(100 * price))})
	}
	return nil
}

func (c *CoreController) getTime(minute int) unit.StoreTime {
	return unit.StoreTime(c.setup.StartTime.UnixMicro()).Add(time.Duration(minute) * time.Minute)
}

// SetLimits implements Controller.
func (c *CoreController) SetLimits(observation *Observation, limitAmps []int) error {
	c.peak.recordMinute(observation, c.layout.Voltage)
	hasArrival := c.recordSessions(observation, limitAmps)
	demands, hasDemand := make([]allocator.Demand, len(c.layout.Chargers)), false
	for index, record := range c.sessions {
		if record.state == Demanding {
			demands[record.charger], hasDemand = allocator.Demand{MaxAmps: record.demandAmps, EnergyWh: int64(observation.Sessions[index].DeliveredWh)}, true
		}
	}
	if !hasDemand {
		return nil
	}
	minute, limits := observation.Minute, c.getLimits(observation, observation.Minute)
	hasCapChange := len(observation.Curtailments) > c.curtailmentCount || slices.Contains(listChangeMinutes(observation), minute)
	c.curtailmentCount = len(observation.Curtailments)
	if c.ComputePlan != nil && (hasArrival || hasCapChange || minute%int(chargeplan.Interval/time.Minute) == 0) {
		if plan := c.ComputePlan(c.takeSnapshot(observation, limits, limitAmps)); plan != nil {
			c.plan = plan
			c.overlay.SetPlan(plan)
		}
	}
	targets := make([]unit.Amps, len(demands))
	c.allocator.Allocate(c.overlay.Apply(c.getTime(minute), limits, demands, nil), demands, nil, targets)
	for index, record := range c.sessions {
		if record.state == Demanding {
			limitAmps[index] = int(targets[record.charger])
		}
	}
	return nil
}

func (c *CoreController) recordSessions(observation *Observation, limitAmps []int) (hasArrival bool) {
	for index, status := range observation.Sessions {
		record := &c.sessions[index]
		switch {
		case status.State == Demanding && record.state != Demanding:
			hasArrival = true
		case status.State == Demanding && float64(limitAmps[index])-status.DrawAmps >= unusedThresholdAmps:
			record.demandAmps = max(unit.Amps(status.DrawAmps)+usageMarginAmps, c.layout.Chargers[record.charger].MinAmps)
		case status.State != Demanding && record.state == Demanding:
			c.overlay.RemoveSession(record.charger)
			if status.State == Charged {
				c.completions = append(c.completions, chargeplan.Completion{DeclaredWh: int64(c.setup.Roster[index].Declared.EnergyWh), DeliveredWh: int64(status.DeliveredWh)})
			}
		}
		record.state = status.State
	}
	return hasArrival
}

// getLimits returns the limits at minute, under the announced curtailments and the present base load.
func (c *CoreController) getLimits(observation *Observation, minute int) *policy.Limits {
	limits := *c.ratings
	limits.Caps = slices.Clone(limits.Caps)
	for _, curtailment := range observation.Curtailments {
		if circuit, _ := c.layout.FindCircuit(curtailment.Circuit); curtailment.StartMinute <= minute && minute < curtailment.EndMinute {
			c.layout.SetPhases(limits.Caps, circuit, unit.Amps(min(int(c.layout.GetHighestPhase(limits.Caps, circuit)), curtailment.MaxAmps)))
		}
	}
	rootAmps := c.layout.GetHighestPhase(limits.Caps, c.layout.Root)
	c.layout.SetPhases(limits.Caps, c.layout.Root, policy.SubtractBaseLoad(rootAmps, unit.Amps(observation.BaseLoadAmps)))
	return &limits
}

// listChangeMinutes returns the starts and ends of the announced curtailments, in ascending order.
func listChangeMinutes(observation *Observation) (minutes []int) {
	for _, curtailment := range observation.Curtailments {
		minutes = append(minutes, curtailment.StartMinute, curtailment.EndMinute)
	}
	slices.Sort(minutes)
	return slices.Compact(minutes)
}

func (c *CoreController) takeSnapshot(observation *Observation, limits *policy.Limits, limitAmps []int) *chargeplan.Snapshot {
	snapshot := &chargeplan.Snapshot{
		Now: c.getTime(observation.Minute), Layout: c.layout, Limits: limits, BaseLoad: c.layout.NewCounters(),
		Completions: c.completions, Objective: c.Objective, Prices: c.prices, PeakWatts: c.peak.peakWatts, Previous: c.plan,
	}
	c.layout.SetPhases(snapshot.BaseLoad, c.layout.Root, unit.Amps(observation.BaseLoadAmps))
	for _, minute := range listChangeMinutes(observation) {
		if minute > observation.Minute {
			snapshot.LimitChanges = append(snapshot.LimitChanges, chargeplan.LimitChange{Start: c.getTime(minute), Limits: c.getLimits(observation, minute)})
		}
	}
	for index, status := range observation.Sessions {
		if entry := &c.setup.Roster[index]; status.State <= Demanding {
			snapshot.Sessions = append(snapshot.Sessions, chargeplan.Session{
				ID: strconv.Itoa(index), Charger: c.sessions[index].charger, IsExpected: status.State == Expected,
				Arrival: c.getTime(entry.Declared.ArrivalMinute), Departure: c.getTime(entry.Declared.DepartureMinute),
				NeededWh: int64(entry.Declared.EnergyWh), DeliveredWh: int64(status.DeliveredWh),
				BatteryWh: int64(entry.BatteryWh), TargetPercent: entry.TargetPercent, MaxAmps: unit.Amps(entry.DemandMaxAmps),
				LimitAmps: unit.Amps(limitAmps[index]), MeasuredMilliamps: int64(1000 * status.DrawAmps),
			})
		}
	}
	return snapshot
}
