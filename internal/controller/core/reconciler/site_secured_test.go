package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// delegateToSite replaces the owner with the depot's site node.
func (f *fixture) delegateToSite() {
	f.depot.HasSite, f.depot.OfflinePercent = true, new(int32(100))
	f.putTopology()
	f.owner, f.wide, f.ownerID.Name = nil, nil, "site"
	command := &wire.ControllerCommand{
		Action: wire.ControllerCommand_ACTION_REGISTER, Name: f.ownerID.Name, Incarnation: f.ownerID.Incarnation, Site: &wire.Site{DepotId: "north", LockId: []byte("lock")},
	}
	f.commit(&wire.Entry{ControllerCommands: []*wire.ControllerCommand{command}})
	f.handleSessionUpdate(f.state.BuildCompleteUpdate(&wire.SessionOpen{Name: command.Name, Incarnation: command.Incarnation}))
}

// A successor would find the records of the site's predecessor, and keep current under their ceilings without headroom.
func TestSiteSecuresNoCapBeforeItsDelegationIsStored(t *testing.T) {
	for name, followCap := range map[string]func(*fixture){"no edit": func(*fixture) {}, "edit": (*fixture).putTopology} {
		t.Run(name, func(t *testing.T) {
			f := newFallbackFreeFixture(t, 64, 0, 32, 32)
			f.dropsWrites = true
			f.delegateToSite()
			rule := f.putScheduledCap(20, time.Hour)
			f.run(2 * time.Second)
			followCap(f)
			for range 200 {
				require.False(t, f.getEnforcement(rule).Secured)
				f.run(stepDuration)
			}
			require.False(t, f.getRecord(0).IsDelegated)
			f.dropsWrites = false
			f.run(2 * time.Second)
			require.True(t, f.getRecord(0).IsDelegated)
			require.True(t, f.getEnforcement(rule).Secured)
		})
	}
}

func TestCapStaysSecuredWhileASiteAwaitsItsDelegation(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32, 32)
	rule := f.putScheduledCap(20, time.Hour)
	f.run(2 * time.Second)
	f.dropsWrites = true
	f.delegateToSite()
	for range 200 {
		f.run(stepDuration)
		require.True(t, f.getEnforcement(rule).Secured)
	}
}
