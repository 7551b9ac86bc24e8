package gateway_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// One gateway's share of the full fleet at peak.
const (
	benchmarkChargerCount = 10_000
	peakGrantsPerSecond   = 3000
	// periodicStatusesPerSecond is one for each charger every 5 s.
	periodicStatusesPerSecond = 2000
	peakMeanBatchSize         = 5
	peakDuration              = 10 * time.Second
	pushCount                 = 10
	safetyCutInterval         = 2 * time.Millisecond
	stormDialerCount          = 3000
)

// BenchmarkGateway measures a gateway process between a fake controller and
// chargers that acknowledge at once. A safety cut is timed from the controller
// to the charger, any other grant until its acknowledgement is back. Run it with
// -benchtime 1x.
func BenchmarkGateway(b *testing.B) {
	load := newLoad(b)
	idleBytes := load.gateway.getMetric("process_resident_memory_bytes")
	reportMemory := func(unit string) {
		b.ReportMetric((load.gateway.getMetric("process_resident_memory_bytes")-idleBytes)/1024/benchmarkChargerCount, unit)
	}
	load.measureConnects("connect")
	load.measurePeak()
	reportMemory("peak-KiB/conn")
	load.measurePushes()
	for _, c := range load.chargers {
		c.Close()
	}
	load.gateway.stop()
	load.gateway = startGatewayProcess(b, load.authority, load.controller.address)
	load.measureConnects("reconnect")
	reportMemory("reconnect-KiB/conn")
	for _, c := range load.chargers {
		c.Close()
	}
	b.ReportMetric(0, "ns/op")
}

// load stamps each grant's sequence with the send time, which the charger
// returns in its Status.
type load struct {
	b          *testing.B
	start      time.Time
	authority  *pkitest.Authority
	controller *fakeController
	gateway    *gatewayProcess
	chargerIDs []string
	configs    []*tls.Config
	chargers   []*loadCharger

	attachedCount atomic.Int64
	mutex         sync.Mutex
	// sequences has the newest sequence that each connection has acknowledged.
	sequences map[uint64]uint64
	// latencies is indexed by lane, which the charger returns as rule_version.
	latencies [wire.Lane_LANE_SAFETY + 1][]time.Duration
}

func newLoad(b *testing.B) *load {
	l := &load{b: b, start: time.Now(), authority: pkitest.New(b), chargers: make([]*loadCharger, benchmarkChargerCount), sequences: map[uint64]uint64{}}
	for index := range benchmarkChargerCount {
		l.chargerIDs = append(l.chargerIDs, fmt.Sprintf("depot-%03d-%03d", index/150, index%150))
		l.configs = append(l.configs, l.authority.NewChargerConfig(l.chargerIDs[index]))
	}
	l.controller = startController(b, l.authority, &wire.Claim{DepotId: "north", Epoch: 1, ChargerIds: l.chargerIDs}, l.handleUplink)
	l.gateway = startGatewayProcess(b, l.authority, l.controller.address)
	return l
}

func (l *load) handleUplink(_ context.Context, message *wire.RelayUplink) {
	now := time.Since(l.start)
	l.attachedCount.Add(int64(len(message.Attachments)))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, relayed := range message.Statuses {
		lane, sequence := wire.Lane(relayed.Status.RuleVersion), relayed.Status.Sequence
		if lane != wire.Lane_LANE_SAFETY && sequence > l.sequences[relayed.ConnectionId] {
			l.sequences[relayed.ConnectionId] = sequence
			l.latencies[lane] = append(l.latencies[lane], now-time.Duration(sequence))
		}
	}
}

func (l *load) countLatencies(lane wire.Lane) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.latencies[lane])
}

func (l *load) takeSortedLatencies(lane wire.Lane) []time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	latencies := l.latencies[lane]
	l.latencies[lane] = nil
	slices.Sort(latencies)
	return latencies
}

func (l *load) reportPercentile(sorted []time.Duration, percent int, name string) {
	l.b.ReportMetric(sorted[(len(sorted)-1)*percent/100].Seconds()*1e3, fmt.Sprintf("%s-p%d-ms", name, percent))
}

// reportCPU runs phase, which returns its number of operations.
func (l *load) reportCPU(unit string, phase func() int) {
	before := l.gateway.getMetric("process_cpu_seconds_total")
	operationCount := phase()
	l.b.ReportMetric((l.gateway.getMetric("process_cpu_seconds_total")-before)*1e6/float64(operationCount), unit)
}

// sendGrants addresses count consecutive connection ids, which start at 1.
func (l *load) sendGrants(lane wire.Lane, firstIndex, count int) {
	message := &wire.RelayDownlink{}
	for index := range count {
		delivery := newDelivery(uint64((firstIndex+index)%benchmarkChargerCount+1), lane, uint64(time.Since(l.start)))
		delivery.Frame.Grant.RuleVersion = uint64(lane)
		message.Deliveries = append(message.Deliveries, delivery)
	}
	l.controller.downlinks <- message
}

type loadCharger struct {
	*testCharger
	mutex  sync.Mutex
	status chargerpb.Status
}

// sendStatus acknowledges grant, or repeats the last acknowledgement if it is nil.
func (c *loadCharger) sendStatus(grant *chargerpb.Grant) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.status.Clock++
	if grant != nil {
		c.status.Sequence, c.status.RuleVersion = grant.Sequence, grant.RuleVersion
	}
	// A failed write also ends acknowledgeGrants.
	_ = c.sendFrames(&chargerpb.Uplink{Status: &c.status})
}

func (l *load) acknowledgeGrants(c *loadCharger) {
	const safety = wire.Lane_LANE_SAFETY
	for downlink, err := c.readFrame(); err == nil && downlink.Grant != nil; downlink, err = c.readFrame() {
		if wire.Lane(downlink.Grant.RuleVersion) == safety {
			latency := time.Since(l.start) - time.Duration(downlink.Grant.Sequence)
			l.mutex.Lock()
			l.latencies[safety] = append(l.latencies[safety], latency)
			l.mutex.Unlock()
		}
		c.sendStatus(downlink.Grant)
	}
}

// measureConnects also times safety cuts to the chargers that connected first.
func (l *load) measureConnects(name string) {
	const probedCount = 100
	l.attachedCount.Store(0)
	start := time.Now()
	l.reportCPU(name+"-cpu-us/conn", func() int {
		var dialers errgroup.Group
		dialers.SetLimit(stormDialerCount)
		stopCuts := l.startSafetyCuts(0, probedCount)
		for index := range benchmarkChargerCount {
			dialers.Go(func() error {
				c, err := dialCharger(l.gateway.address, l.configs[index])
				if err != nil {
					return err
				}
				l.chargers[index] = &loadCharger{testCharger: c}
				go l.acknowledgeGrants(l.chargers[index])
				return c.sendFrames(newHello(l.chargerIDs[index]), &chargerpb.Uplink{Status: &chargerpb.Status{}})
			})
		}
		require.NoError(l.b, dialers.Wait())
		require.Eventually(l.b, func() bool { return l.attachedCount.Load() >= benchmarkChargerCount }, testTimeout, time.Millisecond)
		l.b.ReportMetric(time.Since(start).Seconds()*1e3, name+"-ms")
		stopCuts()
		return benchmarkChargerCount
	})
	l.reportPercentile(l.takeSortedLatencies(wire.Lane_LANE_SAFETY), 99, name+"-cut")
}

func (l *load) startSafetyCuts(firstIndex, count int) (stop func()) {
	var isStopped atomic.Bool
	var sender sync.WaitGroup
	sender.Go(func() {
		for ; !isStopped.Load(); time.Sleep(safetyCutInterval) {
			l.sendGrants(wire.Lane_LANE_SAFETY, firstIndex+rand.IntN(count), 1)
		}
	})
	return func() {
		isStopped.Store(true)
		sender.Wait()
	}
}

// runPoisson calls action at random times for peakDuration.
func runPoisson(callsPerSecond float64, action func()) {
	start := time.Now()
	for due := time.Duration(0); due < peakDuration; {
		due += time.Duration(rand.ExpFloat64() / callsPerSecond * float64(time.Second))
		time.Sleep(due - time.Since(start))
		action()
	}
}

func (l *load) measurePeak() {
	l.reportCPU("peak-cpu-us/grant", func() (grantCount int) {
		var reporter sync.WaitGroup
		defer reporter.Wait()
		reporter.Go(func() {
			runPoisson(periodicStatusesPerSecond, func() { l.chargers[rand.IntN(benchmarkChargerCount)].sendStatus(nil) })
		})
		runPoisson(peakGrantsPerSecond/peakMeanBatchSize, func() {
			batchSize := 1 + rand.IntN(2*peakMeanBatchSize-1)
			l.sendGrants(wire.Lane_LANE_CUT, rand.IntN(benchmarkChargerCount), batchSize)
			grantCount += batchSize
		})
		return grantCount
	})
	latencies := l.takeSortedLatencies(wire.Lane_LANE_CUT)
	l.reportPercentile(latencies, 50, "peak")
	l.reportPercentile(latencies, 99, "peak")
}

// measurePushes sends a grant to all chargers but the few that receive safety cuts meanwhile.
func (l *load) measurePushes() {
	const batchSize, pushedCount = 225, 9900
	var durations []time.Duration
	l.takeSortedLatencies(wire.Lane_LANE_SAFETY)
	stopCuts := l.startSafetyCuts(pushedCount, benchmarkChargerCount-pushedCount)
	l.reportCPU("push-cpu-us/grant", func() int {
		for range pushCount {
			start := time.Now()
			for firstIndex := 0; firstIndex < pushedCount; firstIndex += batchSize {
				l.sendGrants(wire.Lane_LANE_ROUTINE, firstIndex, batchSize)
			}
			require.Eventually(l.b, func() bool { return l.countLatencies(wire.Lane_LANE_ROUTINE) == pushedCount }, testTimeout, time.Millisecond)
			durations = append(durations, time.Since(start))
			l.takeSortedLatencies(wire.Lane_LANE_ROUTINE)
		}
		return pushCount * pushedCount
	})
	stopCuts()
	slices.Sort(durations)
	l.reportPercentile(durations, 50, "push")
	l.reportPercentile(l.takeSortedLatencies(wire.Lane_LANE_SAFETY), 99, "push-cut")
}
