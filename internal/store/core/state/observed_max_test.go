package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// newMeteredHarness has a max_base_load_amps of 50 A on circuit B1 of depot n.
func newMeteredHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.requireSaved(parseSiteChange("n r/B1:a"))
	return h
}

func newBaseLoadReading(amps ...int32) *wire.Write {
	return &wire.Write{TokenId: "admin", Change: &wire.Write_Reading{Reading: &wire.Reading{DepotId: "n", CircuitId: "B1", Amps: amps, IsStale: len(amps) == 0}}}
}

func (h *harness) getObservedMax() []int32 {
	readings := decodeSnapshot(h.t, h.state.TakeSnapshot()).Depots[0].Readings
	return readings[len(readings)-1].ObservedMaxAmps
}

func TestObservedMaximumIsWhatTwoSuccessiveReadingsShow(t *testing.T) {
	h := newMeteredHarness(t)
	for _, step := range []struct{ amps, expected []int32 }{
		{[]int32{900, 0, 0}, nil},
		{[]int32{50, 70, 0}, nil},
		{[]int32{0, 60, 0}, []int32{0, 60, 0}},
		{[]int32{0, 0, 80}, []int32{0, 60, 0}},
		{[]int32{0, 0, 90}, []int32{0, 60, 80}},
		{[]int32{0, 0, 0}, []int32{0, 60, 80}},
	} {
		h.requireSaved(newBaseLoadReading(step.amps...))
		require.Equal(t, step.expected, h.getObservedMax(), "after %v", step.amps)
	}
}

func TestObservedMaximumEndsOnlyByAResetOrAHigherMaximum(t *testing.T) {
	raised := parseSiteChange("n r/B1:a")
	raised.GetTopology().PutDepots[0].Circuits[1].MaxBaseLoadAmps = 70
	for name, end := range map[string]func(*harness){
		"reset of a working meter": func(h *harness) { h.requireSaved(newBaseLoadReading()) },
		"reset of a stopped meter": func(h *harness) { h.now = h.now.Add(time.Minute); h.requireSaved(newBaseLoadReading()) },
		"higher maximum":           func(h *harness) { h.requireSaved(raised) },
	} {
		h := newMeteredHarness(t)
		for _, amps := range []int32{70, 70, 5} {
			h.requireSaved(newBaseLoadReading(amps, 0, 0))
		}
		assert.Contains(t, h.submitWrite(parseSiteChange("n r/x:a r/B1:")).Refusal.GetMessage(), "above max_base_load_amps", name)
		end(h)
		h.requireSaved(newBaseLoadReading(5, 0, 0))
		assert.Empty(t, h.getObservedMax(), name)
	}
}

func TestRenamedCircuitKeepsItsObservedMaximum(t *testing.T) {
	h := newMeteredHarness(t)
	for _, amps := range []int32{70, 70, 5} {
		h.requireSaved(newBaseLoadReading(amps, 0, 0))
	}
	h.requireSaved(parseSiteChange("n r/B2:a"))
	reading := newBaseLoadReading(5, 0, 0)
	reading.GetReading().CircuitId = "B2"
	h.requireSaved(reading)
	assert.Equal(t, []int32{70, 0, 0}, h.getObservedMax())
}

func TestRenameRaisesNoOverloadPercentUnlessConfirmed(t *testing.T) {
	h, strict := newHarness(t), parseSiteChange("n r/S1:a")
	strict.GetTopology().PutDepots[0].Circuits[1].MaxOverloadPercent = new(int32(10))
	h.requireSaved(strict)
	h.requireRefused(parseSiteChange("n r/S2:a"), wire.Refusal_CODE_CONFLICT, "max_overload_percent")
}
