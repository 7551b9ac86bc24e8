package state

import (
	"cmp"
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// maxClientCount bounds the write streams' clients. An api process is up to six, and
// retries a write for a few seconds only.
const maxClientCount = 1_024

// client holds the results that a store client may still ask for again.
type client struct {
	id                    uint64
	lastUse               uint64
	oldestPendingSequence uint64
	// results is in sequence order.
	results []clientResult
}

type clientResult struct {
	sequence uint64
	result   *wire.WriteResult
}

func (c *client) encode() *wire.StoredClient {
	stored := &wire.StoredClient{Id: c.id, OldestPendingSequence: c.oldestPendingSequence}
	for _, kept := range c.results {
		stored.Results = append(stored.Results, &wire.ClientResult{Sequence: kept.sequence, Result: kept.result})
	}
	return stored
}

func (t *clientTable) restoreClient(stored *wire.StoredClient) {
	restored := t.touchClient(stored.Id, stored.OldestPendingSequence)
	for _, kept := range stored.Results {
		restored.addResult(kept.Sequence, kept.Result)
	}
}

func (c *client) searchResults(sequence uint64) (int, bool) {
	if count := len(c.results); count == 0 || c.results[count-1].sequence < sequence {
		return count, false // Only a repeat is not the newest.
	}
	return slices.BinarySearchFunc(c.results, sequence, func(kept clientResult, sequence uint64) int { return cmp.Compare(kept.sequence, sequence) })
}

func (c *client) findResult(sequence uint64) *wire.WriteResult {
	if index, exists := c.searchResults(sequence); exists {
		return c.results[index].result
	}
	return nil
}

func (c *client) addResult(sequence uint64, result *wire.WriteResult) {
	index, _ := c.searchResults(sequence)
	c.results = slices.Insert(c.results, index, clientResult{sequence, result})
}

type clientTable struct {
	clients  map[uint64]*client
	useCount uint64
}

// touchClient returns the client, created if necessary, without the results that
// it no longer needs.
func (t *clientTable) touchClient(id, oldestPendingSequence uint64) *client {
	touched := t.clients[id]
	if touched == nil {
		if len(t.clients) == maxClientCount {
			delete(t.clients, t.listByLastUse()[0].id)
		}
		touched = &client{id: id}
		t.clients[id] = touched
	}
	t.useCount++
	touched.lastUse = t.useCount
	if oldestPendingSequence > touched.oldestPendingSequence {
		touched.oldestPendingSequence = oldestPendingSequence
		index, _ := touched.searchResults(oldestPendingSequence)
		clear(touched.results[:index])
		touched.results = touched.results[index:]
	}
	return touched
}

// listByLastUse returns the least recently used client first.
func (t *clientTable) listByLastUse() []*client {
	return slices.SortedFunc(maps.Values(t.clients), func(a, b *client) int { return cmp.Compare(a.lastUse, b.lastUse) })
}
