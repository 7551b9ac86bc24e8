// Package unit has the quantities of the controller's core as distinct types, so
// that the compiler rejects a mix-up of two clocks, or of a current and a count.
package unit

import (
	"math"
	"time"
)

// Amps is a current in whole amperes per phase.
type Amps int32

// Unlimited is above every current.
const Unlimited Amps = math.MaxInt32

// Epoch orders the owners of a charger. It is a store revision.
type Epoch uint64

// Sequence orders the grants to one charger within an epoch.
type Sequence uint64

// Revision orders the store's changes.
type Revision uint64

// Instant is a reading of the owner's monotonic clock. That clock may stall, as in
// a suspend, but must not run more than 1% fast.
type Instant time.Duration

// These bound all readings, and are far enough from the limits of the type for
// sums and differences.
const (
	DistantPast   Instant = math.MinInt64 / 4
	DistantFuture Instant = math.MaxInt64 / 4
)

// Add returns the instant that is duration later.
func (i Instant) Add(duration time.Duration) Instant {
	return i + Instant(duration)
}

// Postpone is Add for a deadline, which may be DistantFuture and then stays so.
func (i Instant) Postpone(delay time.Duration) Instant {
	return min(i.Add(delay), DistantFuture)
}

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration {
	return time.Duration(i - earlier)
}

// StoreTime is a reading of the store's clock, in Unix microseconds.
// It times scheduled rules, and never releases current.
type StoreTime int64

// Add returns the time that is duration later.
func (t StoreTime) Add(duration time.Duration) StoreTime {
	return t + StoreTime(duration.Microseconds())
}

// maxStoreInterval is about 146 years, which leaves room to add it to an Instant.
const maxStoreInterval = StoreTime(math.MaxInt64 / 2 / time.Microsecond)

// Sub returns the time from earlier to t, or at most maxStoreInterval. A rule may start in the year 9999.
func (t StoreTime) Sub(earlier StoreTime) time.Duration {
	return time.Duration(max(min(t-earlier, maxStoreInterval), -maxStoreInterval)) * time.Microsecond
}

// ToTime converts t for calendar arithmetic.
func (t StoreTime) ToTime() time.Time {
	return time.UnixMicro(int64(t))
}
