package store

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// outageFixture has three controllers with 40 depots each.
type outageFixture struct {
	*shareFixture
	initialOwners map[string]string
}

func newOutageFixture(t *testing.T) *outageFixture {
	f := &outageFixture{shareFixture: newShareFixture(t)}
	f.term.liveness.baseTimeout = DefaultControllerTimeout
	f.initialOwners = f.getOwners()
	f.runTimersFor(time.Second, "a", "b", "c")
	return f
}

func (f *outageFixture) getOwners() map[string]string {
	owners := map[string]string{}
	for _, depot := range f.machine.state.BuildDirectory(false).Depots {
		owners[depot.Id] = depot.Owner
	}
	return owners
}

func (f *outageFixture) listInitialDepots(owner string) (ids []string) {
	for id, initialOwner := range f.initialOwners {
		if initialOwner == owner {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// getMoves returns the present owner of each depot that has moved.
func (f *outageFixture) getMoves() map[string]string {
	moves := f.getOwners()
	for id, owner := range f.initialOwners {
		if moves[id] == owner {
			delete(moves, id)
		}
	}
	return moves
}

func (f *outageFixture) runTimersFor(duration time.Duration, senderNames ...string) {
	for range duration / timerInterval {
		time.Sleep(timerInterval)
		for _, name := range senderNames {
			f.term.liveness.recordRequest(state.ControllerID{Name: name, Incarnation: 1}, time.Now())
		}
		f.term.expireControllers()
		f.term.proposeBalanceStep()
		require.NoError(f.t, f.machine.Apply(f.log.entries[f.appliedCount:]))
		f.appliedCount = len(f.log.entries)
	}
}

func (f *outageFixture) submitCap(tier string, scope *wire.Scope) {
	rule := &wire.Rule{Tier: tier, Scope: scope, MaxAmps: new(int32(10))}
	operation := &wire.RuleOperation{Id: fmt.Sprint("cap-", len(f.log.entries)), Rule: rule}
	write, refusal := state.PrepareWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_Rules{Rules: &wire.RuleBatch{Operations: []*wire.RuleOperation{operation}}}})
	require.Nil(f.t, refusal)
	require.NoError(f.t, f.term.proposer.submitProposal(&proposal{
		entry:         &wire.Entry{Writes: []*wire.ClientWrite{write}},
		handleEffects: func(effects *state.Effects) { require.Nil(f.t, effects.Results[0].Refusal) },
	}, laneSafety))
}

func TestOnlyDepotsWithAWaitingCutLeaveAnAwaitedController(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newOutageFixture(t)
		depotIDs := f.listInitialDepots("b")
		f.submitCap("safety", &wire.Scope{Depot: depotIDs[0]})
		f.runTimersFor(3*cutRetention, "a", "b", "c")
		f.submitCap("safety", &wire.Scope{Depot: depotIDs[1]})
		f.submitCap("operator", &wire.Scope{Depot: depotIDs[2]})
		f.runTimersFor(40 * time.Second)

		f.runTimersFor(DefaultControllerTimeout+timerInterval, "a")
		require.Equal(t, map[string]string{depotIDs[1]: "a"}, f.getMoves())
		f.submitCap("safety", &wire.Scope{Depot: depotIDs[3]})
		f.runTimersFor(balanceStepInterval, "a")
		expectedMoves := map[string]string{depotIDs[1]: "a", depotIDs[3]: "a"}
		require.Equal(t, expectedMoves, f.getMoves())

		f.runTimersFor(2*time.Second, "a")
		f.runTimersFor(time.Minute, "a", "b", "c")
		require.Equal(t, expectedMoves, f.getMoves())
	})
}

func TestDepotsWithWaitingCutsMoveInSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newOutageFixture(t)
		f.runTimersFor(time.Second)
		for _, id := range append(f.listInitialDepots("b"), f.listInitialDepots("c")...) {
			f.submitCap("safety", &wire.Scope{Depot: id})
		}
		f.runTimersFor(DefaultControllerTimeout+timerInterval, "a")
		require.Len(t, f.getMoves(), cutStepChargerCount/100)
		f.runTimersFor(balanceStepInterval, "a")
		require.Equal(t, map[string]int{"a": 120}, f.countDepots())
	})
}

func TestFleetWideCutEndsTheGracePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newOutageFixture(t)
		f.runTimersFor(40 * time.Second)
		f.runTimersFor(time.Second, "a")
		require.Empty(t, f.getMoves())
		f.submitCap("safety", &wire.Scope{Fleet: true})
		f.runTimersFor(reconnectTimeout, "a")
		require.Equal(t, map[string]int{"a": 120}, f.countDepots())
	})
}

func TestNewLeaderMovesTheDepotsWhoseCutsAnEarlierOneHasSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newOutageFixture(t)
		depotIDs, config := f.listInitialDepots("b"), f.term.termConfig
		config.controllerTimeout = DefaultControllerTimeout
		f.machine.replaceTerm(nil)
		f.submitCap("safety", &wire.Scope{Depot: depotIDs[0]})
		f.runTimersFor(timerInterval)
		time.Sleep(3 * cutRetention)
		config.presence.recordReport(&nodePresence{peer: pki.Peer{Name: "b", Role: pki.RoleController}}, &wire.NodeReport{}, time.Now())
		time.Sleep(10 * time.Second)
		f.submitCap("safety", &wire.Scope{Depot: depotIDs[1]})
		f.runTimersFor(timerInterval)
		time.Sleep(30 * time.Second)

		f.term = newLeaderTerm(2, config)
		f.machine.replaceTerm(f.term)
		f.runTimersFor(DefaultControllerTimeout+2*timerInterval, "a")
		require.Equal(t, map[string]string{depotIDs[1]: "a"}, f.getMoves())
	})
}
