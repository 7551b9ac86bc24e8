package controller

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// These benchmarks run one controller between a store and gateways that answer at once and cost little.
// "ampgrant bench --workload failover" measures a takeover with all roles.
const (
	benchmarkGatewayCount = 12
	chargersPerDepot      = 150
	chargersPerCircuit    = 10
	// initialAmps is each charger's share of its depot's rating.
	initialAmps = 13
)

// benchmarkStore commits every write, and confirms every request.
type benchmarkStore struct {
	ctx     context.Context
	updates chan *wire.SessionUpdate
}

func (s *benchmarkStore) OpenSession(context.Context) (storeclient.SessionStream, error) {
	return s, s.ctx.Err()
}

func (s *benchmarkStore) Send(request *wire.SessionRequest) error {
	update := &wire.SessionUpdate{ConfirmationNumber: request.ConfirmationNumber, Clock: &wire.ClockReading{UnixMicros: time.Now().UnixMicro()}}
	for _, write := range request.Writes {
		update.Depots = append(update.Depots, &wire.DepotUpdate{DepotId: write.DepotId, Epoch: write.Epoch, CommittedWriteNumber: write.Number})
	}
	select {
	case s.updates <- update:
	case <-s.ctx.Done():
	}
	return nil
}

func (s *benchmarkStore) Recv() (*wire.SessionUpdate, error) {
	select {
	case update := <-s.updates:
		return update, nil
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
}

// benchmarkGateway has the connections of every benchmarkGatewayCount-th charger, and the standby sessions of the next.
// A connection's id is its index in statuses.
type benchmarkGateway struct {
	fleet *benchmarkFleet
	index int
	ready chan struct{}

	mutex    sync.Mutex
	statuses []*chargerpb.Status
	uplink   wire.RelayUplink
}

func (g *benchmarkGateway) Send(message *wire.RelayDownlink) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, claim := range message.Claims {
		for index, id := range claim.ChargerIds {
			if isStandby := (index+1)%benchmarkGatewayCount == g.index; isStandby || index%benchmarkGatewayCount == g.index {
				g.uplink.Attachments = append(g.uplink.Attachments,
					&wire.Attachment{ConnectionId: uint64(len(g.statuses)), DepotId: claim.DepotId, Epoch: claim.Epoch, ChargerId: id, DeviceId: []byte(id), IsStandby: isStandby})
				g.statuses = append(g.statuses, &chargerpb.Status{BootId: 1, LimitAmps: initialAmps, DemandMaxAmps: 32, SupportsSteps: true})
				if g.queueStatusLocked(uint64(len(g.statuses) - 1)); isStandby {
					g.statuses[len(g.statuses)-1].BootId = 0
				}
			}
		}
	}
	for _, delivery := range message.Deliveries {
		status := g.statuses[delivery.ConnectionId]
		if status.BootId == 0 {
			continue // The next resend takes the connection.
		}
		if grant := delivery.Frame.Grant; grant != nil {
			if status.Sequence == 0 {
				g.fleet.renewedCount.Add(1)
			}
			status.Sequence, status.LimitAmps, status.RuleVersion = grant.Sequence, grant.LimitAmps, grant.RuleVersion
		} else if status.Epoch == 0 {
			status.Epoch = delivery.Frame.Fence.Epoch
			g.fleet.fencedCount.Add(1)
		}
		g.queueStatusLocked(delivery.ConnectionId)
	}
	g.uplink.PingNumber = max(g.uplink.PingNumber, message.PingNumber)
	wait.Notify(g.ready)
	return nil
}

func (g *benchmarkGateway) queueStatusLocked(connectionID uint64) {
	g.statuses[connectionID].Clock = g.fleet.readClock().Microseconds()
	g.uplink.Statuses = append(g.uplink.Statuses, &wire.RelayedStatus{ConnectionId: connectionID, Status: g.statuses[connectionID]})
}

func (g *benchmarkGateway) run(ctx context.Context) {
	r, batch, encoded := g.fleet.addRelay(fmt.Sprint("gateway-", g.index), g), new(wire.RelayUplink), []byte(nil)
	g.fleet.startedGateways.Done()
	const checkPeriod = 40 * time.Millisecond
	for ticks, nextIndex := time.Tick(checkPeriod), 0; ctx.Err() == nil; {
		select {
		case <-g.ready:
		case <-ticks:
			g.mutex.Lock()
			for range len(g.statuses) / int(charger.StatusPeriod/checkPeriod) {
				nextIndex = (nextIndex + 1) % len(g.statuses)
				if status := g.statuses[nextIndex]; status.BootId != 0 && g.fleet.readClock().Microseconds()-status.Clock > charger.StatusPeriod.Microseconds()/10 {
					g.queueStatusLocked(uint64(nextIndex))
				}
			}
			g.mutex.Unlock()
		}
		g.mutex.Lock()
		encoded = append(encoded[:0], make([]byte, g.uplink.SizeVT())...)
		_, _ = g.uplink.MarshalToSizedBufferVT(encoded)
		g.uplink.Attachments, g.uplink.Statuses = nil, g.uplink.Statuses[:0]
		g.mutex.Unlock()
		_ = batch.UnmarshalVT(encoded)
		r.applyBatch(batch)
		resetBatch(batch)
	}
}

type benchmarkFleet struct {
	*Controller
	store                     *benchmarkStore
	depotCount                int
	startedGateways           sync.WaitGroup
	fencedCount, renewedCount atomic.Int64
}

func startBenchmarkFleet(b *testing.B, chargerCount int, policy *batching.Policy) (f *benchmarkFleet, stop func()) {
	ctx, cancel := context.WithCancel(b.Context())
	f = &benchmarkFleet{store: &benchmarkStore{ctx, make(chan *wire.SessionUpdate, 64)}, depotCount: chargerCount / chargersPerDepot}
	localNode := nodetest.New(b, pkitest.New(b), pki.RoleController, "controller-1")
	localNode.Batching = policy
	f.Controller = newController(Config{Node: localNode, Reconciler: reconciler.DefaultConfig}, f.store)
	var loops sync.WaitGroup
	for index := range benchmarkGatewayCount {
		f.startedGateways.Add(1)
		loops.Go(func() { (&benchmarkGateway{fleet: f, index: index, ready: make(chan struct{}, 1)}).run(ctx) })
	}
	f.startedGateways.Wait()
	for _, run := range []func(context.Context){f.session.run, f.runStepWorkers, f.runMonitor, (&recordReporter{controller: f.Controller, store: discardingRecordStore{}}).run} {
		loops.Go(func() { run(ctx) })
	}
	return f, func() { cancel(); loops.Wait() }
}

type discardingRecordStore struct{ RecordStore }

func (discardingRecordStore) ReportEnergy(context.Context, *wire.EnergyReport) error { return nil }
func (discardingRecordStore) ReportEvents(context.Context, *wire.EventReport) error  { return nil }

// drawChange returns a rule of the kinds that the workload "peak" has.
func drawChange(random *rand.Rand, depotID string, version uint64) *wire.Rule {
	rule, index := &wire.Rule{Version: version, Tier: "operator", Scope: &wire.Scope{}}, random.IntN(chargersPerDepot)
	switch percent := random.IntN(100); {
	case percent < 10:
		rule.Tier, rule.Scope.Depot, rule.Scope.Circuit, rule.MaxAmps = "safety", depotID, fmt.Sprint("circuit-", index/chargersPerCircuit), new(170+random.Int32N(30))
	case percent < 30:
		rule.Tier, rule.Scope.Depot, rule.MaxAmps = "utility", depotID, new(initialAmps*chargersPerDepot-random.Int32N(40))
	case percent < 65:
		rule.Id, rule.Scope.Charger, rule.Priority = "priority-", fmt.Sprintf("%s-%03d", depotID, index), new(random.Int32N(4))
	default:
		rule.Id, rule.Scope.Charger, rule.MaxAmps = "cap-", fmt.Sprintf("%s-%03d", depotID, index), new(6+random.Int32N(27))
	}
	rule.Id += rule.Scope.Depot + rule.Scope.Circuit + rule.Scope.Charger
	return rule
}

// buildTakeover returns the messages in which the store assigns all depots, each with a priority for every charger.
func (f *benchmarkFleet) buildTakeover(b *testing.B) []*wire.SessionUpdate {
	messages := []*wire.SessionUpdate{{Revision: 1}}
	for number := range uint64(f.depotCount) {
		depot := &wire.Depot{Id: fmt.Sprint("depot-", number), Circuits: []*wire.Circuit{{Id: "main", RatingAmps: initialAmps * chargersPerDepot}}}
		update := &wire.DepotUpdate{DepotId: depot.Id, Epoch: 1, Revision: 1, ReplaceRules: true, Assignment: &wire.Assignment{Depot: depot}}
		update.Assignment.SumCeilings = []int32{initialAmps * chargersPerDepot}
		for index := range chargersPerDepot {
			id, circuitID := fmt.Sprintf("%s-%03d", depot.Id, index), fmt.Sprint("circuit-", index/chargersPerCircuit)
			if index%chargersPerCircuit == 0 {
				depot.Circuits = append(depot.Circuits, &wire.Circuit{Id: circuitID, Parent: "main", RatingAmps: 200})
				update.Assignment.SumCeilings = append(update.Assignment.SumCeilings, 200)
			}
			depot.Chargers = append(depot.Chargers, &wire.Charger{Id: id, Circuit: circuitID, MinAmps: 6, MaxAmps: 32, PhaseMask: 7})
			update.Assignment.Records = append(update.Assignment.Records,
				&wire.ChargerRecord{Index: uint32(index), DeviceId: []byte(id), TargetAmps: initialAmps, LimitCeilingAmps: initialAmps + 4, DemandMaxAmps: 32, Responsive: true})
			update.PutRules = append(update.PutRules, &wire.Rule{Id: "priority-" + id, Version: 1, Tier: "operator", Scope: &wire.Scope{Charger: id}, Priority: new(int32(0))})
		}
		data, err := update.MarshalVT()
		require.NoError(b, err)
		messages[0].Depots = append(messages[0].Depots, &wire.DepotUpdate{DepotId: depot.Id, Epoch: 1, Revision: 1, DeferredNumber: number + 1})
		messages = append(messages, &wire.SessionUpdate{DeferredParts: []*wire.DeferredPart{{Number: number + 1, Data: data}}})
	}
	return messages
}

// takeOver returns the time until 99% of the chargers are fenced, and until as many have a grant.
func (f *benchmarkFleet) takeOver(b *testing.B, messages []*wire.SessionUpdate) (fenceDuration, renewalDuration time.Duration) {
	startTime := time.Now()
	for _, message := range messages {
		f.store.updates <- message
	}
	waitForCount := func(count *atomic.Int64) time.Duration {
		require.Eventually(b, func() bool { return count.Load() >= int64(f.depotCount*chargersPerDepot)*99/100 }, time.Minute, time.Millisecond)
		return time.Since(startTime)
	}
	return waitForCount(&f.fencedCount), waitForCount(&f.renewedCount)
}

// scaleCount lets -short check that a benchmark still runs.
func scaleCount(count int) int {
	if testing.Short() {
		return count / 20
	}
	return count
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkTakeover has the share that each of three survivors gets of 150,000 chargers.
func BenchmarkTakeover(b *testing.B) {
	chargerCount := scaleCount(50_000)
	var fenceSum, renewalSum, cpuSum time.Duration
	for b.Loop() {
		f, stop := startBenchmarkFleet(b, chargerCount, nil)
		messages := f.buildTakeover(b)
		runtime.GC()
		cpuTime := readCPUTime(b)
		fenceDuration, renewalDuration := f.takeOver(b, messages)
		fenceSum, renewalSum, cpuSum = fenceSum+fenceDuration, renewalSum+renewalDuration, cpuSum+readCPUTime(b)-cpuTime
		stop()
	}
	b.ReportMetric(float64(fenceSum.Milliseconds())/float64(b.N), "ms-until-fenced")
	b.ReportMetric(float64(renewalSum.Milliseconds())/float64(b.N), "ms-until-renewed")
	b.ReportMetric(float64(cpuSum.Microseconds())/float64(b.N*chargerCount), "cpu-µs/charger")
}

// BenchmarkSecondOfPeak has 30,000 chargers and 2,500 changes in each iteration, which takes a second.
func BenchmarkSecondOfPeak(b *testing.B) {
	const commitPeriod, changesPerCommit = 4 * time.Millisecond, 10
	chargerCount := scaleCount(30_000)
	f, stop := startBenchmarkFleet(b, chargerCount, batching.NewPolicy(1))
	defer stop()
	f.takeOver(b, f.buildTakeover(b))
	random, revision, ticks, cpuTime := rand.New(rand.NewPCG(1, 1)), uint64(1), time.Tick(commitPeriod), readCPUTime(b)
	b.ReportAllocs()
	statusCount := testutil.ToFloat64(f.metrics.statuses)
	for b.Loop() {
		for range time.Second / commitPeriod {
			update := &wire.SessionUpdate{}
			for range changesPerCommit {
				revision++
				depotID := fmt.Sprint("depot-", random.IntN(f.depotCount))
				update.Depots = append(update.Depots, &wire.DepotUpdate{DepotId: depotID, Epoch: 1, Revision: revision, PutRules: []*wire.Rule{drawChange(random, depotID, revision)}})
			}
			<-ticks
			f.store.updates <- update
		}
	}
	b.ReportMetric((readCPUTime(b)-cpuTime).Seconds()/b.Elapsed().Seconds(), "cores")
	b.ReportMetric((testutil.ToFloat64(f.metrics.statuses)-statusCount)/b.Elapsed().Seconds(), "statuses/s")
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/float64(chargerCount), "live-B/charger")
}

// BenchmarkDepotWithAMillionRules is the time for which that depot's own cuts wait in its takeover.
func BenchmarkDepotWithAMillionRules(b *testing.B) {
	update, rules := newAssignment("north", 1), &wire.DepotUpdate{}
	for index := range 300 {
		update.Assignment.Depot.Chargers = append(update.Assignment.Depot.Chargers, &wire.Charger{Id: fmt.Sprint("charger-", index), Circuit: "main", MinAmps: 6, MaxAmps: 32, PhaseMask: 7})
		update.Assignment.Records = append(update.Assignment.Records, &wire.ChargerRecord{})
		for number := range scaleCount(3200) {
			rules.PutRules = append(rules.PutRules, &wire.Rule{
				Id: fmt.Sprint("r", 300*number+index), Version: 1, Tier: "operator", Scope: &wire.Scope{Charger: fmt.Sprint("charger-", index)}, MaxAmps: new(int32(16)), StartUnixMicros: new(int64(1)),
			})
		}
	}
	update.EncodedRules, _ = rules.MarshalVT()
	data, err := update.MarshalVT()
	require.NoError(b, err)
	for b.Loop() {
		c := newController(Config{Node: nodetest.New(b, pkitest.New(b), pki.RoleController, "controller-1"), Reconciler: reconciler.DefaultConfig}, nil)
		c.applyUpdate(newSessionUpdate(&wire.DepotUpdate{DepotId: "north", Epoch: 1, Revision: 1, DeferredNumber: 1}), 0)
		c.applyConfirmation(c.readInstant(), &wire.SessionUpdate{Clock: &wire.ClockReading{UnixMicros: time.Now().UnixMicro()}})
		require.NoError(b, c.session.largeUpdates.addParts([]*wire.DeferredPart{{Number: 1, Data: data}}))
		c.eventWorkers.Wait()
	}
}
