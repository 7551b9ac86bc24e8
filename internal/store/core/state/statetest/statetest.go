// Package statetest has helpers for the tests that drive a state.State.
package statetest

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// ConfirmRewiring gives a valid topology write the confirmation that its dry run asks for, as an
// admin does who has checked the wiring. It leaves other writes as they are.
func ConfirmRewiring(current *state.State, write *wire.Write) {
	change := write.GetTopology()
	if change == nil {
		return
	}
	change.ConfirmedRewiredIds = nil
	view := current.TakeView(&wire.Read{TokenId: write.TokenId, Query: &wire.Read_DryRun{DryRun: write.CloneVT()}})
	change.ConfirmedRewiredIds = view.Read(func() bool { return false }).GetDryRunResult().GetRefusal().GetRewiredChargerIds()
}
