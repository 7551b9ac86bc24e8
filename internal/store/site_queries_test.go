package store

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestSpareSiteReplacesOnlyASilentOrClosedOwner(t *testing.T) {
	var table siteTable
	peer, now := pki.Peer{Name: "site-north", DepotID: "north"}, time.Now()
	ownerContext, closeOwner := context.WithCancel(t.Context())
	defer closeOwner()
	owner, spare := &siteLink{peer: peer, ctx: ownerContext}, &siteLink{peer: peer, ctx: t.Context()}
	sendReport := func(link *siteLink) (selected *siteLink) {
		report := &wire.SiteReport{}
		if link == owner {
			report.Summary = &wire.DepotSummary{DepotId: "north"}
		}
		require.NoError(t, table.handleMessage(link, &wire.SiteMessage{Report: report}, now))
		return table.findLink(peer.Name, false, now)
	}

	assert.Same(t, owner, sendReport(owner))
	assert.Same(t, owner, sendReport(spare))
	now = now.Add(wire.SiteSilenceTimeout)
	assert.Same(t, spare, sendReport(spare))
	assert.Same(t, owner, sendReport(owner))
	closeOwner()
	assert.Same(t, spare, sendReport(spare))
}

func TestOnlyUrgentQueriesShareTheStreamOfASitesReports(t *testing.T) {
	var table siteTable
	peer, now := pki.Peer{Name: "site-north", DepotID: "north"}, time.Now()
	openLink := func(pairID uint64, isBulk bool) *siteLink {
		link := &siteLink{peer: peer, ctx: t.Context()}
		require.NoError(t, table.handleMessage(link, &wire.SiteMessage{StreamPairId: pairID, IsBulk: isBulk}, now))
		return link
	}
	reporting, bulk := openLink(1, false), openLink(1, true)
	openLink(2, true)
	require.NoError(t, table.handleMessage(reporting, &wire.SiteMessage{Report: &wire.SiteReport{}}, now))

	assert.Same(t, reporting, table.findLink(peer.Name, true, now))
	assert.Same(t, bulk, table.findLink(peer.Name, false, now))
	table.removeBulkLink(bulk)
	assert.Same(t, reporting, table.findLink(peer.Name, false, now))
}
