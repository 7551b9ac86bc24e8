package outbox

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// table is the prefix of the keys of one kind of value. docs/data-formats.md lists them.
type table string

const (
	totalsTable    table = "bt"
	queueTable     table = "bq"
	pendingTable   table = "bp"
	rejectedTable  table = "br"
	digestTable    table = "bd"
	aliasTable     table = "ba"
	duplicateTable table = "bu"
	changeTable    table = "bc"
)

func (t table) buildKey(chargerID string, suffix []byte) []byte {
	return slices.Concat([]byte(t), []byte(chargerID), []byte{0}, suffix)
}

func (t table) buildNumberKey(chargerID string, number uint64) []byte {
	return t.buildKey(chargerID, binary.BigEndian.AppendUint64(nil, number))
}

// buildRange returns the keys of one charger from firstNumber on.
func (t table) buildRange(chargerID string, firstNumber uint64) kv.Range {
	return kv.Range{Start: t.buildNumberKey(chargerID, firstNumber), End: kv.NewPrefixRange(t.buildKey(chargerID, nil)).End}
}

// ListPayloadRanges returns the keys whose values have the payloads of messages.
func ListPayloadRanges() []kv.Range {
	return []kv.Range{kv.NewPrefixRange([]byte(pendingTable)), kv.NewPrefixRange([]byte(rejectedTable))}
}

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT(data []byte) error
}

// view reads decoded values. It keeps its first error, and finds nothing after that.
type view struct {
	reader kv.Reader
	err    error
}

func (v *view) recordError(err error) {
	if v.err == nil {
		v.err = err
	}
}

func (v *view) decodeValue(key, value []byte, target message) bool {
	if err := target.UnmarshalVT(value); err != nil {
		v.recordError(fmt.Errorf("decode the value of key %q: %w", key, err))
	}
	return v.err == nil
}

func (v *view) readValue(key []byte, target message) (exists bool) {
	value, err := v.reader.Get(key)
	v.recordError(err)
	return value != nil && v.decodeValue(key, value, target)
}

// scanValues decodes each value in keys into a new T.
func scanValues[T any, P interface {
	*T
	message
}](v *view, keys kv.Range, visit func(key []byte, value P) bool) {
	v.recordError(v.reader.Scan(keys, func(key, value []byte) bool {
		decoded := P(new(T))
		return v.decodeValue(key, value, decoded) && visit(key, decoded)
	}))
}

func (v *view) readTotals() *wire.BillingTotals {
	totals := &wire.BillingTotals{}
	v.readValue(totalsTable.buildKey("", nil), totals)
	return totals
}

// completeMessage adds to a stored message what is stored elsewhere. A stored message
// has an empty Alias if an alias counts it.
func (v *view) completeMessage(stored *wire.BillingMessage, totals *wire.BillingTotals) {
	if stored.Alias != nil {
		stored.Alias = v.readAlias(stored.ChargerId, stored.TransactionId)
	}
	stored.IsPossiblyDuplicated = isPossiblyDuplicated(stored, totals)
}

func isPossiblyDuplicated(stored *wire.BillingMessage, totals *wire.BillingTotals) bool {
	return stored.IsPossiblyDuplicated || stored.Sequence <= totals.RestoredSequence
}

// transaction applies one command to one queue.
type transaction struct {
	view
	store       kv.Writer
	environment Environment
	// commit writes queue and totals if they differ from the stored ones.
	queue, storedQueue   *wire.BillingQueue
	totals, storedTotals *wire.BillingTotals
	result               *wire.RecordResult
}

func beginTransaction(store kv.Writer, environment Environment, chargerID string) *transaction {
	t := &transaction{view: view{reader: store}, store: store, environment: environment, result: &wire.RecordResult{Billing: &wire.BillingResult{}}}
	t.storedQueue, t.storedTotals = &wire.BillingQueue{ChargerId: chargerID}, t.readTotals()
	t.readValue(queueTable.buildKey(chargerID, nil), t.storedQueue)
	t.queue, t.totals = t.storedQueue.CloneVT(), t.storedTotals.CloneVT()
	return t
}

func (t *transaction) writeValue(key []byte, value message) {
	data, err := value.MarshalVT()
	t.recordError(err)
	t.recordError(t.store.Put(key, data))
}

func (t *transaction) deleteKey(key []byte) {
	t.recordError(t.store.Delete(key))
}

func (t *transaction) commit() {
	queue := t.queue
	if queue.PendingCount == 0 {
		queue.HasUnannouncedMessages, queue.IsHeld, queue.ErrorDescription = false, false, ""
	}
	switch key := queueTable.buildKey(queue.ChargerId, nil); {
	case queue.EqualVT(t.storedQueue):
	case queue.EqualVT(&wire.BillingQueue{ChargerId: queue.ChargerId}):
		t.deleteKey(key)
	default:
		t.writeValue(key, queue)
	}
	if !t.totals.EqualVT(t.storedTotals) {
		t.writeValue(totalsTable.buildKey("", nil), t.totals)
	}
}

// appendToLog stores value under number, and deletes the one that retainedCount displaces.
func (t *transaction) appendToLog(log table, number, retainedCount uint64, value message) {
	t.writeValue(log.buildNumberKey("", number), value)
	if number > retainedCount {
		t.deleteKey(log.buildNumberKey("", number-retainedCount))
	}
}
