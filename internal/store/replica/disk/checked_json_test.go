package disk

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type checkedExample struct {
	FormatVersion int    `json:"format_version"`
	Revision      uint64 `json:"revision"`
}

func TestNoFlippedBitChangesACheckedFile(t *testing.T) {
	path, written := filepath.Join(t.TempDir(), "file.json"), checkedExample{FormatVersion: 1, Revision: 102}
	require.NoError(t, WriteCheckedJSON(path, written))
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	for bitIndex := range 8 * len(intact) {
		damaged := bytes.Clone(intact)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		var actual checkedExample
		if err := ReadCheckedJSON(path, 1, &actual); err != nil {
			assert.ErrorIs(t, err, ErrCorrupt, string(damaged))
		} else {
			assert.Equal(t, written, actual, string(damaged))
		}
	}
}

func TestCheckedFileIsCompatibleWithOtherReleases(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file.json")
	var actual checkedExample
	require.NoError(t, os.WriteFile(path, []byte(`{"format_version":1,"revision":7}`), 0o600))
	require.NoError(t, ReadCheckedJSON(path, 1, &actual))
	assert.Equal(t, checkedExample{1, 7}, actual)

	require.NoError(t, WriteCheckedJSON(path, checkedExample{2, 8}))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &actual))
	assert.Equal(t, checkedExample{2, 8}, actual)
	err = ReadCheckedJSON(path, 1, &actual)
	assert.ErrorContains(t, err, "has format_version 2")
	assert.NotErrorIs(t, err, ErrCorrupt)
}
