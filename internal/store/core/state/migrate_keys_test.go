package state_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// releasedKeysDigest is what v0.4.0 computes in TestVersion4KeysReplayAsReleasedAndSurviveTheUpgrade.
const releasedKeysDigest = "2a24646800733990721f1c0ae2399e2db8590e4f8261bd3dcd9adc40baa21a63"

// keyReplay is a state whose entries have formatVersion.
type keyReplay struct {
	t             *testing.T
	state         *state.State
	formatVersion uint32
}

// sendWrite makes the call with the given number. A quarter of the calls have a call time, and some are refused.
func (r *keyReplay) sendWrite(tokenID string, number int) *wire.WriteResult {
	write := newRuleWrite(tokenID, tokenID, newRule(tokenID, fleetScope))
	write.IdempotencyKey = strconv.Itoa(number)
	if number%4 == 1 {
		write.CallUnixMicros = int64(number)
	}
	if operation := write.GetRules().Operations[0]; number%1000 == 7 {
		operation.Id, operation.Rule.Scope = write.IdempotencyKey, &wire.Scope{Depot: "absent"}
	} else {
		*operation.Rule.MaxAmps = int32(number % 100)
	}
	prepared, _ := state.PrepareWrite(write)
	effects, err := r.state.Apply(&wire.Entry{FormatVersion: r.formatVersion, UnixMicros: 1_000_000, Writes: []*wire.ClientWrite{prepared}})
	if err != nil {
		r.t.Fatal(err)
	}
	return effects.Results[0]
}

// restoreSnapshot returns the fields of the keys.
func (r *keyReplay) restoreSnapshot() []byte {
	var encoded bytes.Buffer
	require.NoError(r.t, r.state.TakeSnapshot().Encode(&encoded))
	all := new(wire.Snapshot)
	require.NoError(r.t, all.UnmarshalVT(encoded.Bytes()))
	keys, err := (&wire.Snapshot{
		IdempotencyRecords: all.IdempotencyRecords, CriticalIdempotencyRecords: all.CriticalIdempotencyRecords, UtilityIdempotencyRecords: all.UtilityIdempotencyRecords,
		IdempotencyCallers: all.IdempotencyCallers, DisplacedKeys: all.DisplacedKeys, ForgottenKeys: all.ForgottenKeys, WatchedRuleIds: all.WatchedRuleIds,
	}).MarshalVT()
	require.NoError(r.t, err)
	r.state, err = state.Restore(all)
	require.NoError(r.t, err)
	return keys
}

func TestVersion4KeysReplayAsReleasedAndSurviveTheUpgrade(t *testing.T) {
	t.Parallel()
	const operatorCount, utilityCount, safetyCount = 502_000, 21_000, 50
	tokens := []*wire.Token{newToken("operator", "operator"), newToken("safety", "safety"), newToken("utility", "utility")}
	for index, caller := range tokens {
		caller.SecretSha256[0] = byte(index + 1) // Fingerprints must differ.
	}
	initial, err := state.Restore(&wire.Snapshot{FormatVersion: 4, Tokens: tokens})
	require.NoError(t, err)
	r, digest := &keyReplay{t, initial, 4}, sha256.New()
	counts, versions := []int{operatorCount, safetyCount, utilityCount}, map[string][]uint64{}
	for _, index := range []int{1, 2, 0} {
		for number := range counts[index] {
			versions[tokens[index].Id] = append(versions[tokens[index].Id], r.sendWrite(tokens[index].Id, number).Version)
		}
	}
	digest.Write(r.restoreSnapshot())
	for index, caller := range tokens {
		for number := range min(counts[index], 2_500) {
			result := r.sendWrite(caller.Id, number)
			fmt.Fprintln(digest, result.Version, result.Refusal.GetCode(), result.Refusal.GetMessage())
		}
	}
	digest.Write(r.restoreSnapshot())
	require.Equal(t, releasedKeysDigest, fmt.Sprintf("%x", digest.Sum(nil)))

	r.formatVersion = state.FormatVersion
	r.sendWrite("safety", 0)
	r.restoreSnapshot()
	revision := r.state.GetRevision()
	for tokenID, retainedCount := range map[string]int{"operator": 500_000, "safety": safetyCount, "utility": 20_100} {
		for number, version := range versions[tokenID] {
			if number > 3_000 && number%50 != 0 {
				continue
			}
			if result := r.sendWrite(tokenID, number); number >= len(versions[tokenID])-retainedCount {
				require.Equal(t, version, result.Version, "%s %d", tokenID, number)
			}
		}
	}
	assert.Equal(t, revision, r.state.GetRevision(), "no repeat is applied")
	assert.Nil(t, r.sendWrite("safety", safetyCount+2).Refusal, "a token without evictions needs no call time")
}
