package state

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// RetainedDisplacedKeyCount is how many keys of each token are remembered after the tables have dropped them.
	RetainedDisplacedKeyCount = 100
	// maxCallClockLead is well below the time in which the store can save RetainedKeyCount writes.
	maxCallClockLead = 10 * time.Second
	// maxNewCallAge covers the upload and the pacing of a large write.
	maxNewCallAge = time.Minute
)

// callTime is the call_unix_micros of a write. It is negated if that was more than maxCallClockLead
// ahead of the store's clock, so that it cannot get the token's other hosts refused.
type callTime int64

func (c callTime) getUnixMicros() int64 {
	return int64(max(c, -c))
}

// newCallTime returns 0 for a reading. orderReading handles a late one, and a meter's clock may be reset.
func (s *State) newCallTime(write *wire.Write) callTime {
	switch {
	case write.GetReading() != nil:
		return 0
	case write.CallUnixMicros > s.clock.unixMicros+maxCallClockLead.Microseconds():
		return callTime(-write.CallUnixMicros)
	}
	return callTime(write.CallUnixMicros)
}

// displacedKeys is a wire.DisplacedKeys.
type displacedKeys struct {
	// records is oldest first. Its elements are never overwritten, because snapshots share them.
	records                                   []idempotencyRecord
	maxCallUnixMicros, maxAheadCallUnixMicros int64
}

func (d *displacedKeys) findRecord(key keyHash) (*idempotencyRecord, bool) {
	for index := range d.records {
		if d.records[index].key == key {
			return &d.records[index], true
		}
	}
	return nil, false
}

// addRecord returns the record that it drops, or nil.
func (d *displacedKeys) addRecord(record idempotencyRecord) (dropped *idempotencyRecord) {
	if len(d.records) == RetainedDisplacedKeyCount {
		forgotten := int64(d.records[0].callTime)
		d.maxCallUnixMicros, d.maxAheadCallUnixMicros = max(d.maxCallUnixMicros, forgotten), max(d.maxAheadCallUnixMicros, -forgotten)
		dropped, d.records = &d.records[0], d.records[1:]
	}
	d.records = append(d.records, record)
	return dropped
}

// checkForgottenCall refuses a write with an unknown key if a forgotten record may be that of its call.
// It may also be a new cut, and to repeat a cut is safer than to refuse one.
func (s *State) checkForgottenCall(prepared *wire.ClientWrite, caller *wire.Token, displaced displacedKeys) *wire.Refusal {
	write := prepared.Write
	horizon, callUnixMicros := displaced.maxCallUnixMicros, write.CallUnixMicros
	if age := time.UnixMicro(s.clock.unixMicros).Sub(time.UnixMicro(callUnixMicros)); age.Abs() > maxNewCallAge {
		horizon = max(horizon, displaced.maxAheadCallUnixMicros)
	}
	isOld := s.newCallTime(write) != 0 && callUnixMicros <= horizon
	isForgotten := s.forgottenKeys.hasRecord(&idempotencyRecord{key: keyHash(prepared.KeyHash), bodyHash: prepared.BodyHash, tokenFingerprint: caller.GetFingerprint()})
	switch {
	case !isOld && !isForgotten || write.GetReading() != nil || s.hasOnlySafetyCuts(caller, write):
		return nil
	case isOld:
		return refuse(wire.Refusal_CODE_CONFLICT, "Idempotency-Key", write.IdempotencyKey,
			"the store has forgotten this token's keys up to the Ampgrant-Call-Time %d, so it cannot tell whether the call of %d was applied, "+
				"and applied nothing now; read the current state, check the client's clock, and make a new call", horizon, callUnixMicros)
	}
	return refuse(wire.Refusal_CODE_CONFLICT, "Idempotency-Key", write.IdempotencyKey,
		"the store has forgotten the result of an earlier copy of this request, and applied nothing now; read the current state, and use a new key")
}

func (s *State) hasOnlySafetyCuts(caller *wire.Token, write *wire.Write) bool {
	operations := write.GetRules().GetOperations()
	return len(operations) > 0 && !slices.ContainsFunc(operations, func(operation *wire.RuleOperation) bool { return !s.isSafetyCut(caller, operation) })
}

// retainDisplacedKeys gives each dropped record to its token, unless another table still has it.
// keepsHashes is false for the keys of readings, which would displace all others from forgottenKeys.
func (s *State) retainDisplacedKeys(dropped []idempotencyRecord, keepsHashes bool) {
	for _, record := range dropped {
		hasRecord := func(table *idempotencyTable) bool {
			kept, exists := table.findRecord(record.key)
			return exists && kept.tokenFingerprint == record.tokenFingerprint
		}
		displaced, hasToken := s.displacedKeys[record.tokenFingerprint]
		if hasToken && !slices.ContainsFunc([]*idempotencyTable{&s.idempotency, &s.criticalIdempotency, &s.utilityIdempotency}, hasRecord) {
			if forgotten := displaced.addRecord(record); forgotten != nil && keepsHashes {
				s.forgottenKeys.addRecord(forgotten)
			}
			s.displacedKeys[record.tokenFingerprint] = displaced
		}
	}
}
