package sim

import "time"

const million = 1_000_000

// driftingClock is a charger's monotonic clock, in microseconds.
type driftingClock struct {
	baseTime    time.Time
	baseReading int64
	driftPPM    int32
}

func (c *driftingClock) getReading(at time.Time) int64 {
	elapsedMicros := at.Sub(c.baseTime).Microseconds()
	return c.baseReading + scale(elapsedMicros, million+int64(c.driftPPM), million)
}

// getTime returns a time at which the clock shows at least reading, at most
// 3 µs after it first does.
func (c *driftingClock) getTime(reading int64) time.Time {
	elapsedMicros := scale(reading-c.baseReading, million, million+int64(c.driftPPM)) + 1
	return c.baseTime.Add(time.Duration(elapsedMicros) * time.Microsecond)
}

func (c *driftingClock) setDrift(now time.Time, driftPPM int32) {
	*c = driftingClock{baseTime: now, baseReading: c.getReading(now), driftPPM: driftPPM}
}

// scale returns value*numerator/denominator without overflow in the product.
func scale(value, numerator, denominator int64) int64 {
	return value/denominator*numerator + value%denominator*numerator/denominator
}
