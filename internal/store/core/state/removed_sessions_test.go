package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestChargerThatIsAddedAgainKeepsOnlyItsOpenSessions(t *testing.T) {
	open := &chargerpb.OcppSessionRecord{OutletId: 1, Session: &chargerpb.Session{Id: 7}, StartWh: new(int64(500))}
	ended := &chargerpb.OcppSessionRecord{OutletId: 2, EndedSessions: []*chargerpb.Session{{Id: 6}}}
	encoded, err := (&chargerpb.OcppDeviceState{
		FirmwareVersion: "1.0", Handover: &chargerpb.OcppHandover{Sessions: []*chargerpb.OcppSessionRecord{open, ended}, Interrupted: []*chargerpb.OcppTransaction{{OutletId: 1}}},
	}).MarshalVT()
	require.NoError(t, err)
	kept := &chargerpb.OcppDeviceState{Handover: &chargerpb.OcppHandover{Sessions: []*chargerpb.OcppSessionRecord{open}, MayHaveDisabled: true}}
	for name, test := range map[string]struct {
		isVersion5, isLate bool
		expected           *chargerpb.OcppDeviceState
	}{"at once": {expected: kept}, "after a day": {isLate: true, expected: &chargerpb.OcppDeviceState{}}, "at version 5": {isVersion5: true, expected: &chargerpb.OcppDeviceState{}}} {
		h := newFleetHarness(t)
		if test.isVersion5 {
			h.downgradeToVersion5()
		}
		h.writeRecord("north", "n1", &wire.ChargerRecord{DeviceId: []byte("station"), LimitCeilingAmps: 32, OcppDeviceState: encoded})
		h.requireSaved(newTopologyWrite([]string{"north"}))
		h.requireSaved(newIsolateWrite("n1"))
		if !test.isVersion5 {
			h.state = restoreCopy(t, h.state.TakeSnapshot())
		}
		if test.isLate {
			h.waitMinutes(25 * 60)
		}

		h.putDepots(newDepot("south", "s1", "n1"))

		actual := &chargerpb.OcppDeviceState{}
		require.NoError(t, actual.UnmarshalVT(h.getDepot("south").getRecord("n1").OcppDeviceState))
		assert.True(t, test.expected.EqualVT(actual), "%s: %v", name, actual)
	}
}
