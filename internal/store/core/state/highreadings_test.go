package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestEditKeepsAHighReadingOrNeedsAConfirmation(t *testing.T) {
	const refused = "refused"
	for name, test := range map[string]struct {
		changes []string
		// expected is the DEPOT/CIRCUIT that has the reading after the last change.
		expected string
	}{
		"unrelated edit":            {[]string{"n r/x:a r/y:b,c"}, "n/x"},
		"renamed circuit":           {[]string{"n r/w:a,b r/y:c"}, "n/w"},
		"renamed twice":             {[]string{"n r/w:a,b r/y:c", "n q/v:a,b q/y:c"}, "n/v"},
		"renamed depot":             {[]string{"-n; m r/x:a,b r/y:c"}, "m/x"},
		"removed circuit":           {[]string{"n r/y:c"}, refused},
		"split circuit":             {[]string{"n r/v:a r/w:b r/y:c"}, refused},
		"split that keeps the id":   {[]string{"n r/x:a r/w:b r/y:c"}, refused},
		"rename and new parent":     {[]string{"n r/p/w:a,b r/y:c"}, refused},
		"rename and new root":       {[]string{"n t/r/w:a,b t/r/y:c"}, refused},
		"rename and new child":      {[]string{"n r/w/p:a,b r/y:c"}, refused},
		"rename and child for one":  {[]string{"n r/w:a r/w/p:b r/y:c"}, "n/w"},
		"swapped circuits":          {[]string{"n r/y:a,b r/x:c"}, refused},
		"renamed with its chargers": {[]string{"-n; m r/x:d,e r/y:f"}, refused},
		"depot added again":         {[]string{"-n", "n r/x:a,b r/y:c"}, refused},
		"added again and renamed":   {[]string{"-n", "m r/w:a,b r/y:c"}, refused},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.requireSaved(parseChange("n r/x:a,b r/y:c"))
			amps := []int32{70, 0, 0}
			h.requireSaved(&wire.Write{TokenId: "meter", Change: &wire.Write_Reading{Reading: &wire.Reading{DepotId: "n", CircuitId: "x", Amps: amps}}})
			lastIndex := len(test.changes) - 1
			for _, change := range test.changes[:lastIndex] {
				h.requireSaved(parseChange(change))
			}
			write := parseChange(test.changes[lastIndex])
			if test.expected == refused {
				h.requireRefused(write, wire.Refusal_CODE_CONFLICT, "base_load")
				h.requireSaved(allowLoosening(write))
				return
			}

			h.requireSaved(write)

			storedAmps := map[string][]int32{}
			for _, depot := range decodeSnapshot(t, h.state.TakeSnapshot()).Depots {
				for _, reading := range depot.Readings {
					storedAmps[depot.Id+"/"+reading.CircuitId] = reading.Amps
				}
			}
			assert.Equal(t, amps, storedAmps[test.expected])
		})
	}
}
