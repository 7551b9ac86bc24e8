package energy

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

const (
	// MaxPageCount is the most sessions on one page.
	MaxPageCount = 10_000
	// maxScanCount bounds the sessions that one query examines. Its page may then be short or empty.
	maxScanCount = 200_000
)

// ValidateQuery must accept a query before ReadPage.
func ValidateQuery(query *wire.EnergyQuery) error {
	isSessions, needsDepot := query.Kind == wire.EnergyQuery_KIND_SESSIONS, query.Kind == wire.EnergyQuery_KIND_INTERVALS || query.Kind == wire.EnergyQuery_KIND_PEAK
	switch {
	case !isSessions && !needsDepot && query.Kind != wire.EnergyQuery_KIND_DEPOTS:
		return fmt.Errorf("kind %d is unknown", query.Kind)
	case strings.Contains(query.DepotId, "\x00") || needsDepot && query.DepotId == "":
		return fmt.Errorf("depot %.128q is empty or has a zero byte", query.DepotId)
	case query.From < 0 || query.From >= query.Until || query.Until > maxUnixMicros:
		return errors.New("from must be before until, and both within the years 1970 to 9999")
	case isSessions && (query.Limit == 0 || query.Limit > MaxPageCount):
		return fmt.Errorf("limit %d is not within 1 to %d", query.Limit, MaxPageCount)
	}
	return nil
}

// pageReader is the state of one call of ReadPage.
type pageReader struct {
	store kv.Reader
	query *wire.EnergyQuery
	token *wire.Token
	page  *wire.EnergyPage
	// contexts caches readContexts by depot.
	contexts  map[string][]datedContext
	scanCount int
}

// ReadPage returns the records that the caller could have accessed at their start.
func ReadPage(store kv.Reader, query *wire.EnergyQuery) (*wire.EnergyPage, error) {
	r := &pageReader{
		store: store, query: query, page: &wire.EnergyPage{}, contexts: map[string][]datedContext{},
		token: &wire.Token{DepotIds: query.TokenDepotIds, Labels: query.TokenLabels},
	}
	prefix, visit := intervalPrefix, r.visitInterval
	if query.Kind == wire.EnergyQuery_KIND_SESSIONS {
		prefix, visit = sessionPrefix, r.visitSession
	}
	usage, err := readUsage(store, prefix)
	if err != nil {
		return nil, err
	}
	if query.Kind == wire.EnergyQuery_KIND_DEPOTS {
		return r.page, r.readDepots(usage.Days)
	}
	contexts, err := r.getContexts(query.DepotId)
	if err != nil {
		return nil, err
	}
	r.page.RetainedFrom = int64(usage.FirstDay) * dayMicros
	if index := slices.IndexFunc(contexts, func(context datedContext) bool { return r.token.CanAccessDepot(query.DepotId, context.Labels) }); index >= 0 {
		r.page.TimeZone = contexts[index].TimeZone
	}
	for _, day := range usage.Days {
		if day >= getDay(query.From) && day <= getDay(query.Until) && err == nil && r.page.NextAfter == nil {
			err = r.scanDay(prefix, day, visit)
		}
	}
	return r.page, err
}

func (r *pageReader) getContexts(depotID string) (contexts []datedContext, err error) {
	contexts, exists := r.contexts[depotID]
	if !exists {
		contexts, err = readContexts(r.store, depotID, math.MaxInt)
		r.contexts[depotID] = contexts
	}
	return contexts, err
}

// findAccessibleContext returns nil unless the caller could access the depot at that time.
func (r *pageReader) findAccessibleContext(depotID string, unixMicros int64) (*wire.DepotContext, error) {
	contexts, err := r.getContexts(depotID)
	if context := findContext(contexts, unixMicros); context != nil && r.token.CanAccessDepot(depotID, context.Labels) {
		return context, err
	}
	return nil, err
}

func (r *pageReader) scanDay(prefix string, day uint32, visit func(key, value []byte) error) (err error) {
	keys := kv.NewPrefixRange(buildDayKey(prefix, day))
	if depotID := r.query.DepotId; depotID != "" {
		keys = kv.Range{Start: buildStartKey(prefix, day, depotID, r.query.From), End: buildStartKey(prefix, day, depotID, r.query.Until)}
	}
	if len(r.query.After) > 0 {
		keys.Start = slices.MaxFunc([][]byte{keys.Start, slices.Concat([]byte(prefix), r.query.After, []byte{0})}, bytes.Compare)
	}
	if bytes.Compare(keys.Start, keys.End) >= 0 {
		return nil
	}
	scanErr := r.store.Scan(keys, func(key, value []byte) bool {
		err = visit(key, value)
		return err == nil && r.page.NextAfter == nil
	})
	return cmp.Or(scanErr, err)
}

func (r *pageReader) visitInterval(key, value []byte) error {
	interval := &wire.EnergyInterval{Start: decodeFinalTime(key)}
	if context, err := r.findAccessibleContext(r.query.DepotId, interval.Start); context == nil {
		return err
	}
	err := kv.DecodeValue(key, value, interval)
	if r.page.PeakWatts = max(r.page.PeakWatts, interval.GetTotalWatts()); r.query.Kind == wire.EnergyQuery_KIND_INTERVALS {
		r.page.Intervals = append(r.page.Intervals, interval)
	}
	return err
}

func (r *pageReader) visitSession(key, value []byte) error {
	err := r.addSession(key, value)
	if r.scanCount++; r.scanCount == maxScanCount || len(r.page.Sessions) == int(r.query.Limit) {
		r.page.NextAfter = bytes.Clone(key[len(sessionPrefix):])
	}
	return err
}

// addSession adds a session to the page if the query selects it.
func (r *pageReader) addSession(key, value []byte) error {
	query, session := r.query, decodeSessionKey(key)
	if session.Start < query.From || session.Start >= query.Until || query.ChargerId != "" && session.ChargerId != query.ChargerId {
		return nil
	}
	context, err := r.findAccessibleContext(session.DepotId, session.Start)
	if context == nil {
		return err
	}
	if err := kv.DecodeValue(key, value, session); err != nil {
		return err
	}
	if (query.VehicleId == "" || session.VehicleId == query.VehicleId) && (session.HasEnded || !query.RequiresEnd) {
		session.TimeZone, session.SessionId, r.page.Sessions = context.TimeZone, 0, append(r.page.Sessions, session)
	}
	return nil
}
