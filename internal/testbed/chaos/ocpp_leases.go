package chaos

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// An OCPP charger executes one call at a time, and a renewal takes two. docs/ocpp.md
// therefore requires answers within a sixth of the lease, which for 30 s is less than
// slow-chargers allows a native charger. So the OCPP chargers of the first idle depot get
// a lease for the full delay, and the others keep 30 s and the delay that it allows.
const (
	callsPerLease        = 6
	maxSlowAnswerTime    = maxApplyDelay + 2*maxLinkDelay
	longOCPPLeaseSeconds = int32(callsPerLease * maxSlowAnswerTime / time.Second)
)

func (r *run) getLongLeaseDepot() topology.Depot {
	return r.getIdleDepots()[0]
}

func (r *run) lengthenOCPPLeases() {
	chargers := r.getLongLeaseDepot().Chargers
	for index := range chargers {
		if chargers[index].OCPP != nil {
			model := *chargers[index].OCPP
			model.LeaseSeconds = longOCPPLeaseSeconds
			chargers[index].OCPP = &model
		}
	}
}

// getDelayFactor scales the delays of slow-chargers to what the charger's lease allows.
func getDelayFactor(charger *topology.Charger) float64 {
	if charger.OCPP == nil {
		return 1
	}
	return min(1, float64(charger.OCPP.LeaseSeconds)/float64(longOCPPLeaseSeconds))
}
