package eventlog

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

const (
	maxPageCount = 1000
	// maxScanCount bounds the events that one query examines in each partition.
	maxScanCount = 20_000
)

// ReadPage returns the events of the depots that the caller could access at their time. It does not set the page's GroupId.
// Deleted events are a KIND_GAP without a depot or a text at the number of the last, or HasGap if no event of the page precedes that.
func ReadPage(store kv.Reader, query *wire.EventQuery) (*wire.EventPage, error) {
	counter := &wire.EventLog{}
	if _, err := kv.ReadMessage(store, depotPartition.getLogKey(), counter); err != nil {
		return nil, err
	}
	if query.AfterNumber == nil || *query.AfterNumber >= counter.Count {
		return &wire.EventPage{LastNumber: counter.Count, AuditNumber: counter.AuditNumber, HasGap: query.GetAfterNumber() > counter.Count}, nil
	}
	page := &wire.EventPage{LastNumber: counter.Count, AuditNumber: counter.AuditNumber}
	for _, p := range partitions {
		if err := readPartition(store, p, query, page); err != nil {
			return nil, err
		}
	}
	page.Events = slices.DeleteFunc(page.Events, func(event *wire.DepotEvent) bool { return event.Number > page.LastNumber })
	slices.SortFunc(page.Events, func(a, b *wire.DepotEvent) int { return cmp.Compare(a.Number, b.Number) })
	for len(page.Events) > 0 && page.Events[0].Kind == wire.DepotEvent_KIND_GAP && page.Events[0].DepotId == "" && page.Events[0].Text == "" {
		page.HasGap, page.Events = true, page.Events[1:]
	}
	if len(page.Events) > maxPageCount {
		page.Events, page.LastNumber = page.Events[:maxPageCount], page.Events[maxPageCount-1].Number
	}
	page.HasMore = page.LastNumber < counter.Count
	return page, nil
}

// readPartition adds the events up to the page's LastNumber, and lowers that if it stops earlier.
func readPartition(store kv.Reader, p partition, query *wire.EventQuery, page *wire.EventPage) error {
	hasKind := func(kind wire.DepotEvent_Kind) bool {
		isOtherTier := kind == wire.DepotEvent_KIND_RULE_END && query.Tier != "" && query.Tier != string(p)
		return kind == wire.DepotEvent_KIND_GAP || !isOtherTier && (len(query.Kinds) == 0 || slices.Contains(query.Kinds, kind))
	}
	hasEnforcements := p != partition(rules.TierOperator) && hasKind(wire.DepotEvent_KIND_ENFORCEMENT)
	if p != depotPartition && !hasEnforcements && !hasKind(wire.DepotEvent_KIND_RULE_END) {
		return nil
	}
	log := &wire.EventLog{}
	_, err := kv.ReadMessage(store, p.getLogKey(), log)
	if err != nil || log.Count <= *query.AfterNumber {
		return err
	}
	if *query.AfterNumber < log.DeletedCount {
		page.Events = append(page.Events, &wire.DepotEvent{Kind: wire.DepotEvent_KIND_GAP, Number: log.DeletedCount})
	}
	token, scannedCount, selectedCount := &wire.Token{DepotIds: query.TokenDepotIds, Labels: query.TokenLabels}, 0, 0
	keys := kv.Range{Start: p.buildEventKey(max(*query.AfterNumber, log.DeletedCount) + 1), End: p.buildEventKey(max(page.LastNumber, log.DeletedCount) + 1)}
	scanErr := store.Scan(keys, func(key, value []byte) bool {
		event := &wire.DepotEvent{}
		if err = kv.DecodeValue(key, value, event); hasKind(event.Kind) && isSelected(event, query.DepotId, token) {
			event.Labels, event.CoveredDepots, page.Events = nil, nil, append(page.Events, event)
			selectedCount += 1 + len(event.LateEvents)
		}
		if scannedCount++; scannedCount == maxScanCount || selectedCount >= maxPageCount {
			page.LastNumber = event.Number
		}
		return err == nil && event.Number < page.LastNumber
	})
	return cmp.Or(scanErr, err)
}

// isSelected takes a depotID of "" for all depots.
func isSelected(event *wire.DepotEvent, depotID string, token *wire.Token) bool {
	selectsDepot := func(id string, labels map[string]string) bool {
		return (depotID == "" || id == depotID) && token.CanAccessDepot(id, labels)
	}
	return selectsDepot(event.DepotId, event.Labels) || event.Rule.GetScope().GetFleet() ||
		slices.ContainsFunc(event.CoveredDepots, func(depot *wire.CoveredDepot) bool { return selectsDepot(depot.Id, depot.Labels) })
}
