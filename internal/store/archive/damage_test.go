package archive

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestEveryFlippedBitOfASegmentIsDamage(t *testing.T) {
	batch, err := (&wire.LogBatch{ClusterId: "first"}).MarshalVT()
	require.NoError(t, err)
	path, intact := filepath.Join(t.TempDir(), "segment"), appendFrame([]byte(segmentHeader), batch)
	for bitIndex := range 8 * len(intact) {
		damaged := bytes.Clone(intact)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		assert.ErrorIs(t, readSegment(path, func(*wire.LogBatch) error { return nil }), errDamaged, "bit %d", bitIndex)
	}
}

func TestFailedReadOfASegmentIsDamage(t *testing.T) {
	// A directory opens, and then fails each read.
	assert.ErrorIs(t, readSegment(t.TempDir(), nil), errDamaged)
}
