package verify

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/history"
	"github.com/veltra-depots/ampgrant/internal/history/historypb"
)

func TestOnlyEventsRecordedDuringLoadingAreLeftOut(t *testing.T) {
	directory, cutoffTime := t.TempDir(), time.Now().Add(-time.Minute)
	topology := `{"depots": [{"id": "north", "circuits": [{"id": "root", "rating_amps": 100}]}]}`
	require.NoError(t, os.WriteFile(filepath.Join(directory, history.TopologyFileName), []byte(topology), 0o600))
	writer, err := history.Create(directory, "load")
	require.NoError(t, err)
	defer writer.Close()
	for kind, offset := range map[string]time.Duration{"before": -time.Second, "during": time.Second, "stepped clock": time.Hour} {
		writer.Record(&historypb.Event{UnixNanos: cutoffTime.Add(offset).UnixNano(), Marker: &historypb.Marker{Kind: kind}})
	}

	loaded, err := loadRecording(directory, Shard{}, cutoffTime)
	require.NoError(t, err)
	var kinds []string
	for _, loadedMarker := range loaded.files[0].markers {
		kinds = append(kinds, loadedMarker.kind)
	}
	assert.ElementsMatch(t, []string{"before", "stepped clock"}, kinds)
}
