package offline

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// MaxDailyRaiseCount bounds the raises of one charger's share in any 24 hours.
	MaxDailyRaiseCount = 50

	refillPeriod = time.Hour
	// maxRaiseCount is what a full budget holds. A day's refills make up the rest.
	maxRaiseCount = MaxDailyRaiseCount - int(24*time.Hour/refillPeriod)
)

// Budget is a token bucket of a charger's raises. Its value is the time at which the bucket is full again, so 0 is a full one.
type Budget unit.StoreTime

// CountRaises returns how many are left at now.
func (b Budget) CountRaises(now unit.StoreTime) int {
	missing := max(unit.StoreTime(b).Sub(now), 0)
	return max(maxRaiseCount-int((missing+refillPeriod-1)/refillPeriod), 0)
}

// SpendRaise returns the budget after one more raise.
func (b Budget) SpendRaise(now unit.StoreTime) Budget {
	return Budget(max(unit.StoreTime(b), now).Add(refillPeriod))
}

// Clamp returns an empty budget in place of one from before the store's clock was set back, which could stay empty for years.
func (b Budget) Clamp(now unit.StoreTime) Budget {
	return min(b, Budget(now.Add(time.Duration(maxRaiseCount)*refillPeriod)))
}
