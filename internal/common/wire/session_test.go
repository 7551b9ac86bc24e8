package wire

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALargeSessionUpdateArrivesWholeInBoundedMessages(t *testing.T) {
	var assembler SessionAssembler
	for _, ruleCount := range []int{1, 30_000, 1, 10_000} {
		sent := &SessionUpdate{Revision: 7, Complete: true, Depots: []*DepotUpdate{{DepotId: "north"}}}
		for range ruleCount {
			sent.Depots[0].PutRules = append(sent.Depots[0].PutRules, &Rule{Id: strings.Repeat("x", 128)})
		}
		var received []*SessionUpdate
		var splitter SessionSplitter
		var messages []*SessionUpdate
		if splitter.AddUpdate(sent, math.MaxInt) {
			messages = append(messages, sent)
		}
		for splitter.HasFragments() {
			messages = append(messages, splitter.TakeFragment(math.MaxInt))
		}
		for _, message := range messages {
			require.Less(t, message.SizeVT(), maxSessionMessageBytes+100)
			update, err := assembler.AddMessage(message)
			if update != nil {
				received = append(received, update)
			}
			require.NoError(t, err)
		}
		require.Len(t, received, 1)
		require.True(t, sent.EqualVT(received[0]))
	}
}
