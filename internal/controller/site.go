package controller

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

// periods depend on the link to the store.
type periods struct {
	confirmation, streamTimeout, openInterval, drainTimeout time.Duration
	// confirmationWait and ceilingWait bound a query's waits for the store.
	confirmationWait, ceilingWait time.Duration
}

var centralPeriods = periods{confirmationPeriod, streamTimeout, minOpenInterval, drainTimeout, confirmationWaitTimeout, ceilingWaitTimeout}

// A site asks for confirmations at busyConfirmationPeriod for busyDuration after a new rule. The cap history
// dates the end of the cut by them, and at wire.SiteConfirmationPeriod would take one in four for a lasting excess.
const (
	busyConfirmationPeriod = 100 * time.Millisecond
	busyDuration           = 300 * time.Millisecond
)

const (
	// maxConfirmationDuration adds the store's own round to the uplink's.
	maxConfirmationDuration = wire.MaxSiteRoundTrip + 200*time.Millisecond
	// toleratedClockUncertainty is the part of a reading's uncertainty that the gateway's check of its clock leaves room for (O4).
	toleratedClockUncertainty = 600 * time.Millisecond
	// slowUplinkDelay is how long all confirmations must have taken over maxConfirmationDuration before the site is not ready.
	slowUplinkDelay = 10 * time.Second
)

var sitePeriods = periods{busyConfirmationPeriod, wire.SiteSilenceTimeout, 500 * time.Millisecond, wire.SiteSilenceTimeout, maxConfirmationDuration, time.Second}

// siteState is what only the controller within a site node has.
type siteState struct {
	identity *wire.Site
	// records is set by RunSite.
	records SiteRecordStore
	// bootOrigin is the boot clock's reading at the controller's start.
	bootOrigin time.Duration
	// storeClockOrigin is the store's time, in Unix microseconds, at the controller's start. It is 0 before the first confirmation.
	storeClockOrigin atomic.Int64
	// excessUncertainty is the time.Duration by which that origin may be more wrong than toleratedClockUncertainty.
	excessUncertainty atomic.Int64
	// slowCount counts the latest confirmations in a row that took over maxConfirmationDuration.
	slowCount atomic.Int64
	// latestRuleAt and latestHeartbeatAt are readings of the controller's clock.
	latestRuleAt, latestHeartbeatAt atomic.Int64
	// isReleased is set while a stream that was opened during the drain shows neither an epoch nor a delegation of this site.
	isReleased atomic.Bool

	mutex   sync.Mutex
	closure reconciler.SiteClosure
	// openDelegation is the one for whose closure the depot waits, or nil.
	openDelegation *wire.Delegation
}

// NewSite returns the controller of a site node, which has no listener. Its process calls the methods of rpc.ControllerServer directly.
func NewSite(config Config, store sessionOpener, identity *wire.Site) *Controller {
	c := &Controller{config: config, startTime: time.Now(), periods: sitePeriods}
	c.site = &siteState{identity: identity, bootOrigin: readBootClock() - time.Since(c.startTime), closure: reconciler.SiteClosure{LockID: identity.LockId}}
	return c.initialize(store)
}

// RunSite serves until ctx ends, and then closes its delegation if the store answers in time.
func (c *Controller) RunSite(ctx context.Context, store *storeclient.Client, records SiteRecordStore) {
	c.site.records = records
	_ = c.run(ctx, store, records, nil) // Only a listener can fail.
}

// readBootClock also counts a suspension of the machine, through which a site's chargers use up their leases.
func readBootClock() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &reading) // It fails only for an unknown clock.
	return time.Duration(reading.Nano())
}

// getIdentity returns nil for a central controller.
func (s *siteState) getIdentity() *wire.Site {
	if s == nil {
		return nil
	}
	return s.identity
}

// handleSiteUpdate follows applyUpdate, which has ended any epoch that update revokes (D8).
func (c *Controller) handleSiteUpdate(update *wire.SessionUpdate) {
	if c.site == nil {
		return
	}
	if len(update.WideUpdates) > 0 || slices.ContainsFunc(update.Depots, func(change *wire.DepotUpdate) bool { return len(change.PutRules) > 0 }) {
		c.site.latestRuleAt.Store(int64(c.readClock()))
	}
	c.site.mutex.Lock()
	if update.Complete {
		c.site.handleDepotUpdateLocked(emptyUpdate)
	}
	for _, change := range update.Depots {
		c.site.handleDepotUpdateLocked(change)
	}
	c.site.isReleased.Store(c.session.isOpenedInDrain && c.countDepots() == 0 && !c.site.closure.IsPending())
	c.site.mutex.Unlock()
	if c.queueClosure() {
		c.session.flush()
	}
}

func (s *siteState) handleDepotUpdateLocked(change *wire.DepotUpdate) {
	s.closure.HandleUpdate(change)
	s.openDelegation = change.OpenDelegation
}

// takeHeartbeat reports whether a tick at now asks for a confirmation. Each tick of a central controller does.
func (s *siteState) takeHeartbeat(now time.Duration) (isDue bool) {
	if s == nil {
		return true
	}
	isBusy := now-time.Duration(s.latestRuleAt.Load()) < busyDuration
	if isDue = isBusy || now-time.Duration(s.latestHeartbeatAt.Load()) > wire.SiteConfirmationPeriod-busyConfirmationPeriod/2; isDue {
		s.latestHeartbeatAt.Store(int64(now))
	}
	return isDue
}

// queueClosure reports whether a closure was due.
func (c *Controller) queueClosure() (isQueued bool) {
	if c.site == nil {
		return false
	}
	c.site.mutex.Lock()
	defer c.site.mutex.Unlock()
	write := c.site.closure.TakeWrite(c.readInstant())
	if write != nil {
		c.session.queueWrite(write)
	}
	return write != nil
}

// drainSite waits until the store shows that this process holds no delegation, since the depot gets no other owner while one is open (D1).
// A request that is still in flight can open one. Only the registration of a new stream is certain to be applied after all of those.
func (c *Controller) drainSite() {
	c.session.reopenForDrain()
	if !c.waitForDrain(c.site.isReleased.Load) {
		c.config.Node.Logger.Warn(`the store has not confirmed the end of the delegation, so the depot may have no owner until this site restarts or an admin runs "ampgrant cluster close-site"`,
			"depot", c.site.identity.DepotId, "timeout", c.periods.drainTimeout.String())
	}
}

// recordStoreClock takes a reading from between startedAt and now, and assumes the middle.
func (s *siteState) recordStoreClock(reading *wire.ClockReading, startedAt, now time.Duration) {
	switch {
	case s == nil || reading == nil:
	case now-startedAt > maxConfirmationDuration: // Its time is uncertain by more than a gateway's clock may be wrong.
		s.slowCount.Add(1)
	default:
		s.slowCount.Store(0)
		s.excessUncertainty.Store(int64(max((now-startedAt)/2-toleratedClockUncertainty, 0)))
		s.storeClockOrigin.Store(reading.UnixMicros - ((startedAt + now) / 2).Microseconds())
	}
}

// ReadInstant returns the site's boot clock.
func (c *Controller) ReadInstant() unit.Instant {
	return c.readInstant()
}

// IsOffline reports whether the store has confirmed nothing since the start, or for wire.SiteSilenceTimeout. It takes no depot's lock.
func (c *Controller) IsOffline() bool {
	minAge := min(c.readClock(), wire.SiteSilenceTimeout)
	return c.session.getConfirmationAge() >= minAge
}

// ReadStoreClock continues the store's latest reading with the site's boot clock. It returns 0 before the first one.
func (c *Controller) ReadStoreClock() (unixMicros int64) {
	if origin := c.site.storeClockOrigin.Load(); origin != 0 {
		return origin + c.readClock().Microseconds()
	}
	return 0
}

// BoundStoreClock is ReadStoreClock for the gateway's check of wallTime. The uncertainty of a slow uplink counts as a further difference.
func (c *Controller) BoundStoreClock(wallTime time.Time) (unixMicros int64) {
	unixMicros, excessMicros := c.ReadStoreClock(), time.Duration(c.site.excessUncertainty.Load()).Microseconds()
	switch {
	case unixMicros == 0:
		return 0
	case unixMicros < wallTime.UnixMicro():
		return unixMicros - excessMicros
	}
	return unixMicros + excessMicros
}

// SiteStatus describes the controller of a site node.
type SiteStatus struct {
	// Summary is nil while the site has no epoch.
	Summary *wire.DepotSummary
	// HasReachedStore is set from the first confirmation, and ConfirmationAge is the time since the latest.
	HasReachedStore bool
	ConfirmationAge time.Duration
	// AwaitsOtherSite is set while the depot is delegated to a site on another machine.
	AwaitsOtherSite bool
	// HasSlowUplink is set while the store answers, but has done so only after more than wire.MaxSiteRoundTrip.
	HasSlowUplink bool
}

// GetSiteStatus is for the result of NewSite.
func (c *Controller) GetSiteStatus() SiteStatus {
	status := SiteStatus{ConfirmationAge: c.session.getConfirmationAge()}
	status.HasReachedStore = status.ConfirmationAge < c.readClock()
	status.HasSlowUplink = c.site.slowCount.Load() >= int64(slowUplinkDelay/wire.SiteConfirmationPeriod) && status.ConfirmationAge < 2*wire.SiteSilenceTimeout
	for _, summary := range c.summarizeDepots() {
		status.Summary = summary
	}
	c.site.mutex.Lock()
	defer c.site.mutex.Unlock()
	status.AwaitsOtherSite = c.site.openDelegation != nil && !c.site.closure.IsPending()
	return status
}
