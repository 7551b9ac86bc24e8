package workload

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// The workloads.
const (
	Peak     = "peak"
	Flip     = "flip"
	Storm    = "storm"
	Hub      = "hub"
	Failover = "failover"
	Outage   = "outage"
	Schedule = "schedule"
	Curtail  = "curtail"
	// Abuse has the events of Peak. Package bench/abuse sends its other requests.
	Abuse = "abuse"
	// Overload adds a flood of operator caps to Peak, and kills a controller. Restart kills all stores.
	Overload = "overload"
	Restart  = "restart"
	// Starve leaves one server of each role in turn a tenth of a core.
	Starve = "starve"
)

// Names lists the workloads.
var Names = []string{Peak, Flip, Storm, Hub, Failover, Outage, Schedule, Curtail, Abuse, Overload, Restart, Starve}

const (
	maxScale            = 100
	maxChangesPerSecond = 1e6
)

// Config selects a workload. Equal values generate equal fleets and events.
type Config struct {
	Name string
	Seed uint64
	// Scale multiplies the depot count and the fleet-wide rates.
	Scale float64
	// ChangesPerSecond, if not 0, replaces the scaled rate of rule changes. In
	// Flip and Schedule it is the rate of safety cuts.
	ChangesPerSecond float64
	// WarmUp is the length of the load that precedes the measured Duration.
	WarmUp   time.Duration
	Duration time.Duration
	// ShortLivedRules saves each charger cap under a new id and deletes it a
	// few seconds later, which exposes leaks in a long run.
	ShortLivedRules bool
	// IdleDepotCount appends depots that get no timed event, so that any change
	// of their limits is the system's own. It does not apply to Flip and Schedule.
	IdleDepotCount int
	// HasMeters gives each other depot's transformer a base load and a meter.
	HasMeters bool
	// OfflinePercent, unless it is 0, is the offline_percent of those depots.
	OfflinePercent int32
	// HasSites gives those depots a site node, and an offline_percent of 100 by default.
	HasSites bool
	// HasDepartures gives each charger of those depots a departure, and changes one in 600 in each second.
	HasDepartures bool
}

// Header describes a workload. It is the first line of a trace's event file.
type Header struct {
	FormatVersion  int    `json:"format_version"`
	Name           string `json:"workload"`
	Seed           uint64 `json:"seed"`
	DurationMicros int64  `json:"duration_us"`
	WarmUpMicros   int64  `json:"warm_up_us,omitempty"`
	HottestDepot   string `json:"hottest_depot,omitempty"`
	// UncontrolledDepot, unless it is empty, has only uncontrolled chargers, whose limits need not reach their targets.
	UncontrolledDepot string `json:"uncontrolled_depot,omitempty"`
	HubDepot          string `json:"hub_depot,omitempty"`
	// ScheduleMicros, if not 0, is the offset of the instant that the events' daily
	// windows call ScheduleStart. The generator shifts the windows to the real time.
	ScheduleMicros int64 `json:"schedule_at_us,omitempty"`
}

// HasFaults reports whether the workload is one that injects faults.
func (h Header) HasFaults() bool {
	return h.Name == Storm || h.Name == Failover || h.Name == Outage || h.Name == Overload || h.Name == Restart || h.Name == Starve
}

// GetDuration returns the length of the measured interval.
func (h Header) GetDuration() time.Duration {
	return time.Duration(h.DurationMicros) * time.Microsecond
}

// GetWarmUp returns the length of the load before the measured interval.
func (h Header) GetWarmUp() time.Duration {
	return time.Duration(h.WarmUpMicros) * time.Microsecond
}

// Workload is a fleet and what happens to it.
type Workload struct {
	Header
	Fleet *topology.Fleet
	// Setup puts chargers and rules in their initial state. Its offsets are 0.
	Setup []Event
	// Events yields the timed events in order, in memory that does not grow
	// with the duration. Every iteration starts from the first event.
	Events iter.Seq2[Event, error]
}

// EstimateEventRate returns the number of events in the workload's first second.
func (w *Workload) EstimateEventRate() int {
	eventCount := 0
	for event, err := range w.Events {
		if err != nil || event.GetOffset() >= time.Second-w.GetWarmUp() {
			break
		}
		eventCount++
	}
	return eventCount
}

// CountChargers returns the number of chargers in the fleet.
func (w *Workload) CountChargers() int {
	return w.Fleet.CountChargers()
}

// Generate returns the workload that config selects.
func Generate(config Config) (*Workload, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	fleet := generateFleet(config)
	model := newFleetModel(config, fleet)
	workload := &Workload{
		Header: Header{
			FormatVersion:  formatVersion,
			Name:           config.Name,
			Seed:           config.Seed,
			DurationMicros: config.Duration.Microseconds(),
			WarmUpMicros:   config.WarmUp.Microseconds(),
			HottestDepot:   fleet.Depots[0].ID,
		},
		Fleet: fleet,
		Setup: model.listInitialStates(config.newRandom(energyStream)),
		Events: func(yield func(Event, error) bool) {
			model := newFleetModel(config, fleet)
			sources := newSources(config, model)
			if config.HasDepartures {
				sources = append(sources, newDepartureSource(config, model))
			}
			mergeSources(sources, config.Duration, yield)
		},
	}
	if config.HasDepartures {
		workload.Setup = append(workload.Setup, listInitialDepartures(config, model)...)
	}
	if model.hub != nil {
		workload.HubDepot = model.hub.ID
	}
	if config.Name == Flip {
		workload.Setup = append(workload.Setup, listFlipSetup(fleet)...)
	}
	if config.Name == Schedule {
		workload.ScheduleMicros = (config.Duration / 2).Microseconds()
	}
	return workload, nil
}

func (c Config) validate() error {
	switch {
	case !slices.Contains(Names, c.Name):
		return fmt.Errorf("workload %q is not one of %v", c.Name, Names)
	case !(c.Scale > 0 && c.Scale <= maxScale):
		return fmt.Errorf("scale %v must be above 0 and at most %d", c.Scale, maxScale)
	case !(c.ChangesPerSecond >= 0 && c.ChangesPerSecond <= maxChangesPerSecond):
		return fmt.Errorf("rate %v must be between 0 and %d changes/s", c.ChangesPerSecond, int(maxChangesPerSecond))
	case c.Duration <= 0:
		return fmt.Errorf("duration %v must be above 0", c.Duration)
	case c.IdleDepotCount < 0 || c.IdleDepotCount > 0 && c.isFleetFullyPlugged():
		return fmt.Errorf("idle depot count %d is not valid for workload %q", c.IdleDepotCount, c.Name)
	case c.OfflinePercent < 0 || c.OfflinePercent > 100:
		return fmt.Errorf("offline percent %d must be from 0 to 100", c.OfflinePercent)
	case c.WarmUp < 0:
		return fmt.Errorf("warm-up %v must not be negative", c.WarmUp)
	}
	return nil
}

func (c Config) isFleetFullyPlugged() bool {
	return c.Name == Flip || c.Name == Schedule
}

func (c Config) getChangeRate(rateAtScaleOne float64) float64 {
	if c.ChangesPerSecond > 0 {
		return c.ChangesPerSecond
	}
	return rateAtScaleOne * c.Scale
}

// Each concern has its own random stream, so that a different rate of rule
// changes leaves the fleet and the plug events as they are.
const (
	fleetStream = iota
	occupancyStream
	energyStream
	ruleStream
	plugStream
	hubStream
	floodStream
	initialDepartureStream
	departureStream
)

func (c Config) newRandom(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(c.Seed, stream))
}

func newSources(config Config, model *fleetModel) []source {
	if config.Name == Flip {
		return []source{newFlipSource(model.fleet), newCutSource(config, model)}
	}
	if config.Name == Schedule {
		return []source{newDailyRuleSource(config, model), newCutSource(config, model)}
	}
	sources := []source{newRuleSource(config, model), newPlugSource(config, model)}
	switch config.Name {
	case Hub:
		sources = append(sources, newHubSource(config, model))
	case Storm:
		sources = append(sources, newStormSource(config))
	case Failover:
		sources = append(sources, newFailoverSource())
	case Overload:
		sources = append(sources, newFloodSource(config, model.fleet), &faultSource{faults: []Fault{FaultKillController}, nextOffset: config.Duration / 2})
	case Restart:
		sources = append(sources, &faultSource{faults: []Fault{FaultRestartStores}, nextOffset: config.Duration / 3})
	case Curtail:
		sources = append(sources, &curtailmentSource{model: model})
	case Outage:
		sources = append(sources, &outageSource{faults: outageFaults, nextOffset: firstOutageOffset})
	case Starve:
		sources = append(sources, &outageSource{faults: starvationFaults, nextOffset: firstOutageOffset})
	}
	return sources
}
