// Package ocppcharger models an OCPP 1.6J or 2.0.1 charger with its vehicles, for
// the simulator and the deterministic simulation. It shares only the framing with the
// gateway, and evaluates charging profiles by itself.
//
// The package does no I/O and reads no clock. The caller passes in events with the
// true time, calls Step after each and at its deadline, and sends what Step returns.
package ocppcharger

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// maxIdleTime is the deadline of a charger that has nothing to do.
const maxIdleTime = time.Hour

// Config describes a model.
type Config struct {
	Version         codec.Version
	HardwareMaxAmps int32
	ConnectorCount  int
	// LimitsEachConnector gives the station's maximum to each connector, as some firmware does.
	LimitsEachConnector bool
	// WattsPerAmp is the output for each ampere of input. It is 0 for an AC charger.
	WattsPerAmp float64
	// OutputWattsPerAmp gives the power that an AC charger samples for a vehicle with an IDTag. It is 0 for no such sample.
	OutputWattsPerAmp float64
	// VehicleLag is the time that a vehicle takes to follow a lower limit.
	VehicleLag time.Duration
	// ReplyTimeout is the age from which a reply is ignored.
	ReplyTimeout time.Duration
	// MeterPeriod is the interval of samples of the current, or 0 for none.
	MeterPeriod     time.Duration
	FirmwareVersion string
	// AwaitsFirstProfile keeps the vehicles unplugged until the charger has been commissioned.
	AwaitsFirstProfile bool
	// ReportedSettings overrides, by name, the values in replies to GetConfiguration and GetVariables.
	ReportedSettings map[string]string
}

// ProfileFault is what a charger does with a SetChargingProfile.
type ProfileFault string

// The faults of real chargers.
const (
	NoFault ProfileFault = "none"
	// IgnoresProfiles answers Accepted and changes nothing.
	IgnoresProfiles ProfileFault = "ignore"
	RejectsProfiles ProfileFault = "reject"
	// FailsWrites answers Rejected and loses the profile that was to be replaced.
	FailsWrites ProfileFault = "fail_write"
	// LacksSmartCharging answers with the error NotSupported.
	LacksSmartCharging ProfileFault = "unsupported"
)

// Vehicle is what is plugged into a connector. The zero value is none.
type Vehicle struct {
	// MaxAmps is the most that it draws.
	MaxAmps int32
	// IsFull is set for a vehicle that stays plugged in and draws nothing.
	IsFull          bool
	SessionEnergyWh int64
	// IDTag is empty for a tag that all vehicles share. StateOfChargePercent is 0 if the vehicle does not tell it.
	IDTag                string
	StateOfChargePercent int32
	// Unless DepartureAt is zero, the vehicle tells it and the session's NeededWh in OCPP 2.0.1.
	DepartureAt time.Time
	NeededWh    int64
}

// State is the limit that the vehicles follow.
type State struct {
	// Epoch, Sequence and RuleVersion are from the message id of the last profile that was stored.
	Epoch, Sequence, RuleVersion uint64
	// LimitAmps is the most that all connectors together may draw from the supply.
	LimitAmps int32
	// FallbackAmps is the limit after the lease.
	FallbackAmps int32
	// ExpiresAt is the end of the lease in Unix microseconds of the charger's clock, or 0.
	ExpiresAt int64
}

// Charger is one device. It is not safe for concurrent use.
type Charger struct {
	Config Config
	// Fault and Quirks may be changed at any time.
	Fault  ProfileFault
	Quirks []Quirk

	clock    clock
	profiles []profile
	// isCommissioned is set once a profile has been stored.
	isCommissioned bool
	// stored has the numbers of the last profile that was stored.
	stored State
	// inForce becomes each of lagging at its time.
	inForce State
	lagging []laggingState

	connectors []connector
	link       link
	outbox     [][]byte
}

type laggingState struct {
	State
	at time.Time
}

// New returns a charger that has just been switched on, and holds no profile.
func New(config Config) *Charger {
	c := &Charger{Config: config, Fault: NoFault, Quirks: parseQuirks(config.FirmwareVersion), connectors: make([]connector, config.ConnectorCount)}
	c.link.maxAttemptCount, c.link.retrySeconds = defaultAttemptCount, defaultRetrySeconds
	c.Reboot()
	return c
}

// Reboot keeps the profiles and the billing messages. No power flows until a reply
// has set the clock.
func (c *Charger) Reboot() {
	c.Disconnect()
	c.clock.isSet, c.link.isAccepted = false, false
	c.inForce.LimitAmps, c.lagging = 0, nil
	if c.HasQuirk(VolatileProfiles) {
		c.profiles, c.stored = nil, State{}
	}
	for index := range c.connectors {
		c.connectors[index].reportedStatus = ""
	}
}

// Step returns the messages to send, and when Step is due if no event arrives.
func (c *Charger) Step(now time.Time) (messages [][]byte, deadline time.Time) {
	deadline = c.followLimit(now)
	deadline = getEarlier(deadline, c.reportVehicles(now))
	deadline = getEarlier(deadline, c.sendNextCall(now))
	messages, c.outbox = c.outbox, nil
	return messages, deadline
}

// followLimit updates inForce, and returns when it may change next.
func (c *Charger) followLimit(now time.Time) time.Time {
	for len(c.lagging) > 0 && !c.lagging[0].at.After(now) {
		c.inForce, c.lagging = c.lagging[0].State, c.lagging[1:]
	}
	commanded, changeAt := c.evaluateProfiles(now)
	latest := c.inForce
	if len(c.lagging) > 0 {
		latest = c.lagging[len(c.lagging)-1].State
	}
	switch {
	case commanded == latest:
	case commanded.LimitAmps >= c.inForce.LimitAmps || c.Config.VehicleLag == 0:
		c.inForce, c.lagging = commanded, nil
	default:
		// The vehicle draws the highest limit of the last VehicleLag.
		at := now.Add(c.Config.VehicleLag)
		if index := slices.IndexFunc(c.lagging, func(s laggingState) bool { return s.LimitAmps <= commanded.LimitAmps }); index >= 0 {
			at, c.lagging = c.lagging[index].at, c.lagging[:index]
		}
		c.lagging = append(c.lagging, laggingState{commanded, at})
	}
	if len(c.lagging) > 0 {
		return getEarlier(changeAt, c.lagging[0].at)
	}
	return changeAt
}

// GetState returns the state as of the last Step.
func (c *Charger) GetState() State {
	return c.inForce
}

// GetDrawAmps returns what the vehicles draw from the supply, as of the last Step.
func (c *Charger) GetDrawAmps() (amps int32) {
	for index := range c.connectors {
		amps += c.getConnectorAmps(index)
	}
	return amps
}

// getConnectorAmps shares the limit equally.
func (c *Charger) getConnectorAmps(index int) int32 {
	vehicle := c.connectors[index].vehicle
	if vehicle.IsFull || c.connectors[index].stopReason != "" || c.connectors[index].errorCode != "" {
		return 0
	}
	return min(vehicle.MaxAmps, c.inForce.LimitAmps/int32(len(c.connectors)))
}

func getEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// clock is a charger's time of day.
type clock struct {
	isSet bool
	// The clock showed reading at the true time readAt.
	reading, readAt time.Time
	driftPPM        int32
}

func (c *clock) read(now time.Time) time.Time {
	if !c.isSet {
		return time.Unix(0, 0)
	}
	return c.reading.Add(time.Duration(float64(now.Sub(c.readAt)) * c.getRate()))
}

// findTime returns a true time at which the clock shows at least reading.
func (c *clock) findTime(reading time.Time) time.Time {
	return c.readAt.Add(time.Duration(float64(reading.Sub(c.reading))/c.getRate()) + time.Microsecond)
}

func (c *clock) getRate() float64 {
	return 1 + float64(c.driftPPM)/1e6
}

// ReadClock returns the charger's time of day.
func (c *Charger) ReadClock(now time.Time) time.Time {
	return c.clock.read(now)
}

// StepClock moves the clock, as another time source would.
func (c *Charger) StepClock(offset time.Duration) {
	c.clock.reading = c.clock.reading.Add(offset)
}

// SetDrift changes the rate error of the clock.
func (c *Charger) SetDrift(now time.Time, driftPPM int32) {
	c.clock.reading, c.clock.readAt, c.clock.driftPPM = c.clock.read(now), now, driftPPM
}
