package energy

import (
	"maps"
	"sort"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// datedContext applies from its time until the next. A depot's first also applies to all earlier times.
type datedContext struct {
	from int64
	*wire.DepotContext
}

// readContexts returns up to maxCount contexts of a depot, the latest first.
func readContexts(store kv.Reader, depotID string, maxCount int) (contexts []datedContext, err error) {
	keys := kv.NewPrefixRange(appendID([]byte(contextPrefix), depotID))
	keys.IsReverse = true
	scanErr := store.Scan(keys, func(key, value []byte) bool {
		context := datedContext{decodeFinalTime(key), &wire.DepotContext{}}
		err, contexts = kv.DecodeValue(key, value, context.DepotContext), append(contexts, context)
		return err == nil && len(contexts) < maxCount
	})
	if scanErr != nil {
		return nil, scanErr
	}
	return contexts, err
}

// findContext takes a result of readContexts. It returns nil only if that is empty.
func findContext(contexts []datedContext, unixMicros int64) *wire.DepotContext {
	if len(contexts) == 0 {
		return nil
	}
	return contexts[sort.Search(len(contexts)-1, func(index int) bool { return contexts[index].from <= unixMicros })].DepotContext
}

// saveContext adds the report's context if it differs from the depot's latest.
func saveContext(store kv.Writer, report *wire.EnergyReport) error {
	contexts, err := readContexts(store, report.DepotId, 1)
	if err != nil {
		return err
	}
	from := report.UnixMicros
	for _, latest := range contexts {
		if latest.TimeZone == report.Context.TimeZone && maps.Equal(latest.Labels, report.Context.Labels) {
			return nil
		}
		from = max(from, latest.from+1)
	}
	_, err = kv.WriteMessage(store, appendTime(appendID([]byte(contextPrefix), report.DepotId), from), report.Context)
	return err
}
