// Package ruleset holds the store's rules in their protobuf encoding, and finds them by id, by
// target and by the times at which they start or end. It is a function of the saved rules alone, so a
// start changes nothing in it. journal/large-work.md has the measurements.
package ruleset

import (
	"bytes"
	"iter"
	"sync"

	"github.com/tidwall/btree"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
)

// Set holds the saved rules. Its zero value is empty. All methods but those that apply edits, AdvanceEnds, Prefetch
// and the clones may run concurrently with each other. The bytes that it returns are valid until its next change.
type Set struct {
	// byID has an Encoded for each id. The values of byTarget are one byte of classes.
	byID, byTarget packed.Map
	// wide has the rules with a fleet or label scope by id, decoded, since every
	// depot's list of rules reads all of them.
	wide       btree.Map[string, *wire.Rule]
	counts     TierCounts
	boundaries boundaryIndex
	// targetQueue is nil until the first ApplyDeferringTargets. Each use of byTarget but ApplyTargets needs finishTargets first.
	targetQueue TargetQueue
}

// TargetQueue passes edits to Set.ApplyTargets later, in order, and perhaps on another goroutine.
type TargetQueue interface {
	QueueTargetEdit(*Set, Edit)
	// FinishTargetEdits returns once all queued edits are applied. Readers of the set call it concurrently.
	FinishTargetEdits()
}

func (s *Set) finishTargets() {
	if s.targetQueue != nil {
		s.targetQueue.FinishTargetEdits()
	}
}

// Clone returns an independent set that answers only the queries by id and by target, and for the counts.
func (s *Set) Clone() Set {
	s.finishTargets()
	return Set{
		byID: s.byID.Clone(), byTarget: s.byTarget.Clone(), wide: *s.wide.Copy(), counts: s.counts,
		boundaries: boundaryIndex{endedCounts: s.boundaries.endedCounts},
	}
}

// CloneEncoded returns a set that answers only the queries by id.
func (s *Set) CloneEncoded() Set {
	return Set{byID: s.byID.Clone()}
}

// GetLength returns the number of rules.
func (s *Set) GetLength() int {
	return s.byID.GetLength()
}

// GetCounts includes the rules that have ended.
func (s *Set) GetCounts() TierCounts {
	return s.counts
}

// GetEncoded returns nil for an unused id.
func (s *Set) GetEncoded(id string) []byte {
	return s.GetEncodedNear(id, nil)
}

// GetEncodedNear is GetEncoded with a cursor, which may be nil.
func (s *Set) GetEncodedNear(id string, cursor *packed.Cursor) []byte {
	data, _ := s.byID.GetNear(id, cursor)
	return data
}

// Prefetch is packed.Map.Prefetch for the ids of rules.
func (s *Set) Prefetch(ids []string) {
	s.byID.Prefetch(ids)
}

// FindEncoded is GetEncodedNear for an id that the set has returned.
func (s *Set) FindEncoded(id []byte, cursor *packed.Cursor) []byte {
	return s.GetEncodedNear(shareString(id), cursor)
}

// GetRule returns nil for an unused id.
func (s *Set) GetRule(id string) *wire.Rule {
	return Decode(s.GetEncoded(id))
}

// Ascend yields the ids from firstID on, in order, with their encoded rules.
func (s *Set) Ascend(firstID string) iter.Seq2[[]byte, []byte] {
	return s.byID.Ascend(firstID)
}

// GetWideRule returns nil unless a rule with a fleet or label scope has the id.
func (s *Set) GetWideRule(id string) *wire.Rule {
	rule, _ := s.wide.Get(id)
	return rule
}

// ListWideRules returns a new slice, in id order.
func (s *Set) ListWideRules() []*wire.Rule {
	return s.wide.Values()
}

// Target is a charger or a depot, whether or not it exists. It ends with a
// character that no id has, so it is not a prefix of another one.
type Target string

// GetChargerTarget returns the target of the rules with this charger as their scope.
func GetChargerTarget(chargerID string) Target { return Target("c" + chargerID + "/") }

// GetDepotTarget returns the target of the rules with this depot or one of its circuits as their scope.
func GetDepotTarget(depotID string) Target { return Target("d" + depotID + "/") }

// GetTarget needs a scope that is not wide.
func GetTarget(scope *wire.Scope) Target {
	if scope.Charger != "" {
		return GetChargerTarget(scope.Charger)
	}
	return GetDepotTarget(scope.Depot)
}

// Class is a set of tiers. With it, a change of a depot decodes only the rules that it concerns, and not each of an operator's.
type Class byte

const (
	// ClassAny has all rules.
	ClassAny Class = iota
	// ClassGuarded has the safety and utility rules.
	ClassGuarded
)

// GetClass returns the narrowest class that has the rule.
func GetClass(rule *wire.Rule) Class {
	return getTierClass(GetTierIndex(rule.Tier))
}

func getTierClass(tierIndex int) Class {
	if tierIndex == operatorIndex {
		return ClassAny
	}
	return ClassGuarded
}

// AppendTargetIDs appends the ids of the rules of a class whose scope names target, in order.
func (s *Set) AppendTargetIDs(ids [][]byte, target Target, class Class) [][]byte {
	for id := range s.iterateTargetIDs(target, class) {
		ids = append(ids, id)
	}
	return ids
}

func (s *Set) iterateTargetIDs(target Target, class Class) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		s.finishTargets()
		for key, value := range s.byTarget.Ascend(string(target)) {
			id, isOfTarget := bytes.CutPrefix(key, []byte(target))
			if !isOfTarget || Class(value[0]) >= class && !yield(id) {
				return
			}
		}
	}
}

// IterateTargetRules decodes the rules of AppendTargetIDs.
func (s *Set) IterateTargetRules(target Target, class Class) iter.Seq[*wire.Rule] {
	return func(yield func(*wire.Rule) bool) {
		for id := range s.iterateTargetIDs(target, class) {
			if !yield(Decode(s.FindEncoded(id, nil))) {
				return
			}
		}
	}
}

// Edit replaces Old by New. One of them may be nil.
type Edit struct {
	Old, New *wire.Rule
	// Encoded is that of New.
	Encoded Encoded
	// KeepsIdentity is set if the rules differ only in version and effects. Old is then not read.
	KeepsIdentity bool
}

// Apply needs an edit whose Old is the saved rule with that id.
func (s *Set) Apply(edit Edit) {
	if s.editRule(edit, nil); !edit.KeepsIdentity {
		s.finishTargets()
		s.editTargets(edit, nil)
		s.boundaries.editTables(edit, 0, tableCount)
	}
}

// ApplyDeferringTargets is Apply, but leaves the index by target, which a rule write does not read, to queue. All calls need the same queue.
func (s *Set) ApplyDeferringTargets(edit Edit, queue TargetQueue) {
	if s.editRule(edit, nil); !edit.KeepsIdentity {
		s.targetQueue = queue
		queue.QueueTargetEdit(s, edit)
		s.boundaries.editTables(edit, 0, tableCount)
	}
}

// ApplyTargets is for a TargetQueue, and may run concurrently with any other method.
func (s *Set) ApplyTargets(edits []Edit) {
	for _, edit := range edits {
		s.editTargets(edit, nil)
	}
}

// ApplyAll is Apply for each edit, with a goroutine for each index. It iterates edits concurrently.
func (s *Set) ApplyAll(edits iter.Seq[Edit]) {
	s.finishTargets()
	var workers sync.WaitGroup
	workers.Go(func() {
		var cursor packed.Cursor
		for edit := range edits {
			s.editRule(edit, &cursor)
		}
	})
	var indexEdits []Edit
	for edit := range edits {
		if !edit.KeepsIdentity {
			indexEdits = append(indexEdits, edit)
		}
	}
	var targetCursor packed.Cursor
	editTables := func(first, end int) func(Edit) { return func(edit Edit) { s.boundaries.editTables(edit, first, end) } }
	for _, apply := range [...]func(Edit){
		func(edit Edit) { s.editTargets(edit, &targetCursor) }, editTables(windowStartTable, windowEndTable), editTables(windowEndTable, startTable),
		editTables(startTable, firstEndTable), editTables(firstEndTable, tableCount),
	} {
		workers.Go(func() {
			for _, edit := range indexEdits {
				apply(edit)
			}
		})
	}
	workers.Wait()
}

func (s *Set) editRule(edit Edit, cursor *packed.Cursor) {
	if !edit.KeepsIdentity {
		s.counts.AddRule(edit.Old, -1)
		s.counts.AddRule(edit.New, 1)
		if edit.Old.IsWide() {
			s.wide.Delete(edit.Old.Id)
		}
	}
	if edit.New == nil {
		s.byID.Delete(edit.Old.Id)
		return
	}
	if s.byID.PutNear(edit.New.Id, string(edit.Encoded), cursor); edit.New.IsWide() {
		s.wide.Set(edit.New.Id, edit.New)
	}
}

func (s *Set) editTargets(edit Edit, cursor *packed.Cursor) {
	if rule := edit.Old; rule != nil && !rule.IsWide() {
		s.byTarget.Delete(string(GetTarget(rule.Scope)) + rule.Id)
	}
	if rule := edit.New; rule != nil && !rule.IsWide() {
		s.byTarget.PutNear(string(GetTarget(rule.Scope))+rule.Id, string([]byte{byte(GetClass(rule))}), cursor)
	}
}
