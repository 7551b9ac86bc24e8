package store_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

var takeoverDepotCount = flag.Int("takeover-depots", 2000, "the number of depots of 150 chargers in BenchmarkTransferDuringTakeover")

// sendFirstReports sends what the owner of a depot sends after a takeover, which has every charger.
func sendFirstReports(c *cluster, controller *recordclient.Client, depotID string, epoch uint64) {
	now := time.Now().UnixMicro()
	events := &wire.EventReport{DepotId: depotID, Epoch: epoch, Number: 1, UnixMicros: now}
	energy := &wire.EnergyReport{DepotId: depotID, Epoch: epoch, Number: 1, UnixMicros: now, Context: &wire.DepotContext{TimeZone: "UTC"}}
	for number := range 150 {
		id := fmt.Sprintf("%s-%03d", depotID, number)
		events.Events = append(events.Events, &wire.DepotEvent{Kind: wire.DepotEvent_KIND_PLUG, ChargerId: id, State: "plugged", UnixMicros: now})
		energy.Connectors = append(energy.Connectors, &wire.ConnectorReadings{
			ChargerId: id, MaxWatts: 22_000, Readings: []*wire.SessionReading{{SessionId: 1, UnixMicros: now, EnergyWh: int64(epoch)}},
		})
	}
	for _, send := range []func() error{
		func() error { return controller.ReportEvents(c.t.Context(), events) },
		func() error { return controller.ReportEnergy(c.t.Context(), energy) },
	} {
		err := send()
		for ; recordclient.IsTransient(err); err = send() {
			time.Sleep(2 * time.Second)
		}
		assert.NoError(c.t, err)
	}
}

// BenchmarkTransferDuringTakeover lets four controllers report all depots at once, while rule changes make about 10 MB/s of
// audit entries, as 50,000 changes/s do. It reports the fullest queue, and the slowest billing message.
func BenchmarkTransferDuringTakeover(b *testing.B) {
	c := newCluster(b, 3)
	c.waitForRecordMembers()
	gateway := c.newRecordClient(pki.RoleGateway, "gateway-1")
	var controllers []*recordclient.Client
	for number := range 4 {
		controllers = append(controllers, c.newRecordClient(pki.RoleController, fmt.Sprint("controller-", number)))
	}
	batch := &wire.RuleBatch{}
	for index := range 500 {
		rule := &wire.Rule{Tier: "operator", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(50)), Reason: strings.Repeat("r", 1000)}
		batch.Operations = append(batch.Operations, &wire.RuleOperation{Id: fmt.Sprint("rule-", index), Rule: rule})
	}
	var fillRatios, billingSeconds []float64
	epoch := uint64(0)
	for b.Loop() {
		epoch++
		done := make(chan struct{})
		var reports, load sync.WaitGroup
		repeatUntilDone := func(step func()) {
			load.Go(func() {
				for ticks := time.Tick(100 * time.Millisecond); ; <-ticks {
					select {
					case <-done:
						return
					default:
						step()
					}
				}
			})
		}
		repeatUntilDone(func() {
			c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_Rules{Rules: batch.CloneVT()}})
			fillRatios = append(fillRatios, c.members["store-1"].readGauge(b, "history_queue_fill_ratio", ""))
		})
		repeatUntilDone(func() {
			start := time.Now()
			retryRecordCall(c, func() (recordclient.ClaimedQueue, error) { return gateway.Attach(b.Context(), "north-1") })
			billingSeconds = append(billingSeconds, time.Since(start).Seconds())
		})
		for index := range *takeoverDepotCount {
			reports.Go(func() {
				sendFirstReports(c, controllers[index%len(controllers)], fmt.Sprintf("depot-%04d", index), epoch)
			})
		}
		reports.Wait()
		close(done)
		load.Wait()
	}
	b.ReportMetric(slices.Max(fillRatios), "max-fill-ratio")
	b.ReportMetric(float64(len(fillRatios))/b.Elapsed().Seconds(), "batches/s")
	b.ReportMetric(slices.Max(billingSeconds)*1e3, "max-billing-ms")
}
