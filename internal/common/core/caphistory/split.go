package caphistory

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// minContinuationDuration keeps an amount that follows a meter from filling the log.
const minContinuationDuration = 20 * time.Second

// IsLargeChange reports whether two loads, each a cap plus its excess, differ by over a tenth of the higher one.
func IsLargeChange(recordedLoad, presentLoad int64) bool {
	return 10*min(recordedLoad, presentLoad) < 9*max(recordedLoad, presentLoad)
}

// IsSplitDue reports whether an open excess whose amount has changed gets a new record. The first record
// has the time before the cuts were in force. Later ones last longer, unless the change is large.
func IsSplitDue(excess *wire.CapExcess, isLargeChange bool, now int64) bool {
	minDuration := MinLastingExcess
	if excess.IsContinuation && !excess.GetStartsWithVersion() && !isLargeChange {
		minDuration = minContinuationDuration
	}
	return now-excess.Start >= minDuration.Microseconds()
}
