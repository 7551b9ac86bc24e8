package simulation

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// This file has the outages of sites as the store records them, and what a total may reserve for a site that cannot hear a budget (D9).

// siteContactPeriod is that of the store's leader.
const siteContactPeriod = 250 * time.Millisecond

// changingTotalActions are added to a schedule with Options.HasChangingTotals.
var changingTotalActions = []action{
	{"change the end of a total", 12, newAdminAction((*world).changeTotalEnd)},
}

// siteReserves is the part of a world that only a schedule with sites and totals uses.
type siteReserves struct {
	reserves map[siteReserveKey]*siteReserve
	// reserveCommitCount is the store's count at the latest update of reserves.
	reserveCommitCount int
}

type siteReserveKey struct {
	ruleID     string
	depotIndex int
}

// siteReserve is the current of one total for which a silent site may pause the vehicles of another depot.
type siteReserve struct {
	amps timeline[int32]
	// heardAmps is what the site held when the store last took it for online.
	heardAmps int32
}

// siteContact is what the store's leader knows of one delegation.
type siteContact struct {
	epoch   uint64
	heardAt time.Duration
}

// scheduleSiteContacts draws no phase, so that it changes only the schedules in which an outage affects a total.
func (w *world) scheduleSiteContacts(contacts map[string]siteContact) {
	w.schedule(w.now+siteContactPeriod, &w.store.process, func() {
		w.store.recordSiteOutages(contacts)
		w.scheduleSiteContacts(contacts)
	})
}

// recordSiteOutages starts and ends outages, as the store's leader does. contacts is indexed by depot id.
func (s *store) recordSiteOutages(contacts map[string]siteContact) {
	for _, depot := range s.state.ListDelegatedDepots() {
		siteIndex := slices.Index(depotIDs[:], depot.ID)
		if contacts[depot.ID].epoch != depot.Delegation.Epoch {
			contacts[depot.ID] = siteContact{depot.Delegation.Epoch, s.now}
		}
		isHeard := siteIndex >= 0 && s.sessions[controllerCount+siteIndex] != nil && s.sessions[controllerCount+siteIndex].controller.getID() == depot.Owner
		if isHeard {
			contacts[depot.ID] = siteContact{depot.Delegation.Epoch, s.lastRequestAt[controllerCount+siteIndex]}
		}
		silence := s.now - contacts[depot.ID].heardAt
		contact := &wire.SiteContact{DepotId: depot.ID, Epoch: depot.Delegation.Epoch}
		switch isSilent, hasOutage := silence >= wire.SiteSilenceTimeout, depot.Delegation.Outage != nil; {
		case isSilent && !hasOutage:
			contact.Outage = &wire.SiteOutage{SinceUnixMicros: s.readWallClock() - silence.Microseconds()}
		case isSilent || !hasOutage || !isHeard:
			continue
		}
		s.logf(s, "takes the site of %s for offline: %t", depot.ID, contact.Outage != nil)
		s.commit(&wire.Entry{SiteContacts: []*wire.SiteContact{contact}})
	}
}

func (s *store) hasOutage(depotID string) bool {
	return slices.ContainsFunc(s.directory.GetDepots(), func(entry *wire.DepotEntry) bool { return entry.Id == depotID && entry.Outage != nil })
}

// changeTotalEnd extends or shortens a total, as a utility does with a curtailment.
func (w *world) changeTotalEnd() {
	if len(w.oracle.totals) == 0 {
		w.changeTotal()
		return
	}
	w.saveTotalEnd(drawOne(w.scheduler, w.oracle.totals...).rule, drawOne(w.scheduler, w.drawDuration(time.Second, 3*time.Minute), w.drawDuration(time.Hour, 2*time.Hour)))
}

// saveTotalEnd saves a copy of total that ends after duration.
func (w *world) saveTotalEnd(total *wire.Rule, duration time.Duration) {
	rule, nowMicros := total.CloneVT(), w.store.readWallClock()
	if rule.StartUnixMicros == nil {
		rule.StartUnixMicros = &nowMicros
	}
	rule.Version, rule.EndUnixMicros = 0, new(max(nowMicros, *rule.StartUnixMicros)+duration.Microseconds())
	w.saveRule(rule)
}

// observeSiteReserves runs after every event. It also checks that an offline site proves no total.
func (o *oracle) observeSiteReserves() {
	if !o.HasTotals || o.reserveCommitCount == o.store.commitCount {
		return
	}
	if o.reserveCommitCount = o.store.commitCount; o.reserves == nil {
		o.reserves = map[siteReserveKey]*siteReserve{}
	}
	for _, t := range o.totals {
		status := o.store.readTotal(t.rule.Id)
		for _, budget := range status.GetBudgets() {
			if !budget.IsScheduled && status.IsEnforced && o.store.hasOutage(budget.DepotId) {
				o.reportViolation(PropertyStatus, "%s reads enforced, although the site of %s is offline", t.name, budget.DepotId)
			}
			if depotIndex := slices.Index(depotIDs[:], budget.DepotId); depotIndex >= 0 {
				o.updateSiteReserve(siteReserveKey{t.rule.Id, depotIndex}, budget)
			}
		}
	}
}

// updateSiteReserve allows what the site held at the start of its outage, or its rating if it may lack a budget.
func (o *oracle) updateSiteReserve(key siteReserveKey, budget *wire.Budget) {
	reserve := o.reserves[key]
	if reserve == nil {
		reserve = &siteReserve{}
		o.reserves[key] = reserve
	}
	amps := budget.HeldAmps
	switch {
	case !o.store.hasOutage(budget.DepotId):
		if reserve.heardAmps = amps; !o.isSiteSilent(key.depotIndex) {
			amps = 0
		}
	case budget.ReportedVersion == 0:
		amps = min(amps, max(reserve.heardAmps, o.findHighestSiteLoad(key.depotIndex)))
	default:
		amps = min(amps, reserve.heardAmps)
	}
	if count := len(reserve.amps); count == 0 || reserve.amps[count-1].value != amps {
		reserve.amps = append(reserve.amps, timelineEntry[int32]{o.now, amps})
	}
}

// findHighestSiteLoad returns the highest rating that the depot has had, plus the loads that its site does not limit.
func (o *oracle) findHighestSiteLoad(depotIndex int) int32 {
	amps := getRootLoad(depotIndex, &noBaseLoad, o.computeWorstCaseBaseLoad())
	for _, version := range o.versions {
		amps = max(amps, version.value.depots[depotIndex].Circuits[0].RatingAmps)
	}
	for _, d := range o.listAllDevices() {
		isInDepot := d.slot.placement.depotIndex == depotIndex || d.slot.isDraining
		if record := d.slot.record; isInDepot && (!record.GetIsDelegated() || d.slot.isDraining || d.getUncontrolledAmps() > 0) {
			amps += max(record.GetLimitCeilingAmps(), record.GetFallbackCeilingAmps())
		}
	}
	return amps
}

// getSiteReserve returns the most that a silent site may have held of a total since the oldest input of the pause.
func (p *pauseInputs) getSiteReserve(ruleID string, depotIndex int) (amps int32) {
	reserve := p.reserves[siteReserveKey{ruleID, depotIndex}]
	if reserve == nil || depotIndex == p.paused.slot.placement.depotIndex {
		return 0
	}
	for _, entry := range reserve.amps.listSince(p.start) {
		amps = max(amps, entry.value)
	}
	return amps
}
