package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The van needs one of four hours, of which the first is dear.
const smallNight = `{"name": "small", "start_time": "2027-01-11T22:00:00+01:00", "duration_minutes": 240,
 "topology": {"depots": [{"id": "north", "circuits": [{"id": "main", "rating_amps": 30, "max_base_load_amps": 10}], "chargers": [{"id": "a", "circuit": "main", "max_amps": 16}]}]},
 "base_load": {"interval_minutes": 240, "amps": [5]}, "prices": {"interval_minutes": 60, "eur_per_mwh": [300, 100, 100, 100]},
 "curtailments": [{"circuit": "main", "max_amps": 15, "announce_minute": 10, "start_minute": 20, "end_minute": 30}],
 "sessions": [{"charger": "a", "arrival_minute": 5, "departure_minute": 240, "energy_wh": 11000, "battery_wh": 80000, "target_percent": 80, "demand_max_amps": 16,
   "declared": {"arrival_minute": 5, "departure_minute": 240, "energy_wh": 11000}}]}`

func TestBenchNightWritesTheTrace(t *testing.T) {
	nightPath, tracePath := filepath.Join(t.TempDir(), "night.json"), filepath.Join(t.TempDir(), "trace.json")
	require.NoError(t, os.WriteFile(nightPath, []byte(smallNight), 0o600))
	runCommand := func(objective string) error {
		command := newBenchNightCommand()
		command.SetArgs([]string{"--night", nightPath, "--trace-file", tracePath, "--objective", objective})
		command.SetOut(new(bytes.Buffer))
		command.SetErr(new(bytes.Buffer))
		return command.ExecuteContext(t.Context())
	}
	readChanges := func() [][2]int {
		var trace struct{ Limits [][][2]int }
		data, err := os.ReadFile(tracePath)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(data, &trace))
		require.Len(t, trace.Limits, 1)
		return trace.Limits[0]
	}
	require.NoError(t, runCommand(""))
	assert.Equal(t, [][2]int{{5, 16}, {20, 10}, {30, 16}}, readChanges())
	require.NoError(t, runCommand("cost"))
	// On one phase the van could not wait, so it charges until its first sample.
	changes := readChanges()
	require.GreaterOrEqual(t, len(changes), 3)
	assert.Equal(t, [][2]int{{5, 16}, {6, 0}}, changes[:2])
	assert.GreaterOrEqual(t, changes[2][0], 60)
	assert.ErrorContains(t, runCommand("price"), `--objective is "price"`)
}
