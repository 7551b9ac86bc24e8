// Package delivery gets a depot's grants to its chargers. Each charger has a state
// machine that owns resends, renewals and liveness. It can only ask the authority for a
// grant and give it evidence, so none of its timing can overdraw a circuit.
package delivery

import (
	"math/rand/v2"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/storeclock"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// Machine is the state machine of one charger. There is one implementation for each protocol.
type Machine interface {
	// GetProgress returns the part of the state that all protocols share. The pointer never changes.
	GetProgress() *Progress
	// HandleStatus takes a Status that arrived before now, and returns what it shows of the vehicle.
	HandleStatus(now unit.Instant, route Route, status *chargerpb.Status) Observation
	// Advance acts on the timers, and reports whether Serve is due. It is called
	// from Progress.Deadline on.
	Advance(now unit.Instant) (needsService bool)
	// Serve sends whatever is due. The authority has allowed limitAmps.
	Serve(now unit.Instant, limitAmps unit.Amps)
	// Describe returns what an operator should know of the charger.
	Describe() Description
	// DescribeSteps returns what the steps that the charger takes early have left of its reported limit, and of its target.
	DescribeSteps(now unit.Instant) (limitAmps, targetAmps unit.Amps)
}

// Description is for status queries.
type Description struct {
	// Protocol is "ocpp" or its negotiated version, and empty for the native protocol.
	Protocol string
	// UncontrolledReason, unless it is empty, says why the charger counts at its hardware maximum.
	UncontrolledReason string
	// Fault, unless it is empty, is a sentence without its subject, the charger.
	Fault string
	// Warning is like Fault, for what has not affected a limit or a vehicle yet.
	Warning string
	// ExplainsOverdraw is set if these already say why the charger counts as overdrawing.
	ExplainsOverdraw bool
}

// New returns the machine of the charger at index, at the start of an epoch or after
// the edit that adds it.
func New(depot *Depot, now unit.Instant, index int, charger *authority.Charger) Machine {
	progress := newProgress(depot, now, index, charger)
	if depot.Layout.Chargers[index].OCPP != nil {
		return newOCPP(progress, now)
	}
	return newNative(progress, now)
}

// GetHold returns the longest time for which one lease of the charger keeps current reserved.
func GetHold(config *layout.Charger) time.Duration {
	if config.OCPP != nil {
		return getPeriodHold(config, getLeaseDuration(config))
	}
	return nativeHold + config.Settle
}

// Config holds settings that affect speed and availability, never safety.
type Config struct {
	// AcknowledgementTimeout is the longest time after which a charger is late.
	AcknowledgementTimeout time.Duration
	// ResendDelay is the shortest interval at which a frame is resent.
	ResendDelay time.Duration
	// GetJitter, unless it is nil, replaces the pseudorandom jitter, so that a test's timing depends on no seed.
	GetJitter func(spread time.Duration) time.Duration
}

// Route identifies one connection of a charger.
type Route struct {
	StreamID     uint64
	ConnectionID uint64
	// GatewayID is the same for the connections that share a gateway's queues.
	GatewayID uint64
}

func (r Route) isSameConnection(other Route) bool {
	return r.StreamID == other.StreamID && r.ConnectionID == other.ConnectionID
}

// Delivery is a Grant or a Fence for one connection. Its frame is never modified.
type Delivery struct {
	Route     Route
	ChargerID string
	Lane      wire.Lane
	Frame     *chargerpb.Downlink
	// IsRepetition is set if the same frame was delivered before.
	IsRepetition bool
}

// Depot is what the machines of one depot share. The reconciler sets the inputs and
// takes the outputs.
type Depot struct {
	Config Config
	Layout *layout.Layout
	Clock  *storeclock.Clock
	Random *rand.PCG
	// Revision is the rule version of new grants.
	Revision unit.Revision
	// IsSafetyRuleLocal is set if the latest new safety rule covers no other depot.
	IsSafetyRuleLocal bool
	// IsCongested reports whether more frames are unanswered than loss explains. They are then
	// most likely in a queue or await TCP's retransmission, and resends would only add to the load.
	IsCongested func() bool

	Deliveries []Delivery
	// Unanchored lists the chargers to serve after the next confirmation.
	Unanchored layout.ChargerList
	// NeedsConfirmation asks for one now, ahead of the periodic one.
	NeedsConfirmation bool
	// NeedsProbes is set when a prompt charger turns late under a pending cap. Others
	// may be silent too, and finding them one cut at a time would take a timeout each.
	NeedsProbes bool
	// NeedsAdmissionControl is set while ControlAdmission must be called at each scan of the timers.
	NeedsAdmissionControl bool

	roundTrips    roundTrips
	firstRenewals firstRenewals
	expiries      leaseExpiries
}

// GetJitter returns a pseudorandom value below spread. It is the same in every replay.
func (d *Depot) GetJitter(spread time.Duration) time.Duration {
	if d.Config.GetJitter != nil {
		return d.Config.GetJitter(spread)
	}
	return time.Duration(d.Random.Uint64() % uint64(spread))
}
