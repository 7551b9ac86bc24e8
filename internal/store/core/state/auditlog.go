package state

import (
	"iter"
	"slices"
	"sort"
)

// minAuditChunkCount limits the bytes of a chunk to this fraction of its log's, so
// that a log of large entries exceeds its limit by little.
const minAuditChunkCount = 32

// auditChunk holds encoded messages, which have no pointer for the
// garbage collector to follow.
type auditChunk struct {
	data  []byte
	slots []auditSlot
}

type auditSlot struct {
	number uint64
	// end is the offset in data at which the entry ends.
	end int
}

func (c *auditChunk) getEntry(index int) []byte {
	start := 0
	if index > 0 {
		start = c.slots[index-1].end
	}
	return c.data[start:c.slots[index].end]
}

// auditLog keeps at least the newest retainedCount entries or retainedBytes,
// whichever is less, and drops older ones a chunk at a time. Nothing is overwritten,
// so a copy of the struct stays valid while the original grows.
type auditLog struct {
	retainedCount, retainedBytes int
	readUnixMicros               func(entry []byte) int64
	// fullChunks is replaced, never modified.
	fullChunks []auditChunk
	openChunk  auditChunk
	// droppedNumber and droppedUnixMicros are those of the newest dropped entry.
	droppedNumber     uint64
	droppedUnixMicros int64
}

// appendEntry adds what encode appends to its argument.
func (l *auditLog) appendEntry(number uint64, encode func([]byte) []byte) {
	if len(l.openChunk.slots) == logChunkLength || len(l.openChunk.data) >= l.retainedBytes/minAuditChunkCount {
		l.closeChunk()
	}
	l.openChunk.data = encode(l.openChunk.data)
	l.openChunk.slots = append(l.openChunk.slots, auditSlot{number, len(l.openChunk.data)})
}

func (l *auditLog) closeChunk() {
	closed := l.openChunk
	chunks := slices.Concat(l.fullChunks, []auditChunk{closed})
	// The next chunk is likely of about the same size.
	l.openChunk = auditChunk{make([]byte, 0, len(closed.data)+len(closed.data)/16), make([]auditSlot, 0, logChunkLength)}

	firstKept, keptCount, keptBytes := len(chunks), 0, 0
	for firstKept > 0 && keptCount < l.retainedCount && keptBytes < l.retainedBytes {
		firstKept--
		keptCount, keptBytes = keptCount+len(chunks[firstKept].slots), keptBytes+len(chunks[firstKept].data)
	}
	if firstKept > 0 {
		dropped := &chunks[firstKept-1]
		newestIndex := len(dropped.slots) - 1
		l.droppedNumber, l.droppedUnixMicros = dropped.slots[newestIndex].number, l.readUnixMicros(dropped.getEntry(newestIndex))
	}
	clear(chunks[:firstKept])
	l.fullChunks = chunks[firstKept:]
}

// auditCursor is a position in a log. It may be before the first or after the last entry.
type auditCursor struct {
	chunks                []auditChunk
	chunkIndex, slotIndex int
}

// seek returns a cursor at the first entry whose number is at least number.
func (l *auditLog) seek(number uint64) *auditCursor {
	c := &auditCursor{chunks: l.fullChunks}
	if len(l.openChunk.slots) > 0 {
		c.chunks = append(slices.Clip(c.chunks), l.openChunk)
	}
	c.chunkIndex = sort.Search(len(c.chunks), func(index int) bool {
		slots := c.chunks[index].slots
		return slots[len(slots)-1].number >= number
	})
	if c.isValid() {
		slots := c.chunks[c.chunkIndex].slots
		c.slotIndex = sort.Search(len(slots), func(index int) bool { return slots[index].number >= number })
	}
	return c
}

func (c *auditCursor) isValid() bool {
	return c.chunkIndex >= 0 && c.chunkIndex < len(c.chunks)
}

func (c *auditCursor) getNumber() uint64 {
	return c.chunks[c.chunkIndex].slots[c.slotIndex].number
}

func (c *auditCursor) getEntry() []byte {
	return c.chunks[c.chunkIndex].getEntry(c.slotIndex)
}

func (c *auditCursor) moveForward() {
	if c.slotIndex++; c.slotIndex == len(c.chunks[c.chunkIndex].slots) {
		c.chunkIndex, c.slotIndex = c.chunkIndex+1, 0
	}
}

func (c *auditCursor) moveBackward() {
	if c.slotIndex--; c.slotIndex >= 0 {
		return
	}
	if c.chunkIndex--; c.isValid() {
		c.slotIndex = len(c.chunks[c.chunkIndex].slots) - 1
	}
}

// all yields the encoded entries, oldest first.
func (l *auditLog) all() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for cursor := l.seek(0); cursor.isValid() && yield(cursor.getEntry()); {
			cursor.moveForward()
		}
	}
}
