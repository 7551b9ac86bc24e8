package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestSiteConfirmsMoreOftenAfterARule(t *testing.T) {
	var site siteState
	var dueMs []int64
	for now := time.Second; now <= 3*time.Second; now += busyConfirmationPeriod {
		if now == 1700*time.Millisecond {
			site.latestRuleAt.Store(int64(now - time.Millisecond))
		}
		if site.takeHeartbeat(now) {
			dueMs = append(dueMs, now.Milliseconds())
		}
	}
	assert.Equal(t, []int64{1000, 1500, 1700, 1800, 1900, 2400, 2900}, dueMs)
}

func TestSiteTakesTheStoresTimeOnlyFromAPromptConfirmation(t *testing.T) {
	var site siteState
	site.recordStoreClock(&wire.ClockReading{UnixMicros: 60e6}, 10*time.Second, 11*time.Second)
	assert.Equal(t, int64(49.5e6), site.storeClockOrigin.Load())

	site.recordStoreClock(&wire.ClockReading{UnixMicros: 90e6}, 20*time.Second, 24*time.Second)
	assert.Equal(t, int64(49.5e6), site.storeClockOrigin.Load())
}
