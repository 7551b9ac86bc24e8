package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestDecodingBetweenStoreCallsDoesNotUseTheirTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := callBudget{replaceTopologyTimeout}
		_, endCall := budget.startCall(t.Context())
		time.Sleep(time.Second)
		endCall()
		time.Sleep(time.Minute)

		startTime := time.Now()
		ctx, endCall := budget.startCall(t.Context())
		defer endCall()
		<-ctx.Done()

		assert.Equal(t, replaceTopologyTimeout-time.Second, time.Since(startTime))
	})
}
