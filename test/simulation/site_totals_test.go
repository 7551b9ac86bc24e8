package simulation

import (
	"testing"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// A charger of the first site goes silent at 0 A. Its delegated record has its configured fallback, for which the new total has no room.
func TestNewTotalStopsNoVehicleForADelegatedFallback(t *testing.T) {
	run := func(w *world) {
		silent := w.drawSiteDevice()
		silent.setPlugged(false)
		w.runUntil(w.now + 20*time.Second)
		silent.goOffline(time.Hour)
		w.runUntil(w.now + raceDuration)
		totalAmps := silent.observation.exposureAmps
		for _, d := range w.devices {
			if d != silent {
				totalAmps += getLowerAmps(d.demand)
			}
		}
		w.saveBindingCap("binding", totalAmps, 0)
		w.runUntil(w.now + 10*time.Second)
	}
	checkSchedules(t, (*scheduleCount+49)/50, Options{HasSites: true, HasOfflineLimits: true, Features: Features{HasTotals: true}, runSequence: run})
}

func TestSiteChangingTotalSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+9)/10, testOptions[t.Name()])
}

// The first site goes offline, and the total and the other depot's vehicles change meanwhile. After each
// change, the other depot must have what the site leaves of the total, and no more.
func TestReachableDepotSharesWhatAnOfflineSiteLeaves(t *testing.T) {
	checkSchedules(t, (*scheduleCount+9)/10, offlineSiteTotalOptions)
}

var offlineSiteTotalOptions = Options{HasSites: true, HasOfflineLimits: true, Features: Features{HasTotals: true}, runSequence: (*world).runTotalBesideOfflineSite}

func (w *world) runTotalBesideOfflineSite() {
	saveTotal := func() {
		rule := &wire.Rule{Id: "binding", Tier: "utility", Scope: &wire.Scope{Fleet: true}}
		if len(w.oracle.totals) > 0 {
			rule = w.oracle.totals[0].rule.CloneVT()
		}
		rule.Version, rule.TotalMaxAmps = 0, new(6+w.random.Int32N(60))
		w.saveRule(rule)
	}
	isTotalKnown := w.drawBool(0.7)
	if isTotalKnown {
		saveTotal()
		w.saveTotalEnd(w.oracle.totals[0].rule, time.Hour)
	}
	w.endFaults()
	w.checkConvergence(w.getConvergenceTimeout(), settlingDuration)
	if w.oracle.violation != nil || !w.drawSiteDevice().slot.owner.isSite() {
		return
	}
	// siteAmps is the most that the site can have.
	siteAmps := w.site.listOfflineLimits()[0][0]
	offlineAmps := siteAmps
	w.blockUplink(0, w.now+24*time.Hour)
	w.runUntil(w.now + 2*wire.SiteSilenceTimeout)
	if isTotalKnown {
		siteAmps = w.store.readTotal("binding").Budgets[0].HeldAmps
	} else {
		saveTotal()
	}
	endAt := w.now + time.Hour
	for range 4 {
		switch w.random.IntN(5) {
		case 0:
			saveTotal()
		case 1:
			w.saveTotalEnd(w.oracle.totals[0].rule, w.drawDuration(3*time.Hour, 4*time.Hour))
		case 2:
			w.changeLabel()
		default:
			for _, d := range w.devices {
				d.setPlugged(w.drawBool(0.6))
			}
		}
		w.checkShareBesideSite(siteAmps)
	}
	if isTotalKnown && w.drawBool(0.05) { // The site ends its budget by the schedule that it has.
		w.saveTotalEnd(w.oracle.totals[0].rule, 3*time.Hour)
		w.runUntil(endAt - 10*time.Minute)
		w.checkShareBesideSite(siteAmps)
		for w.plugAllVehicles(); w.now < endAt+time.Minute && w.oracle.violation == nil; w.runUntil(w.now + pollPeriod) {
			if w.now > endAt-5*time.Minute {
				w.checkTotalBesideSite()
			}
		}
		w.checkShareBesideSite(max(siteAmps, offlineAmps))
	}
}

// listRootLimits returns the sum of the limits on each depot's most loaded phase.
func (w *world) listRootLimits() (amps [maxDepotCount]int32) {
	var sums circuitAmps
	for _, d := range w.devices {
		sums.add(d.slot.placement, d.commandAmps)
	}
	for index := range amps {
		amps[index] = getRootLoad(index, &sums, &noBaseLoad)
	}
	return amps
}

// checkTotalBesideSite requires that the total holds, unless the offline site exceeds it alone.
func (w *world) checkTotalBesideSite() {
	if amps, totalAmps := w.listRootLimits(), w.oracle.totals[0].savedAmps; amps[1] > max(totalAmps-amps[0], 0) {
		w.oracle.reportViolation(PropertyCaps, "the reachable depot has %d A beside %d A of the offline site, under a total of %d A", amps[1], amps[0], totalAmps)
	}
}

// checkShareBesideSite waits for a steady state. siteAmps is the most that the offline site can have.
func (w *world) checkShareBesideSite(siteAmps int32) {
	w.runUntil(w.now + 2*maxLease + w.getConvergenceTimeout())
	w.checkTotalBesideSite()
	freeAmps := max(w.oracle.totals[0].savedAmps-siteAmps, 0)
	caps := []*wire.Rule{{Scope: &wire.Scope{Depot: depotIDs[1]}, MaxAmps: &freeAmps}}
	var expected circuitAmps
	for d, amps := range w.computeReferenceUnder(caps, w.getPresentOrder(), &noBaseLoad, nil) {
		if d.demand.MaxAmps > 0 {
			expected.add(d.slot.placement, amps)
		}
	}
	if actualAmps, expectedAmps := w.listRootLimits()[1], getRootLoad(1, &expected, &noBaseLoad); actualAmps < expectedAmps {
		w.oracle.reportViolation(PropertyNoStop, "the reachable depot has %d A, expected %d A beside at most %d A of the offline site", actualAmps, expectedAmps, siteAmps)
	}
}

// The second depot has an offline limit, a central owner and no vehicle. The first must get its part of a scheduled total all the same.
func TestScheduledTotalGivesASiteItsOfflineCurrent(t *testing.T) {
	run := func(w *world) {
		w.editTopology(func(edited *wiring) {
			for _, depot := range edited.depots {
				removeOfflineLimits(depot)
				depot.OfflinePercent, depot.HasSite = new(int32(100)), depot == edited.depots[0]
			}
		})
		w.endFaults()
		w.checkConvergence(w.getConvergenceTimeout(), settlingDuration)
		amps := w.listRootLimits()[0]
		w.saveBindingCap("binding", w.site.depots[0].Circuits[0].RatingAmps+w.site.depots[1].Circuits[0].RatingAmps, time.Hour)
		if w.runUntil(w.now + raceDuration); w.store.readTotal("binding").Budgets[0].Amps < amps {
			w.oracle.reportViolation(PropertyNoStop, "the site draws %d A, and its scheduled budget is lower: %v", amps, w.store.readTotal("binding"))
		}
	}
	checkSchedules(t, (*scheduleCount+49)/50, Options{HasSites: true, HasOfflineLimits: true, Features: Features{HasTotals: true}, runSequence: run})
}
