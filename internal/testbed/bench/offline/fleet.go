package offline

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

// ocppLeaseSeconds is the shortest lease beside the default settle time. A longer one would only hide the fallbacks for longer.
const ocppLeaseSeconds = 3 * topology.DefaultOCPPSettleSeconds

// Configuration is what the depots of one row have in common.
type Configuration struct {
	Protocol         topology.Protocol `json:"protocol"`
	OccupancyPercent int               `json:"occupancy_percent"`
	// OfflinePercent is 0 for depots without an offline limit, which have a fallback_amps of 6.
	OfflinePercent int32 `json:"offline_percent"`
}

type depot struct {
	Configuration
	// offlineAmps is the root circuit's offline limit, or its rating.
	offlineAmps int32
	// demands has 0 for an idle charger.
	demands map[string]int32
	// These are for a run with sites: the chargers at which a vehicle has come or gone, the latest
	// that one has left, and the integral of getUsableAmps over the outage until usableUntil.
	config           topology.Depot
	hasChanged       map[string]bool
	vacatedID        string
	usableAmpSeconds float64
	usableUntil      time.Time

	// keptAmps is the lowest current during the outage. readyCount is from its end.
	previousAmps, keptAmps int32
	readyCount             int
	recoveryTime           time.Duration
}

func (r *run) buildFleet(offlinePercents ...int32) (*topology.Fleet, error) {
	template, err := workload.Generate(workload.Config{Name: workload.Peak, Seed: 1, Scale: r.Scale, Duration: time.Second})
	if err != nil {
		return nil, err
	}
	fleet := &topology.Fleet{}
	for _, offlinePercent := range offlinePercents {
		for _, protocol := range []topology.Protocol{topology.ProtocolNative, topology.ProtocolOCPP} {
			for _, occupancyPercent := range []int{85, 30} {
				for _, config := range template.Fleet.Depots {
					fleet.Depots = append(fleet.Depots, r.addDepot(config, Configuration{protocol, occupancyPercent, offlinePercent}))
				}
			}
		}
	}
	return fleet, nil
}

// addDepot returns a copy of config with the configuration, and other ids.
func (r *run) addDepot(config topology.Depot, c Configuration) topology.Depot {
	prefix := fmt.Sprintf("%s-%d-%d.", c.Protocol, c.OccupancyPercent, c.OfflinePercent)
	added := &depot{Configuration: c, offlineAmps: config.Circuits[0].RatingAmps, demands: map[string]int32{}, hasChanged: map[string]bool{}}
	config.ID, config.Chargers = prefix+config.ID, slices.Clone(config.Chargers)
	for index := range config.Chargers {
		charger := &config.Chargers[index]
		if charger.ID, charger.Protocol = prefix+charger.ID, c.Protocol; c.Protocol == topology.ProtocolOCPP {
			charger.OCPP = &topology.OCPPModel{Trust: topology.TrustLeased, LeaseSeconds: ocppLeaseSeconds}
		}
		if c.OfflinePercent > 0 {
			charger.FallbackAmps = 0
		}
		// The factor spreads the vehicles over the circuits.
		if added.demands[charger.ID] = 0; index*37%100 < c.OccupancyPercent {
			added.demands[charger.ID] = charger.MaxAmps
		}
	}
	if c.OfflinePercent > 0 {
		config.OfflinePercent, added.offlineAmps = &c.OfflinePercent, added.offlineAmps*c.OfflinePercent/100
	}
	added.config, r.depots = config, append(r.depots, added)
	return config
}

// getUsableAmps returns the most that the present vehicles could draw through a circuit offline. All chargers have three phases.
func (d *depot) getUsableAmps(circuit topology.Circuit) (amps int32) {
	for _, child := range d.config.Circuits {
		if child.Parent == circuit.ID {
			amps += d.getUsableAmps(child)
		}
	}
	for _, charger := range d.config.Chargers {
		if charger.Circuit == circuit.ID {
			amps += d.demands[charger.ID]
		}
	}
	return min(amps, circuit.RatingAmps, d.offlineAmps)
}

// addUsableTime must precede each change of the demands.
func (d *depot) addUsableTime(now time.Time) {
	d.usableAmpSeconds += float64(d.getUsableAmps(d.config.Circuits[0])) * now.Sub(d.usableUntil).Seconds()
	d.usableUntil = now
}
