package migrate

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/idempotency"
)

// The retention of the released versions. An entry's result depends on it.
const (
	sharedKeyCount       = 500_000
	reservedKeyCount     = 20_000
	readingKeyCount      = 200_000
	displacedKeyCount    = 100
	forgottenShardCount  = 1 << 14
	forgottenShardLength = 256
	callHashBytes        = 8
)

// The queues, in the order of wire.Snapshot.IdempotencyCallers.
const (
	sharedQueue = iota
	// criticalQueue repeats the keys of safety and admin tokens, and utilityQueue those of utility tokens.
	criticalQueue
	utilityQueue
	readingQueue
	queueCount
)

// releasedKeys is the idempotency.Store of format versions 1 to 4. Only the replay of their logs uses it.
type releasedKeys struct {
	version uint32
	queues  [queueCount]idempotency.Queue
	// displaced has, by fingerprint, the tokens that have used a key since version 4.
	displaced map[uint64]displacedKeys
	// forgotten has a hash of the token, key and body of the latest records that displaced has dropped. Each shard
	// is oldest first, and its bytes are never overwritten, because snapshots share them.
	forgotten [][]byte
}

// displacedKeys is a wire.DisplacedKeys.
type displacedKeys struct {
	// records is oldest first. Its elements are never overwritten, because snapshots share them.
	records   []idempotency.Record
	watermark idempotency.Watermark
}

func (k *releasedKeys) selectQueues(call idempotency.Call) []int {
	switch role := call.Token.Role; {
	case call.IsReading():
		return []int{readingQueue}
	case role == token.RoleAdmin || role == token.RoleSafety:
		return []int{sharedQueue, criticalQueue}
	case role == token.RoleUtility && k.version >= Version2:
		return []int{sharedQueue, utilityQueue}
	}
	return []int{sharedQueue}
}

func (*releasedKeys) Prefetch([]idempotency.Key) {}

func (k *releasedKeys) FindRefusal(call idempotency.Call, key idempotency.Key) *idempotency.Record {
	return k.FindRecord(call, key)
}

func (k *releasedKeys) FindRecord(call idempotency.Call, key idempotency.Key) *idempotency.Record {
	records := k.displaced[call.Token.GetFingerprint()].records
	if index := slices.IndexFunc(records, func(record idempotency.Record) bool { return record.Key == key }); index >= 0 {
		return &records[index]
	}
	for _, queue := range k.selectQueues(call) {
		if record := k.queues[queue].FindRecord(key); record != nil {
			return record
		}
	}
	return nil
}

func (k *releasedKeys) AddRecord(call idempotency.Call, record idempotency.Record) {
	if k.version >= Version4 {
		record.TokenFingerprint, record.CallTime = call.Token.GetFingerprint(), call.GetCallTime()
		if _, exists := k.displaced[record.TokenFingerprint]; !exists && call.Prepared.Write.GetRevokeTokenId() != call.Token.Id {
			k.displaced[record.TokenFingerprint] = displacedKeys{}
		}
	}
	for _, queue := range k.selectQueues(call) {
		for _, dropped := range k.queues[queue].AddRecord(record) {
			k.displaceRecord(dropped, queue != readingQueue)
		}
	}
}

func (k *releasedKeys) hasRecord(queue int, record *idempotency.Record) bool {
	kept := k.queues[queue].FindRecord(record.Key)
	return kept != nil && kept.TokenFingerprint == record.TokenFingerprint
}

// displaceRecord gives a dropped record to its token, unless another queue still has it.
func (k *releasedKeys) displaceRecord(record idempotency.Record, keepsHash bool) {
	displaced, hasToken := k.displaced[record.TokenFingerprint]
	if !hasToken || k.hasRecord(sharedQueue, &record) || k.hasRecord(criticalQueue, &record) || k.hasRecord(utilityQueue, &record) {
		return
	}
	if len(displaced.records) == displacedKeyCount {
		displaced.watermark.RecordEviction(displaced.records[0].CallTime)
		if keepsHash {
			k.addHash(&displaced.records[0])
		}
		displaced.records = displaced.records[1:]
	}
	displaced.records = append(displaced.records, record)
	k.displaced[record.TokenFingerprint] = displaced
}

// hashCall gives the same result for a saved write and for its refusal without a call time.
func hashCall(record *idempotency.Record) (shardIndex int, hash [callHashBytes]byte) {
	binary.LittleEndian.PutUint64(hash[:], binary.LittleEndian.Uint64(record.Key[:])^record.BodyHash^record.TokenFingerprint)
	return int(binary.LittleEndian.Uint16(record.Key[callHashBytes:]) % forgottenShardCount), hash
}

func (k *releasedKeys) addHash(record *idempotency.Record) {
	if len(k.forgotten) == 0 {
		k.forgotten = make([][]byte, forgottenShardCount)
	}
	index, hash := hashCall(record)
	shard := k.forgotten[index]
	if len(shard) >= forgottenShardLength*callHashBytes {
		shard = shard[callHashBytes:]
	}
	k.forgotten[index] = append(shard, hash[:]...)
}

func (k *releasedKeys) CheckUnknownKey(call idempotency.Call) *wire.Refusal {
	if call.IsReading() {
		return nil
	}
	fingerprint := call.Token.GetFingerprint()
	if refusal := k.displaced[fingerprint].watermark.CheckCallTime(call); refusal != nil {
		return refusal
	}
	index, hash := hashCall(&idempotency.Record{Key: idempotency.Key(call.Prepared.KeyHash), BodyHash: call.Prepared.BodyHash, TokenFingerprint: fingerprint})
	if index >= len(k.forgotten) || !bytes.Contains(k.forgotten[index], hash[:]) {
		return nil
	}
	return call.Refuse(wire.Refusal_CODE_CONFLICT,
		"the store has forgotten the result of an earlier copy of this request, and applied nothing now; read the current state, and use a new key")
}

func (k *releasedKeys) ForgetToken(fingerprint uint64) {
	delete(k.displaced, fingerprint)
}
