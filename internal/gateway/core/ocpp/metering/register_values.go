package metering

import (
	"strings"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// locationRank orders the locations of an energy register. The zero value is for none.
type locationRank int8

const (
	rankInlet locationRank = iota + 1
	rankOther
	rankOutlet
)

func rankLocation(location codec.Text) locationRank {
	switch {
	case location == "" || strings.EqualFold(string(location), "Outlet"):
		return rankOutlet
	case strings.EqualFold(string(location), "Inlet"):
		return rankInlet
	}
	return rankOther
}

// registerValues has the newest energy register of a message, from its best location.
type registerValues struct {
	phaseValues
	rank locationRank
}

func (r *registerValues) addSample(location codec.Text, phaseIndex int, valueWh float64) {
	if rank := rankLocation(location); rank > r.rank {
		*r = registerValues{rank: rank}
	} else if rank < r.rank {
		return
	}
	r.values[phaseIndex] = 0
	r.addValue(phaseIndex, valueWh)
}

// addElement takes the next meterValue. Some chargers send one for each phase.
func (r *registerValues) addElement(added *registerValues) {
	switch {
	case !added.exists() || added.rank < r.rank:
	case added.rank > r.rank || added.hasTotal || r.hasTotal:
		*r = *added
	default:
		r.mergeValues(&added.phaseValues)
	}
}

func (r *registerValues) exists() bool {
	return r.rank != 0
}

// isExact is false if the register may be the building's, or is a sum of phases that may each repeat the total.
func (r *registerValues) isExact() bool {
	return r.rank > rankInlet && r.hasTotal
}

// getTotalWh returns nil without a plausible register.
func (r *registerValues) getTotalWh() (totalWh *float64, isOfInlet bool) {
	if total, exists := r.getTotal(); exists && total < MaxRegisterWh {
		return &total, r.rank == rankInlet
	}
	return nil, false
}
