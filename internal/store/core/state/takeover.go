package state

import (
	"cmp"
	"maps"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
)

// A takeover gives the depot of a silent site to the central controllers, and leaves its delegation open. It is safe at any moment (D5, D7).
// But it takes chargers from a site that may have lost only its uplink, so it waits until most of them have left that site by themselves (D1).

const (
	// takeoverDelay is the least duration of a site's outage.
	takeoverDelay = 10 * time.Second
	// maxFirstReportDelay is the time from the start of an outage within which a charger leaves a site that has failed. A site that has served
	// them for longer has unsent events, which the store would drop once another owner has reported. Only an attestation replaces it.
	maxFirstReportDelay = 12 * time.Second
	// strayReportLifetime spans the time that a charger needs to return to a gateway that has sent it away.
	strayReportLifetime = 5 * time.Second
)

// StrayReports is what the gateways have told one leader. Times are by the store's clock. The zero value is empty.
type StrayReports struct {
	byChargerID map[string]strayReport
}

// strayReport covers reports that are at most strayReportLifetime apart.
type strayReport struct {
	firstUnixMicros, latestUnixMicros int64
}

// Record takes a gateway's wire.StrayChargers, and returns those whose depot may soon be taken over. It does not modify s.
func (r *StrayReports) Record(s *State, chargerIDs []string, unixMicros int64) (awaitedIDs []string) {
	for _, id := range chargerIDs {
		if depot := s.fleet.Chargers.GetCharger(id).CountingDepot; depot != nil && s.allowsTakeover(depot) {
			if r.byChargerID == nil {
				r.byChargerID = map[string]strayReport{}
			}
			r.byChargerID[id], awaitedIDs = strayReport{cmp.Or(r.byChargerID[id].firstUnixMicros, unixMicros), unixMicros}, append(awaitedIDs, id)
		}
	}
	return awaitedIDs
}

// ListTakeovers returns the contacts that start the takeovers which are due. It does not modify s.
func (r *StrayReports) ListTakeovers(s *State, unixMicros int64) (contacts []*wire.SiteContact) {
	maps.DeleteFunc(r.byChargerID, func(_ string, report strayReport) bool {
		return unixMicros-report.latestUnixMicros > strayReportLifetime.Microseconds()
	})
	if len(r.byChargerID) == 0 || len(s.ListControllers()) == 0 {
		return nil
	}
	firstUnixMicros := map[*fleet.Depot]int64{}
	for id, report := range r.byChargerID {
		depot := s.fleet.Chargers.GetCharger(id).CountingDepot
		firstUnixMicros[depot] = min(cmp.Or(firstUnixMicros[depot], report.firstUnixMicros), report.firstUnixMicros)
	}
	isStray := func(chargerID string) bool { return r.byChargerID[chargerID] != strayReport{} }
	for _, depot := range s.fleet.SortedDepots {
		if firstUnixMicros[depot] == 0 || !s.allowsTakeover(depot) {
			continue
		}
		since := depot.Delegation.Outage.SinceUnixMicros
		if firstUnixMicros[depot]-since <= maxFirstReportDelay.Microseconds() && unixMicros-since >= takeoverDelay.Microseconds() && depot.GainsByTakeover(isStray) {
			contacts = append(contacts, &wire.SiteContact{DepotId: depot.ID, Epoch: depot.Delegation.Epoch, StartsTakeover: true})
		}
	}
	return contacts
}

// allowsTakeover is false unless the site is in an outage. Before a restore is confirmed, the store may lack what the site knows (S15).
func (s *State) allowsTakeover(depot *fleet.Depot) bool {
	return depot.Delegation.GetAllowsTakeover() && depot.Delegation.Outage != nil && !s.isDepotUnconfirmed(depot.ID)
}

func (s *State) startTakeover(target *fleet.Depot) {
	if !s.allowsTakeover(target) || len(s.ListControllers()) == 0 {
		return
	}
	s.revision++
	target.Delegation = target.Delegation.CloneVT()
	target.Delegation.Outage, target.Delegation.Takeover = nil, &wire.SiteTakeover{SinceUnixMicros: s.rules.Clock.UnixMicros}
	target.AreSumCeilingsOutdated = true // A site does not keep to its sum ceilings (D9).
	plan := s.fleet.NewAssignmentPlan()
	plan.AssignUnowned()
	s.startEpoch(target, plan.Owners[target])
	s.requestClosure(target)
}
