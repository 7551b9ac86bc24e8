package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func newTierBatch(operationCount int, tiers ...string) *wire.Write {
	batch := &wire.RuleBatch{}
	for index := range operationCount {
		operation := &wire.RuleOperation{}
		if tier := tiers[index%len(tiers)]; tier != "" {
			operation.Rule = &wire.Rule{Tier: tier, Scope: &wire.Scope{Depot: "north"}}
		}
		batch.Operations = append(batch.Operations, operation)
	}
	return &wire.Write{Change: &wire.Write_Rules{Rules: batch}}
}

func TestAWritesPriorityFollowsTheCallersRole(t *testing.T) {
	const safety, utility, operator = wire.Priority_PRIORITY_SAFETY, wire.Priority_PRIORITY_UTILITY, wire.Priority_PRIORITY_OPERATOR
	for _, test := range []struct {
		role     string
		write    *wire.Write
		expected wire.Priority
	}{
		{"operator", newTierBatch(2, "operator", "safety"), operator},
		{"utility", newTierBatch(1, "safety"), utility},
		{"safety", newTierBatch(1, ""), safety},
		{token.RoleAdmin, newTierBatch(2, "operator", "safety"), safety},
		{token.RoleAdmin, newTierBatch(2, "utility", "operator"), utility},
		{token.RoleAdmin, newTierBatch(1, "operator"), operator},
		{token.RoleAdmin, &wire.Write{Change: &wire.Write_RevokeTokenId{RevokeTokenId: "stolen"}}, safety},
		{token.RoleAdmin, &wire.Write{Change: &wire.Write_Topology{}}, utility},
	} {
		assert.Equal(t, test.expected, choosePriority(&wire.Token{Role: test.role}, test.write), "%s: %v", test.role, test.write)
	}
}

func TestWritesOfWideRulesAreSpaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, write, startTime := newPacer(), newTierBatch(1, "operator"), time.Now()
		write.GetRules().Operations[0].Rule.Scope = &wire.Scope{Fleet: true}
		for range wideWriteBurst + wideWritesPerSecond {
			require.NoError(t, p.admitWrite(t.Context(), &wire.Token{}, estimateWriteCost(write, &directory{})))
		}
		assert.Equal(t, time.Second, time.Since(startTime).Round(time.Millisecond))
	})
}

func TestLargeBatchesWaitForTheirTokensBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer()
		admit := func(tokenID string, operationCount int) (time.Duration, error) {
			startTime := time.Now()
			err := p.admitWrite(t.Context(), &wire.Token{Id: tokenID}, estimateWriteCost(newTierBatch(operationCount, "operator"), &directory{}))
			return time.Since(startTime), err
		}
		requireDelay := func(tokenID string, operationCount int, expected time.Duration) {
			delay, err := admit(tokenID, operationCount)
			require.NoError(t, err)
			require.Equal(t, expected, delay.Round(time.Second))
		}
		requireDelay("flood", maxWriteWork, 0)
		requireDelay("flood", maxWriteWork, 0)
		requireDelay("flood", maxWriteWork, pacingTimeout)
		go requireDelay("flood", maxWriteWork, pacingTimeout)
		synctest.Wait()

		delay, err := admit("flood", maxWriteWork)
		assert.ErrorContains(t, err, "too many")
		assert.Zero(t, delay)
		requireDelay("flood", freeWriteWork, 0)
		requireDelay("other", maxWriteWork, 0)
		time.Sleep(pacingTimeout)
	})
}
