package controller

import (
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// deferralFixture is a controller that owns the depots north and south from revision 1.
type deferralFixture struct {
	*Controller
	t     *testing.T
	parts []*wire.DeferredPart
}

func runDeferralTest(t *testing.T, test func(f *deferralFixture)) {
	localNode := nodetest.New(t, pkitest.New(t), pki.RoleController, "controller-1")
	synctest.Test(t, func(t *testing.T) {
		f := &deferralFixture{Controller: newController(Config{Node: localNode, Reconciler: reconciler.DefaultConfig}, nil), t: t}
		defer f.abandonUpdates()
		f.receiveUpdates(newAssignment("north", 1), newAssignment("south", 1))
		test(f)
	})
}

func newCapUpdate(depotID string, revision uint64, amps int32) *wire.DepotUpdate {
	rule := &wire.Rule{Id: fmt.Sprint("cap-", revision), Tier: "safety", Scope: &wire.Scope{Depot: depotID}, MaxAmps: &amps}
	return &wire.DepotUpdate{DepotId: depotID, Epoch: 1, Revision: revision, PutRules: []*wire.Rule{rule}}
}

func newSessionUpdate(updates ...*wire.DepotUpdate) *wire.SessionUpdate {
	return &wire.SessionUpdate{Depots: updates}
}

// deferUpdate returns the placeholder, and adds the content to f.parts.
func (f *deferralFixture) deferUpdate(update *wire.DepotUpdate) *wire.DepotUpdate {
	data, err := update.MarshalVT()
	require.NoError(f.t, err)
	f.parts = append(f.parts, &wire.DeferredPart{Number: uint64(len(f.parts) + 1), Data: data})
	return &wire.DepotUpdate{DepotId: update.DepotId, Epoch: update.Epoch, Revision: update.Revision, DeferredNumber: uint64(len(f.parts))}
}

// receiveUpdates ends with a confirmation.
func (f *deferralFixture) receiveUpdates(updates ...*wire.DepotUpdate) {
	time.Sleep(time.Millisecond)
	f.applyUpdate(newSessionUpdate(updates...), maxInlineStepDuration)
	f.applyConfirmation(f.readInstant(), &wire.SessionUpdate{Clock: &wire.ClockReading{UnixMicros: time.Now().UnixMicro()}})
	synctest.Wait()
}

func (f *deferralFixture) receivePart(index int) {
	require.NoError(f.t, f.session.largeUpdates.addParts(f.parts[index:index+1]))
	synctest.Wait()
}

// requireDepot checks the cap by the applied rules, and whether the depot has the latest confirmation.
func (f *deferralFixture) requireDepot(depotID string, capAmps int32, revision uint64, isConfirmed bool) {
	f.t.Helper()
	var confirmedAt unit.Instant
	snapshot, err := f.takeSnapshot(depotID, func(d *depot) { confirmedAt = d.reconciler.GetConfirmedAt() })
	require.NoError(f.t, err)
	report := snapshot.Report("")
	require.Equal(f.t, []any{capAmps, revision, isConfirmed}, []any{report.Circuits[0].CapAmps, report.Summary.Revision, confirmedAt == f.readInstant()})
}

func TestADeferredUpdateHoldsUpOnlyItsOwnDepot(t *testing.T) {
	runDeferralTest(t, func(f *deferralFixture) {
		f.receiveUpdates(f.deferUpdate(newCapUpdate("north", 2, 20)), f.deferUpdate(newCapUpdate("north", 3, 15)), f.deferUpdate(newAssignment("west", 4)),
			newCapUpdate("north", 5, 10), newCapUpdate("south", 6, 8))
		f.requireDepot("south", 8, 6, true)
		f.receivePart(1)
		f.requireDepot("north", 32, 1, false)
		_, err := f.takeSnapshot("west", nil)
		require.Error(t, err)
		require.True(t, f.getDepot("west").claim.Released, "no gateway attaches a charger yet")

		f.receivePart(0)
		f.receivePart(2)
		f.requireDepot("north", 10, 5, true)
		f.requireDepot("west", 32, 4, true)
		require.Equal(t, []string{"west-1"}, f.getDepot("west").claim.ChargerIds)
	})
}

func TestABrokenStreamConfirmsNoUpdateThatItHasNotCompleted(t *testing.T) {
	runDeferralTest(t, func(f *deferralFixture) {
		f.receiveUpdates(f.deferUpdate(newCapUpdate("north", 2, 20)), f.deferUpdate(newCapUpdate("north", 4, 15)), f.deferUpdate(newCapUpdate("north", 5, 12)),
			f.deferUpdate(newAssignment("west", 6)), newCapUpdate("north", 7, 10), newCapUpdate("south", 8, 8))
		f.receivePart(0)
		f.abandonUpdates()
		f.eventWorkers.Wait()
		f.requireDepot("north", 20, 2, false)
		require.Nil(t, f.getDepot("west"))
		require.Equal(t, map[string]uint64{"north": 2, "west": 0}, f.session.largeUpdates.depotRevisions)
		require.False(t, f.session.largeUpdates.isOverdue(f.readClock()+time.Hour))

		f.receiveUpdates(newCapUpdate("north", 7, 10), newAssignment("west", 6))
		f.requireDepot("north", 10, 7, true)
		f.requireDepot("west", 32, 6, true)
	})
}

func TestARevokedEpochIsNotStartedByItsLateContent(t *testing.T) {
	runDeferralTest(t, func(f *deferralFixture) {
		f.receiveUpdates(f.deferUpdate(newAssignment("west", 2)))
		west := f.getDepot("west")
		require.True(t, f.session.largeUpdates.isOverdue(f.readClock()+2*maxDeferredDelay))
		f.receiveUpdates(&wire.DepotUpdate{DepotId: "west", Epoch: 2, Revision: 3, Revoked: true})
		f.receivePart(0)
		require.Nil(t, west.reconciler)
		require.True(t, west.claim.Released)
	})
}

func TestADepotWithASafetyRuleGetsTheNextWorkSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slots workSlots
		for range max(runtime.GOMAXPROCS(0)-1, 1) {
			slots.acquire(&depot{})
		}
		depots, served := []*depot{{id: "first"}, {id: "second"}, {id: "third"}}, make(chan string, 3)
		for _, d := range depots {
			go func() { slots.acquire(d); served <- d.id }()
			synctest.Wait()
		}
		require.Empty(t, served)
		slots.expedite(depots[2])
		for _, expected := range []string{"third", "first", "second"} {
			slots.release()
			require.Equal(t, expected, <-served)
		}
	})
}
