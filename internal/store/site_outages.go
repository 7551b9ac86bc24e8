package store

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltra-depots/ampgrant/internal/common/depotmetrics"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// The leader records since when a site has been silent in the state, so that status has it through elections and restarts.

const siteContactInterval = 250 * time.Millisecond

// buildSiteContactEntry returns nil unless an outage has started or ended.
func (t *leaderTerm) buildSiteContactEntry(sites *siteTable, now time.Time) *wire.Entry {
	entry := &wire.Entry{}
	for _, depot := range readState(t.machine, (*state.State).ListDelegatedDepots) {
		silence, isHeard := t.siteContacts.measureSilence(depot, now)
		contact := &wire.SiteContact{DepotId: depot.ID, Epoch: depot.Delegation.Epoch}
		switch isSilent, hasOutage := silence >= wire.SiteSilenceTimeout, depot.Delegation.Outage != nil; {
		case isSilent && !hasOutage:
			// The report's MaxAmps is the higher while the site cannot lower a charger, as one that is cut off at a high fallback.
			offline := sites.findReport(depot).GetSummary().GetOffline()
			contact.Outage = &wire.SiteOutage{
				SinceUnixMicros: t.proposer.readClock().Add(-silence).UnixMicro(),
				MaxAmps:         max(offline.GetLimitAmps(), offline.GetMaxAmps()),
			}
		case isSilent || !hasOutage || !isHeard:
			continue
		}
		entry.SiteContacts = append(entry.SiteContacts, contact)
	}
	if len(entry.SiteContacts) == 0 {
		return nil
	}
	return entry
}

// measureSilence returns the time since the owner's latest request. Without one, it counts from the first call for this delegation.
func (t *siteContactTable) measureSilence(depot state.DelegatedDepot, now time.Time) (silence time.Duration, isHeard bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	contact := t.getContactLocked(depot.ID)
	if contact.epoch != depot.Delegation.Epoch {
		contact.epoch, contact.ownerHeardAt = depot.Delegation.Epoch, now
	}
	if isHeard = contact.session != nil && contact.session.id == depot.Owner; isHeard {
		contact.ownerHeardAt = contact.requestedAt
	}
	return now.Sub(contact.ownerHeardAt), isHeard
}

// findReport returns the latest report of the depot's owner, or nil.
func (t *siteTable) findReport(depot state.DelegatedDepot) *wire.SiteReport {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if link := t.links[depot.Owner.Name]; link != nil && link.peer.DepotID == depot.ID {
		return link.report
	}
	return nil
}

var (
	delegatedDepotsDescription = prometheus.NewDesc(metricPrefix+"delegated_depots", "Depots that are delegated to a site node. Only the leader has it.", nil, nil)
	offlineSinceDescription    = prometheus.NewDesc(metricPrefix+"site_offline_since_timestamp_seconds",
		"When the leader last heard from the site of a depot that is offline.", []string{"depot"}, nil)
	offlineAmpsDescription = prometheus.NewDesc(metricPrefix+"site_offline_max_amps", "What a depot that is offline may draw.", []string{"depot"}, nil)
)

// collectSiteMetrics exports nothing unless this member leads.
func (s *server) collectSiteMetrics(samples chan<- prometheus.Metric) {
	if s.latestTerm.Load() == nil {
		return
	}
	depots := readState(s.machine, (*state.State).ListDelegatedDepots)
	samples <- prometheus.MustNewConstMetric(delegatedDepotsDescription, prometheus.GaugeValue, float64(len(depots)))
	var summaries []*wire.DepotSummary
	for _, depot := range depots {
		outage := depot.Delegation.Outage
		if outage == nil {
			summaries = append(summaries, s.sites.findReport(depot).GetSummary())
			continue
		}
		samples <- prometheus.MustNewConstMetric(offlineSinceDescription, prometheus.GaugeValue, float64(outage.SinceUnixMicros/1e6), depot.ID)
		samples <- prometheus.MustNewConstMetric(offlineAmpsDescription, prometheus.GaugeValue, float64(outage.MaxAmps), depot.ID)
	}
	depotmetrics.CollectProblems(slices.DeleteFunc(summaries, func(summary *wire.DepotSummary) bool { return summary == nil }), samples)
}
