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
	for _, command := range commands {
		switch {
		case !effects.DirectoryChanged:
		case command.Action == wire.ControllerCommand_ACTION_BALANCE:
			t.balanceAt = time.Now().Add(balanceStepInterval)
		case command.Action == wire.ControllerCommand_ACTION_REGISTER, command.Action == wire.ControllerCommand_ACTION_RESUME, !t.balanceAt.IsZero():
			t.balanceAt = time.Now().Add(balanceDelay)
		}
	}
}

// resumeBalance continues the steps of the previous leader, if the balancing by work would otherwise do them at once.
func (t *leaderTerm) resumeBalance() {
	if readState(t.machine, (*state.State).HasOverloadedController) {
		t.balanceAt = time.Now().Add(balanceDelay)
	}
}

func (t *leaderTerm) proposeBalanceStep() {
	t.mutex.Lock()
	isDue := !t.balanceAt.IsZero() && time.Now().After(t.balanceAt)
	if isDue {
		t.balanceAt = time.Time{}
	}
	t.mutex.Unlock()
	if isDue && readState(t.machine, (*state.State).CanBalance) {
		_ = t.proposer.submitProposal(newControllerProposal(wire.ControllerCommand_ACTION_BALANCE, state.ControllerID{}), laneControl)
	}
}
