package state

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// displacingWriteCount exceeds the capacity of a keyFixture's tables and RetainedDisplacedKeyCount.
const displacingWriteCount = 5 * logChunkLength

// keyFixture is a state with small tables of keys, whose clock advances by 1 s with each write.
type keyFixture struct {
	t       *testing.T
	state   *State
	tier    string
	now     time.Time
	maxAmps int32
}

func runKeyTest(t *testing.T, test func(*testing.T, *keyFixture)) {
	for _, tier := range []string{token.RoleOperator, token.RoleSafety} {
		t.Run(tier, func(t *testing.T) {
			_, dispatcher := token.Generate("dispatcher", tier)
			_, scheduler := token.Generate("scheduler", tier)
			s := New([]*wire.Token{dispatcher, scheduler})
			s.idempotency, s.criticalIdempotency = newIdempotencyTable(2*logChunkLength), newIdempotencyTable(logChunkLength)
			test(t, &keyFixture{t, s, tier, time.Unix(1_800_000_000, 0), 10})
		})
	}
}

// writeRule puts or deletes the rule "cap".
func (f *keyFixture) writeRule(tokenID, key string, callTime time.Time, isDeletion bool) *wire.WriteResult {
	operation := &wire.RuleOperation{Id: "cap"}
	if !isDeletion {
		operation.Rule = &wire.Rule{Tier: f.tier, Scope: &wire.Scope{Fleet: true}, MaxAmps: new(f.maxAmps)}
	}
	prepared, refusal := PrepareWrite(&wire.Write{
		TokenId: tokenID, IdempotencyKey: key, CallUnixMicros: callTime.UnixMicro(),
		Change: &wire.Write_Rules{Rules: &wire.RuleBatch{Operations: []*wire.RuleOperation{operation}}},
	})
	require.Nil(f.t, refusal)
	f.now = f.now.Add(time.Second)
	effects, err := f.state.Apply(&wire.Entry{FormatVersion: FormatVersion, UnixMicros: f.now.UnixMicro(), Writes: []*wire.ClientWrite{prepared}})
	require.NoError(f.t, err)
	return effects.Results[0]
}

// displaceKeys makes the writes from a host whose clock is ahead by clockOffset, and then restores a snapshot.
func (f *keyFixture) displaceKeys(tokenID string, clockOffset time.Duration) {
	for index := range displacingWriteCount {
		require.Nil(f.t, f.writeRule(tokenID, strconv.Itoa(index), f.now.Add(clockOffset), false).Refusal)
	}
	var encoded bytes.Buffer
	require.NoError(f.t, f.state.TakeSnapshot().Encode(&encoded))
	snapshot := new(wire.Snapshot)
	require.NoError(f.t, snapshot.UnmarshalVT(encoded.Bytes()))
	var err error
	f.state, err = Restore(snapshot)
	require.NoError(f.t, err)
}

func TestOtherTokensDoNotDisplaceATokensLatestKeys(t *testing.T) {
	runKeyTest(t, func(t *testing.T, f *keyFixture) {
		callTime := f.now
		require.NotNil(t, f.writeRule("dispatcher", "refused", callTime, true).Refusal)
		version := f.writeRule("dispatcher", "saved", time.UnixMicro(0), false).Version
		f.displaceKeys("scheduler", 0)
		assert.Equal(t, version, f.writeRule("dispatcher", "saved", time.UnixMicro(0), false).Version)
		assert.Equal(t, "Ampgrant-Call-Time", f.writeRule("dispatcher", "refused", callTime, true).Refusal.GetField())
	})
}

func TestRepeatOfAForgottenCallIsRefused(t *testing.T) {
	for _, clockOffset := range []time.Duration{0, 5 * time.Second, -24 * time.Hour, 24 * time.Hour} {
		runKeyTest(t, func(t *testing.T, f *keyFixture) {
			callTime := f.now.Add(clockOffset)
			require.NotNil(t, f.writeRule("dispatcher", "refused", callTime, true).Refusal)
			require.Nil(t, f.writeRule("dispatcher", "saved", callTime, false).Refusal)
			f.maxAmps = 8
			f.displaceKeys("dispatcher", clockOffset)
			f.maxAmps = 10
			for key, isDeletion := range map[string]bool{"refused": true, "saved": false} {
				assert.Contains(t, f.writeRule("dispatcher", key, callTime, isDeletion).Refusal.GetMessage(), "cannot tell", clockOffset)
			}
			assert.Nil(t, f.writeRule("dispatcher", "new", f.now, false).Refusal, "a host with a correct clock is not refused")
			assert.Nil(t, f.writeRule("scheduler", "new", callTime, false).Refusal, "another token is not refused")
		})
	}
}

func TestSafetyCutFromASlowClockIsSaved(t *testing.T) {
	runKeyTest(t, func(t *testing.T, f *keyFixture) {
		f.displaceKeys("dispatcher", 0)
		f.maxAmps = 0
		assert.Equal(t, f.tier == token.RoleSafety, f.writeRule("dispatcher", "cut", f.now.Add(-time.Hour), false).Refusal == nil)
	})
}

func TestForgottenRepeatWithoutItsCallTimeIsRefused(t *testing.T) {
	runKeyTest(t, func(t *testing.T, f *keyFixture) {
		noTime := time.UnixMicro(0)
		require.NotNil(t, f.writeRule("dispatcher", "refused", noTime, true).Refusal)
		require.Nil(t, f.writeRule("dispatcher", "untimed", noTime, false).Refusal)
		require.Nil(t, f.writeRule("dispatcher", "timed", f.now, false).Refusal)
		f.maxAmps = 8
		f.displaceKeys("dispatcher", 0)
		f.maxAmps = 10

		assert.Contains(t, f.writeRule("dispatcher", "refused", noTime, true).Refusal.GetMessage(), "has forgotten the result")
		assert.Contains(t, f.writeRule("dispatcher", "untimed", noTime, false).Refusal.GetMessage(), "has forgotten the result")
		assert.Contains(t, f.writeRule("dispatcher", "timed", f.now, false).Refusal.GetMessage(), "has forgotten the result")
		assert.Nil(t, f.writeRule("dispatcher", "new", noTime, false).Refusal)
		f.maxAmps = 12
		assert.Nil(t, f.writeRule("dispatcher", "untimed", noTime, false).Refusal, "another request is no repeat")
	})
}

func TestForgottenRepeatWithoutItsCallTimeIsRefusedAfterAnyTraffic(t *testing.T) {
	var forgotten forgottenKeys
	newRecord := func(number uint64) *idempotencyRecord {
		return &idempotencyRecord{bodyHash: rand.NewPCG(number, 0).Uint64()}
	}
	for number := range uint64(forgottenShardLength + 1) {
		forgotten.addRecord(newRecord(number))
	}
	require.Len(t, forgotten[0], forgottenShardLength*callHashBytes)
	require.True(t, forgotten.hasRecord(newRecord(1)))

	var failure error
	if !forgotten.hasRecord(newRecord(0)) {
		failure = errors.New("the oldest call counts as new")
	}
	knownbug.ExpectFailure(t, "displaced-key", "counts as new", failure)
}

func TestLateCopyOfARefusedDeletionIsRefusedWithoutACallTime(t *testing.T) {
	runKeyTest(t, func(t *testing.T, f *keyFixture) {
		noTime := time.UnixMicro(0)
		require.Equal(t, wire.Refusal_CODE_NOT_FOUND, f.writeRule("dispatcher", "key", noTime, true).Refusal.GetCode())
		require.Nil(t, f.writeRule("scheduler", "create", noTime, false).Refusal)

		assert.Contains(t, f.writeRule("dispatcher", "key", noTime, true).Refusal.GetMessage(), "late copy")
		assert.Nil(t, f.writeRule("dispatcher", "key", noTime, false).Refusal, "the key is free for another request")
		assert.Nil(t, f.writeRule("dispatcher", "other", noTime, true).Refusal)
	})
}

func TestNewTokenDoesNotInheritTheKeysOfItsID(t *testing.T) {
	runKeyTest(t, func(t *testing.T, f *keyFixture) {
		callTime := f.now
		version := f.writeRule("dispatcher", "repeated", callTime, false).Version
		require.Nil(t, f.writeRule("dispatcher", "reused", callTime, false).Refusal)
		require.Nil(t, f.writeRule("dispatcher", "delete", callTime, true).Refusal)
		_, f.state.tokens["dispatcher"] = token.Generate("dispatcher", f.tier)

		assert.Equal(t, version, f.writeRule("dispatcher", "repeated", callTime, false).Version, "one call is applied once")
		if result := f.writeRule("dispatcher", "repeated", f.now, false); f.tier == token.RoleSafety {
			assert.Equal(t, f.state.GetRevision(), result.Version, "a cut is saved")
		} else {
			assert.Contains(t, result.Refusal.GetMessage(), "revoked token")
		}
		f.maxAmps = 12
		saved := f.writeRule("dispatcher", "reused", f.now, false)
		assert.Equal(t, f.state.GetRevision(), saved.Version)
		assert.Equal(t, saved.Version, f.writeRule("dispatcher", "reused", f.now, false).Version)
	})
}

func TestOverflowOfWatchedRuleIDsHidesNoCreation(t *testing.T) {
	runKeyTest(t, func(t *testing.T, f *keyFixture) {
		operations := []*wire.RuleOperation{{Id: "cap"}}
		f.state.watchAbsentRules(operations)
		refusedVersion := f.state.getTargetVersion("cap")
		for hash := range uint64(maxWatchedRuleIDCount) {
			f.state.watchedRuleIDs[hash] = 0
		}
		f.state.watchAbsentRules(nil)
		require.Empty(t, f.state.watchedRuleIDs)
		require.Nil(t, f.writeRule("scheduler", "create", f.now, false).Refusal)
		require.Nil(t, f.writeRule("scheduler", "delete", f.now, true).Refusal)

		assert.NotEqual(t, refusedVersion, f.state.getTargetVersion("cap"))
		f.state.watchAbsentRules(operations)
		assert.NotEqual(t, refusedVersion, f.state.getTargetVersion("cap"), "after another refusal")
	})
}
