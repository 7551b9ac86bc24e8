package reconciler_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

func TestOfflineSiteEndsItsEarlyCaps(t *testing.T) {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 64)
	f.addCharger("a")
	f.depot.HasSite, f.depot.OfflinePercent = true, new(int32(100))
	f.putTopology()
	command := &wire.ControllerCommand{
		Action: wire.ControllerCommand_ACTION_REGISTER, Name: f.ownerID.Name, Incarnation: f.ownerID.Incarnation, Site: &wire.Site{DepotId: "north", LockId: []byte("lock")},
	}
	f.commit(&wire.Entry{ControllerCommands: []*wire.ControllerCommand{command}})
	f.handleSessionUpdate(f.state.BuildCompleteUpdate(&wire.SessionOpen{Name: command.Name, Incarnation: command.Incarnation}))
	f.setDemand("a", 32)
	f.run(2 * time.Second)
	newCap := func(id string, amps int32, duration time.Duration) *wire.Rule {
		return &wire.Rule{Id: id, Tier: "safety", Scope: &wire.Scope{Depot: "north"}, MaxAmps: &amps, EndUnixMicros: new(int64(f.readStoreClock().Add(duration)))}
	}
	f.holdRules(newCap("lowest", 8, 20*time.Second), newCap("longest", 12, 40*time.Second))
	for _, amps := range []int32{8, 12, 32} {
		f.run(3 * time.Second)
		f.requireLimits(amps)
		f.run(16 * time.Second)
		f.requireLimits(amps)
		f.run(time.Second)
	}
}

func TestEarlyCapSelectsADepotByTheLabelsOfAWaitingEdit(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a")
	formerLabels := f.depot.Labels
	f.depot.Labels, f.dropsWrites = map[string]string{"feeder": "new"}, true
	edit := f.holdUpdates(&wire.Write{Change: &wire.Write_Topology{Topology: &wire.TopologyChange{PutDepots: []*wire.Depot{f.depot}}}})
	require.True(t, edit.Depots[0].BuildEarlyUpdate().BuildEarlyUpdate().MayCauseCut())
	sendCap := func(offset uint64, labels map[string]string, amps int32) {
		rule := &wire.Rule{Id: "cap", Tier: "safety", Scope: &wire.Scope{Labels: labels}, MaxAmps: &amps}
		f.owner.HandleEarlyWideUpdate(&wire.WideRuleUpdate{Revision: edit.Revision + offset, PutRules: []*wire.Rule{rule}, Clock: f.takeClockReading()})
		f.run(time.Second)
	}
	sendCap(1, formerLabels, 0)
	f.requireLimits(32)
	sendCap(2, f.depot.Labels, 10)
	f.requireLimits(10)
}

func TestLeasesOutlastAWaitingDailyCap(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a")
	start := f.readStoreClock().Add(6 * time.Hour).ToTime().UTC()
	update := f.holdRules(&wire.Rule{
		Id: "cap", Tier: "operator", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(10)),
		Daily: &wire.DailyWindow{Start: start.Format("15:04"), End: start.Add(time.Hour).Format("15:04")},
	})
	for range 40 {
		if update.MayBeOvertaken() {
			f.owner.HandleEarlyConfirmation(f.now, f.now, f.takeClockReading(), f.state.GetRevision())
		}
		f.run(time.Second)
	}
	var failure error
	if amps := f.devices["a"].GetLimit().ActiveAmps; amps != 32 {
		failure = fmt.Errorf("expected 32 A, but the lease has expired to %d A", amps)
	}
	knownbug.ExpectFailure(t, "daily-cap-on-slow-link", "the lease has expired", failure)
}
