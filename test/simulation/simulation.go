package simulation

import (
	"cmp"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"

	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Options select a schedule.
type Options struct {
	Seed uint64
	// Trace, if not nil, receives a line for each event. It does not affect the schedule.
	Trace io.Writer
	// Properties, unless it is empty, is a comma-separated list of the only properties to check.
	// Without it, most faults violate an invariant before they overdraw a circuit.
	Properties string
	// Features, unless it is the zero value, replaces those that the seed draws.
	Features Features
	// Sequence, unless it is empty, names one of sequences, which replaces the faults that the seed draws.
	Sequence string
	// EditKind, unless it is empty, names the only one of editKinds among which the seed selects.
	EditKind string
	// HasOfflineLimits gives most depots offline limits. No seed draws it, so that a seed without it keeps its schedule.
	HasOfflineLimits bool
	// HasSites gives most depots a site node. It needs HasOfflineLimits.
	HasSites bool
	// HasChangingTotals often moves the end of a total. It needs Features.HasTotals, and no seed draws it either.
	HasChangingTotals bool
	// HasDepartures gives most chargers a departure, and some depots an objective. No seed draws it either.
	HasDepartures bool
	// HasSlowMeters gives most meters a period of up to a minute, and has failed ones send an error code. No seed draws it either.
	HasSlowMeters bool
	// HasLeaseOverload gives most fuses max_overload_seconds. No seed draws it either.
	HasLeaseOverload bool
	// HasSlowSessions often holds an owner's updates back, while their early updates arrive. No seed draws it either.
	HasSlowSessions bool
	// HasLateEdits holds each edit of an edit schedule back from the owners, while the load changes. It needs HasSlowSessions.
	HasLateEdits bool
	// runSequence, unless it is nil, is like Sequence for one that is not in sequences.
	runSequence func(*world)
	// hasFollower checks PropertyAgreement. It does not affect the schedule.
	hasFollower bool
}

// Features are the optional parts of an installation. A schedule may have any combination.
type Features struct {
	// HasMeters adds base loads and their readings.
	HasMeters bool
	// HasTotals puts two depots under caps on their sum.
	HasTotals bool
	HasOCPP   bool
	// HasSecondPath gives most native chargers a standby session.
	HasSecondPath bool
	// HasOverdraw gives native chargers a meter, and lets some ignore their limits.
	HasOverdraw bool
	HasMinPause bool
	// HasQuirks, which no seed draws, selects the schedules of ocpp_quirks.go. It needs HasOCPP.
	HasQuirks bool
	// HasEdits, which no seed draws either, selects the schedules of edit_schedule.go. They draw their other features.
	HasEdits bool
}

// Statistics show what schedules have exercised.
type Statistics struct {
	EventCount       int
	GrantCount       int
	EnforcedCapCount int
	// PauseCount counts the pauses that P8 was checked for.
	PauseCount int
	// RecordedExcessCount counts the excesses that were looked up in the cap history.
	RecordedExcessCount int
	// SecuredCapCount counts the starts of scheduled caps that had been reported as secured.
	SecuredCapCount int
	// These two are likewise for totals.
	EnforcedTotalCount, SecuredTotalCount int
	// FallbackRaiseCount counts the raises that S19 was checked for, and KeptCurrentCount the steady states whose fallbacks were.
	FallbackRaiseCount, KeptCurrentCount int
	// DepartureCount counts the saved departures, and OrderCount the changes of a plan's directives.
	DepartureCount, OrderCount int
	// OfflineCheckCount counts the events after which D4 was checked, and OfflineTargetCount the steady states of offline sites.
	OfflineCheckCount, OfflineTargetCount int
	SimulatedTime                         time.Duration
	ActionCounts                          map[string]int
}

// settings differ between schedules and never affect safety.
type settings struct {
	reconcilerConfig reconciler.Config
	// tickPeriod is the period of confirmations and the resolution of the
	// controllers' timers.
	tickPeriod          time.Duration
	streamTimeout       time.Duration
	maxApplyDelay       time.Duration
	deferralProbability float64
	// hasSlowChargers keeps the apply delays after the faults have ended.
	hasSlowChargers         bool
	maxLinkDelay, maxSettle time.Duration
	oldFirmwareProbability  float64
	// maxRoundTrip is that between an owner and a charger without a slow link, before the latencies fall in endFaults.
	maxRoundTrip time.Duration
	// isSitePrompt is set if all chargers answer soon enough to use the current that a reading frees.
	isSitePrompt bool
}

// world is the state of one schedule.
type world struct {
	network
	settings
	Features
	ocppSite
	editedSite
	plannedSite
	siteNodes
	siteReserves
	options    Options
	statistics Statistics
	oracle     *oracle
	isHealed   bool
	// isSteady is set while a story checks what a newly scheduled cap does to a steady state.
	isSteady bool
	// hasClockStalled is set once any controller's clock has been frozen.
	hasClockStalled bool
	// longestResponse is the highest value that getSlowestResponse has had.
	longestResponse time.Duration
	// boundaryAt is when the next rule starts or ends.
	boundaryAt time.Duration

	site        site
	backup      *backup
	store       *store
	controllers []*controller
	gateways    []*gateway
	devices     []*device
	// allDevices is the cache of listAllDevices.
	allDevices []*device
	meters     []*circuitMeter
	gridMeter  *gridMeter
	relayCount uint64
	// keepsHighReadings makes the administrator decline an edit that would lose one, as in an edit schedule.
	keepsHighReadings bool
}

// Run executes one schedule, and returns its first violation or nil.
func Run(options Options) (statistics Statistics, violation *Violation) {
	w := newWorld(options)
	defer func() {
		if cause := recover(); cause != nil {
			w.oracle.reportViolation(PropertyNoPanic, "%v\n%s", cause, debug.Stack())
		}
		w.statistics.SimulatedTime = w.now
		statistics, violation = w.statistics, w.oracle.violation
	}()
	w.controllers, w.gateways = make([]*controller, controllerCount+w.getSiteCount()), make([]*gateway, gatewayCount+w.getSiteCount())
	w.startStore()
	for index := range controllerCount {
		w.startController(index)
	}
	for index := range gatewayCount {
		w.startGateway(index)
	}
	for index := range w.getSiteCount() {
		w.startSite(index)
	}
	if options.HasSites {
		w.scheduleSiteContacts(map[string]siteContact{})
	}
	w.createSite()
	if options.Sequence != "" {
		options.runSequence = sequences[options.Sequence].run
	}
	if options.runSequence != nil {
		w.plugAllVehicles()
		options.runSequence(w)
		return statistics, violation
	}
	if w.HasEdits {
		w.runEditSchedule()
		return statistics, violation
	}
	if w.HasQuirks {
		w.runQuirkSchedule()
		return statistics, violation
	}
	w.runUntil(w.drawDuration(0, 8*time.Second))
	if w.HasTotals {
		w.changeTotal()
	}
	if options.HasDepartures {
		w.addDepartures()
	}
	switch kind := w.random.Float64(); {
	case options.HasSites && kind < 0.35:
		w.injectSiteFault()
	case kind < 0.1:
		w.injectLongFault()
	case kind < 0.35 && !options.HasDepartures: // A story forbids all stops, also those of a new plan.
		w.runStory()
	case kind < 0.6 && !w.HasOCPP:
		w.injectFaultsAroundBoundary()
	case kind >= 0.9:
		w.injectRace()
	case w.HasOCPP:
		w.injectFaults(w.now + drawOne(w.scheduler, 20*time.Second, 90*time.Second, 180*time.Second))
	default:
		w.injectFaults(w.now + drawOne(w.scheduler, 10*time.Second, 45*time.Second, 90*time.Second))
	}
	w.endFaults()
	w.checkConvergence(w.getConvergenceTimeout(), drawOne(w.scheduler, settlingDuration, settlingDuration, settlingDuration, steadyDuration))
	if options.HasOfflineLimits && w.drawBool(0.3) {
		w.checkKeptCurrent()
	}
	w.oracle.checkHistory()
	return statistics, violation
}

func newWorld(options Options) *world {
	s := &scheduler{random: rand.New(rand.NewPCG(options.Seed, 0)), trace: options.Trace}
	w := &world{
		options:    options,
		statistics: Statistics{ActionCounts: map[string]int{}},
		network: network{
			scheduler:         s,
			maxNodeLatency:    s.drawLogDuration(time.Millisecond, 200*time.Millisecond),
			maxChargerLatency: s.drawLogDuration(time.Millisecond, 600*time.Millisecond),
		},
		settings: settings{
			reconcilerConfig:       reconciler.DefaultConfig,
			tickPeriod:             time.Millisecond * drawOne[time.Duration](s, 100, 300, 500, 500, 800, 800, 800, 1000),
			streamTimeout:          drawOne(s, 3*time.Second, 10*time.Second),
			maxApplyDelay:          drawOne(s, 0, 200*time.Millisecond, 3*time.Second),
			deferralProbability:    drawOne(s, 0, 0, 0.5),
			maxSettle:              drawOne(s, 0, 0, 0, 0, time.Second, 10*time.Second),
			oldFirmwareProbability: drawOne(s, 0, 0, 0, 0.5),
		},
	}
	probability := drawOne(s, 0, 0.2, 0.2, 0.5, 0.9)
	drawFeature := func() bool { return s.drawBool(probability) }
	w.Features = cmp.Or(options.Features, Features{drawFeature(), drawFeature(), drawFeature() && s.drawBool(0.5), drawFeature(), drawFeature(), drawFeature(), false, false})
	if w.HasEdits {
		w.Features = w.drawEditFeatures()
	}
	if w.isSitePrompt = w.HasMeters && !w.HasOCPP && s.drawBool(0.5); w.isSitePrompt {
		w.tickPeriod, w.maxApplyDelay, w.maxSettle, w.deferralProbability = 100*time.Millisecond, min(w.maxApplyDelay, 200*time.Millisecond), 0, 0
		w.maxNodeLatency, w.maxChargerLatency = min(w.maxNodeLatency, 50*time.Millisecond), min(w.maxChargerLatency, 100*time.Millisecond)
	} else if w.hasSlowChargers = s.drawBool(0.15); w.hasSlowChargers {
		w.maxApplyDelay, w.maxLinkDelay = drawOne(s, 3*time.Second, 11*time.Second), drawOne(s, 0, 0, 1500*time.Millisecond)
	}
	if s.drawBool(0.5) {
		w.reconcilerConfig.Authority.CeilingSlackAmps = drawOne[unit.Amps](s, 0, 4, 32)
		w.reconcilerConfig.Authority.WriteBehindDelay = drawOne(s, 0, 100*time.Millisecond, 2*time.Second)
	}
	w.oracle = &oracle{world: w}
	w.maxRoundTrip = 2 * (w.maxNodeLatency + w.maxChargerLatency)
	if w.deferralProbability > 0 {
		w.maxRoundTrip += 2 * routing.SweepInterval
	}
	w.logf(label("schedule"), "seed %d, latencies up to %v and %v, %+v, %+v", options.Seed, w.maxNodeLatency, w.maxChargerLatency, w.Features, w.settings)
	return w
}

// endFaults makes the network healthy.
func (w *world) endFaults() {
	w.logf(label("schedule"), "all faults have ended")
	w.isHealed = true
	w.store.confirmRestore()
	if w.options.HasSites {
		w.schedulePeriodic(pollPeriod, nil, w.closeAbandonedSites)
	}
	w.replugStoppedVehicles()
	w.settleMeters()
	w.maxNodeLatency = min(w.maxNodeLatency, 50*time.Millisecond)
	w.maxChargerLatency = min(w.maxChargerLatency, 200*time.Millisecond)
	if w.store.hasWrongClock() {
		w.store.setClockError(0)
	}
	if w.hasSlowChargers {
		return
	}
	w.maxApplyDelay = min(w.maxApplyDelay, 200*time.Millisecond)
	for _, d := range w.devices {
		d.limitApplyDelay(w.maxApplyDelay)
	}
}

func (w *world) runUntil(deadline time.Duration) {
	w.oracle.checkSafety()
	for w.oracle.violation == nil && w.runNextEvent(deadline) {
		w.statistics.EventCount++
		w.oracle.checkSafety()
	}
}
