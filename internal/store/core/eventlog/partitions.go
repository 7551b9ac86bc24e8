package eventlog

import (
	"encoding/binary"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// partition is a tier, for the events of its rules. Each has its own budget, so that no writer displaces another tier's events (P6).
type partition string

// depotPartition has all other events. Its wire.EventLog counts those of all partitions.
const depotPartition partition = ""

var partitions = func() []partition {
	list := []partition{depotPartition}
	for _, tier := range ruleset.Tiers {
		list = append(list, partition(tier))
	}
	return list
}()

func (p partition) getLogKey() []byte {
	return []byte(logPrefix + p)
}

func (p partition) getEventPrefix() []byte {
	if p == depotPartition {
		return []byte(eventPrefix)
	}
	return []byte(tierEventPrefix + p + "\x00")
}

func (p partition) buildEventKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64(p.getEventPrefix(), number)
}

// getRangeAfter returns the keys of the events above number.
func (p partition) getRangeAfter(number uint64) kv.Range {
	return kv.Range{Start: p.buildEventKey(number + 1), End: kv.NewPrefixRange(p.getEventPrefix()).End}
}

func (a *application) selectPartition(event *wire.DepotEvent) partition {
	tier := partition(event.Tier)
	if event.Kind == wire.DepotEvent_KIND_RULE_END {
		tier = partition(event.Rule.GetTier())
	} else if event.Kind != wire.DepotEvent_KIND_ENFORCEMENT || migrate.SharedEventBudget.AppliesTo(a.formatVersion) {
		return depotPartition
	}
	if !slices.Contains(partitions, tier) {
		return depotPartition
	}
	return tier
}

// getLog returns the same message until saveLogs.
func (a *application) getLog(p partition) (log *wire.EventLog, err error) {
	if a.logs[p] == nil {
		a.logs[p] = &wire.EventLog{}
		_, err = kv.ReadMessage(a.store, p.getLogKey(), a.logs[p])
	}
	return a.logs[p], err
}

// appendEvent gives event the depot of the report.
func (a *application) appendEvent(event *wire.DepotEvent) error {
	p, counter := a.selectPartition(event), a.logs[depotPartition]
	log, err := a.getLog(p)
	if err != nil {
		return err
	}
	if log.SizeBytes == 0 {
		log.OldestUnixMicros = event.UnixMicros
	}
	counter.Count++
	log.Count = counter.Count
	event.Number, event.DepotId, event.Labels, event.Epoch = counter.Count, a.report.DepotId, a.report.Labels, 0
	event.AuditNumber = counter.AuditNumber
	sizeBytes, err := kv.WriteMessage(a.store, p.buildEventKey(event.Number), event)
	log.SizeBytes += int64(sizeBytes)
	return err
}

// saveLogs first applies retention, unless that is nil, to the partitions that the application has read.
func (a *application) saveLogs(retention *Retention) error {
	for _, p := range partitions {
		log := a.logs[p]
		if log.GetCount() == 0 {
			continue
		}
		if retention != nil {
			if err := a.deleteOldest(p, retention); err != nil {
				return err
			}
		}
		if _, err := kv.WriteMessage(a.store, p.getLogKey(), log); err != nil {
			return err
		}
	}
	return nil
}
