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
	results []*wire.ClientResult
}

func (c *client) searchResults(sequence uint64) (int, bool) {
	return slices.BinarySearchFunc(c.results, sequence, func(result *wire.ClientResult, sequence uint64) int {
		return cmp.Compare(result.Sequence, sequence)
	})
}

func (c *client) findResult(sequence uint64) *wire.WriteResult {
	if index, exists := c.searchResults(sequence); exists {
		return c.results[index].Result
	}
	return nil
}

func (c *client) addResult(sequence uint64, result *wire.WriteResult) {
	index, _ := c.searchResults(sequence)
	c.results = slices.Insert(c.results, index, &wire.ClientResult{Sequence: sequence, Result: result})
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
