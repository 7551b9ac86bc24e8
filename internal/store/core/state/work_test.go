package state_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestNewControllerGetsNoRangeOfAdjacentIDs(t *testing.T) {
	h := newHarness(t)
	h.putDepots(newFleet(200, 5)...)
	h.connectController("a", 1)
	b := h.connectController("b", 1)
	lowIDCount := 0
	for index := range 50 {
		if b.depots[fmt.Sprintf("depot-%03d", index)] != nil {
			lowIDCount++
		}
	}
	assert.InDelta(t, 25, lowIDCount, 8)
}

func TestDepotsMoveUntilTheWorkIsEven(t *testing.T) {
	h := newHarness(t)
	h.putDepots(newFleet(100, 5)...)
	a, b := h.connectController("a", 1), h.connectController("b", 1)
	applyWork := func(depots map[string]*depotView, changeCount uint32) {
		work := &wire.DepotWork{ChangeCounts: map[string]uint32{}}
		for id := range depots {
			work.ChangeCounts[id] = changeCount
		}
		for range 30 {
			revision := h.state.GetRevision()
			h.applyEntry(&wire.Entry{DepotWork: work})
			assert.Equal(t, revision, h.state.GetRevision(), "only the leader's steps move depots")
			for isOverloaded := h.state.HasOverloadedController(); isOverloaded && h.state.CanBalance(); {
				h.applyEntry(&wire.Entry{ControllerCommands: []*wire.ControllerCommand{{Action: wire.ControllerCommand_ACTION_BALANCE, MaxMovedChargerCount: 10}}})
			}
		}
	}
	busy := maps.Clone(a.depots)
	applyWork(busy, 100)
	assert.Equal(t, busy, a.depots, "a small imbalance is not worth a takeover")

	applyWork(busy, 5_000)
	movedCount := 0
	for id := range busy {
		if b.depots[id] != nil {
			movedCount++
		}
	}
	assert.InDelta(t, len(busy)/2, movedCount, 2)
	assert.Equal(t, computeChecksum(t, h.state), computeChecksum(t, restoreCopy(t, h.state.TakeSnapshot())))
	revision := h.state.GetRevision()
	applyWork(busy, 5_000)
	applyWork(nil, 0)
	assert.Equal(t, revision, h.state.GetRevision(), "no further depot moves")
	assert.False(t, h.state.HasDepotWork())
}

func TestTakeoverFollowsTheSharesAlsoAfterASnapshot(t *testing.T) {
	h := newHarness(t)
	h.putDepots(newFleet(100, 5)...)
	a, b := h.connectController("a", 1), h.connectController("b", 1)
	h.connectController("c", 1)
	h.applyEntry(&wire.Entry{ControllerCommands: []*wire.ControllerCommand{
		{Action: wire.ControllerCommand_ACTION_SET_SHARE, Name: "b", Incarnation: 1, ShareReductionPercent: 75},
		{Action: wire.ControllerCommand_ACTION_SET_SHARE, Name: "a", Incarnation: 2, ShareReductionPercent: 90},
	}})
	assert.InDelta(t, 11, len(b.depots), 1)
	assert.Equal(t, h.state.ListControllers(), restoreCopy(t, h.state.TakeSnapshot()).ListControllers())

	h.applyEntry(&wire.Entry{ControllerCommands: []*wire.ControllerCommand{{Action: wire.ControllerCommand_ACTION_EXPIRE, Name: "c", Incarnation: 1}}})
	assert.InDelta(t, 80, len(a.depots), 1)
	assert.InDelta(t, 20, len(b.depots), 1)
}
