package state_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func newRewiringHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.omitsRewiringConfirmation = true
	h.requireSaved(parseChange("n r/p/x:a,b r/y:c; s r/x:d"))
	return h
}

func newConfirmedChange(text, confirmedIDs string) *wire.Write {
	write := parseChange(text)
	write.GetTopology().AllowLoosening, write.GetTopology().ConfirmedRewiredIds = true, strings.Fields(confirmedIDs)
	return write
}

func TestRewiringNeedsAConfirmationAndARenameDoesNot(t *testing.T) {
	for name, test := range map[string]struct{ change, rewiredIDs string }{
		"added and removed chargers": {"n r/p/x:a,e r/y:", ""},
		"renamed circuit":            {"n r/p/w:a,b r/y:c", ""},
		"all circuits renamed":       {"n q/o/w:a,b q/z:c", ""},
		"renamed depot":              {"-n; m r/p/x:a,b r/y:c", ""},
		"renamed depot and circuit":  {"-n; m r/p/w:a,b r/y:c", ""},
		"move":                       {"n r/p/x:a r/y:b,c", "b"},
		"misspelled circuit":         {"n r/p/x:a r/p/w:b r/y:c", "b"},
		"move beside a rename":       {"n r/p/w:a r/y:b,c", "b"},
		"new id beside the old one":  {"n r/p/w:a,b r/p/x: r/y:c", "a b"},
		"swapped ids":                {"n r/p/y:a,b r/x:c", "a b c"},
		"other parent":               {"n r/y/x:a,b r/y:c r/p:", "a b"},
		"inserted fuse":              {"n r/p/x:a,b r/q/y:c", "c"},
		"lost fuse":                  {"n r/x:a,b r/y:c", "a b"},
		"split circuit":              {"n r/p/v:a r/p/w:b r/y:c", "a b"},
		"merged circuits":            {"n r/q/x:a,b r/q:c", "a b c"},
		"move to another depot":      {"n r/p/x:a,b r/y:; s r/x:d r/y:c", "c"},
		"move to a new depot":        {"n r/p/x:a,b; m r/y:c", "c"},
		"split depot":                {"-n; m r/p/x:a,b; k r/y:c", "a b c"},
		"merged depots":              {"-n; -s; m r/p/x:a,b r/y:c r/z:d", "a b c d"},
		"depot that joins a stored":  {"-s; n r/p/x:a,b r/y:c r/z:d", "d"},
		"depots that swap their ids": {"s r/p/x:a,b r/y:c; n r/x:d", "a b c d"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newRewiringHarness(t)
			if test.rewiredIDs != "" {
				refusal := h.requireRefused(newConfirmedChange(test.change, ""), wire.Refusal_CODE_CONFLICT, "confirm_rewired")
				assert.Equal(t, strings.Fields(test.rewiredIDs), refusal.RewiredChargerIds)
				assert.Contains(t, refusal.Message, "confirm_rewired="+strings.ReplaceAll(test.rewiredIDs, " ", ","))
			}
			h.requireSaved(newConfirmedChange(test.change, test.rewiredIDs))
		})
	}
}

// Charger b stays wired to the first phase of the small fuse S1.
func TestEditOntoTheWrongCircuitOrPhaseNeedsAConfirmation(t *testing.T) {
	newWrite := func(circuitID string, phaseMask uint32) *wire.Write {
		write := parseSiteChange("n r/S1:b r/x:")
		charger := write.GetTopology().PutDepots[0].Chargers[0]
		charger.Circuit, charger.PhaseMask = circuitID, phaseMask
		return write
	}
	for name, edit := range map[string]*wire.Write{"circuit": newWrite("x", 1), "phase": newWrite("S1", 2), "more phases": newWrite("S1", 7)} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.omitsRewiringConfirmation = true
			h.requireSaved(newWrite("S1", 1))

			assert.Equal(t, []string{"b"}, h.requireRefused(edit, wire.Refusal_CODE_CONFLICT, "confirm_rewired").RewiredChargerIds)
		})
	}
}

func TestConfirmationHasExactlyTheRewiredChargers(t *testing.T) {
	const change = "n r/p/x: r/y:a,b,c"
	h := newRewiringHarness(t)
	for confirmedIDs, expected := range map[string]string{"a": "puts charger b on", "a b c": "names charger c, which"} {
		assert.Contains(t, h.requireRefused(newConfirmedChange(change, confirmedIDs), wire.Refusal_CODE_CONFLICT, "confirm_rewired").Message, expected)
	}
	assert.Contains(t, h.requireRefused(newConfirmedChange("s r/x:d,e", "d"), wire.Refusal_CODE_CONFLICT, "confirm_rewired").Message, "omit")
	h.requireRefused(newConfirmedChange(change, "a/b"), wire.Refusal_CODE_INVALID, "confirm_rewired")

	h.requireSaved(newConfirmedChange(change, "b a b"))
	h.requireSaved(newConfirmedChange(change, "a b")) // A repetition changes nothing.
}

func TestConfirmationOfARewiringLoosensNothing(t *testing.T) {
	h := newRewiringHarness(t)
	write := parseChange("n r/p/x:a r/y:b,c")
	write.GetTopology().PutDepots[0].Circuits[0].RatingAmps++

	refusal := h.requireRefused(write, wire.Refusal_CODE_CONFLICT, "rating_amps")
	require.Regexp(t, "allow_loosening=true.*confirm_rewired=b", refusal.Message)
	write.GetTopology().ConfirmedRewiredIds = refusal.RewiredChargerIds
	assert.Empty(t, h.requireRefused(write, wire.Refusal_CODE_CONFLICT, "rating_amps").RewiredChargerIds)
}

func TestRewiringInTheLogOfAnEarlierReleaseIsReplayed(t *testing.T) {
	newRewiringHarness(t).requireSavedByVersion4(parseChange("n r/p/x:a r/y:b,c"))
}
