package audit

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

const (
	// maxPageBytes ends a page of large entries early.
	maxPageBytes = 2 << 20
	// MaxScannedCount ends a page early if few entries match, so that no query takes longer than about a second.
	MaxScannedCount = 500_000
)

// Query asks for one page of entries.
type Query struct {
	// Filter may be nil.
	Filter   *wire.AuditFilter
	PageSize int
	// IsVisible is nil for a caller who sees all entries. Any other sees only the rules that it accepts,
	// with the depot that counted the rule's charger, if there was one.
	IsVisible func(entry *wire.AuditEntry, rule *wire.Rule, chargerDepotID string) bool
	// IsDepotVisible is set beside IsVisible, and decides for planning items.
	IsDepotVisible func(entry *wire.AuditEntry, depotID string) bool
	// HasDenialInDoubt is set beside them too. They set its target when they refuse for lack of the labels of the entry's time.
	HasDenialInDoubt *bool
	IsCanceled       func() bool
}

// Read takes a snapshot of facts.Collection that is no newer than the trail.
func (t *Trail) Read(query Query, records kv.Reader) (*wire.ReadResult, error) {
	filter := cmp.Or(query.Filter, &wire.AuditFilter{})
	selection := facts.Selection{After: filter.GetAfterNumber(), Terms: []string{filter.RuleId, filter.TokenId}}
	if filter.AfterNumber == nil {
		selection.Before, selection.IsReverse = filter.BeforeNumber, true
	}
	var logs [tierCount]*facts.Log
	var scans []iter.Seq[facts.Fact]
	for index, tier := range wire.AuditTiers {
		if filter.Tier != "" && filter.Tier != tier {
			continue
		}
		var err error
		if logs[index], err = facts.OpenLog(&t.Queues[index], records, selection.After); err != nil {
			return nil, err
		}
		scans = append(scans, logs[index].Scan(selection))
	}
	result := &wire.ReadResult{LatestAuditNumber: t.LatestNumber}
	if err := query.fillPage(result, mergeScans(scans, selection.IsReverse)); err != nil {
		return nil, err
	}
	// The page stands for the entries above this number.
	lowerBound := selection.After
	if result.Truncated && selection.IsReverse {
		lowerBound = result.LastScannedAuditNumber
	}
	for index, log := range logs {
		if log == nil {
			continue
		} else if err := log.GetError(); err != nil {
			return nil, err
		}
		for _, loss := range log.ListLosses() {
			// A later export page reports the losses that are ahead of it.
			isAhead := loss.AfterNumber >= cmp.Or(selection.Before, math.MaxUint64) || result.Truncated && !selection.IsReverse && loss.AfterNumber >= result.LastScannedAuditNumber
			if loss.ThroughNumber > lowerBound && !isAhead {
				gap := &wire.AuditGap{Tier: wire.AuditTiers[index], AfterNumber: loss.AfterNumber, Number: loss.ThroughNumber, UnixMicros: loss.End}
				result.AuditGaps = append(result.AuditGaps, gap)
			}
		}
	}
	return result, nil
}

func (q *Query) fillPage(result *wire.ReadResult, entries iter.Seq[facts.Fact]) error {
	ruleID, tokenID := []byte(q.Filter.GetRuleId()), []byte(q.Filter.GetTokenId())
	pageBytes, scannedCount := 0, 0
	for fact := range entries {
		if scannedCount++; scannedCount > MaxScannedCount || q.IsCanceled() {
			result.Truncated = true
			break
		}
		// A search of the bytes spares most entries their decoding.
		if bytes.Contains(fact.Data, ruleID) && bytes.Contains(fact.Data, tokenID) {
			entry := &wire.AuditEntry{}
			if err := entry.UnmarshalVT(fact.Data); err != nil {
				return fmt.Errorf("decode audit entry %d: %w", fact.Number, err)
			}
			tier := entry.GetTier()
			if q.selectEntry(entry) {
				if result.Truncated = len(result.AuditEntries) == q.PageSize || pageBytes >= maxPageBytes; result.Truncated {
					break
				}
				result.AuditEntries, pageBytes = append(result.AuditEntries, entry), pageBytes+len(fact.Data)
			} else if q.HasDenialInDoubt != nil && *q.HasDenialInDoubt {
				addHiddenEntry(result, tier, entry)
			}
		}
		if len(result.AuditEntries) < q.PageSize || fact.Number == result.AuditEntries[q.PageSize-1].Number {
			result.LastScannedAuditNumber = fact.Number
		}
	}
	return nil
}

// addHiddenEntry extends the page's one gap of tier to an entry that the caller might have been allowed to see.
func addHiddenEntry(result *wire.ReadResult, tier string, entry *wire.AuditEntry) {
	index := slices.IndexFunc(result.AuditGaps, func(gap *wire.AuditGap) bool { return gap.Tier == tier })
	if index < 0 {
		index, result.AuditGaps = len(result.AuditGaps), append(result.AuditGaps, &wire.AuditGap{Tier: tier, AfterNumber: entry.Number})
	}
	gap := result.AuditGaps[index]
	gap.AfterNumber, gap.Number, gap.UnixMicros = min(gap.AfterNumber, entry.Number-1), max(gap.Number, entry.Number), max(gap.UnixMicros, entry.UnixMicros)
}

// selectEntry removes the rules and items that the caller may not see, and reports whether the entry belongs in the page.
func (q *Query) selectEntry(entry *wire.AuditEntry) bool {
	if q.HasDenialInDoubt != nil {
		*q.HasDenialInDoubt = false
	}
	switch {
	case q.Filter.GetRuleId() != "" && q.Filter.RuleId != entry.Rule.GetId():
		return false
	case q.Filter.GetTokenId() != "" && q.Filter.TokenId != entry.TokenId:
		return false
	case q.IsVisible == nil:
		return true
	}
	if entry.Rule != nil && !q.IsVisible(entry, entry.Rule, entry.RuleDepotId) {
		entry.Rule = nil
	}
	if entry.PreviousRule != nil && !q.IsVisible(entry, entry.PreviousRule, entry.PreviousRuleDepotId) {
		entry.PreviousRule = nil
	}
	for _, item := range [...]**wire.PlanningItem{&entry.PlanningItem, &entry.PreviousPlanningItem} {
		if *item != nil && !q.IsDepotVisible(entry, planning.GetHeader(*item).DepotID) {
			*item = nil
		}
	}
	return entry.Rule != nil || entry.PreviousRule != nil || entry.HasPlanningItem()
}

// mergeScans yields the facts of all scans in the order of their numbers.
func mergeScans(scans []iter.Seq[facts.Fact], isReverse bool) iter.Seq[facts.Fact] {
	type cursor struct {
		fact    facts.Fact
		isValid bool
		next    func() (facts.Fact, bool)
	}
	return func(yield func(facts.Fact) bool) {
		cursors := make([]cursor, len(scans))
		for index, scan := range scans {
			next, stop := iter.Pull(scan)
			defer stop()
			cursors[index].next = next
			cursors[index].fact, cursors[index].isValid = next()
		}
		for {
			var first *cursor
			for index := range cursors {
				if c := &cursors[index]; c.isValid && (first == nil || (c.fact.Number > first.fact.Number) == isReverse) {
					first = c
				}
			}
			if first == nil || !yield(first.fact) {
				return
			}
			first.fact, first.isValid = first.next()
		}
	}
}
