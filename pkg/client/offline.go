package client

import "time"

// OfflineStatus says what a circuit draws while its chargers cannot renew their leases. Currents are on its most loaded phase.
type OfflineStatus struct {
	LimitAmps    *int32    `json:"limit_amps,omitempty" doc:"The circuit's offline limit. It is absent for a root circuit that has such limits only below it"`
	MaxAmps      int32     `json:"max_amps" doc:"The most that the circuit may draw offline, with its worst-case base load. It exceeds limit_amps until the chargers have followed a lower one"`
	KeptAmps     int32     `json:"kept_amps" doc:"The current that the plugged vehicles would keep offline"`
	PresentAmps  int32     `json:"present_amps" doc:"The current that the plugged vehicles may draw now"`
	StandbyCount int32     `json:"standby_count" doc:"The idle chargers at which a vehicle that arrives offline would charge"`
	Since        time.Time `json:"since,omitzero" doc:"For a depot: since when none of its chargers has answered, or its owner has lacked the store. It is absent while the depot is online"`
}
