package verify

import (
	"cmp"
	"maps"
	"slices"
	"sort"
)

// ruleLog is the order in which the store saved the rules, as far as the
// clients' requests and replies determine it.
type ruleLog struct {
	// requested has all recorded writes. saved has those with a version, sorted by it.
	requested []*write
	saved     []*write
	// rules is sorted by id.
	rules     []*ruleHistory
	rulesByID map[string]*ruleHistory
}

// ruleHistory has all requests that concern one rule id.
type ruleHistory struct {
	id      string
	saved   []*operation // sorted by version
	unknown []*operation // sorted by send time
	refused []*operation
	reads   []*read // sorted by send time
}

func newRuleLog(files []*eventFile) *ruleLog {
	log := &ruleLog{rulesByID: map[string]*ruleHistory{}}
	var pages []page
	for _, file := range files {
		for _, calls := range file.calls {
			log.addCalls(calls)
			pages = append(pages, calls.pages...)
		}
	}
	sortByVersion(log.saved)
	log.rules = slices.SortedFunc(maps.Values(log.rulesByID), func(a, b *ruleHistory) int { return cmp.Compare(a.id, b.id) })
	for _, listing := range pages {
		log.addAbsentReads(listing)
	}
	for _, history := range log.rules {
		slices.SortFunc(history.unknown, func(a, b *operation) int { return cmp.Compare(a.write.sent, b.write.sent) })
		slices.SortFunc(history.reads, func(a, b *read) int { return cmp.Compare(a.sent, b.sent) })
	}
	log.addObservedWrites()
	log.indexSavedWrites()
	return log
}

func sortByVersion(writes []*write) {
	slices.SortFunc(writes, func(a, b *write) int { return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.sent, b.sent)) })
}

func (l *ruleLog) getHistory(ruleID string) *ruleHistory {
	history := l.rulesByID[ruleID]
	if history == nil {
		history = &ruleHistory{id: ruleID}
		l.rulesByID[ruleID] = history
	}
	return history
}

func (l *ruleLog) addCalls(calls *callList) {
	l.requested = append(l.requested, calls.writes...)
	for _, w := range calls.writes {
		if w.outcome == outcomeAcknowledged {
			l.saved = append(l.saved, w)
		}
		for i := range w.operations {
			o := &w.operations[i]
			o.history = l.getHistory(o.ruleID)
			switch w.outcome {
			case outcomeUnknown:
				o.history.unknown = append(o.history.unknown, o)
			case outcomeRefused:
				o.history.refused = append(o.history.refused, o)
			}
		}
	}
	for i := range calls.reads {
		history := l.getHistory(calls.reads[i].ruleID)
		history.reads = append(history.reads, &calls.reads[i])
	}
}

func (l *ruleLog) addAbsentReads(listing page) {
	first := sort.Search(len(l.rules), func(i int) bool { return l.rules[i].id > listing.afterID })
	for _, history := range l.rules[first:] {
		if history.id > listing.lastID {
			break
		}
		if !listing.listedIDs[history.id] {
			history.reads = append(history.reads, &read{call: listing.call, ruleID: history.id})
		}
	}
}

// addObservedWrites explains the reads of versions that no client was given. Such
// a version belongs to a write with unknown outcome and the same content, or to
// a rule that was saved before the history began.
func (l *ruleLog) addObservedWrites() {
	var unexplained []*read
	for _, history := range l.rules {
		for _, r := range history.reads {
			_, isKnown := slices.BinarySearchFunc(l.saved, r.version, func(w *write, version uint64) int { return cmp.Compare(w.version, version) })
			if r.rule != nil && !isKnown {
				unexplained = append(unexplained, r)
			}
		}
	}
	slices.SortStableFunc(unexplained, func(a, b *read) int {
		return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.replied, b.replied))
	})
	var observed []*write
	for _, r := range unexplained {
		if last := len(observed) - 1; last >= 0 && observed[last].version == r.version {
			observed[last].addPreexistingRule(r, l.rulesByID[r.ruleID])
		} else if w := l.findObservedWrite(r); w != nil {
			w.outcome, w.version = outcomeObserved, r.version
			observed = append(observed, w)
		}
	}
	l.saved = append(l.saved, observed...)
	sortByVersion(l.saved)
}

func (l *ruleLog) findObservedWrite(r *read) *write {
	history := l.rulesByID[r.ruleID]
	for _, o := range history.unknown {
		if o.write.outcome == outcomeUnknown && o.write.sent <= r.replied && o.rule.isEqual(r.rule) {
			o.write.saveWindow.end = r.replied
			return o.write
		}
	}
	if history.findRefusedWrite(r) != nil || len(l.saved) > 0 && r.version > l.saved[0].version {
		return nil
	}
	preexisting := &write{}
	preexisting.addPreexistingRule(r, history)
	return preexisting
}

// addPreexistingRule adds the rule that r returned, if w precedes the history.
func (w *write) addPreexistingRule(r *read, history *ruleHistory) {
	// Reads of one version are sorted by time, so those of one rule need not be adjacent.
	if w.sent == 0 && !slices.ContainsFunc(w.operations, func(o operation) bool { return o.history == history }) {
		w.operations = append(w.operations, operation{write: w, ruleID: r.ruleID, rule: r.rule, history: history})
	}
}

// indexSavedWrites fills each ruleHistory.saved and each write.saveWindow.
func (l *ruleLog) indexSavedWrites() {
	var earliest int64
	for _, w := range l.saved {
		earliest = max(earliest, w.sent)
		w.saveWindow.start = earliest
		for i := range w.operations {
			o := &w.operations[i]
			o.position = len(o.history.saved)
			o.history.saved = append(o.history.saved, o)
		}
	}
	latest := never
	for _, w := range slices.Backward(l.saved) {
		latest = min(latest, w.getConfirmationTime())
		w.saveWindow.end = latest
	}
	for _, history := range l.rules {
		history.unknown = slices.DeleteFunc(history.unknown, func(o *operation) bool { return o.write.outcome != outcomeUnknown })
	}
}

// getConfirmationTime returns a time at which a client knew that w was saved.
func (w *write) getConfirmationTime() int64 {
	if w.outcome == outcomeAcknowledged {
		return w.replied
	}
	return w.saveWindow.end
}

// findVersion returns the saved operation with the version, or nil.
func (h *ruleHistory) findVersion(version uint64) *operation {
	index, exists := slices.BinarySearchFunc(h.saved, version, func(o *operation, version uint64) int { return cmp.Compare(o.write.version, version) })
	if !exists {
		return nil
	}
	return h.saved[index]
}

// findSavedBefore returns the last operation known to be saved before now, or nil.
func (h *ruleHistory) findSavedBefore(now int64) *operation {
	index := sort.Search(len(h.saved), func(i int) bool { return h.saved[i].write.saveWindow.end >= now })
	if index == 0 {
		return nil
	}
	return h.saved[index-1]
}

// findFirstSavedAfter returns the index in saved of the first operation known to
// be saved after now.
func (h *ruleHistory) findFirstSavedAfter(now int64) int {
	return sort.Search(len(h.saved), func(i int) bool { return h.saved[i].write.saveWindow.start > now })
}

// findRefusedWrite returns a refused operation with the content that r returned, or nil.
func (h *ruleHistory) findRefusedWrite(r *read) *operation {
	for _, o := range h.refused {
		if o.write.sent <= r.replied && o.rule.isEqual(r.rule) {
			return o
		}
	}
	return nil
}

// mayBeRemoved reports whether the rule that o saved may be gone at now without
// a later saved operation: by a delete with unknown outcome, or by its end_time.
func (o *operation) mayBeRemoved(now int64) bool {
	return o.rule == nil || o.rule.schedule.hasEnded(now) ||
		slices.ContainsFunc(o.history.unknown, func(u *operation) bool { return u.rule == nil && u.mayReplace(o, now) })
}

// mayReplace reports whether o, whose outcome is unknown, may have been saved
// after saved and before now.
func (o *operation) mayReplace(saved *operation, now int64) bool {
	// A paused api node can forward a request long after its client gave up.
	const maxRequestLifetime = 2 * leaseDuration
	return o.write.sent <= now && o.write.replied+maxRequestLifetime > saved.write.sent
}
