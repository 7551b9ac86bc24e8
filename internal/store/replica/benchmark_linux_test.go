package replica

import (
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/testbed/benchsize"
)

// latencyMachine records, on the leader, how long after its scheduled time each
// proposal is applied. Its snapshots have the size of a full fleet's.
type latencyMachine struct {
	recorder *latencyRecorder
	isLeader bool
}

type latencyRecorder struct {
	start     time.Time
	latencies []time.Duration
	pending   sync.WaitGroup
}

var fleetSnapshot = make([]byte, 8<<20)

func (m *latencyMachine) Apply(proposals [][]byte) error {
	for _, data := range proposals {
		if r := m.recorder; m.isLeader {
			r.latencies = append(r.latencies, time.Since(r.start)-time.Duration(binary.BigEndian.Uint64(data)))
			r.pending.Done()
		}
	}
	return nil
}

func (m *latencyMachine) Snapshot() func(io.Writer) error {
	return func(writer io.Writer) error {
		_, err := writer.Write(fleetSnapshot)
		return err
	}
}

func (m *latencyMachine) Restore(io.Reader) error { return nil }

// warmUp fills the log past its first snapshot, which is the steady state.
func (r *latencyRecorder) warmUp(b *testing.B, leader *Replica) {
	const proposalBytes = 256 << 10
	for range defaultSnapshotLogBytes / proposalBytes {
		r.pending.Add(1)
		require.NoError(b, leader.Propose(leader.GetStatus().Term, make([]byte, proposalBytes), Routine))
		r.pending.Wait()
	}
	time.Sleep(time.Second)
	r.latencies = nil
}

// BenchmarkCommitLatency offers Poisson load to three replicas in this process,
// over TLS and with fsync. Run it with -benchtime 70000x.
func BenchmarkCommitLatency(b *testing.B) {
	for _, load := range benchsize.ListCases([]struct{ perSecond, sizeBytes int }{{5000, 150}, {7000, 150}, {7000, 1000}, {50000, 150}}...) {
		b.Run(fmt.Sprintf("%dx%dB", load.perSecond, load.sizeBytes), func(b *testing.B) {
			recorder := &latencyRecorder{start: time.Now()}
			c := startCluster(b, 3, func(config *Config) {
				machine := &latencyMachine{recorder: recorder}
				config.StateMachine, config.OnLeadership = machine, func(l Leadership) { machine.isLeader = l.IsLeader }
			})
			leader, _ := c.waitForLeader()
			recorder.warmUp(b, leader.replica)
			startCPU, startTime := getCPUTime(b), time.Since(recorder.start)
			scheduled, term := startTime, leader.replica.GetStatus().Term
			for b.Loop() {
				scheduled += time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(load.perSecond))
				// time.Sleep rounds up to a millisecond when the process is idle.
				if delay := scheduled - time.Since(recorder.start); delay > 0 {
					_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(delay))), nil) // An early return only sends early.
				}
				data := make([]byte, load.sizeBytes)
				binary.BigEndian.PutUint64(data, uint64(min(scheduled, time.Since(recorder.start))))
				recorder.pending.Add(1)
				require.NoError(b, leader.replica.Propose(term, data, Routine))
			}
			recorder.pending.Wait()
			b.ReportMetric(float64(getCPUTime(b)-startCPU)/float64(time.Since(recorder.start)-startTime), "cores")
			reportPercentiles(b, recorder.latencies)
		})
	}
}

// BenchmarkFailover measures from the end of a leader to the next committed write.
// Run it with -benchtime 20x.
func BenchmarkFailover(b *testing.B) {
	for _, fault := range []string{"kill", "pause", "drain"} {
		b.Run(fault, func(b *testing.B) {
			var leaderCount atomic.Int64
			c := startCluster(b, 3, func(config *Config) {
				config.OnLeadership = func(l Leadership) { leaderCount.Add(int64(node.ConvertBool[float64](l.IsLeader))) }
			})
			var latencies []time.Duration
			for b.Loop() {
				time.Sleep(DefaultElectionTimeout + rand.N(DefaultHeartbeatInterval))
				leader, _ := c.waitForLeader()
				previousCount, start := leaderCount.Load(), time.Now()
				resume := injectFault(fault, leader)
				// A new leader is announced once it has committed an entry.
				c.waitUntil("another node leads", func() bool { return leaderCount.Load() > previousCount })
				latencies = append(latencies, time.Since(start))
				resume()
				c.kill(leader)
				c.start(leader)
				c.waitUntilHealthy()
			}
			reportPercentiles(b, latencies)
		})
	}
}

func injectFault(fault string, member *testMember) (resume func()) {
	switch fault {
	case "pause":
		member.replica.mutex.Lock()
		return member.replica.mutex.Unlock
	case "drain":
		member.drain()
	default:
		member.replica.stop(nil)
	}
	return func() {}
}

func reportPercentiles(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	for unit, fraction := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(latencies[int(fraction*float64(len(latencies)-1))].Seconds()*1000, unit)
	}
	b.ReportMetric(0, "ns/op")
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
