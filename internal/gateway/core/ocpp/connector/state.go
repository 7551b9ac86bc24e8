package connector

import (
	"cmp"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// State is what a connector's latest report says of its vehicle.
type State int

// The states. Those from StateAvailable to StateFaulted show no usable vehicle.
const (
	StateUnreported State = iota
	StateAvailable
	StateReserved
	StateUnavailable
	// StateFaulted may pass with the vehicle and its transaction still there.
	StateFaulted
	// StateIdle may have a vehicle, which needs no current.
	StateIdle
	StatePlugged
	StateCharging
	StateSuspendedByVehicle
	StateSuspendedByStation
)

// statesByName has the statuses of both versions, and the charging states of OCPP 2.0.1. Some firmware keeps the Occupied of OCPP 1.5.
var statesByName = map[codec.Text]State{
	"Available": StateAvailable, "Reserved": StateReserved, "Unavailable": StateUnavailable, "Faulted": StateFaulted,
	"Finishing": StateIdle, "Idle": StateIdle,
	"Preparing": StatePlugged, "Occupied": StatePlugged, "EVConnected": StatePlugged,
	"Charging": StateCharging, "SuspendedEV": StateSuspendedByVehicle, "SuspendedEVSE": StateSuspendedByStation,
}

func parseState(name codec.Text) State {
	return cmp.Or(statesByName[name], StateUnavailable)
}

// IsVacant reports whether s shows no usable vehicle.
func (s State) IsVacant() bool {
	return s >= StateAvailable && s <= StateFaulted
}

// The demands, in increasing order.
const (
	DemandUnknown = chargerpb.OcppDemand_OCPP_DEMAND_UNKNOWN
	DemandNone    = chargerpb.OcppDemand_OCPP_DEMAND_NONE
	DemandMinimum = chargerpb.OcppDemand_OCPP_DEMAND_MINIMUM
	DemandMaximum = chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM
)

func (s State) getDemand() chargerpb.OcppDemand {
	switch {
	case s == StateUnreported:
		return DemandUnknown
	case s <= StateIdle:
		return DemandNone
	case s == StateSuspendedByVehicle:
		return DemandMinimum
	}
	return DemandMaximum
}
