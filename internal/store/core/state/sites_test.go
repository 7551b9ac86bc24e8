package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

const siteName = "site-north"

func (h *harness) putSiteDepot(timeZone string, chargerIDs ...string) {
	depot := newDepot("north", chargerIDs...)
	depot.HasSite, depot.OfflinePercent, depot.TimeZone = true, new(int32(50)), timeZone
	write := newTopologyWrite(nil, depot)
	write.GetTopology().AllowLoosening = true
	h.requireSaved(write)
}

// newSiteHarness has delegated north and its charger n1 to a site with the lock "first". It returns that delegation's epoch.
func newSiteHarness(t *testing.T) (h *harness, epoch uint64) {
	h = newFleetHarness(t)
	h.putSiteDepot("", "n1", "n2")
	require.Equal(t, "a", h.getDirectoryEntry().Owner, "a site that is not registered")
	h.registerSite(1, "first")
	require.Equal(t, siteName, h.getDirectoryEntry().Owner)
	epoch = h.getStoredNorth().Epoch
	h.writeSiteRecord(epoch, 1, &wire.ChargerRecord{IsDelegated: true, LimitCeilingAmps: 32, FallbackCeilingAmps: 6, DeviceId: []byte("device")})
	return h, epoch
}

func (h *harness) registerSite(incarnation uint64, lockID string) {
	h.applyEntry(&wire.Entry{ControllerCommands: []*wire.ControllerCommand{{
		Action: wire.ControllerCommand_ACTION_REGISTER, Name: siteName, Incarnation: incarnation, Site: &wire.Site{DepotId: "north", LockId: []byte(lockID)},
	}}})
}

func (h *harness) writeSiteRecord(epoch, number uint64, record *wire.ChargerRecord) {
	h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{DepotId: "north", Epoch: epoch, LayoutRevision: epoch, Number: number, Records: []*wire.ChargerRecord{record}}}})
}

func (h *harness) writeClosure(epoch uint64) {
	h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{DepotId: "north", Epoch: epoch, EndsEpoch: true}}})
}

func (h *harness) getDirectoryEntry() *wire.DepotEntry {
	return h.state.BuildDirectory(false).Depots[0]
}

func (h *harness) getStoredNorth() *wire.StoredDepot {
	return decodeSnapshot(h.t, h.state.TakeSnapshot()).Depots[0]
}

func newCloseSiteWrite(depotID string) *wire.Write {
	return &wire.Write{TokenId: "admin", Change: &wire.Write_CloseSiteDepotId{CloseSiteDepotId: depotID}}
}

func TestOnlyAClosureEndsADelegation(t *testing.T) {
	site := state.ControllerID{Name: siteName, Incarnation: 1}
	for name, change := range map[string]func(*harness){
		"expiry":               func(h *harness) { h.applyCommand(wire.ControllerCommand_ACTION_EXPIRE, site) },
		"drain":                func(h *harness) { h.applyCommand(wire.ControllerCommand_ACTION_DRAIN, site) },
		"restart":              func(h *harness) { h.registerSite(2, "first") },
		"another machine":      func(h *harness) { h.registerSite(2, "second") },
		"new controller":       func(h *harness) { h.connectController("b", 1) },
		"removal of site_node": func(h *harness) { h.putDepots(newDepot("north", "n1", "n2")) },
	} {
		t.Run(name, func(t *testing.T) {
			h, epoch := newSiteHarness(t)
			change(h)
			h.writeClosure(epoch - 1)
			assert.Equal(t, epoch, h.getStoredNorth().Delegation.GetEpoch())
			assert.Nil(t, h.getDepot("north"), "the view of a central controller")
		})
	}
}

func TestClosureGivesTheDepotToTheLiveSiteOrTheControllers(t *testing.T) {
	h, epoch := newSiteHarness(t)
	h.registerSite(2, "first")
	assert.Empty(t, h.getDirectoryEntry().Owner)
	h.writeClosure(epoch)
	assert.Equal(t, siteName, h.getDirectoryEntry().Owner)

	h.writeClosure(epoch)
	secondEpoch := h.getStoredNorth().Delegation.GetEpoch()
	assert.Equal(t, epoch+2, secondEpoch, "a repeated closure is ignored")

	h.applyCommand(wire.ControllerCommand_ACTION_DRAIN, state.ControllerID{Name: siteName, Incarnation: 2})
	h.writeClosure(secondEpoch)
	record := h.getDepot("north").getRecord("n1")
	assert.False(t, record.IsDelegated)
	assert.True(t, record.HasUnknownSteps)
	assert.EqualValues(t, 32, record.LimitCeilingAmps)
	assert.True(t, h.getDepot("north").assignment.AreSumCeilingsOutdated)
}

func TestAttestationClosesADelegation(t *testing.T) {
	h, _ := newSiteHarness(t)
	h.requireRefused(newCloseSiteWrite("south"), wire.Refusal_CODE_CONFLICT, "depot_id")
	h.requireRefused(newCloseSiteWrite("west"), wire.Refusal_CODE_NOT_FOUND, "depot_id")

	h.requireSaved(newCloseSiteWrite("north"))
	assert.Equal(t, "a", h.getDirectoryEntry().Owner, "the registered site may be dead")
	h.registerSite(2, "second")
	assert.Equal(t, siteName, h.getDirectoryEntry().Owner)
}

func TestDelegatedChargerCannotBeIsolated(t *testing.T) {
	h, _ := newSiteHarness(t)
	h.putSiteDepot("", "n2")
	assert.Contains(t, h.requireRefused(newIsolateWrite("n1"), wire.Refusal_CODE_CONFLICT, "charger_id").Message, "site node")

	h.requireSaved(newCloseSiteWrite("north"))
	h.requireSaved(newIsolateWrite("n1"))
}

func TestRestoreAssumesALostDelegation(t *testing.T) {
	h := newFleetHarness(t)
	h.putSiteDepot("", "n1", "n2")
	h.restoreAfter(func() { h.registerSite(1, "first") })
	assert.Nil(t, h.getDepot("north"))
	assert.NotNil(t, h.getDepot("south"))

	h.registerSite(1, "first")
	assert.Empty(t, h.getDirectoryEntry().Owner)
	h.writeClosure(h.getStoredNorth().Delegation.GetEpoch())
	assert.Equal(t, siteName, h.getDirectoryEntry().Owner)
}

func TestInvalidWriteOfASiteChangesNothing(t *testing.T) {
	h, epoch := newSiteHarness(t)
	expected := h.getStoredNorth()
	for _, record := range []*wire.ChargerRecord{{LimitCeilingAmps: -1}, {FallbackCeilingAmps: 1 << 30}, {DemandMaxAmps: -1}, {OcppDeviceState: []byte{0xff}}} {
		h.writeSiteRecord(epoch, 2, record)
		assert.True(t, expected.EqualVT(h.getStoredNorth()), "%v", record)
	}
	h.writeSiteRecord(epoch, 2, &wire.ChargerRecord{LimitCeilingAmps: 16})
	assert.False(t, expected.EqualVT(h.getStoredNorth()))
}

// The site may not have heard of the edit, and would then end its budget at another time.
func TestNewTimeZoneVoidsTheReportOfASiteOnADailyTotal(t *testing.T) {
	h, epoch := newSiteHarness(t)
	total := newTotal(100)
	total.Daily = &wire.DailyWindow{Start: "00:00", End: "23:00"}
	h.requireSaved(newRuleWrite("admin", "feeder", total))
	h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{DepotId: "north", Epoch: epoch, LayoutRevision: epoch, Number: 2, SumCeilings: []int32{32, 32, 0}, BudgetReport: &wire.BudgetReport{
		Demand: &wire.DepotDemand{}, Usages: []*wire.BudgetUsage{{RuleId: "feeder", Version: h.state.GetRevision()}},
	}}}})
	require.True(t, h.readTotal().Budgets[0].IsReported())

	h.putSiteDepot("Europe/Berlin", "n1", "n2")
	assert.False(t, h.readTotal().Budgets[0].IsReported())
}
