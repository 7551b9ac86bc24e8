package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
)

// writeBootHistory returns a history in which a new charger boots at bootAmps.
func writeBootHistory(t *testing.T, bootAmps int32) string {
	const topology = `{"depots": [{"id": "north", "circuits": [{"id": "main", "rating_amps": 32}],
		"chargers": [{"id": "a", "circuit": "main", "max_amps": 32}]}]}`
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, history.TopologyFileName), []byte(topology), 0o600))
	writer, err := history.Create(directory, "sim")
	require.NoError(t, err)
	writer.Record(&historypb.Event{ChargerId: "a", ChargerState: &historypb.ChargerState{BootId: 1, ActiveAmps: bootAmps}})
	require.NoError(t, writer.Close())
	return directory
}

func TestVerifyPrintsTheReportAndFailsOnAViolation(t *testing.T) {
	for bootAmps, expectedCount := range map[int32]int{0: 0, 6: 1} {
		var output bytes.Buffer
		root := newRootCommand()
		root.SetOut(&output)
		root.SetArgs([]string{"verify", writeBootHistory(t, bootAmps), "--json"})
		err := root.Execute()
		assert.Equal(t, expectedCount > 0, err != nil, "error: %v", err)
		var report verify.Report
		require.NoError(t, json.Unmarshal(output.Bytes(), &report))
		assert.Equal(t, expectedCount, report.Promises["P5"].ViolationCount)
	}
}
