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
