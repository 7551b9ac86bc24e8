package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func (f *deferralFixture) receiveFleetCap(tier string, revision uint64, amps int32) {
	rule := &wire.Rule{Id: "fleet", Version: revision, Tier: tier, Scope: &wire.Scope{Fleet: true}, MaxAmps: &amps}
	f.applyUpdate(&wire.SessionUpdate{WideUpdates: []*wire.WideRuleUpdate{{Revision: revision, PutRules: []*wire.Rule{rule}}}}, 0)
}

func TestChangesOfWideRulesShareASlowPassOverTheDepots(t *testing.T) {
	const passDuration = 100 * time.Millisecond
	runDeferralTest(t, func(f *deferralFixture) {
		f.receiveFleetCap("utility", 2, 30)
		f.requireDepot("south", 30, 2, true)
		f.session.broadcast.duration = passDuration
		f.receiveFleetCap("utility", 3, 5)
		f.receiveFleetCap("utility", 4, 25)
		f.receiveUpdates(newCapUpdate("north", 5, 28))
		f.requireDepot("north", 25, 5, false)
		f.requireDepot("south", 30, 2, false)
		require.Len(t, slices.Collect(f.wideRules.Load().IteratePutRules(2, nil, "")), 2, "the cap history of south lacks both versions")

		f.unconfirmed = append(f.unconfirmed, f.getDepot("south"))
		f.receiveUpdates()
		f.requireDepot("south", 25, 4, true)

		for index, wait := range []struct {
			tier     string
			duration time.Duration
		}{{"utility", broadcastSpacingFactor * passDuration}, {"safety", passDuration}} {
			revision, amps := uint64(6+index), int32(20-index)
			f.session.broadcast.endedAt, f.session.broadcast.duration = f.readClock(), passDuration
			f.receiveFleetCap(wait.tier, revision, amps)
			time.Sleep(wait.duration - 2*time.Millisecond)
			f.receiveUpdates()
			require.True(t, f.session.broadcast.isPending, fmt.Sprint(wait))
			f.receiveUpdates()
			f.requireDepot("south", amps, revision, true)
		}
	})
}
