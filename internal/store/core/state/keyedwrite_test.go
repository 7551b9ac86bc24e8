package state

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/idempotency"
)

const (
	testKeyCount = 2 * idempotency.ChunkLength
	// displacingWriteCount makes a keyFixture's table evict all earlier keys of the same token.
	displacingWriteCount = 5 * idempotency.ChunkLength
)

// noTime stands for an absent call time.
var noTime = time.UnixMicro(0)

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
			_, admin := token.Generate("admin", token.RoleAdmin)
			s := New([]*wire.Token{dispatcher, scheduler, admin})
			s.keys = idempotency.NewTablesWithCapacity(testKeyCount, testKeyCount)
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
	return f.submitWrite(tokenID, key, callTime, newOperationWrite(operation))
}

func newOperationWrite(operations ...*wire.RuleOperation) *wire.Write {
	return &wire.Write{Change: &wire.Write_Rules{Rules: &wire.RuleBatch{Operations: operations}}}
}

func (f *keyFixture) submitWrite(tokenID, key string, callTime time.Time, write *wire.Write) *wire.WriteResult {
	write.TokenId, write.IdempotencyKey, write.CallUnixMicros = tokenID, key, callTime.UnixMicro()
	prepared, refusal := PrepareWrite(write)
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

func TestForgottenRepeatWithoutItsCallTimeIsRefusedAfterAnyTraffic(t *testing.T) {
	runKeyTest(t, func(t *testing.T, f *keyFixture) {
		require.NotNil(t, f.writeRule("dispatcher", "refused", noTime, true).Refusal)
		require.Nil(t, f.writeRule("dispatcher", "untimed", noTime, false).Refusal)
		require.Nil(t, f.writeRule("dispatcher", "timed", f.now, false).Refusal)
		f.maxAmps = 8
		f.displaceKeys("dispatcher", 0)
		f.maxAmps = 10

		for key, isDeletion := range map[string]bool{"refused": true, "untimed": false, "timed": false, "new": false} {
			refusal := f.writeRule("dispatcher", key, noTime, isDeletion).Refusal
			assert.Equal(t, wire.Refusal_CODE_PRECONDITION_REQUIRED, refusal.GetCode(), key)
			assert.Contains(t, refusal.GetMessage(), "send the header Ampgrant-Call-Time", key)
		}
		assert.EqualValues(t, 8, f.state.rules.Set.GetRule("cap").GetMaxAmps())
		assert.Nil(t, f.writeRule("dispatcher", "new", f.now, false).Refusal, "the refusal does not use up the key")
		assert.Nil(t, f.writeRule("dispatcher", "", noTime, false).Refusal, "a write without a key is not refused")
		assert.Nil(t, f.writeRule("scheduler", "new", noTime, false).Refusal, "another token is not refused")
		f.maxAmps = 0
		assert.Equal(t, f.tier == token.RoleSafety, f.writeRule("dispatcher", "cut", noTime, false).Refusal == nil)
	})
}

func TestRuleWriteWithVersionsNeedsNoCallTime(t *testing.T) {
	runKeyTest(t, func(t *testing.T, f *keyFixture) {
		f.displaceKeys("dispatcher", 0)
		version := f.state.GetRevision()
		send := func(operations ...*wire.RuleOperation) wire.Refusal_Code {
			return f.submitWrite("dispatcher", "key", noTime, newOperationWrite(operations...)).Refusal.GetCode()
		}
		const required = wire.Refusal_CODE_PRECONDITION_REQUIRED
		assert.Equal(t, required, send(&wire.RuleOperation{Id: "cap", Precondition: &wire.Precondition{IfMatch: &wire.VersionSet{Any: true}}}))
		assert.Equal(t, required, send(&wire.RuleOperation{Id: "absent", IfVersion: new(uint64(0))}))
		assert.Equal(t, required, send(&wire.RuleOperation{Id: "cap", IfVersion: &version}, &wire.RuleOperation{Id: "other"}))
		assert.Zero(t, send(&wire.RuleOperation{Id: "cap", IfVersion: &version}))
	})
}

func newDepotWrite(ratingAmps int32, precondition *wire.Precondition) *wire.Write {
	depot := &wire.Depot{Id: "north", Circuits: []*wire.Circuit{{Id: "main", RatingAmps: ratingAmps, MaxBaseLoadAmps: 50}}}
	return &wire.Write{Change: &wire.Write_Topology{Topology: &wire.TopologyChange{PutDepots: []*wire.Depot{depot}, Precondition: precondition}}}
}

func TestTopologyWriteWithAVersionNeedsNoCallTime(t *testing.T) {
	runKeyTest(t, func(t *testing.T, f *keyFixture) {
		version := f.submitWrite("admin", "first", noTime, newDepotWrite(100, nil)).Version
		f.displaceKeys("admin", 0)

		assert.Equal(t, wire.Refusal_CODE_PRECONDITION_REQUIRED, f.submitWrite("admin", "key", noTime, newDepotWrite(90, nil)).Refusal.GetCode())
		assert.Nil(t, f.submitWrite("admin", "key", noTime, newDepotWrite(90, &wire.Precondition{IfMatch: &wire.VersionSet{Versions: []uint64{version}}})).Refusal)
	})
}

func TestLateCopyOfAnEvictedReadingLowersNoBaseLoad(t *testing.T) {
	runKeyTest(t, func(t *testing.T, f *keyFixture) {
		require.Nil(t, f.submitWrite("admin", "", noTime, newDepotWrite(100, nil)).Refusal)
		send := func(key string, callTime time.Time, sequence *uint64, amps ...int32) wire.Refusal_Code {
			reading := &wire.Reading{DepotId: "north", CircuitId: "main", Amps: amps, Sequence: sequence}
			return f.submitWrite("admin", key, callTime, &wire.Write{Change: &wire.Write_Reading{Reading: reading}}).Refusal.GetCode()
		}
		require.Zero(t, send("low", noTime, nil, 5, 5, 5))
		for index := range displacingWriteCount {
			require.Zero(t, send(strconv.Itoa(index), f.now, nil, 30, 30, 30))
		}

		assert.Equal(t, wire.Refusal_CODE_PRECONDITION_REQUIRED, send("low", noTime, nil, 5, 5, 5))
		assert.Equal(t, wire.Refusal_CODE_PRECONDITION_REQUIRED, send("mixed", noTime, nil, 40, 5, 30))
		assert.Zero(t, send("higher", noTime, nil, 40, 30, 30))
		for watts, expected := range map[int32]wire.Refusal_Code{1000: wire.Refusal_CODE_PRECONDITION_REQUIRED, 10_000: 0} {
			reading := &wire.Reading{DepotId: "north", CircuitId: "main", Watts: []int32{watts, watts, watts}, PowerFactorPercent: 100}
			result := f.submitWrite("admin", "watts-"+strconv.Itoa(int(watts)), noTime, &wire.Write{Change: &wire.Write_Reading{Reading: reading}})
			assert.Equal(t, expected, result.Refusal.GetCode(), "%d W", watts)
		}
		assert.Zero(t, send("numbered", noTime, new(uint64(1)), 5, 5, 5))
		assert.Nil(t, f.writeRule("admin", "rule", noTime, false).Refusal, "readings evict no other key")
	})
}

func TestLateCopyOfARefusedDeletionIsRefusedWithoutACallTime(t *testing.T) {
	runKeyTest(t, func(t *testing.T, f *keyFixture) {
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
		_, f.state.access.Tokens["dispatcher"] = token.Generate("dispatcher", f.tier)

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

func TestRepeatFromAFastClockIsRefusedAtAnyLaterTime(t *testing.T) {
	for _, lead := range []time.Duration{11 * time.Second, 15 * time.Second, time.Minute} {
		runKeyTest(t, func(t *testing.T, f *keyFixture) {
			callTime := f.now.Add(lead)
			require.Nil(t, f.writeRule("dispatcher", "saved", callTime, false).Refusal)
			// The writes of one second evict the key.
			f.maxAmps = 8
			for index := range displacingWriteCount {
				require.Nil(t, f.writeRule("dispatcher", strconv.Itoa(index), callTime.Add(time.Duration(index+1)*time.Microsecond), false).Refusal)
				f.now = f.now.Add(-time.Second)
			}
			f.maxAmps = 10
			for f.now.Before(callTime.Add(2 * time.Minute)) {
				require.Contains(t, f.writeRule("dispatcher", "saved", callTime, false).Refusal.GetMessage(), "cannot tell", "lead %v", lead)
			}
		})
	}
}
