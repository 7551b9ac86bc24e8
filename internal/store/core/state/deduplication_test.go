package state_test

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/idempotency"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

func TestClientRetryIsAppliedOnce(t *testing.T) {
	h := newFleetHarness(t)
	send := func(sequence, oldestPending uint64, rule *wire.Rule) *wire.WriteResult {
		write, refusal := state.PrepareWrite(newRuleWrite("utility", "cap", rule))
		require.Nil(t, refusal)
		write.ClientId, write.Sequence, write.OldestPendingSequence = 7, sequence, oldestPending
		return h.applyEntry(&wire.Entry{Writes: []*wire.ClientWrite{write}}).Results[0]
	}
	require.NotNil(t, send(0, 0, nil).Refusal)
	putVersion := send(2, 0, newRule("utility", northScope)).Version
	h.state = restoreCopy(t, h.state.TakeSnapshot())

	assert.NotNil(t, send(0, 0, nil).Refusal, "a retry gets the first refusal, although it would succeed now")
	assert.Equal(t, putVersion, send(2, 2, newRule("utility", northScope)).Version)
	assert.Nil(t, send(1, 0, nil), "an abandoned write is skipped")
	assert.Equal(t, putVersion, h.state.GetRevision())
	assert.Len(t, decodeSnapshot(t, h.state.TakeSnapshot()).Clients[0].Results, 1)
}

func TestIdempotencyKeyAppliesAtMostOnce(t *testing.T) {
	h := newFleetHarness(t)
	newKeyedWrite := func(tokenID string, scope *wire.Scope) *wire.Write {
		write := newRuleWrite(tokenID, "cap", newRule("utility", scope))
		write.IdempotencyKey = "key"
		return write
	}
	h.applyEntry(&wire.Entry{})
	before := decodeSnapshot(t, h.state.TakeSnapshot())
	h.submitWrite(newKeyedWrite("utility", &wire.Scope{Depot: "west"}))
	after := decodeSnapshot(t, h.state.TakeSnapshot())
	table := after.KeyTables[idempotency.TierUtility]
	require.Len(t, table.Records, idempotency.RecordBytes)
	require.Len(t, table.Watermarks, 1)
	require.True(t, table.Watermarks[0].EqualVT(&wire.KeyWatermark{TokenFingerprint: table.Watermarks[0].TokenFingerprint}))
	table.Records, table.Watermarks = nil, nil
	require.Equal(t, []uint64{after.Revision}, after.WatchedRuleIds[1:])
	after.WatchedRuleIds = nil
	require.True(t, before.EqualVT(after), "a refusal records only its key and its absent rule")
	h.requireRefused(newKeyedWrite("utility", &wire.Scope{Depot: "west"}), wire.Refusal_CODE_INVALID, "scope.depot")
	version := h.requireSaved(newKeyedWrite("utility", northScope))
	h.requireSaved(newRuleWrite("utility", "cap", nil))
	h.state = restoreCopy(t, h.state.TakeSnapshot())

	assert.Equal(t, version, h.requireSaved(newKeyedWrite("utility", northScope)))
	assert.Empty(t, h.readRuleIDs("viewer", nil))
	h.requireRefused(newKeyedWrite("utility", southScope), wire.Refusal_CODE_CONFLICT, "Idempotency-Key")
	assert.Greater(t, h.requireSaved(newKeyedWrite("admin", northScope)), version, "keys are per token")
}

// Body hashes are stored, so a retry must get the same one from every release.
func TestBodyHashIsThatOfTheDeterministicEncoding(t *testing.T) {
	labelScope := &wire.Scope{Labels: map[string]string{"a": "1", "b": "2", "c": "3", "d": "4"}}
	for _, scope := range []*wire.Scope{fleetScope, {Depot: "north", Circuit: "left"}, {Charger: "n1"}, labelScope} {
		timed := &wire.Rule{
			Tier: "operator", Scope: scope, MaxAmps: new(int32(0)), MaxPercent: new(int32(2)), ChargerMaxAmps: new(int32(3)),
			Priority: new(int32(-4)), FloorAmps: new(int32(5)), StartUnixMicros: new(int64(6)), EndUnixMicros: new(int64(7)),
		}
		daily := newRule("utility", scope)
		daily.Daily = &wire.DailyWindow{Start: "22:00", End: "06:00"}
		write := newBatch("admin", &wire.RuleOperation{Id: "timed", Rule: timed, IfVersion: new(uint64(0))},
			&wire.RuleOperation{Id: "daily", Rule: daily}, &wire.RuleOperation{Id: "deleted"})
		write.IdempotencyKey = "key"
		for range 10 {
			prepared, refusal := state.PrepareWrite(write)
			require.Nil(t, refusal)
			body, err := proto.MarshalOptions{Deterministic: true}.Marshal(&wire.Write{Change: write.Change})
			require.NoError(t, err)
			expected := sha256.Sum256(body)
			assert.Equal(t, binary.BigEndian.Uint64(expected[:]), prepared.BodyHash)
		}
	}
}

func TestRetentionOfKeysAndClientsIsBounded(t *testing.T) {
	replica := state.New([]*wire.Token{newToken("safety", "safety"), newToken("utility", "utility")})
	const safetyNumber = 0
	send := func(number, clientID uint64) uint64 {
		tier := "utility"
		if number == safetyNumber {
			tier = "safety"
		}
		write := &wire.ClientWrite{
			Write: newRuleWrite(tier, tier, newRule(tier, fleetScope)), ClientId: clientID,
			KeyHash: binary.BigEndian.AppendUint64(make([]byte, 8, 16), number),
		}
		write.Write.CallUnixMicros = int64(number)
		write.Write.GetRules().Operations[0].Rule.Id = tier
		effects, err := replica.Apply(&wire.Entry{FormatVersion: state.FormatVersion, Writes: []*wire.ClientWrite{write}})
		if err != nil {
			t.Fatal(err)
		}
		return effects.Results[0].Version
	}
	safetyVersion := send(safetyNumber, 0)
	require.NotZero(t, safetyVersion)
	const excessCount = 1500
	for number := uint64(1); number <= idempotency.OtherKeyCount+excessCount; number++ {
		if number <= excessCount {
			send(number, number)
		} else {
			send(number, 0)
		}
	}
	replica = restoreCopy(t, replica.TakeSnapshot())
	assert.Equal(t, safetyVersion, send(safetyNumber, 0), "routine writes do not displace a safety token's key")
	assert.Equal(t, safetyVersion+excessCount+1, send(excessCount+1, 0), "the oldest key within the retention")
	assert.Zero(t, send(1, 0), "the repeat of a forgotten key is refused")
	snapshot := decodeSnapshot(t, replica.TakeSnapshot())
	assert.Less(t, len(snapshot.KeyTables[idempotency.TierUtility].Records), idempotency.RecordBytes*(idempotency.OtherKeyCount+excessCount/2))
	assert.Len(t, snapshot.Clients, 1024)
}

func TestDepotWriteOfAnEarlierReleaseIsRecognized(t *testing.T) {
	for release, convert := range map[string]func(*wire.TopologyChange){
		"cd1c64c": func(change *wire.TopologyChange) { change.PutDepots[0].Voltage = 230 },
		"f5d0639": func(change *wire.TopologyChange) {
			change.Precondition = &wire.Precondition{IfMatch: &wire.VersionSet{Versions: []uint64{*change.IfRevision}}}
			change.PreconditionDepotId, change.IfRevision = "west", nil
		},
	} {
		h := newFleetHarness(t)
		write := newTopologyWrite(nil, newDepot("west"))
		write.IdempotencyKey, write.GetTopology().IfRevision = "key", new(h.state.GetRevision())
		version := h.requireSaved(write)

		convert(write.GetTopology())

		assert.Equal(t, version, h.submitWrite(write).Version, release)
		write.GetTopology().PutDepots[0].ReserveStandby = true
		h.requireRefused(write, wire.Refusal_CODE_CONFLICT, "Idempotency-Key")
	}
}

// refuseKeyedRule returns a write without a call time that was refused for a depot which exists now.
func (h *harness) refuseKeyedRule(tier string) *wire.Write {
	refused := newRuleWrite("admin", "cap", newRule(tier, &wire.Scope{Depot: "west"}))
	refused.IdempotencyKey = "key"
	assert.Equal(h.t, "scope.depot", h.submitWrite(refused).Refusal.GetField())
	h.putDepots(newDepot("west"))
	h.state = restoreCopy(h.t, h.state.TakeSnapshot())
	return refused
}

func TestLateCopyOfARefusedPutIsRefusedWithoutACallTime(t *testing.T) {
	h := newFleetHarness(t)
	late := h.refuseKeyedRule("utility")
	h.requireSaved(newRuleWrite("admin", "cap", newRule("utility", northScope)))

	h.requireRefused(late, wire.Refusal_CODE_CONFLICT, "Ampgrant-Call-Time")
}

func TestRefusedPutCanBeRepeatedIfItUndoesNoWriteOrIsASafetyCut(t *testing.T) {
	for tier, changedID := range map[string]string{"utility": "other", "safety": "cap"} {
		h := newFleetHarness(t)
		repeated := h.refuseKeyedRule(tier)
		higher := newRule(tier, &wire.Scope{Depot: "west"})
		*higher.MaxAmps++
		h.requireSaved(newRuleWrite("admin", changedID, higher))

		version := h.requireSaved(repeated)
		assert.Equal(t, version, h.submitWrite(repeated).Version, tier)
	}
}

func TestLateCopyOfARefusedDepotIsRefusedWithoutACallTime(t *testing.T) {
	h := newFleetHarness(t)
	late := newTopologyWrite(nil, newDepot("west", "n1"))
	late.IdempotencyKey = "key"
	assert.NotNil(t, h.submitWrite(late).Refusal)
	h.putDepots(newDepot("north", "n2"), newDepot("west", "n1", "w1"))

	h.requireRefused(late, wire.Refusal_CODE_CONFLICT, "Ampgrant-Call-Time")
}

func TestLateCopyOfARefusedPutUndoesNoDeletion(t *testing.T) {
	h := newFleetHarness(t)
	late := h.refuseKeyedRule("utility")
	h.requireSaved(newRuleWrite("admin", "cap", newRule("utility", northScope)))
	h.requireSaved(newRuleWrite("admin", "cap", nil))
	other := late.CloneVT()
	other.IdempotencyKey, other.GetRules().Operations[0].Rule.Scope.Depot = "other", "east"
	assert.NotNil(t, h.submitWrite(other).Refusal)
	h.state = restoreCopy(t, h.state.TakeSnapshot())

	h.requireRefused(late, wire.Refusal_CODE_CONFLICT, "Ampgrant-Call-Time")
}
