package caplog_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/caplog"
	"github.com/veltra-depots/ampgrant/internal/store/core/collection"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

var dayCount = flag.Int("days", 1, "the length of the history that BenchmarkRetention records")

const depotCount = 400

// savedRules is a caplog.Fleet.
type savedRules map[string]*wire.Rule

func (savedRules) FindDepot(string) (ownerEpoch uint64, exists bool) { return 1, true }
func (savedRules) HasDepot(string) bool                              { return true }
func (s savedRules) FindRule(id string) caplog.Rule                  { return caplog.Rule{Rule: s[id]} }

// BenchmarkRetention changes a utility cap in each of 400 depots at a fixed interval. Every second change
// is a cut with a brief excess, and one cut in 500 has a lasting one. It reports what the budget has kept.
func BenchmarkRetention(b *testing.B) {
	for _, interval := range []time.Duration{6 * time.Hour, 15 * time.Minute, 5 * time.Minute} {
		b.Run(interval.String(), func(b *testing.B) {
			for b.Loop() {
				measureRetention(b, interval)
			}
		})
	}
}

func measureRetention(b *testing.B, interval time.Duration) {
	log, rules, store := caplog.New(), savedRules{}, &kv.Memory{}
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	r := caplog.Recorder{Log: &log, Fleet: rules, FormatVersion: wire.Version, UnixMicros: start}
	var depots []caplog.Depot
	for index := range depotCount {
		depots = append(depots, caplog.Depot{ID: fmt.Sprintf("depot-%03d", index), TimeZone: "Europe/Berlin"})
	}
	r.Start(false)
	r.RecordDepots(depots, 1)
	budgets := caplog.ListBudgets()
	for step := range *dayCount * int(24*time.Hour/interval) {
		r.UnixMicros, r.Revision = start+int64(step)*interval.Microseconds(), r.Revision+5000
		for index, depot := range depots {
			rule := &wire.Rule{
				Id: "dispatch-" + depot.ID, Version: r.Revision, Tier: "utility", Scope: &wire.Scope{Depot: depot.ID},
				MaxAmps: new(int32(1000 - 500*(step%2))), Reason: "Demand response",
			}
			edit := caplog.Edit{New: caplog.Rule{Rule: rule}}
			if old := rules[rule.Id]; old != nil {
				edit.Old, edit.Replaced = edit.New, facts.AppendMessage(nil, old)
			}
			r.RecordEdit(edit)
			if rules[rule.Id] = rule; step%2 == 1 {
				duration := 20 * time.Millisecond
				if (step/2+index)%500 == 0 {
					duration = 20 * time.Second
				}
				r.RecordExcess(depot.ID, &wire.CapExcess{
					RuleId: rule.Id, FirstVersion: rule.Version, Version: rule.Version, Start: r.UnixMicros, End: r.UnixMicros + duration.Microseconds(),
					ExcessAmps: 400, CapAmps: 500, CircuitId: "transformer", StartsWithVersion: new(true),
				})
			}
		}
		pending := facts.Pending{Queues: log.ListQueues(), Budgets: budgets, UnixMicros: r.UnixMicros}
		positions, err := pending.Flush(store)
		require.NoError(b, err)
		for _, position := range positions {
			for index := range pending.Queues {
				if queue := &pending.Queues[index]; uint32(queue.GetStream().ID) == position.Stream {
					queue.Confirm(position.Number, r.UnixMicros)
				}
			}
		}
	}

	records := collection.NewReader(store, facts.Collection)
	usedBytes, err := budgets[1].ReadUsedBytes(records)
	require.NoError(b, err)
	reader := caplog.Reader{Log: &log, Fleet: rules, Records: records, Caller: &wire.Token{}, UnixMicros: r.UnixMicros}
	queryStart := time.Now()
	answer, err := reader.ReadCaps(&wire.CapHistoryFilter{DepotId: depots[0].ID, From: start, Until: r.UnixMicros})
	require.NoError(b, err)
	b.ReportMetric(time.Since(queryStart).Seconds(), "query-s")
	unmergedFrom, lostUntil := start, start
	for _, data := range answer.Records {
		switch record := facts.MustDecode(data, &wire.CapRecord{}); {
		case record.Period != nil && record.Period.IsRun():
			unmergedFrom = max(unmergedFrom, record.Period.End)
		case record.Gap.GetCause() == wire.CapGap_CAUSE_DISPLACED:
			lostUntil = max(lostUntil, record.Gap.End)
		}
	}
	dayMicros := float64((24 * time.Hour).Microseconds())
	b.ReportMetric(float64(usedBytes)/(1<<20), "MiB")
	b.ReportMetric(float64(r.UnixMicros-unmergedFrom)/dayMicros, "unmerged-days")
	b.ReportMetric(float64(lostUntil-start)/dayMicros, "lost-days")
}
