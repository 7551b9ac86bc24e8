package idempotency

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	testCapacity    = 4 * ChunkLength
	storeUnixMicros = 1_800_000_000_000_000
)

func newTestTables() *Tables {
	return NewTablesWithCapacity(testCapacity, testCapacity)
}

func newToken(id, role string) *wire.Token {
	hash := sha256.Sum256([]byte(id + role))
	return &wire.Token{Id: id, Role: role, SecretSha256: hash[:]}
}

func newKey(caller *wire.Token, number int) Key {
	hash := sha256.Sum256([]byte(caller.Id + strconv.Itoa(number)))
	return Key(hash[:])
}

func newCall(caller *wire.Token, callUnixMicros int64) Call {
	return Call{Prepared: &wire.ClientWrite{Write: &wire.Write{CallUnixMicros: callUnixMicros}}, Token: caller, StoreUnixMicros: storeUnixMicros}
}

// addKeys adds the keys from 0 to count-1, each with its number plus 1 as its call time.
func addKeys(tables *Tables, caller *wire.Token, count int) {
	for number := range count {
		tables.AddRecord(newCall(caller, int64(number+1)), Record{Key: newKey(caller, number)})
	}
}

func encodeSnapshot(t *testing.T, snapshot Snapshot) []byte {
	var encoded bytes.Buffer
	output := bufio.NewWriter(&encoded)
	snapshot.Encode(output)
	require.NoError(t, output.Flush())
	return encoded.Bytes()
}

func TestCallWithoutATimeIsRefusedOnlyAfterAnEviction(t *testing.T) {
	tables, caller := newTestTables(), newToken("scheduler", token.RoleOperator)
	addKeys(tables, caller, testCapacity+ChunkLength)
	assert.Nil(t, tables.CheckUnknownKey(newCall(caller, 0)))

	tables.AddRecord(newCall(caller, 0), Record{Key: newKey(caller, -1)})

	assert.Equal(t, wire.Refusal_CODE_PRECONDITION_REQUIRED, tables.CheckUnknownKey(newCall(caller, 0)).GetCode())
	assert.Equal(t, wire.Refusal_CODE_CONFLICT, tables.CheckUnknownKey(newCall(caller, ChunkLength)).GetCode())
	assert.Nil(t, tables.CheckUnknownKey(newCall(caller, ChunkLength+1)))
}

func TestOtherTokensEvictNoKeyWithinATokensShare(t *testing.T) {
	const shareCount = testCapacity / 4
	for _, role := range []string{token.RoleOperator, token.RoleUtility, token.RoleSafety, token.RoleAdmin} {
		tables, caller := newTestTables(), newToken("dispatcher", token.RoleSafety)
		addKeys(tables, caller, shareCount)
		addKeys(tables, newToken("scheduler", role), 20*testCapacity)

		for number := range shareCount {
			require.NotNil(t, tables.FindRecord(newCall(caller, 0), newKey(caller, number)), role)
		}
		assert.Nil(t, tables.CheckUnknownKey(newCall(caller, 0)), role)
	}
}

func TestKeysOfARevokedTokenServeItsSuccessorUntilTheyAreEvicted(t *testing.T) {
	tables, revoked, successor := newTestTables(), newToken("dispatcher", token.RoleOperator), newToken("dispatcher", token.RoleUtility)
	addKeys(tables, revoked, 1)
	tables.ForgetToken(revoked.GetFingerprint())
	assert.NotNil(t, tables.FindRecord(newCall(successor, 0), newKey(revoked, 0)))

	addKeys(tables, newToken("scheduler", token.RoleOperator), 2*testCapacity)

	assert.Nil(t, tables.FindRecord(newCall(successor, 0), newKey(revoked, 0)))
	assert.Len(t, tables[TierOperator].recordCounts, 1)
}

func TestRetainedRecordHidesNoNewerOneWithItsKey(t *testing.T) {
	for _, distance := range []int{0, ChunkLength} {
		tables, caller, other := newTestTables(), newToken("dispatcher", token.RoleOperator), newToken("scheduler", token.RoleOperator)
		tables.AddRecord(newCall(caller, 0), Record{Key: newKey(caller, 0), Version: 1})
		addKeys(tables, other, distance)
		tables.AddRecord(newCall(caller, 0), Record{Key: newKey(caller, 0), Version: 2})
		for number := range 5 * testCapacity {
			tables.AddRecord(newCall(other, 0), Record{Key: newKey(other, distance+number)})
			require.EqualValues(t, 2, tables.FindRecord(newCall(caller, 0), newKey(caller, 0)).Version)
		}
	}
}

func TestFiltersFollowRepeatsAndEvictions(t *testing.T) {
	random, tables := rand.New(rand.NewPCG(1, 2)), newTestTables()
	callers := []*wire.Token{newToken("scheduler", token.RoleOperator), newToken("dispatcher", token.RoleOperator)}
	for range 20 * testCapacity {
		caller := callers[random.IntN(20)/19]
		tables.AddRecord(newCall(caller, 0), Record{Key: newKey(caller, random.IntN(3*testCapacity)), BodyHash: random.Uint64N(5)})
	}
	table := &tables[TierOperator]
	expected := Table{repeatCounts: map[Key]int{}, refusalCounts: make([]uint32, refusalFilterLength)}
	successor := newCall(newToken("scheduler", token.RoleSafety), 0)
	for record := range table.queue.All() {
		if table.queue.FindRecord(record.Key) != record {
			expected.repeatCounts[record.Key]++
		}
		if record.BodyHash == 0 {
			*expected.getRefusalCount(record.Key)++
			require.NotNil(t, tables.FindRefusal(successor, record.Key))
		}
	}
	require.NotEmpty(t, expected.repeatCounts)
	assert.Equal(t, expected.repeatCounts, table.repeatCounts)
	assert.Equal(t, expected.refusalCounts, table.refusalCounts)
}

func TestEachCopyIsFoundOrRefusedAndARestoredCopyAgrees(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	tables, restored := newTestTables(), newTestTables()
	var calls []Call
	for number := range 30 * testCapacity {
		// The rates of 200 tokens differ by orders of magnitude. A third of the calls have no time, and a third are a day ahead.
		caller := newToken(strconv.Itoa(random.IntN(1+random.IntN(1+random.IntN(200)))), token.RoleOperator)
		call := newCall(caller, []int64{0, storeUnixMicros - random.Int64N(1e9), storeUnixMicros + 86_400e6 + random.Int64N(1e9)}[number%3])
		calls = append(calls, call)
		tables.AddRecord(call, Record{Key: newKey(caller, number)})
		restored.AddRecord(call, Record{Key: newKey(caller, number)})
		require.LessOrEqual(t, tables[TierOperator].queue.GetLength(), testCapacity+ChunkLength)
		if number%997 == 0 {
			snapshot := new(wire.Snapshot)
			require.NoError(t, snapshot.UnmarshalVT(encodeSnapshot(t, restored.TakeSnapshot())))
			restored = newTestTables()
			restored.Restore(snapshot.KeyTables)
		}
	}

	for number, call := range calls {
		require.True(t, tables.FindRecord(call, newKey(call.Token, number)) != nil || tables.CheckUnknownKey(call) != nil, number)
	}
	assert.True(t, bytes.Equal(encodeSnapshot(t, tables.TakeSnapshot()), encodeSnapshot(t, restored.TakeSnapshot())))
}

func TestSnapshotIsUnaffectedByLaterRecords(t *testing.T) {
	tables, caller := newTestTables(), newToken("scheduler", token.RoleOperator)
	addKeys(tables, caller, testCapacity+1)
	snapshot := tables.TakeSnapshot()
	expected := encodeSnapshot(t, snapshot)

	addKeys(tables, caller, 3*testCapacity)

	assert.True(t, bytes.Equal(expected, encodeSnapshot(t, snapshot)))
}

func TestOverflowOfAbsentRulesHidesNoCreation(t *testing.T) {
	var absent AbsentRules
	absent.MakeRoom()
	absent.Watch("cap", 1)
	refusedVersion := absent.GetVersion("cap")
	for hash := range uint64(maxAbsentRuleCount) {
		absent[hash] = 0
	}
	absent.MakeRoom()
	require.Empty(t, absent)
	absent.RecordCreation("cap", 2)

	assert.NotEqual(t, refusedVersion, absent.GetVersion("cap"))
	absent.Watch("cap", 3)
	assert.NotEqual(t, refusedVersion, absent.GetVersion("cap"), "after another refusal")
}

func TestQueueFindsItsRecordsWhenTheirNumbersWrap(t *testing.T) {
	queue := Queue{Capacity: ChunkLength, newestNumber: math.MaxUint32 - 3*ChunkLength}
	getKey := func(number int) (key Key) {
		binary.LittleEndian.PutUint64(key[:], uint64(number))
		return key
	}
	for number := range 6 * ChunkLength {
		queue.AddRecord(Record{Key: getKey(number), Version: uint64(number)})
		oldest := number + 1 - queue.GetLength()
		require.Nil(t, queue.FindRecord(getKey(oldest-1)))
		for _, kept := range []int{oldest, (oldest + number) / 2, number} {
			require.Equal(t, &Record{Key: getKey(kept), Version: uint64(kept)}, queue.FindRecord(getKey(kept)))
		}
	}
}
