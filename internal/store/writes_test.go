package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestLeaderChecksGiveEachTransmissionOfACallTheSameOutcome(t *testing.T) {
	c := newCluster(t, 1)
	c.saveWrite(newTopologyWrite(newDepot("north")))
	newPut := func() *wire.Write {
		write := newCreateWrite("cap", "safety")
		write.GetRules().Operations[0].IfVersion = nil
		return write
	}
	pastMicros := time.Now().Add(-time.Hour).UnixMicro()
	putEndedRule := func(key string) (result *wire.WriteResult) {
		write := newPut()
		write.IdempotencyKey, write.CallUnixMicros, write.GetRules().Operations[0].Rule.EndUnixMicros = key, 1, &pastMicros
		c.waitUntil(func() bool {
			result, _ = c.api.Write(t.Context(), write)
			return result != nil
		}, "an answer to the write")
		return result
	}

	require.Equal(t, "end_time", putEndedRule("mistyped").GetRefusal().GetField())
	c.saveWrite(newPut())
	assert.Equal(t, wire.Refusal_CODE_CONFLICT, putEndedRule("mistyped").GetRefusal().GetCode(), "the delayed copy must not end the rule")

	version := putEndedRule("intended").Version
	require.NotZero(t, version)
	deletion := newPut()
	deletion.GetRules().Operations[0].Rule = nil
	c.saveWrite(deletion)
	assert.Equal(t, version, putEndedRule("intended").Version, "a repetition gets its first version")
}
