package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/charger"
)

func TestStateFileKeepsTheEpochOfATakeover(t *testing.T) {
	directory := t.TempDir()
	expected := []charger.Persistent{{BootID: 1}, {BootID: 2, FallbackAmps: 6, TakeoverEpoch: 1 << 50}, {BootID: 3}}
	ids := []string{"a", "b", "c"}
	file, err := openStateFile(directory)
	require.NoError(t, err)
	for index, id := range ids {
		record := file.getRecord(id)
		record.Persistent = expected[index]
		require.NoError(t, file.writeRecord(record))
	}
	require.NoError(t, file.close())

	file, err = openStateFile(directory)
	require.NoError(t, err)
	for index, id := range ids {
		require.Equal(t, expected[index], file.getRecord(id).Persistent)
	}
	require.NoError(t, file.close())
}
