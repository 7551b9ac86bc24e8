package state

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestChecksumWriterHashesEachByteOnceAndBuffersNoKeyTable(t *testing.T) {
	table := &wire.StoredKeyTable{Records: bytes.Repeat([]byte("record"), 1000)}
	snapshot := &wire.Snapshot{Revision: 1 << 40, Tokens: []*wire.Token{{Labels: map[string]string{"a": "b"}}}, KeyTables: []*wire.StoredKeyTable{table, table}}
	encoded, err := snapshot.MarshalVT()
	require.NoError(t, err)
	encoded = slices.Repeat(encoded, 2)
	expected := sha256.Sum256(encoded)
	for _, chunkBytes := range []int{1, 2, 3, 7, 100} {
		writer := &checksumWriter{hash: sha256.New(), maps: findMaps(snapshot.ProtoReflect().Descriptor())}
		for chunk := range slices.Chunk(encoded, chunkBytes) {
			_, err := writer.Write(chunk)
			require.NoError(t, err)
		}
		assert.Equal(t, expected[:], writer.hash.Sum(nil), "chunks of %d bytes", chunkBytes)
		assert.Less(t, cap(writer.pending), len(table.Records)/10)
	}
}
