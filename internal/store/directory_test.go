package store

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestTokensAreSentOnceAndInBoundedMessages(t *testing.T) {
	var tokens []*wire.Token
	for number := range 100 {
		tokens = append(tokens, &wire.Token{Id: strconv.Itoa(number), Role: strings.Repeat("x", 60_000)})
	}
	var encoder directoryEncoder
	updates, sentCount := encoder.buildUpdates(&wire.Directory{Tokens: tokens}), 0
	for index, update := range updates {
		assert.Less(t, update.SizeVT(), 2*maxTokenBatchBytes)
		assert.Equal(t, index == len(updates)-1, update.Directory != nil)
		sentCount += len(update.PutTokens)
	}
	assert.Equal(t, len(tokens), sentCount)

	tokens[1] = &wire.Token{Id: "1", Role: "viewer"}
	updates = encoder.buildUpdates(&wire.Directory{Tokens: tokens[1:]})
	require.Len(t, updates, 1)
	assert.Equal(t, tokens[1:2], updates[0].PutTokens)
	assert.Equal(t, []string{"0"}, updates[0].DeletedTokenIds)
}

func TestAMovedDepotIsSentByItself(t *testing.T) {
	encoder, received := directoryEncoder{sendsChangedDepots: true}, []*wire.DepotEntry(nil)
	for _, step := range []struct {
		// Each depot has a letter for its id and a digit for its epoch.
		depots            string
		expectedSentCount int
	}{{"a1 b1 c1", 3}, {"a1 b2 c1", 1}, {"a1 b2 c1", 0}, {"a3 b2 c3", 2}, {"a3 b2 d3", 3}, {"a3 b2", 2}, {"", 0}, {"a3", 1}} {
		var expected []*wire.DepotEntry
		for text := range strings.FieldsSeq(step.depots) {
			expected = append(expected, &wire.DepotEntry{Id: text[:1], Epoch: uint64(text[1] - '0')})
		}
		update := encoder.buildUpdates(&wire.Directory{Depots: expected})[0]
		require.Len(t, update.Directory.Depots, step.expectedSentCount, step.depots)
		received = update.CompleteDepots(received)
		require.Equal(t, expected, update.Directory.Depots)
	}
}
