package ocpp

import (
	"errors"
	"fmt"
	"time"
)

const (
	// maxGatewayOffset is the most by which a gateway's clock may differ from a controller's (A4).
	maxGatewayOffset = time.Second
	// maxAgreementAge bounds how long a gateway without a controller keeps its OCPP chargers.
	maxAgreementAge = time.Minute
)

// ErrClockMismatch is what the errors of Agreement.Check wrap.
var ErrClockMismatch = errors.New("the gateway's clock cannot be used")

// Agreement is an instant at which the gateway's time of day matched a controller's. A
// gateway sets its chargers' clocks, so with a wrong one it would revive their leases (O4).
// The zero value is none.
type Agreement struct {
	wallTime      time.Time
	monotonicTime time.Duration
}

// FindAgreement compares the time that a controller put in a message with those of its arrival.
func FindAgreement(controllerTime, wallTime time.Time, monotonicTime time.Duration) (agreement Agreement, exists bool) {
	// Round removes a monotonic reading, which Sub would prefer.
	return Agreement{wallTime.Round(0), monotonicTime}, wallTime.Sub(controllerTime).Abs() <= maxGatewayOffset
}

// Check fails unless the agreement is recent, and the clock has not been stepped since.
func (a Agreement) Check(wallTime time.Time, monotonicTime time.Duration) error {
	age := monotonicTime - a.monotonicTime
	if a.wallTime.IsZero() || age > maxAgreementAge {
		return fmt.Errorf("%w: no controller has shown a time within %v of it", ErrClockMismatch, maxGatewayOffset)
	}
	if step := wallTime.Sub(a.wallTime) - age; step.Abs() > maxGatewayOffset {
		return fmt.Errorf("%w: it was stepped by %v", ErrClockMismatch, step)
	}
	return nil
}
