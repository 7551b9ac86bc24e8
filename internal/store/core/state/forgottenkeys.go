package state

import (
	"bytes"
	"encoding/binary"
)

// The product is about 4 million calls, in 32 MiB.
const (
	forgottenShardCount  = 1 << 14
	forgottenShardLength = 256
	callHashBytes        = 8
)

// forgottenKeys has a hash of the token, key and body of the latest records that no table keeps. It recognizes a repeat whose
// call time is absent or new. Each shard is oldest first, and its bytes are never overwritten, because snapshots share them.
type forgottenKeys [][]byte

// hashCall gives the same result for a saved write and for its refusal without a call time; see deriveRefusalKey.
func hashCall(record *idempotencyRecord) (shardIndex int, hash [callHashBytes]byte) {
	binary.LittleEndian.PutUint64(hash[:], binary.LittleEndian.Uint64(record.key[:])^record.bodyHash^record.tokenFingerprint)
	return int(binary.LittleEndian.Uint16(record.key[callHashBytes:]) % forgottenShardCount), hash
}

func (f forgottenKeys) hasRecord(record *idempotencyRecord) bool {
	index, hash := hashCall(record)
	return index < len(f) && bytes.Contains(f[index], hash[:])
}

func (f *forgottenKeys) addRecord(record *idempotencyRecord) {
	if len(*f) == 0 {
		*f = make(forgottenKeys, forgottenShardCount)
	}
	index, hash := hashCall(record)
	shard := (*f)[index]
	if len(shard) >= forgottenShardLength*callHashBytes {
		shard = shard[callHashBytes:]
	}
	(*f)[index] = append(shard, hash[:]...)
}
