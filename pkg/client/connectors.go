package client

import "time"

// ConnectorStatus is what a charger has last reported of one connector. In OCPP 2.0.1 that is an EVSE.
type ConnectorStatus struct {
	ID    int32  `json:"id" doc:"The connector's number, from 1"`
	State string `json:"state" enum:"unknown,available,reserved,unavailable,faulted,preparing,charging,suspended_by_vehicle,suspended_by_charger,finished" doc:"As last reported. It may be outdated while the charger is not connected"`

	FaultCode string `json:"fault_code,omitempty" doc:"The charger's error code, such as GroundFailure. Unless the state is faulted, the connector still works"`
	FaultText string `json:"fault_text,omitempty" doc:"The vendor's own code and text for the fault"`

	HasVehicle           bool      `json:"has_vehicle" doc:"A vehicle is plugged in"`
	Vehicle              string    `json:"vehicle,omitempty" doc:"The id of the registered vehicle whose tag has started the session"`
	HasUnknownTag        bool      `json:"has_unknown_tag,omitempty" doc:"The session has a tag that no registered vehicle has. Tags are never shown"`
	StateOfChargePercent *int32    `json:"state_of_charge_percent,omitempty" doc:"The latest state of charge, if the vehicle tells it"`
	PowerWatts           *int32    `json:"power_watts,omitempty" doc:"The latest metered power, if the charger is connected and has a recent sample"`
	SessionEnergyWh      *int64    `json:"session_energy_wh,omitempty" doc:"The energy that the vehicle has had, if it has a session"`
	SessionStart         time.Time `json:"session_start,omitzero" doc:"When the session began. Without it, session_energy_wh may lack the beginning"`
}

// StationWatts has the limits of a DC station as the output power that its profiles allow.
type StationWatts struct {
	MaxWatts    int64 `json:"max_watts" doc:"max_amps as output power"`
	TargetWatts int64 `json:"target_watts" doc:"target_amps as output power"`
	LimitWatts  int64 `json:"limit_watts" doc:"limit_amps as output power"`
}
