package layout

import (
	"math/bits"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// NoOfflineLimit is above every sum of currents, and leaves room to subtract one.
const NoOfflineLimit = unit.Unlimited / 2

func (l *Layout) listOfflineLimits(depot *wire.Depot) Counters {
	if !depot.HasOfflineLimit() {
		return nil
	}
	limits := l.NewCounters()
	for index, circuit := range depot.Circuits {
		amps := NoOfflineLimit
		if limit := depot.ResolveOfflineLimit(circuit); limit != nil {
			amps = unit.Amps(*limit)
		}
		l.SetPhases(limits, index, amps)
	}
	return limits
}

// GetLeastStandbyAmps returns the lowest limit under which the charger starts a vehicle that has no minimum of its own.
func (l *Layout) GetLeastStandbyAmps(charger int) unit.Amps {
	config := &l.Chargers[charger]
	if config.OCPP == nil {
		return max(config.MinAmps, 1)
	}
	return max(config.MinAmps, 1, unit.Amps(config.OCPP.GetLeastChargingAmps(bits.OnesCount32(config.PhaseMask))))
}

// ListHighestFallbacks returns a fallback for each charger, such that together they exhaust the offline limits beside baseLoad.
// A site node grants lower ones, but uses that current in an outage all the same.
func (l *Layout) ListHighestFallbacks(baseLoad Counters) []unit.Amps {
	fallbacks, free := make([]unit.Amps, len(l.Chargers)), l.NewCounters()
	for counter, amps := range l.OfflineLimits {
		free[counter] = amps - baseLoad[counter]
	}
	for index := range l.Chargers {
		config := &l.Chargers[index]
		if fallbacks[index] = config.FallbackAmps; !config.HasDynamicFallback && !l.HasSite {
			continue
		}
		fallbacks[index] = config.MaxAmps
		for _, counter := range config.Counters {
			fallbacks[index] = max(min(fallbacks[index], free[counter]), 0)
		}
		free.Add(config, -fallbacks[index])
	}
	return fallbacks
}
