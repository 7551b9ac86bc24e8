package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

const outageStartMicros = 1_000_000

// newOutageHarness has a silent site, whose chargers n1 to n3 have the limit ceiling ceilingAmps.
func newOutageHarness(t *testing.T, allowsTakeover bool, ceilingAmps int32) (h *harness, epoch uint64) {
	h = newFleetHarness(t)
	h.putSiteDepot("", "n1", "n2", "n3")
	h.applyEntry(&wire.Entry{ControllerCommands: []*wire.ControllerCommand{{
		Action: wire.ControllerCommand_ACTION_REGISTER, Name: siteName, Incarnation: 1, Site: &wire.Site{DepotId: "north", LockId: []byte("first"), AllowsTakeover: allowsTakeover},
	}}})
	epoch = h.getStoredNorth().Epoch
	for index := range uint32(3) {
		h.writeSiteRecord(epoch, uint64(index+1), &wire.ChargerRecord{Index: index, IsDelegated: true, Responsive: true, LimitCeilingAmps: ceilingAmps})
	}
	h.applyEntry(&wire.Entry{SiteContacts: []*wire.SiteContact{{DepotId: "north", Epoch: epoch, Outage: &wire.SiteOutage{SinceUnixMicros: outageStartMicros}}}})
	return h, epoch
}

func (h *harness) takeOver(epoch uint64) {
	h.applyEntry(&wire.Entry{SiteContacts: []*wire.SiteContact{{DepotId: "north", Epoch: epoch, StartsTakeover: true}}})
}

func TestTakeoverWaitsForSilenceAndMostChargers(t *testing.T) {
	for name, test := range map[string]struct {
		allowsTakeover     bool
		ceilingAmps        int32
		strayIDs           []string
		reportedAt, silent time.Duration
		expectedCount      int
	}{
		"due":                  {true, 1, []string{"n1", "n2", "unknown"}, 9 * time.Second, 10 * time.Second, 1},
		"short silence":        {true, 1, []string{"n1", "n2"}, 9 * time.Second, 9 * time.Second, 0},
		"minority":             {true, 1, []string{"n1", "n1", "s1"}, 9 * time.Second, 10 * time.Second, 0},
		"old reports":          {true, 1, []string{"n1", "n2"}, 4 * time.Second, 10 * time.Second, 0},
		"site has run offline": {true, 1, []string{"n1", "n2"}, 13 * time.Second, 14 * time.Second, 0},
		"no room":              {true, 1001, []string{"n1", "n2"}, 9 * time.Second, 10 * time.Second, 0},
		"site that ignores D5": {false, 1, []string{"n1", "n2"}, 9 * time.Second, 10 * time.Second, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h, _ := newOutageHarness(t, test.allowsTakeover, test.ceilingAmps)
			var reports state.StrayReports
			assert.Subset(t, []string{"n1", "n2"}, reports.Record(h.state, test.strayIDs, outageStartMicros+test.reportedAt.Microseconds()))
			assert.Len(t, reports.ListTakeovers(h.state, outageStartMicros+test.silent.Microseconds()), test.expectedCount)
		})
	}
}

func TestTakeoverLeavesTheDelegationOpen(t *testing.T) {
	h, epoch := newOutageHarness(t, true, 32)
	h.takeOver(epoch)
	require.Equal(t, "a", h.getDirectoryEntry().Owner)
	assert.NotNil(t, h.getDirectoryEntry().Takeover)
	assert.True(t, h.getDepot("north").assignment.IsTakeover)
	assert.True(t, h.getDepot("north").getRecord("n1").IsDelegated)

	centralEpoch := h.getStoredNorth().Epoch
	h.writeClosure(centralEpoch)
	assert.Greater(t, h.getStoredNorth().Epoch, centralEpoch, "the owner's request for a new epoch")
	h.registerSite(2, "second")
	assert.Equal(t, "a", h.getDirectoryEntry().Owner, "a site on another machine")
	assert.True(t, h.getDepot("north").assignment.IsTakeover)

	h.registerSite(3, "first")
	h.writeClosure(epoch)
	assert.Equal(t, siteName, h.getDirectoryEntry().Owner)
	assert.Nil(t, h.getDirectoryEntry().Takeover)
}

func TestAttestationEndsATakeover(t *testing.T) {
	h, epoch := newOutageHarness(t, true, 32)
	h.takeOver(epoch)
	h.requireSaved(newCloseSiteWrite("north"))
	assert.False(t, h.getDepot("north").assignment.IsTakeover)
	assert.False(t, h.getDepot("north").getRecord("n1").IsDelegated)
}

func TestLateTakeoverIsIgnoredOnceTheSiteIsHeard(t *testing.T) {
	h, epoch := newOutageHarness(t, true, 32)
	h.applyEntry(&wire.Entry{SiteContacts: []*wire.SiteContact{{DepotId: "north", Epoch: epoch}}})
	h.takeOver(epoch)
	assert.Equal(t, siteName, h.getDirectoryEntry().Owner)
}
