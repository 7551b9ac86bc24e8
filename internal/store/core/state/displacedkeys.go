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

func (d *displacedKeys) addRecord(record idempotencyRecord) {
	if len(d.records) == RetainedDisplacedKeyCount {
		forgotten := int64(d.records[0].callTime)
		d.maxCallUnixMicros, d.maxAheadCallUnixMicros = max(d.maxCallUnixMicros, forgotten), max(d.maxAheadCallUnixMicros, -forgotten)
		d.records = d.records[1:]
	}
	d.records = append(d.records, record)
}

// checkForgottenCall refuses a write with an unknown key if a forgotten record may be that of its call.
func (s *State) checkForgottenCall(write *wire.Write, caller *wire.Token, displaced displacedKeys) *wire.Refusal {
	horizon, callUnixMicros := displaced.maxCallUnixMicros, write.CallUnixMicros
	if age := time.UnixMicro(s.clock.unixMicros).Sub(time.UnixMicro(callUnixMicros)); age.Abs() > maxNewCallAge {
		horizon = max(horizon, displaced.maxAheadCallUnixMicros)
	}
	if s.newCallTime(write) == 0 || callUnixMicros > horizon {
		return nil
	}
	// It may also be a new cut from a host whose clock is behind. To repeat a cut is safer than to refuse one.
	operations := write.GetRules().GetOperations()
	isNoCut := func(operation *wire.RuleOperation) bool { return !s.isSafetyCut(caller, operation) }
	if len(operations) > 0 && !slices.ContainsFunc(operations, isNoCut) {
		return nil
	}
	return refuse(wire.Refusal_CODE_CONFLICT, "Idempotency-Key", write.IdempotencyKey,
		"the store has forgotten this token's keys up to the Ampgrant-Call-Time %d, so it cannot tell whether the call of %d was applied, "+
			"and applied nothing now; read the current state, check the client's clock, and make a new call", horizon, callUnixMicros)
}

// retainDisplacedKeys gives each dropped record to its token, unless another table still has it.
func (s *State) retainDisplacedKeys(dropped []idempotencyRecord) {
	for _, record := range dropped {
		hasRecord := func(table *idempotencyTable) bool {
			_, exists := table.findRecord(record.key)
			return exists
		}
		displaced, hasToken := s.displacedKeys[record.tokenFingerprint]
		if hasToken && !slices.ContainsFunc([]*idempotencyTable{&s.idempotency, &s.criticalIdempotency, &s.utilityIdempotency}, hasRecord) {
			displaced.addRecord(record)
			s.displacedKeys[record.tokenFingerprint] = displaced
		}
	}
}
