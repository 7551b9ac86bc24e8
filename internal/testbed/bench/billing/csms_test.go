package billing

import (
	"encoding/json"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCheckerFindsEachKindOfViolation(t *testing.T) {
	for name, test := range map[string]struct {
		numbers                       []int
		transactionOffset             int
		hasFault, isListed, changesID bool
		expectedViolation             string
	}{
		"in order":              {numbers: []int{0, 1, 2}},
		"explained duplicate":   {numbers: []int{0, 1, 1, 2}, hasFault: true, isListed: true},
		"duplicate, new id":     {numbers: []int{0, 1, 1, 2}, hasFault: true, isListed: true, changesID: true, expectedViolation: "and again as"},
		"lost at the end":       {numbers: []int{0, 1}, expectedViolation: "2 of the 3 messages"},
		"lost in between":       {numbers: []int{0, 2}, expectedViolation: "where message 1 was expected"},
		"reordered":             {numbers: []int{0, 2, 1}, expectedViolation: "where message 1 was expected"},
		"gateway's id":          {numbers: []int{0, 1, 2}, transactionOffset: 7, expectedViolation: "has transactionId 1000007"},
		"duplicate, no fault":   {numbers: []int{0, 1, 1, 2}, isListed: true, expectedViolation: "without a fault"},
		"duplicate, not listed": {numbers: []int{0, 1, 1, 2}, hasFault: true, expectedViolation: "is not listed"},
	} {
		t.Run(name, func(t *testing.T) {
			c := &csms{chargers: map[string]*arrivals{}}
			for index, number := range test.numbers {
				action, payload := buildMessage(number, firstTransactionID+test.transactionOffset, 500)
				c.answerCall("van", frame{id: strconv.FormatBool(test.changesID && index%2 == 0), action: action, payload: json.RawMessage(payload)})
			}
			if test.hasFault {
				c.recordLostReplies()
			}
			err := c.checkArrivals(map[string]int{"van": 3}, func(duplicate) bool { return test.isListed }).CheckValidity()
			if test.expectedViolation == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedViolation)
			}
		})
	}
}

func TestPayloadsHaveTheirSize(t *testing.T) {
	_, meterValues := buildMessage(1, firstTransactionID, minPayloadBytes)
	_, stop := buildMessage(1_000_000*transactionLength-1, firstTransactionID, minPayloadBytes)
	for _, payload := range []string{meterValues, stop, buildBacklogPayload(1, minPayloadBytes)} {
		assert.True(t, json.Valid([]byte(payload)), payload)
		assert.Len(t, payload, minPayloadBytes)
	}
}
