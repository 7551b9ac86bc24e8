package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

func TestLateWitnessMissesNoDrainedDeviceWhoseIDIsReused(t *testing.T) {
	h := newFleetHarness(t)
	h.writeRecord("north", "n2", &wire.ChargerRecord{DeviceId: []byte("n2")})
	h.restoreAfter(func() {})
	h.answerChargers("north", "n1", "n2")
	h.answerChargers("south", "s1")
	witness := h.newWitness("north", "n2")
	witness.EditRevision--
	h.requireSaved(newConfirmWrite("recovery"))
	h.requireSaved(withRecoveryToken(allowLoosening(newTopologyWrite(nil, newDepot("north", "n1")))))
	h.requireSaved(withRecoveryToken(newIsolateWrite("n2")))
	h.requireSaved(withRecoveryToken(allowLoosening(newTopologyWrite(nil, newDepot("north", "n1", "n2")))))
	h.writeRecord("north", "n2", &wire.ChargerRecord{DeviceId: []byte("other")})
	require.Empty(t, h.listUnconfirmedDepots())

	h.applyWitness(witness)

	var failure error
	if ids := h.listUnconfirmedDepots(); len(ids) > 0 {
		failure = fmt.Errorf("the depots %v are held", ids)
		h.requireSaved(newAttestWrite("north"))
		require.Empty(t, h.listUnconfirmedDepots())
	}
	knownbug.ExpectFailure(t, "late-witness-of-a-reused-id", "[north] are held", failure)
}
