package facts

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

func TestSingleFactsOfEarlierBuildsAreReadAndDeletedWithTheirBlock(t *testing.T) {
	require.Equal(t, termHash{0xe4, 0x0c, 0x29, 0x2c}, hashTerm([]byte("a")), "stored blocks have FNV-1a hashes")
	records := &kv.Memory{}
	var encoder runEncoder
	for number := range uint64(2) {
		require.NoError(t, records.Put(buildKey(singleFactKind, 1, 1+number), []byte{byte(1 + number)}))
		encoder.addFact(Fact{3 + number, []byte{byte(3 + number)}})
	}
	require.NoError(t, records.Put(buildKey(runKind, 1, 4), encoder.takeRun()))
	stored, err := openStoredStream(records, 1)
	require.NoError(t, err)
	listFacts := func(isReverse bool, maxCount int) (values []byte) {
		require.NoError(t, stored.scanFacts(1, 4, isReverse, func(fact Fact) bool {
			require.EqualValues(t, fact.Data[0], fact.Number)
			values = append(values, fact.Data[0])
			return len(values) < maxCount
		}))
		return values
	}
	require.Equal(t, []byte{1, 2, 3, 4}, listFacts(false, 9))
	require.Equal(t, []byte{4, 3, 2, 1}, listFacts(true, 9))
	require.Equal(t, []byte{1}, listFacts(false, 1))

	batch := &wire.RecordBatch{}
	stored.deleteBlocks(batch, []*wire.FactBlock{{FirstNumber: 1, LastNumber: 4}})
	for _, mutation := range batch.Mutations {
		require.NoError(t, records.DeleteRange(mutation.Key, mutation.EndKey))
	}
	require.Empty(t, listFacts(false, 9))
}
