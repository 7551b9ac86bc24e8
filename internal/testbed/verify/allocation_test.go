package verify

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type allocationCase struct {
	Name    string     `json:"name"`
	Depot   depotJSON  `json:"depot"`
	Rules   []ruleJSON `json:"rules"`
	Demands map[string]struct {
		MinAmps  int32 `json:"demand_min_amps"`
		MaxAmps  int32 `json:"demand_max_amps"`
		EnergyWh int32 `json:"session_energy_wh"`
	} `json:"demands"`
	ExpectedTargets map[string]int32 `json:"expected_targets"`
}

func TestAllocatorMatchesWorkedCases(t *testing.T) {
	data, err := os.ReadFile("../../controller/core/allocator/testdata/allocation-cases.json")
	require.NoError(t, err)
	var cases []allocationCase
	require.NoError(t, json.Unmarshal(data, &cases))
	require.NotEmpty(t, cases)
	for _, worked := range cases {
		t.Run(worked.Name, func(t *testing.T) {
			f, err := newFleet(fleetJSON{Depots: []depotJSON{worked.Depot}})
			require.NoError(t, err)
			rules := newRuleSet(f.depots[0])
			for i := range worked.Rules {
				content, err := newRule(&worked.Rules[i], f)
				require.NoError(t, err)
				rules.applyStep(ruleStep{operation: &operation{rule: content, history: &ruleHistory{}}, isWrite: true, isActive: true})
			}
			reference := newAllocator(rules)
			for id, input := range worked.Demands {
				reference.demands[f.chargersByID[id].index] = demand{minAmps: input.MinAmps, maxAmps: input.MaxAmps, energyStep: input.EnergyWh / energyStepWh}
			}
			reference.computeTargets()
			actual := map[string]int32{}
			for id, c := range f.chargersByID {
				actual[id] = reference.targets[c.index]
			}
			assert.Equal(t, worked.ExpectedTargets, actual)
		})
	}
}
