package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

func (f *deferralFixture) getLiveCap() (capAmps int32) {
	f.getDepot("north").useReconciler(func(r *reconciler.Reconciler) {
		amps, _ := r.GetRootLoad()
		capAmps = int32(amps)
	})
	return capAmps
}

func (f *deferralFixture) getConfirmationAge(depotID string) (age time.Duration) {
	f.getDepot(depotID).useReconciler(func(r *reconciler.Reconciler) {
		age = time.Duration(r.Summarize(f.readInstant()).ConfirmationAgeMs) * time.Millisecond
	})
	return age
}

func TestASafetyCapLimitsADepotThatWaitsForALargeUpdate(t *testing.T) {
	runDeferralTest(t, func(f *deferralFixture) {
		f.receiveUpdates(f.deferUpdate(&wire.DepotUpdate{DepotId: "north", Epoch: 1, Revision: 2}), newCapUpdate("north", 3, 20))
		require.EqualValues(t, 20, f.getLiveCap())

		fleetCap := &wire.Rule{Id: "fleet", Version: 4, Tier: "safety", Scope: &wire.Scope{Fleet: true}, MaxAmps: new(int32(15))}
		f.applyUpdate(&wire.SessionUpdate{WideUpdates: []*wire.WideRuleUpdate{{Revision: 4, PutRules: []*wire.Rule{fleetCap}}}}, maxInlineStepDuration)
		synctest.Wait()
		require.EqualValues(t, 15, f.getLiveCap())

		f.session.receiveEarlyUpdate(newSessionUpdate(newCapUpdate("north", 5, 10)))
		synctest.Wait()
		require.EqualValues(t, 10, f.getLiveCap())
		snapshot, err := f.takeSnapshot("north", nil)
		require.NoError(t, err)
		require.EqualValues(t, 1, snapshot.Summary.Revision, "grants keep the version up to which the owner has every change")

		f.receivePart(0)
		require.EqualValues(t, 10, f.getLiveCap())
		f.receiveUpdates(newCapUpdate("north", 5, 10), &wire.DepotUpdate{DepotId: "north", Epoch: 1, Revision: 6, DeletedRuleIds: []string{"cap-5"}})
		f.requireDepot("north", 15, 6, true)
		require.EqualValues(t, 15, f.getLiveCap())
	})
}

func TestConfirmationsOvertakeOnlyRoutineUpdatesAndAnswerNoQuery(t *testing.T) {
	runDeferralTest(t, func(f *deferralFixture) {
		routine := f.deferUpdate(&wire.DepotUpdate{DepotId: "north", Epoch: 1, Revision: 2})
		routine.IsRoutine = true
		f.receiveUpdates(routine, f.deferUpdate(&wire.DepotUpdate{DepotId: "south", Epoch: 1, Revision: 2}))
		time.Sleep(10 * time.Second)
		f.receiveUpdates()
		require.Zero(t, f.getConfirmationAge("north"))
		require.GreaterOrEqual(t, f.getConfirmationAge("south"), 10*time.Second)
		f.requireDepot("north", 32, 1, false)

		f.receiveUpdates(&wire.DepotUpdate{DepotId: "north", Epoch: 1, Revision: 3, Clock: &wire.ClockReading{}})
		time.Sleep(10 * time.Second)
		f.receiveUpdates()
		require.GreaterOrEqual(t, f.getConfirmationAge("north"), 10*time.Second)
		f.receivePart(0)
		f.requireDepot("north", 32, 3, true)
	})
}

func TestTheReceiverDoesNotIndexTheRulesThatAnEditKeeps(t *testing.T) {
	runDeferralTest(t, func(f *deferralFixture) {
		f.receiveUpdates(newCapUpdate("north", 2, 20))
		edit := newAssignment("north", 1)
		edit.Revision, edit.Assignment.EditRevision, edit.ReplaceRules, edit.KeepsRules = 3, 3, false, true
		require.Nil(t, f.applyDepotUpdate(edit, f.wideRules.Load(), false), "the receiver has applied the edit")
		f.receiveUpdates()
		f.requireDepot("north", 20, 3, true)
	})
}
