package eventlog

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

const (
	maxPageCount = 1000
	// maxScanCount bounds the events that one query examines.
	maxScanCount = 20_000
)

// ReadPage returns the events of the depots that the caller could access at their time. It does not set the page's GroupId.
func ReadPage(store kv.Reader, query *wire.EventQuery) (page *wire.EventPage, err error) {
	log := &wire.EventLog{}
	if _, err := kv.ReadMessage(store, []byte(logKey), log); err != nil {
		return nil, err
	}
	if query.AfterNumber == nil || *query.AfterNumber >= log.Count {
		return &wire.EventPage{LastNumber: log.Count, HasGap: query.GetAfterNumber() > log.Count}, nil
	}
	page = &wire.EventPage{LastNumber: max(*query.AfterNumber, log.DeletedCount), HasGap: *query.AfterNumber < log.DeletedCount}
	token := &wire.Token{DepotIds: query.TokenDepotIds, Labels: query.TokenLabels}
	scanErr := store.Scan(kv.Range{Start: buildEventKey(page.LastNumber + 1), End: buildEventKey(page.LastNumber + 1 + maxScanCount)}, func(key, value []byte) bool {
		event := &wire.DepotEvent{}
		err = kv.DecodeValue(key, value, event)
		hasKind := len(query.Kinds) == 0 || event.Kind == wire.DepotEvent_KIND_GAP || slices.Contains(query.Kinds, event.Kind)
		if page.LastNumber = event.Number; hasKind && isSelected(event, query.DepotId, token) {
			event.Labels, event.CoveredDepots, page.Events = nil, nil, append(page.Events, event)
		}
		return err == nil && len(page.Events) < maxPageCount
	})
	page.HasMore = page.LastNumber < log.Count
	return page, cmp.Or(scanErr, err)
}

// isSelected takes a depotID of "" for all depots.
func isSelected(event *wire.DepotEvent, depotID string, token *wire.Token) bool {
	selectsDepot := func(id string, labels map[string]string) bool {
		return (depotID == "" || id == depotID) && token.CanAccessDepot(id, labels)
	}
	return selectsDepot(event.DepotId, event.Labels) || event.Rule.GetScope().GetFleet() ||
		slices.ContainsFunc(event.CoveredDepots, func(depot *wire.CoveredDepot) bool { return selectsDepot(depot.Id, depot.Labels) })
}
