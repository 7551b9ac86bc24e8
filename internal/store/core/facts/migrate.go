package facts

import "github.com/veltra-depots/ampgrant/internal/common/wire"

// headroomVersion ends migrate.FactsDroppedAtOnce. That package imports this one.
const headroomVersion = 6

// Before format version 5 the control state kept all records, in logs that dropped a chunk at a time.
// An old entry must drop the same records when it is replayed, or the members' states would differ.
const (
	// LegacyChunkLength is the most facts in a chunk.
	LegacyChunkLength = 256
	// minLegacyChunkCount limits the bytes of a chunk to this fraction of its log's.
	minLegacyChunkCount = 32
)

// LegacySize is the size of a chunk, or the retention of a log.
type LegacySize struct {
	Count, Bytes int
}

type legacyChunk = LegacySize

// AppendLegacy is Append before format version 5. The queue keeps at least limit.Count facts or limit.Bytes, whichever is less.
func (q *Queue) AppendLegacy(number uint64, data []byte, limit LegacySize) {
	if count := len(q.legacyChunks); count == 0 || q.legacyChunks[count-1].Count == LegacyChunkLength || q.legacyChunks[count-1].Bytes >= limit.Bytes/minLegacyChunkCount {
		q.dropLegacyChunks(limit)
		q.legacyChunks = append(q.legacyChunks, legacyChunk{})
	}
	open := &q.legacyChunks[len(q.legacyChunks)-1]
	open.Count, open.Bytes = open.Count+1, open.Bytes+len(data)
	q.Load(number, data)
}

func (q *Queue) dropLegacyChunks(limit LegacySize) {
	firstKept, kept := len(q.legacyChunks), LegacySize{}
	for firstKept > 0 && kept.Count < limit.Count && kept.Bytes < limit.Bytes {
		firstKept--
		kept = LegacySize{kept.Count + q.legacyChunks[firstKept].Count, kept.Bytes + q.legacyChunks[firstKept].Bytes}
	}
	if droppedCount := len(q.facts) - kept.Count; droppedCount > 0 {
		newest := q.facts[droppedCount-1]
		q.overflow = &wire.FactLoss{ThroughNumber: newest.Number, End: q.stream.Summarize(newest.Data).End}
		q.removeOldest(droppedCount)
	}
	q.legacyChunks = q.legacyChunks[firstKept:]
}
