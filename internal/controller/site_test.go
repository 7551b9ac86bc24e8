package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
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

func TestSiteUsesASlowUplinkUpToItsLimit(t *testing.T) {
	c := NewSite(Config{Node: nodetest.New(t, pkitest.New(t), pki.RoleController, "site-north")}, nil, &wire.Site{DepotId: "north"})
	confirm := func(roundTrip time.Duration) {
		now := c.readClock()
		c.session.confirmedAt = now - roundTrip
		c.site.recordStoreClock(&wire.ClockReading{UnixMicros: 60e6}, now-roundTrip, now)
	}
	for range 30 {
		confirm(2 * time.Second)
	}
	assert.Zero(t, c.BoundStoreClock(time.UnixMicro(60e6)))
	assert.True(t, c.GetSiteStatus().HasSlowUplink)

	confirm(wire.MaxSiteRoundTrip)
	assert.False(t, c.GetSiteStatus().HasSlowUplink)
	// The reading is uncertain by 750 ms, and the gateway's check allows for 600 ms of that.
	assert.LessOrEqual(t, c.BoundStoreClock(time.UnixMicro(1e12))+150e3, c.ReadStoreClock())
	assert.LessOrEqual(t, c.ReadStoreClock()+150e3, c.BoundStoreClock(time.UnixMicro(0)))
}
