package charger

import (
	"time"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// ProtocolVersion is the value of Hello.protocol_version.
const ProtocolVersion = 1

// NewHello returns the first frame of a connection for firmware that uses Charger. It declares all that Charger follows.
func NewHello(chargerID string, requestsStandby bool) *chargerpb.Hello {
	return &chargerpb.Hello{
		ProtocolVersion: ProtocolVersion, ChargerId: chargerID, RequestsStandby: requestsStandby,
		Capabilities: []chargerpb.Capability{
			chargerpb.Capability_CAPABILITY_REQUIRES_IDLE, chargerpb.Capability_CAPABILITY_FORBIDS_INCREASE, chargerpb.Capability_CAPABILITY_STOPPED_AT,
		},
	}
}

const (
	// LeaseDuration is the longest time for which a grant holds, counted from
	// the Status that anchors it.
	LeaseDuration = 30 * time.Second
	// DriftMargin is 1% of a lease. The owner sets expires_at that much early,
	// so the lease of a charger whose clock is up to 1% slow still ends in time.
	DriftMargin = LeaseDuration / 100
	// GrantDuration is expires_at minus the clock of the anchoring Status.
	GrantDuration = LeaseDuration - DriftMargin
	// StatusPeriod is the longest interval between two Status messages.
	StatusPeriod = 5 * time.Second
	// DemandResendDelay is the first interval at which a changed demand is
	// resent. It doubles up to StatusPeriod until a Grant echoes the change.
	DemandResendDelay = 150 * time.Millisecond
	// ConnectResendDelay is the same for the first Status of a connection. It is
	// longer because many chargers reconnect at once when a gateway fails.
	ConnectResendDelay = time.Second
	// HeartbeatPeriod is the time without a frame after which a gateway sends a
	// Heartbeat. The rest of SilenceTimeout allows for four TCP retransmissions.
	HeartbeatPeriod = 3 * time.Second
	// SilenceTimeout is the time without any frame, or with sent data that TCP has
	// not acknowledged, after which a charger moves to another gateway.
	SilenceTimeout = 7 * time.Second
)

// EnergyStepWh is the granularity at which session energy affects allocation.
const EnergyStepWh = 2000

// MaxStepCount is the most steps that a grant has.
const MaxStepCount = 8
