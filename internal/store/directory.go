package store

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// maxTokenBatchBytes ends a message of tokens. All of them may have over 300 MB.
const maxTokenBatchBytes = 1 << 20

// directoryEncoder belongs to one stream, and sends each token only once.
type directoryEncoder struct {
	// With sendsChangedDepots, that also holds for each state of a depot. Each step of a balancing would otherwise send all depots to every node.
	sendsChangedDepots bool
	sentDepots         []*wire.DepotEntry
	// sentTokens is compared by pointer, since the state never modifies a token.
	sentTokens map[string]*wire.Token
}

// buildUpdates takes ownership of directory, which only the last update has.
func (e *directoryEncoder) buildUpdates(directory *wire.Directory) (updates []*wire.DirectoryUpdate) {
	current := make(map[string]*wire.Token, len(directory.Tokens))
	update, sizeBytes := &wire.DirectoryUpdate{}, 0
	for _, token := range directory.Tokens {
		current[token.Id] = token
		if e.sentTokens[token.Id] == token {
			continue
		}
		if sizeBytes >= maxTokenBatchBytes {
			updates = append(updates, update)
			update, sizeBytes = &wire.DirectoryUpdate{}, 0
		}
		update.PutTokens = append(update.PutTokens, token)
		sizeBytes += token.SizeVT()
	}
	for id := range e.sentTokens {
		if current[id] == nil {
			update.DeletedTokenIds = append(update.DeletedTokenIds, id)
		}
	}
	e.sentTokens, directory.Tokens, update.Directory = current, nil, directory
	if e.sendsChangedDepots {
		update.HasOnlyChangedDepots = e.removeUnchangedDepots(directory)
	}
	return append(updates, update)
}

// removeUnchangedDepots does nothing if a depot was added or removed.
func (e *directoryEncoder) removeUnchangedDepots(directory *wire.Directory) (hasSameDepots bool) {
	previous := e.sentDepots
	e.sentDepots = directory.Depots
	if len(previous) == 0 || !slices.EqualFunc(previous, e.sentDepots, func(a, b *wire.DepotEntry) bool { return a.Id == b.Id }) {
		return false
	}
	directory.Depots = nil
	for index, entry := range e.sentDepots {
		if !entry.EqualVT(previous[index]) {
			directory.Depots = append(directory.Depots, entry)
		}
	}
	return true
}

// listLiveNames returns DirectoryUpdate.live_controllers.
func (l *livenessTable) listLiveNames(now time.Time) (names []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for id, controller := range l.controllers {
		if controller.isLive(now) {
			names = append(names, id.Name)
		}
	}
	return names
}
