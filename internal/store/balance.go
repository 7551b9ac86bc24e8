package store

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// A controller that joins or leaves moves its share in steps. Each moved charger needs a fence and a
// renewal, and those of half a fleet at once delay cuts by some hundred milliseconds.
const (
	balanceStepChargerCount = 1000
	balanceStepInterval     = 100 * time.Millisecond
	// balanceDelay follows each change of the controllers. One that restarts after a
	// failure would otherwise take depots that are still being taken over.
	balanceDelay = 2 * time.Second
)

// scheduleBalanceLocked plans the step that follows an applied entry's controller commands.
func (t *leaderTerm) scheduleBalanceLocked(commands []*wire.ControllerCommand, effects *state.Effects) {
	if t.loadCheckedAt = time.Now(); effects.DirectoryChanged {
		t.cpuUsages.discardUsages()
	}
	for _, command := range commands {
		switch {
		case !effects.DirectoryChanged:
		case command.Action == wire.ControllerCommand_ACTION_BALANCE, command.Action == wire.ControllerCommand_ACTION_SET_SHARE:
			t.balanceAt = time.Now().Add(balanceStepInterval)
		case command.Action == wire.ControllerCommand_ACTION_REGISTER, command.Action == wire.ControllerCommand_ACTION_RESUME, !t.balanceAt.IsZero():
			t.balanceAt = time.Now().Add(balanceDelay)
		}
	}
}

// proposeBalanceStep also starts a balancing for a controller that is overloaded, by its depots' work or since the previous leader's term.
func (t *leaderTerm) proposeBalanceStep() {
	now := time.Now()
	if t.moveWaitingCuts(); t.liveness.isAwaitingControllers(now) {
		return
	}
	t.mutex.Lock()
	isStepDue, isCheckDue := !t.balanceAt.IsZero() && now.After(t.balanceAt), t.balanceAt.IsZero() && now.Sub(t.loadCheckedAt) >= balanceDelay
	if isStepDue || isCheckDue {
		t.balanceAt, t.loadCheckedAt = time.Time{}, now
	}
	t.mutex.Unlock()
	isDue := isStepDue || isCheckDue && readState(t.machine, (*state.State).HasOverloadedController)
	if isDue && readState(t.machine, (*state.State).CanBalance) {
		// The receivers do the work of a move, so each gets a whole step.
		step := newControllerProposal(wire.ControllerCommand_ACTION_BALANCE, state.ControllerID{})
		step.entry.ControllerCommands[0].MaxMovedChargerCount *= uint32(max(readState(t.machine, (*state.State).CountBalanceReceivers), 1))
		_ = t.proposer.submitProposal(step, laneControl)
	}
}
