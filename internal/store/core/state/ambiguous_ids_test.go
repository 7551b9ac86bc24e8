package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// requireSavedByVersion4 applies write as the fourth release did. The next other entry upgrades the state.
func (h *harness) requireSavedByVersion4(write *wire.Write) {
	snapshot := decodeSnapshot(h.t, h.state.TakeSnapshot())
	snapshot.FormatVersion = state.Version4
	var err error
	h.state, err = state.Restore(snapshot)
	require.NoError(h.t, err)
	prepared, refusal := state.PrepareWrite(write)
	require.Nil(h.t, refusal)
	effects, err := h.state.Apply(&wire.Entry{FormatVersion: state.Version4, UnixMicros: h.now.UnixMicro(), Writes: []*wire.ClientWrite{prepared}})
	require.NoError(h.t, err)
	require.Nil(h.t, effects.Results[0].Refusal)
}

func TestNewIDThatDiffersOnlyInCaseOrATrailingPeriodIsRefused(t *testing.T) {
	for change, expected := range map[string]struct{ field, value, other string }{
		"n r/panel:a r/Panel:b":  {"circuits.id", "Panel", "circuit panel of depot n"},
		"n r/panel.:b r/panel:a": {"circuits.id", "panel", "circuit panel. of depot n"},
		"m r/x: r/X:":            {"circuits.id", "X", "circuit x of depot m"},
		"N r:":                   {"depots.id", "N", "depot n"},
		"m r:; m. r:":            {"depots.id", "m.", "depot m"},
	} {
		h := newHarness(t)
		h.requireSaved(parseChange("n r/panel:a"))
		write := parseChange(change)
		write.GetTopology().AllowLoosening = true
		refusal := h.requireRefused(write, wire.Refusal_CODE_INVALID, expected.field)
		assert.Equal(t, expected.value, refusal.Value, change)
		assert.Contains(t, refusal.Message, "differs from "+expected.other+" only", change)
	}
}

func TestSpellingOfAnIDMayChange(t *testing.T) {
	h := newHarness(t)
	for _, change := range []string{"n r/panel:a", "n r/Panel:a; s r/panel:", "-n; N r/Panel:a"} {
		h.requireSaved(parseChange(change))
	}
}

func TestStoredAmbiguousIDsStayEditable(t *testing.T) {
	h := newHarness(t)
	h.requireSavedByVersion4(parseChange("n r/panel:a r/Panel:b; N r:"))

	h.requireSaved(parseChange("n r/panel:a r/Panel:b,c r/other:; N r:d; s r:"))
	h.requireRefused(parseChange("n r/panel:a r/Panel:b,c r/PANEL:"), wire.Refusal_CODE_INVALID, "circuits.id")
}
