package night

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// tickDuration is the period of the meter, and the resolution of all timers.
	tickDuration = 4 * time.Second
	// sampleDelay is the time in each minute at which the limits are read. They count for the whole minute.
	sampleDelay = 3 * tickDuration
	// leadDuration lets the chargers connect before the first minute.
	leadDuration = time.Minute
)

// ReconcilerController runs a night as a depot does: through the store's state machine, the reconciler, leases and the reference
// chargers. The roster is saved as departures, curtailments as utility rules, and the base load as readings.
// Each charger speaks the native protocol, and reports its draw once a minute.
type ReconcilerController struct {
	Objective chargeplan.Objective
	// OmitsDepartures leaves the depot to equal sharing.
	OmitsDepartures bool
	// OutageMinute is 0, or the minute from which the depot is cut off.
	OutageMinute int

	setup   *Setup
	depot   *wire.Depot
	cluster *cluster
	states  []SessionState
	// startClocks has the charger's clock at each session's arrival.
	startClocks      []int64
	wattsPerAmp      map[string]float64
	curtailmentCount int
	baseLoadAmps     int32
	peak             peakMeter
}

// Start implements Controller.
func (c *ReconcilerController) Start(setup *Setup) (err error) {
	for _, config := range setup.Depot.Chargers {
		if config.Protocol == topology.ProtocolOCPP {
			return fmt.Errorf("charger %q uses OCPP, but a night simulates native chargers only", config.ID)
		}
	}
	c.setup, c.depot, c.wattsPerAmp = setup, wire.EncodeDepot(setup.Depot), map[string]float64{}
	c.states, c.startClocks = make([]SessionState, len(setup.Roster)), make([]int64, len(setup.Roster))
	c.curtailmentCount, c.baseLoadAmps, c.peak = 0, 0, peakMeter{}
	if c.cluster, err = newCluster(setup.StartTime.Add(-leadDuration), c.depot); err != nil {
		return err
	}
	for _, config := range c.depot.Chargers {
		c.wattsPerAmp[config.Id] = float64(c.depot.ResolveVoltage()) * float64(bits.OnesCount32(config.PhaseMask))
	}
	if !c.OmitsDepartures {
		c.sendItems()
	}
	return c.runUntil(leadDuration)
}

func (c *ReconcilerController) getMicros(minute int) int64 {
	return c.setup.StartTime.Add(time.Duration(minute) * time.Minute).UnixMicro()
}

func (c *ReconcilerController) sendItems() {
	tariff, minutes := &wire.Tariff{DepotId: c.depot.Id, Currency: "EUR"}, c.setup.Prices.IntervalMinutes
	for index, price := range c.setup.Prices.EURPerMWh {
		tariff.Prices = append(tariff.Prices, &wire.DatedPrice{
			StartUnixMicros: c.getMicros(index * minutes), EndUnixMicros: c.getMicros((index + 1) * minutes), MicrosPerKwh: int64(math.Round(1000 * price)),
		})
	}
	items := []*wire.PlanningItem{{Tariff: tariff}, {Settings: &wire.PlanSettings{DepotId: c.depot.Id, Objective: string(c.Objective)}}}
	for index, entry := range c.setup.Roster {
		items = append(items, &wire.PlanningItem{Departure: &wire.Departure{
			Id: fmt.Sprintf("session-%d", index), DepotId: c.depot.Id, ChargerId: entry.Charger,
			ArrivalUnixMicros: c.getMicros(entry.Declared.ArrivalMinute), DepartureUnixMicros: c.getMicros(entry.Declared.DepartureMinute),
			EnergyWh: int64(entry.Declared.EnergyWh), TargetPercent: int32(entry.TargetPercent), BatteryWh: int64(entry.BatteryWh), MaxAmps: int32(entry.DemandMaxAmps),
		}})
	}
	// The store would refuse some rosters that the format allows, such as one with a declared energy of 0.
	c.cluster.owner.HandleUpdate(c.cluster.now, &wire.DepotUpdate{Planning: &wire.PlanningUpdate{ReplacesItems: true, PutItems: items}}, c.cluster.wide)
}

// runUntil runs the ticks before the time end of the cluster's clock.
func (c *ReconcilerController) runUntil(end time.Duration) error {
	for time.Duration(c.cluster.now) < end {
		next := unit.Instant((time.Duration(c.cluster.now) + tickDuration).Truncate(tickDuration))
		if err := c.saveReading(); err != nil {
			return err
		}
		if err := c.cluster.exchangeMessages(); err != nil {
			return err
		}
		c.cluster.now = max(c.cluster.now, next)
	}
	return nil
}

func (c *ReconcilerController) saveReading() error {
	root := c.depot.Circuits[slices.IndexFunc(c.depot.Circuits, func(circuit *wire.Circuit) bool { return circuit.Parent == "" })]
	reading := &wire.Reading{DepotId: c.depot.Id, CircuitId: root.Id, Amps: slices.Repeat([]int32{c.baseLoadAmps}, topology.PhaseCount)}
	return c.cluster.saveWrite(&wire.Write{Change: &wire.Write_Reading{Reading: reading}})
}

// SetLimits implements Controller.
func (c *ReconcilerController) SetLimits(observation *Observation, limitAmps []int) error {
	minuteStart := leadDuration + time.Duration(observation.Minute)*time.Minute
	if err := c.runUntil(minuteStart); err != nil {
		return err
	}
	if c.OutageMinute > 0 && observation.Minute == c.OutageMinute {
		c.cluster.cutUplink()
	}
	c.baseLoadAmps = int32(observation.BaseLoadAmps)
	c.cluster.owner.SetPeakWatts(c.peak.recordMinute(observation, c.depot.ResolveVoltage()))
	// A vehicle leaves its charger before the next one arrives.
	for _, isLeaving := range [...]bool{true, false} {
		for index, status := range observation.Sessions {
			if (status.State == Departed) == isLeaving && (status.State == Demanding || status.State != c.states[index]) {
				c.reportSession(index, status, limitAmps[index])
			}
		}
	}
	if err := c.saveCurtailments(observation); err != nil {
		return err
	}
	if err := c.runUntil(minuteStart + sampleDelay); err != nil {
		return err
	}
	for index, status := range observation.Sessions {
		if status.State == Demanding {
			limitAmps[index] = int(c.cluster.byID[c.setup.Roster[index].Charger].GetLimit().ActiveAmps)
		}
	}
	return nil
}

func (c *ReconcilerController) saveCurtailments(observation *Observation) error {
	for ; c.curtailmentCount < len(observation.Curtailments); c.curtailmentCount++ {
		curtailment, id := observation.Curtailments[c.curtailmentCount], fmt.Sprintf("curtailment-%d", c.curtailmentCount)
		if curtailment.EndMinute <= observation.Minute {
			continue
		}
		rule := &wire.Rule{
			Id: id, Tier: string(rules.TierUtility), Scope: &wire.Scope{Depot: c.depot.Id, Circuit: curtailment.Circuit}, MaxAmps: new(int32(curtailment.MaxAmps)),
			StartUnixMicros: new(c.getMicros(curtailment.StartMinute)), EndUnixMicros: new(c.getMicros(curtailment.EndMinute)),
		}
		if err := c.cluster.saveWrite(&wire.Write{Change: &wire.Write_Rules{Rules: &wire.RuleBatch{Operations: []*wire.RuleOperation{{Id: id, Rule: rule}}}}}); err != nil {
			return err
		}
	}
	return nil
}

// reportSession has the charger send a Status. limitAmps is the limit under which the vehicle has drawn status.DrawAmps.
func (c *ReconcilerController) reportSession(index int, status SessionStatus, limitAmps int) {
	entry, clock := &c.setup.Roster[index], c.cluster.readChargerClock()
	d, wasDemanding := c.cluster.byID[entry.Charger], c.states[index] == Demanding
	if c.states[index] == Expected {
		c.startClocks[index] = clock
	}
	c.states[index] = status.State
	session := &chargerpb.Session{Id: uint64(index + 1), StartedAt: c.startClocks[index], EnergyWh: int64(status.DeliveredWh), SampledAt: clock}
	connector, demand := &chargerpb.Connector{Id: 1, Session: session}, charger.Demand{SessionEnergyWh: session.EnergyWh}
	switch status.State {
	case Demanding:
		connector.State, demand.MaxAmps = chargerpb.ConnectorState_CONNECTOR_STATE_CHARGING, int32(entry.DemandMaxAmps)
		if wasDemanding && int(d.GetLimit().ActiveAmps) == limitAmps {
			d.measuredAmps, connector.PowerWatts = new(int32(math.Round(status.DrawAmps))), new(int32(status.DrawAmps*c.wattsPerAmp[entry.Charger]))
		}
	case Charged:
		connector.State = chargerpb.ConnectorState_CONNECTOR_STATE_SUSPENDED_BY_VEHICLE
	default:
		session.EndedAt, demand = clock, charger.Demand{}
		connector.State, connector.Session, connector.EndedSessions = chargerpb.ConnectorState_CONNECTOR_STATE_AVAILABLE, nil, []*chargerpb.Session{session}
	}
	d.SetConnectors(connector)
	actions := d.HandleDemand(clock, demand)
	if actions.Status == nil {
		actions = d.RequestStatus(clock)
	}
	c.cluster.performActions(d, actions)
}

// GetReadiness returns the depot's present forecast.
func (c *ReconcilerController) GetReadiness() *wire.DepotReadiness {
	return c.cluster.owner.GetReadiness()
}

// ListPlanDurations returns the wall time of each plan so far.
func (c *ReconcilerController) ListPlanDurations() []time.Duration {
	return c.cluster.planDurations
}

// peakMeter follows the highest mean power of a quarter of an hour.
type peakMeter struct {
	// intervalStartWh is the meter's reading at the start of the present interval.
	baseLoadWh, intervalStartWh float64
	peakWatts                   int64
}

// recordMinute returns the peak before the minute.
func (m *peakMeter) recordMinute(observation *Observation, voltage int32) (peakWatts int64) {
	if observation.Minute%peakIntervalMinutes == 0 {
		meterWh := m.baseLoadWh
		for _, status := range observation.Sessions {
			meterWh += status.DeliveredWh
		}
		m.peakWatts, m.intervalStartWh = max(m.peakWatts, int64((meterWh-m.intervalStartWh)*60/peakIntervalMinutes)), meterWh
	}
	m.baseLoadWh += float64(observation.BaseLoadAmps*topology.PhaseCount*int(voltage)) / 60
	return m.peakWatts
}
