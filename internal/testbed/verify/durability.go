package verify

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	// minSegmentLength is the number of operations after which a rule's history
	// is split at the next instant without a request in flight. Porcupine's
	// memory use is quadratic in the length of a segment.
	minSegmentLength = 128
	// linearizabilityTimeout bounds the search in one segment.
	linearizabilityTimeout = time.Minute
	ruleChunkSize          = 256
)

// checkDurability checks P2. Requests whose times differ by less than tolerance
// count as concurrent.
func checkDurability(log *ruleLog, tolerance int64, results *checkResults) {
	checkVersions(log, tolerance, results)
	chunks := slices.Collect(slices.Chunk(log.rules, ruleChunkSize))
	checkers := make([]ruleChecker, len(chunks))
	runParallel(len(chunks), func(index int) {
		checker := &checkers[index]
		checker.tolerance = tolerance
		for _, history := range chunks[index] {
			checker.checkReads(history)
			checker.countCoveredWrites(history)
			checker.checkLinearizability(history)
		}
	})
	for i := range checkers {
		results.merge(&checkers[i].checkResults)
	}
}

// checkVersions checks that versions are unique and follow real time across rules.
func checkVersions(log *ruleLog, tolerance int64, results *checkResults) {
	for i, w := range log.saved {
		isDuplicate := i > 0 && log.saved[i-1].version == w.version
		if !results.countCheck(checkVersionOrder, isDuplicate || w.saveWindow.end+tolerance < w.sent) {
			continue
		}
		if isDuplicate {
			results.addViolation(checkVersionOrder, w.replied, "version %d was given to both %s and %s", w.version, log.saved[i-1], w)
		} else {
			results.addViolation(checkVersionOrder, w.replied, "%s got version %d, although a version at least as high was saved by %s",
				w, w.version, formatTime(w.saveWindow.end))
		}
	}
}

func (w *write) String() string {
	if len(w.operations) == 1 {
		return fmt.Sprintf("the write of rule %s sent at %s", w.operations[0].ruleID, formatTime(w.sent))
	}
	return fmt.Sprintf("the batch of %d operations sent at %s", len(w.operations), formatTime(w.sent))
}

type ruleChecker struct {
	checkResults
	tolerance int64
}

// checkReads compares each read with the writes. Linearizability implies most
// of this, but these checks can name the write that was lost.
func (c *ruleChecker) checkReads(history *ruleHistory) {
	for _, r := range history.reads {
		if latest := history.findSavedBefore(r.sent - c.tolerance); latest != nil && !latest.isReflectedBy(r) {
			c.addViolation(checkReadBack, r.replied, "rule %s was saved with version %d by %s, but a later read returned %s",
				history.id, latest.write.version, formatTime(latest.write.saveWindow.end), r)
		}
		if r.rule == nil {
			continue
		}
		source := history.findVersion(r.version)
		if !c.countCheck(checkReadContent, source == nil || !source.rule.isEqual(r.rule)) {
			continue
		}
		if refused := history.findRefusedWrite(r); refused != nil {
			c.addViolation(checkRefusedWrites, r.replied, "%s was refused, but a read returned its content as %s", refused.write, r)
		} else {
			c.addViolation(checkReadContent, r.replied, "a read of rule %s returned %s with content that no write saved under that version", history.id, r)
		}
	}
}

// isReflectedBy reports whether r shows o or a later operation.
func (o *operation) isReflectedBy(r *read) bool {
	if r.rule != nil {
		return r.version >= o.write.version
	}
	later := o.history.saved[o.position:max(o.position+1, o.history.findFirstSavedAfter(r.replied))]
	return slices.ContainsFunc(later, func(saved *operation) bool { return saved.mayBeRemoved(r.replied) })
}

func (r *read) String() string {
	if r.rule == nil {
		return "no rule"
	}
	return fmt.Sprintf("version %d", r.version)
}

// countCoveredWrites counts the writes that checkReads has put to the test,
// which are those with a later read.
func (c *ruleChecker) countCoveredWrites(history *ruleHistory) {
	var lastRead int64
	if len(history.reads) > 0 {
		lastRead = history.reads[len(history.reads)-1].sent - c.tolerance
	}
	for _, o := range history.saved {
		if o.write.saveWindow.end < lastRead {
			c.counts[checkReadBack].CheckedCount++
		} else if o.write.outcome == outcomeAcknowledged {
			c.exemptCounts[exemptUnreadWrite]++
		}
	}
	for _, o := range history.refused {
		if o.write.sent < lastRead {
			c.counts[checkRefusedWrites].CheckedCount++
		}
	}
}

func (c *ruleChecker) checkLinearizability(history *ruleHistory) {
	operations := make([]porcupine.Operation, 0, len(history.saved)+len(history.reads))
	for _, o := range history.saved {
		operations = append(operations, porcupine.Operation{Input: o, Call: o.write.sent, Return: max(o.write.sent, o.write.getConfirmationTime()) + c.tolerance})
	}
	for _, r := range history.reads {
		operations = append(operations, porcupine.Operation{Input: r, Call: r.sent, Return: r.replied + c.tolerance})
	}
	slices.SortFunc(operations, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	c.counts[checkLinearizability].CheckedCount += len(operations)
	var initial, final registerState
	var first int
	var lastReturn int64
	for i, next := range operations {
		if o, isWrite := next.Input.(*operation); isWrite && (final.saved == nil || o.position > final.saved.position) {
			final.saved = o
		}
		lastReturn = max(lastReturn, next.Return)
		if i+1 == len(operations) || i+1-first >= minSegmentLength && operations[i+1].Call > lastReturn {
			c.checkSegment(history, initial, operations[first:i+1])
			initial, first = final, i+1
		}
	}
}

func (c *ruleChecker) checkSegment(history *ruleHistory, initial registerState, operations []porcupine.Operation) {
	model := porcupine.Model{
		Init: func() any { return initial },
		Step: func(current, input, _ any) (bool, any) {
			if o, isWrite := input.(*operation); isWrite {
				return current.(registerState).allowsWrite(o), registerState{saved: o}
			}
			return current.(registerState).applyRead(input.(*read))
		},
	}
	if result := porcupine.CheckOperationsTimeout(model, operations, linearizabilityTimeout); result != porcupine.Ok {
		c.addViolation(checkLinearizability, operations[0].Call, "found no linearization of the %d requests for rule %s sent until %s (result: %s)",
			len(operations), history.id, formatTime(operations[len(operations)-1].Call), result)
	}
}

// registerState is the sequential model of one rule id. The versions fix the
// order of the writes, so the search only has to position the reads.
type registerState struct {
	saved *operation
	// isRemoved is set once a read has found the rule of saved missing.
	isRemoved bool
}

func (s registerState) allowsWrite(o *operation) bool {
	if s.saved == nil {
		return o.position == 0
	}
	// A write with unknown outcome may have produced the version that If-Match names.
	matchesVersion := o.ifMatch == 0 || o.ifMatch == s.saved.write.version ||
		o.ifMatch > s.saved.write.version && len(o.history.unknown) > 0
	return o.position == s.saved.position+1 && matchesVersion
}

func (s registerState) applyRead(r *read) (isLegal bool, next registerState) {
	if r.rule != nil {
		return s.saved != nil && !s.isRemoved && s.saved.write.version == r.version, s
	}
	return s.saved == nil || s.isRemoved || s.saved.mayBeRemoved(r.replied), registerState{s.saved, true}
}
