package state_test

import (
	"errors"
	"testing"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// Charger b stays wired to the first phase of the small fuse S1.
func TestEditOntoTheWrongCircuitOrPhaseNeedsAConfirmation(t *testing.T) {
	newWrite := func(circuitID string, phaseMask uint32) *wire.Write {
		write := parseSiteChange("n r/S1:b r/x:")
		charger := write.GetTopology().PutDepots[0].Chargers[0]
		charger.Circuit, charger.PhaseMask = circuitID, phaseMask
		return write
	}
	for name, edit := range map[string]*wire.Write{"circuit": newWrite("x", 1), "phase": newWrite("S1", 2)} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.requireSaved(newWrite("S1", 1))

			var failure error
			if h.submitWrite(edit).GetRefusal() == nil {
				failure = errors.New("the edit is saved without a confirmation")
			}
			knownbug.ExpectFailure(t, "edit-onto-wrong-circuit", "is saved", failure)
		})
	}
}
