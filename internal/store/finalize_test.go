package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

func TestFinalizationNeedsEveryNodeAtTheHighestVersion(t *testing.T) {
	const own = wire.Version
	for name, test := range map[string]struct {
		memberVersion, gatewayVersion uint32
		isGatewayDown                 bool
		expected                      string
	}{
		"all upgraded":    {own, own, false, ""},
		"old member":      {own - 1, own, false, "but store-2 has version"},
		"silent member":   {0, own, false, "but store-2 is down"},
		"old gateway":     {own, own - 1, false, "but gateway-1 has version"},
		"stopped gateway": {own, own, true, "but gateway-1 is down"},
		"old leader":      {own + 1, own + 1, false, "but store-1 has version"},
	} {
		members := make([]replica.MemberStatus, 2)
		members[0].Name, members[0].Version, members[1].Name, members[1].Version = "store-1", own, "store-2", test.memberVersion
		err := checkSameVersion(members, []*wire.NodeStatus{{Name: "gateway-1", Version: test.gatewayVersion, Reachable: !test.isGatewayDown}})
		if test.expected == "" {
			assert.NoError(t, err, name)
		} else {
			assert.ErrorContains(t, err, test.expected, name)
		}
	}
}

func TestFinalizationWaitsForTheNextReportOfARestartedGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members := []replica.MemberStatus{{Name: "store-1", Version: wire.Version}}
		finalize := func(readyAt time.Time) error {
			return waitForReports(t.Context(), func() error {
				return checkSameVersion(members, []*wire.NodeStatus{{Name: "gateway-1", Version: wire.Version, Reachable: time.Now().After(readyAt)}})
			})
		}
		assert.NoError(t, finalize(time.Now().Add(wire.GetHeartbeatInterval(true))))
		assert.ErrorContains(t, finalize(time.Now().Add(time.Minute)), "gateway-1 is down or not ready")
	})
}

func TestFinalizationNeedsASiteInEachDepotThatHasOne(t *testing.T) {
	since := time.Now()
	delegated := state.DelegatedDepot{ID: "north", Owner: state.ControllerID{Name: "site-north"}}
	for name, test := range map[string]struct {
		depot     state.DelegatedDepot
		siteName  string
		version   uint32
		reportAge time.Duration
		expected  string
	}{
		"upgraded owner":               {delegated, "site-north", wire.Version, -time.Second, ""},
		"owner that has just failed":   {delegated, "site-north", wire.Version, time.Second, "site-north is down"},
		"only a spare":                 {delegated, "spare", wire.Version, -time.Second, "site-north is down"},
		"site that has shut down":      {state.DelegatedDepot{ID: "north"}, "site-north", wire.Version, time.Minute, "the site node of depot north is down"},
		"earlier site without a depot": {state.DelegatedDepot{ID: "north"}, "spare", wire.Version - 1, -time.Second, "spare has version"},
	} {
		sites := &siteTable{links: map[string]*siteLink{test.siteName: {
			ctx: t.Context(), peer: pki.Peer{DepotID: "north"}, report: &wire.SiteReport{Version: test.version}, reportedAt: since.Add(-test.reportAge),
		}}}
		if err := checkSameVersion(nil, sites.listNodes([]state.DelegatedDepot{test.depot}, since)); test.expected == "" {
			assert.NoError(t, err, name)
		} else {
			assert.ErrorContains(t, err, test.expected, name)
		}
	}
}
