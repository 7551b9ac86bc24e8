// Package audit numbers the changes of the control state, and answers queries about them.
// Package facts moves its entries to the record store.
package audit

import (
	"math"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
)

const (
	// Retention is the age at which entries are deleted.
	Retention = 400 * 24 * time.Hour
	// OperatorBudgetBytes is the operator tier's part of the record store.
	OperatorBudgetBytes = 2 << 30
	// TierBudgetBytes is that of each other tier.
	TierBudgetBytes = 256 << 20
	// QueueBytes is what each tier keeps while the record store accepts nothing.
	QueueBytes = 64 << 20
)

// The fields of wire.AuditEntry that are used without the generated code.
const (
	unixMicrosField   = 3
	tokenIDField      = 4
	RuleField         = 7
	PreviousRuleField = 8
)

const tierCount = len(wire.AuditTiers)

// streams is in the order of wire.AuditTiers.
var streams = [tierCount]*facts.Stream{
	newStream(0, TierBudgetBytes), newStream(1, TierBudgetBytes), newStream(2, OperatorBudgetBytes), newStream(3, TierBudgetBytes),
}

func newStream(id byte, budgetBytes uint64) *facts.Stream {
	return &facts.Stream{ID: id, QueueBytes: QueueBytes, ReservedBytes: budgetBytes, Summarize: summarizeEntry}
}

// summarizeEntry reads the fields in place, since decoding an entry allocates a dozen objects.
func summarizeEntry(data []byte) (summary facts.Summary) {
	for len(data) > 0 {
		number, _, fieldBytes := protowire.ConsumeField(data)
		switch value := data[protowire.SizeTag(number):]; number {
		case unixMicrosField:
			unixMicros, _ := protowire.ConsumeVarint(value)
			summary.Start, summary.End = int64(unixMicros), int64(unixMicros)
		case tokenIDField:
			summary.Terms[1], _ = protowire.ConsumeBytes(value)
		case RuleField:
			// The id is the first field of a rule, and is never empty.
			rule, _ := protowire.ConsumeBytes(value)
			summary.Terms[0], _ = protowire.ConsumeBytes(rule[min(len(rule), 1):])
		}
		data = data[fieldBytes:]
	}
	return summary
}

// ListBudgets returns one budget for each tier, so that no tier evicts another's entries.
func ListBudgets() (budgets []facts.Budget) {
	for index, tier := range wire.AuditTiers {
		budgets = append(budgets, facts.Budget{Name: "audit_" + tier, Retention: Retention, Streams: streams[index : index+1]})
	}
	return budgets
}

// Trail is the control state's part of the audit trail. A copy stays readable while the original changes.
type Trail struct {
	// LatestNumber counts the entries of all tiers. A restore raises it.
	LatestNumber uint64
	// Queues is in the order of wire.AuditTiers.
	Queues [tierCount]facts.Queue
	// version1Queues has the two logs of format version 1, until Migrate.
	version1Queues [2]facts.Queue
	buffer         []byte
}

// NewTrail returns an empty trail.
func NewTrail() Trail {
	var trail Trail
	for index, stream := range streams {
		trail.Queues[index] = facts.NewQueue(stream)
	}
	trail.version1Queues = [2]facts.Queue{trail.Queues[0], trail.Queues[0]}
	return trail
}

// GetQueue takes one of wire.AuditTiers.
func (t *Trail) GetQueue(tier string) *facts.Queue {
	return &t.Queues[slices.Index(wire.AuditTiers[:], tier)]
}

// Append numbers entry, as the given format version did. It takes the rules apart from entry, because they are encoded already.
func (t *Trail) Append(formatVersion uint32, tier string, entry *wire.AuditEntry, rule string, previousRule []byte) {
	t.LatestNumber++
	entry.Number = t.LatestNumber
	// A call of facts.AppendMessage would move entry to the heap.
	data := slices.Grow(t.buffer[:0], entry.SizeVT())[:entry.SizeVT()]
	_, _ = entry.MarshalToSizedBufferVT(data)
	if rule != "" {
		data = protowire.AppendString(protowire.AppendTag(data, RuleField, protowire.BytesType), rule)
	}
	if len(previousRule) > 0 {
		data = protowire.AppendBytes(protowire.AppendTag(data, PreviousRuleField, protowire.BytesType), previousRule)
	}
	if t.buffer = data; formatVersion < queueVersion {
		t.appendLegacy(formatVersion, tier, entry.Number, data)
	} else {
		t.GetQueue(tier).Append(formatVersion, entry.Number, data)
	}
}

// segmentStream leaves the bound of a queue to AppendSegments.
var segmentStream = &facts.Stream{QueueBytes: math.MaxInt}

// NewSegment returns a trail for the entries that follow the next skippedCount, so that the parts of
// a batch can be encoded in parallel. It is read-only, and needs the present format version.
func (t *Trail) NewSegment(skippedCount int) *Trail {
	segment := &Trail{LatestNumber: t.LatestNumber + uint64(skippedCount)}
	for index := range segment.Queues {
		segment.Queues[index] = facts.NewQueue(segmentStream)
	}
	return segment
}

// AppendSegments takes segments without a gap between them, in order.
func (t *Trail) AppendSegments(formatVersion uint32, segments []*Trail) {
	for _, segment := range segments {
		for index := range t.Queues {
			t.Queues[index].AppendQueue(formatVersion, &segment.Queues[index])
		}
		t.LatestNumber = segment.LatestNumber
	}
}

// Restore loads the entries of snapshot. encodeEntry must give an entry the encoding that Append gave it.
func (t *Trail) Restore(snapshot *wire.Snapshot, encodeEntry func(*wire.AuditEntry) []byte) {
	t.LatestNumber = snapshot.AuditNumber
	if snapshot.FormatVersion < queueVersion {
		t.restoreLegacy(snapshot, encodeEntry)
		return
	}
	for _, entry := range snapshot.AuditEntries {
		t.GetQueue(entry.GetTier()).Load(entry.Number, encodeEntry(entry))
	}
}

// LoadEncoded is Restore for the entries of a snapshot of the present format version, which it takes as Append has encoded them.
// They are in the order of their tiers, so it decodes only a few.
func (t *Trail) LoadEncoded(entries [][]byte) {
	for tierIndex := range t.Queues {
		count := sort.Search(len(entries), func(index int) bool {
			return slices.Index(wire.AuditTiers[:], facts.MustDecode(entries[index], &wire.AuditEntry{}).GetTier()) > tierIndex
		})
		for _, data := range entries[:count] {
			// The number is the first field, and never 0.
			number, _ := protowire.ConsumeVarint(data[1:])
			t.Queues[tierIndex].Load(number, data)
		}
		entries = entries[count:]
	}
}
