package state_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// This file has expected failures for rows of docs/known-faults.md about scheduled caps and totals.

// The store's own clock is right, and the clocks that dispute it are 20 minutes ahead.
func TestWrongClocksStartNoCapEarly(t *testing.T) {
	forEachScheduledCap(t, func(t *testing.T, h *harness, isActive func() bool) {
		h.disputeClock(20*time.Minute, 0)
		h.advanceTime(45 * time.Minute)
		var failure error
		if isActive() {
			failure = errors.New("the cap is active 15 minutes before its start")
		}
		knownbug.ExpectFailure(t, t.Name(), "before its start", failure)
	})
}

func TestSiteTakesNoWholeScheduledTotalBeforeTheFinalization(t *testing.T) {
	const totalAmps = 90
	h := newSiteTotalHarness(t)
	h.downgradeToVersion5()
	h.divideDistantTotal(totalAmps, 100, 0)
	var failure error
	if siteAmps := h.readTotal().Budgets[0].Amps; siteAmps > totalAmps/2 {
		failure = fmt.Errorf("expected at most %d A for the site, got %d A", totalAmps/2, siteAmps)
	}
	knownbug.ExpectFailure(t, t.Name(), "got 90 A", failure)
}
