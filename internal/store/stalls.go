package store

import (
	"cmp"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// stallTracker finds the times in which a term's entries took too long to commit. Confirmations need no
// disk, so owners go on reporting. The entries that carry those reports therefore carry the stall too.
type stallTracker struct {
	// uncommittedDates has the time of each entry in the log, the oldest first.
	uncommittedDates []int64
	// The stall from start to end is not in any entry yet. Both are 0 without one.
	start, end    int64
	reportedUntil int64
}

// getStall returns what the next entry must carry, or nil. While a stall lasts, one entry a second has its latest part.
func (t *stallTracker) getStall(now time.Time) *wire.CapGap {
	if len(t.uncommittedDates) > 0 && isLate(max(t.uncommittedDates[0], t.reportedUntil), now) {
		t.extendStall(t.uncommittedDates[0], now)
	}
	if t.end == 0 {
		return nil
	}
	return &wire.CapGap{Start: t.start, End: t.end}
}

// recordProposal follows getStall, once the log has accepted the entry.
func (t *stallTracker) recordProposal(now time.Time) {
	t.uncommittedDates = append(t.uncommittedDates, now.UnixMicro())
	t.start, t.end, t.reportedUntil = 0, 0, max(t.reportedUntil, t.end)
}

// recordCommit is for the oldest entry.
func (t *stallTracker) recordCommit(now time.Time) {
	if isLate(t.uncommittedDates[0], now) {
		t.extendStall(t.uncommittedDates[0], now)
	}
	t.uncommittedDates = t.uncommittedDates[1:]
}

func (t *stallTracker) extendStall(date int64, now time.Time) {
	if start := max(date, t.reportedUntil); start < now.UnixMicro() {
		t.start, t.end = cmp.Or(t.start, start), now.UnixMicro()
	}
}

func isLate(date int64, now time.Time) bool {
	return now.UnixMicro()-date > caphistory.MaxConfirmationInterval.Microseconds()
}
