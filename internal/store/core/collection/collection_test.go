package collection

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

func applyBatch(t *testing.T, store kv.Writer, batch *wire.RecordBatch) bool {
	require.NoError(t, Validate(batch))
	isApplied, err := Apply(store, batch)
	require.NoError(t, err)
	return isApplied
}

func buildPuts(keys ...string) (mutations []*wire.RecordMutation) {
	for _, key := range keys {
		mutations = append(mutations, &wire.RecordMutation{Key: []byte(key), Value: []byte("value")})
	}
	return mutations
}

func listKeys(t *testing.T, reader kv.Reader, keys kv.Range) (found []string) {
	require.NoError(t, reader.Scan(keys, func(key, _ []byte) bool {
		found = append(found, string(key))
		return true
	}))
	return found
}

func TestCollectionsAreIsolatedAndOrdered(t *testing.T) {
	store := &kv.Memory{}
	for _, name := range []string{"audit", "audit-b", "a"} {
		applyBatch(t, store, &wire.RecordBatch{Collection: name, Mutations: buildPuts("3", "1", "2", "\xff")})
	}
	applyBatch(t, store, &wire.RecordBatch{Collection: "a", Mutations: []*wire.RecordMutation{{EndKey: []byte("3")}, {Key: []byte("\xff")}}})

	assert.Equal(t, []string{"3"}, listKeys(t, NewReader(store, "a"), kv.Range{}))
	audit := NewReader(store, "audit")
	assert.Equal(t, []string{"1", "2", "3", "\xff"}, listKeys(t, audit, kv.Range{}))
	assert.Equal(t, []string{"2", "1"}, listKeys(t, audit, kv.Range{Start: []byte("1"), End: []byte("3"), IsReverse: true}))
	assert.Equal(t, []string{"\xff"}, listKeys(t, audit, kv.NewPrefixRange([]byte("\xff"))))
}

func TestBatchWithAFailedConditionChangesNothing(t *testing.T) {
	store := &kv.Memory{}
	isAbsent := []*wire.RecordCondition{{Key: []byte("cursor")}}
	assert.True(t, applyBatch(t, store, &wire.RecordBatch{Collection: "a", Conditions: isAbsent, Mutations: buildPuts("cursor")}))
	assert.False(t, applyBatch(t, store, &wire.RecordBatch{Collection: "a", Conditions: isAbsent, Mutations: buildPuts("1")}))
	assert.Equal(t, []string{"cursor"}, listKeys(t, NewReader(store, "a"), kv.Range{}))
}

func TestInvalidBatchesAreRefused(t *testing.T) {
	for expected, batch := range map[string]*wire.RecordBatch{
		"does not match": {Collection: "a\x00"},
		"the limit is":   {Collection: "a", Mutations: []*wire.RecordMutation{{Value: make([]byte, MaxBatchBytes)}}},
		"has an end_key": {Collection: "a", Mutations: []*wire.RecordMutation{{Key: []byte("2"), EndKey: []byte("1")}}},
	} {
		assert.ErrorContains(t, Validate(batch), expected)
	}
}
