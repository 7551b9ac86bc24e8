package backlog

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/energy"
	"github.com/veltra-depots/ampgrant/internal/store/core/eventlog"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

var origin = time.Date(2027, 1, 11, 0, 0, 0, 0, time.UTC).UnixMicro()

func newEventReport(epoch, number uint64, events ...*wire.DepotEvent) *wire.RecordCommand {
	return &wire.RecordCommand{Kind: &wire.RecordCommand_Events{Events: &wire.EventReport{DepotId: "north", Epoch: epoch, Number: number, Events: events}}}
}

// newSessionReport has a whole session of 100 Wh at 1 a kWh, from firmware without session ids.
func newSessionReport(epoch, number uint64) *wire.RecordCommand {
	start := origin + int64(number)*time.Hour.Microseconds()
	end := start + time.Minute.Microseconds()
	return &wire.RecordCommand{Kind: &wire.RecordCommand_Energy{Energy: &wire.EnergyReport{
		DepotId: "north", Epoch: epoch, Number: number, UnixMicros: end, Context: &wire.DepotContext{TimeZone: "UTC"},
		Currency: "EUR", Prices: []*wire.EnergyPrice{{End: end, PricePerKwh: 1}},
		Connectors: []*wire.ConnectorReadings{{ChargerId: "a", ConnectorId: 1, MaxWatts: 22_000, Readings: []*wire.SessionReading{
			{UnixMicros: start}, {UnixMicros: end, EnergyWh: 100, HasEnded: true},
		}}},
	}}}
}

func applyBatch(t require.TestingT, store *kv.Memory, batch *Batch) {
	readings, events := batch.MergeReports()
	if events != nil {
		require.NoError(t, eventlog.Apply(store, wire.Version, eventlog.DefaultRetention, events))
	}
	if readings != nil {
		require.NoError(t, energy.Validate(readings))
		require.NoError(t, energy.Apply(store, wire.Version, energy.DefaultRetention, readings))
	}
}

// A report must arrive once it is on disk. Replies get lost, and the disk lags behind the queue at each crash.
func TestSavedReportsArriveOnceAndInOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store, queue, disk, epoch := &kv.Memory{}, &Queue{}, map[int64]Entry{}, uint64(1)
		var number uint64
		isRequired := map[uint64]bool{}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				number++
				require.True(t, queue.Append(newEventReport(epoch, number, &wire.DepotEvent{Kind: wire.DepotEvent_KIND_PLUG, State: "plugged", Instance: number})))
				require.True(t, queue.Append(newSessionReport(epoch, number)))
			},
			"save": func(*rapid.T) {
				change := queue.GetChange()
				maps.DeleteFunc(disk, func(index int64, _ Entry) bool { return index < change.FirstIndex })
				for position, entry := range change.Added {
					disk[change.EndIndex-int64(len(change.Added)-position)] = entry
					isRequired[DecodeReport(entry.Report).GetEvents().GetNumber()] = true
				}
				queue.RecordSaved(change)
			},
			"send": func(t *rapid.T) {
				if batch := queue.SealFirst(); batch != nil {
					if applyBatch(t, store, batch); rapid.Bool().Draw(t, "is answered") {
						queue.Remove(batch)
					}
				}
			},
			"crash": func(*rapid.T) {
				var entries []Entry
				for _, index := range slices.Sorted(maps.Keys(disk)) {
					entries = append(entries, disk[index])
				}
				queue, disk, epoch = &Queue{}, map[int64]Entry{}, epoch+1
				for position, entry := range entries {
					disk[int64(position-len(entries))] = entry
				}
				queue.Restore(entries, false)
			},
		})
		for batch := queue.SealFirst(); batch != nil; batch = queue.SealFirst() {
			applyBatch(t, store, batch)
			queue.Remove(batch)
		}
		require.Zero(t, queue.GetUsage())

		page, err := eventlog.ReadPage(store, &wire.EventQuery{AfterNumber: new(uint64(0))})
		require.NoError(t, err)
		var plugs []uint64
		for _, event := range page.Events {
			if event.State != "" {
				plugs = append(plugs, event.Instance)
			}
		}
		delete(isRequired, 0)
		require.IsIncreasing(t, plugs)
		require.Subset(t, plugs, slices.Collect(maps.Keys(isRequired)))
		sessions, err := energy.ReadPage(store, &wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_SESSIONS, Until: 2 * origin, Limit: energy.MaxPageCount})
		require.NoError(t, err)
		require.Len(t, sessions.Sessions, len(plugs))
		for _, session := range sessions.Sessions {
			require.EqualValues(t, 100, session.Amount.EnergyWh)
			require.EqualValues(t, 100, session.Amount.PricedWh)
		}
	})
}

func TestWaitingReportsAreMerged(t *testing.T) {
	queue, idle := &Queue{}, newSessionReport(1, 3)
	idle.GetEnergy().Connectors, idle.GetEnergy().Prices = nil, nil
	for _, report := range []*wire.RecordCommand{newSessionReport(1, 1), newSessionReport(1, 2), idle, newSessionReport(2, 4)} {
		queue.Append(report)
	}
	merged, events := queue.SealFirst().MergeReports()
	assert.Nil(t, events)
	assert.EqualValues(t, 3, merged.Number)
	assert.Len(t, merged.Prices, 1)
	require.Len(t, merged.Connectors, 1)
	assert.Len(t, merged.Connectors[0].Readings, 4)
}

func TestFullQueueRefusesReportsUntilOneIsSent(t *testing.T) {
	queue, report := &Queue{}, newEventReport(1, 1, &wire.DepotEvent{Text: strings.Repeat("x", MaxBytes/2)})
	assert.True(t, queue.Append(report))
	assert.False(t, queue.Append(report))
	queue.Remove(queue.SealFirst())
	assert.True(t, queue.Append(report))
}

func TestReportsOfAReplacedClusterAreDropped(t *testing.T) {
	earlier, queue := &Queue{}, &Queue{}
	earlier.Append(newEventReport(900, 1))
	queue.Restore(earlier.GetChange().Added, false)
	queue.Append(newEventReport(5, 1))
	_, events := queue.SealFirst().MergeReports()
	assert.EqualValues(t, 5, events.Epoch)
}

// The store defers a report that is over wire.MaxSiteClockLead ahead of its clock, and all later ones wait behind it, also after a restart.
func TestReportFromBeforeABackwardCorrectionBlocksNoOther(t *testing.T) {
	const yearHours = 365 * 24
	store, queue := &kv.Memory{}, &Queue{}
	early, current := newSessionReport(1, yearHours), newSessionReport(2, 1)
	earlyMicros, nowMicros := early.GetEnergy().UnixMicros, current.GetEnergy().UnixMicros
	early.GetEnergy().BaseLoads = []*wire.BaseLoadSum{{IntervalStart: wire.GetEnergyIntervalStart(earlyMicros)}}
	require.True(t, queue.Append(newEventReport(1, 1, &wire.DepotEvent{Kind: wire.DepotEvent_KIND_PLUG, State: "plugged", UnixMicros: earlyMicros})))
	require.True(t, queue.Append(early))
	require.True(t, queue.Append(current))

	for batch := queue.SealFirst(); batch != nil; batch = queue.SealFirst() {
		readings, events := batch.MergeReports()
		require.Equal(t, nowMicros, readings.UnixMicros)
		for _, event := range events.GetEvents() {
			require.Equal(t, nowMicros, event.UnixMicros)
		}
		applyBatch(t, store, batch)
		queue.Remove(batch)
	}
	sessions, err := energy.ReadPage(store, &wire.EnergyQuery{Kind: wire.EnergyQuery_KIND_SESSIONS, Until: 2 * origin, Limit: energy.MaxPageCount})
	require.NoError(t, err)
	require.Len(t, sessions.Sessions, 2)
	for _, session := range sessions.Sessions {
		assert.EqualValues(t, 100, session.Amount.EnergyWh)
	}
}

func TestInheritedReportsOfAReplacedClusterAreDiscarded(t *testing.T) {
	for epoch, expectedEpoch := range map[uint64]uint64{3: 3, 12: 9} {
		queue := &Queue{}
		require.True(t, queue.AppendInherited(newEventReport(9, 1), false))
		require.True(t, queue.Append(newEventReport(epoch, 1)))
		_, events := queue.SealFirst().MergeReports()
		assert.Equal(t, expectedEpoch, events.Epoch)
	}
}
