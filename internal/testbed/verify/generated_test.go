package verify

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/benchsize"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const generatedProcessCount = 4

// generator records the history of an ideal controller under skewed random rule changes.
type generator struct {
	t         testing.TB
	writers   []*history.Writer
	directory string
	random    *rand.Rand
	fleet     *fleet
	// increasesFirst breaks P1: increases are sent before the cuts that free their headroom.
	increasesFirst bool

	client                  *history.Writer
	controllers, simulators []*history.Writer
	allocators              []*allocator
	states                  map[*charger]*historypb.ChargerState
	histories               map[string]*ruleHistory
	now                     int64
	version                 uint64
}

func newGeneratedDepot(index int) depotJSON {
	d := depotJSON{ID: fmt.Sprint("depot-", index), Circuits: []circuitJSON{{ID: "transformer", RatingAmps: 2000}}}
	chargerCount := 142
	if index%20 == 0 {
		chargerCount = 300
	}
	for i := range chargerCount {
		panel, circuit := fmt.Sprint("panel-", i/30), fmt.Sprint("circuit-", i/10)
		if i%30 == 0 {
			d.Circuits = append(d.Circuits, circuitJSON{panel, "transformer", 400, 0, nil, nil})
		}
		if i%10 == 0 {
			d.Circuits = append(d.Circuits, circuitJSON{circuit, panel, 200, 0, nil, nil})
		}
		d.Chargers = append(d.Chargers, chargerJSON{ID: fmt.Sprint(d.ID, "-", i), Circuit: circuit, MaxAmps: 32, FallbackAmps: 6})
	}
	return d
}

func newGenerator(t testing.TB, depotCount int) *generator {
	g := &generator{
		t: t, directory: t.TempDir(), random: rand.New(rand.NewPCG(1, 2)), now: scenarioStart.UnixNano(),
		states: map[*charger]*historypb.ChargerState{}, histories: map[string]*ruleHistory{},
	}
	var source fleetJSON
	for index := range depotCount {
		source.Depots = append(source.Depots, newGeneratedDepot(index))
	}
	topology, err := json.Marshal(source)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(g.directory, history.TopologyFileName), topology, 0o600))
	g.fleet, err = newFleet(source)
	require.NoError(t, err)
	g.client = g.createWriter()
	for range generatedProcessCount {
		g.controllers, g.simulators = append(g.controllers, g.createWriter()), append(g.simulators, g.createWriter())
	}
	for _, d := range g.fleet.depots {
		g.allocators = append(g.allocators, newAllocator(newRuleSet(d)))
		for _, c := range d.chargers {
			g.states[c] = &historypb.ChargerState{BootId: 1, DemandMaxAmps: 32, Connected: true}
			g.allocators[d.index].demands[c.index].maxAmps = 32
			g.recordState(c)
		}
		g.reconcileDepot(d)
	}
	return g
}

func (g *generator) createWriter() *history.Writer {
	writer, err := history.Create(g.directory, "generated")
	require.NoError(g.t, err)
	g.writers = append(g.writers, writer)
	return writer
}

func (g *generator) recordEvent(writer *history.Writer, event *historypb.Event) {
	g.now += int64(time.Microsecond)
	event.UnixNanos = g.now
	writer.Record(event)
}

func (g *generator) recordState(c *charger) {
	g.states[c].Clock = g.now/1000 + 1
	g.recordEvent(g.simulators[c.depot.index%generatedProcessCount], &historypb.Event{ChargerId: c.id, ChargerState: g.states[c]})
}

func (g *generator) setLimit(c *charger, amps int32) {
	s := g.states[c]
	s.Epoch, s.Sequence, s.RuleVersion, s.ActiveAmps, s.FallbackAmps = 1, s.Sequence+1, g.version, amps, min(amps, c.fallbackAmps)
	s.ExpiresAt = g.now/1000 + testGrantDuration.Microseconds()
	g.recordEvent(g.controllers[c.depot.index%generatedProcessCount], &historypb.Event{ChargerId: c.id, GrantSent: &chargerpb.Grant{
		Epoch: 1, Sequence: s.Sequence, RuleVersion: g.version, LimitAmps: amps, FallbackAmps: s.FallbackAmps,
		BootId: 1, ExpiresAt: s.ExpiresAt, SeenClock: g.now / 1000,
	}})
	g.recordState(c)
}

func (g *generator) reconcileDepot(d *depot) {
	reference := g.allocators[d.index]
	reference.computeTargets()
	for _, sendsIncreases := range []bool{g.increasesFirst, !g.increasesFirst} {
		for _, c := range d.chargers {
			if target, active := reference.targets[c.index], g.states[c].ActiveAmps; target != active && target > active == sendsIncreases {
				g.setLimit(c, target)
			}
		}
	}
}

func (g *generator) drawRule(d *depot) (id, body string) {
	c := d.chargers[g.random.IntN(len(d.chargers))]
	switch kind := g.random.IntN(100); {
	case kind < 10:
		return d.id + ".safety", fmt.Sprintf(`{"tier":"safety","scope":{"depot":%q,"circuit":"circuit-1"},"max_amps":%d}`, d.id, 60+g.random.IntN(140))
	case kind < 30:
		return d.id + ".utility", fmt.Sprintf(`{"tier":"utility","scope":{"depot":%q},"max_amps":%d}`, d.id, 1900+g.random.IntN(20))
	case kind < 65:
		return c.id + ".priority", fmt.Sprintf(`{"tier":"operator","scope":{"charger":%q},"priority":%d}`, c.id, g.random.IntN(4))
	default:
		return c.id + ".cap", fmt.Sprintf(`{"tier":"operator","scope":{"charger":%q},"max_amps":%d}`, c.id, 6+g.random.IntN(27))
	}
}

func (g *generator) recordWrite(d *depot) {
	id, body := g.drawRule(d)
	g.version++
	request := newPut(id, body, g.version)
	request.SentUnixNanos = g.now
	g.recordEvent(g.client, &historypb.Event{Request: request})

	var source ruleJSON
	require.NoError(g.t, json.Unmarshal([]byte(body), &source))
	content, err := newRule(&source, g.fleet)
	require.NoError(g.t, err)
	if g.histories[id] == nil {
		g.histories[id] = &ruleHistory{}
	}
	g.allocators[d.index].rules.applyStep(ruleStep{operation: &operation{rule: content, history: g.histories[id]}, isWrite: true, isActive: true})
	g.reconcileDepot(d)
}

// recordLoad records 5,000 writes a second, and renews each lease every 10 s.
// It closes the files.
func (g *generator) recordLoad(writeCount int) {
	const writeInterval, renewalPeriodWrites = int64(200 * time.Microsecond), 50_000
	depotIndexes := rand.NewZipf(g.random, 1.001, 1, uint64(len(g.fleet.depots)-1))
	renewalStep, start := max(1, renewalPeriodWrites/len(g.fleet.depots)), g.now
	for i := range writeCount {
		g.now = max(g.now, start+int64(i)*writeInterval)
		g.recordWrite(g.fleet.depots[depotIndexes.Uint64()])
		if i%renewalStep == 0 {
			for _, c := range g.fleet.depots[i/renewalStep%len(g.fleet.depots)].chargers {
				g.setLimit(c, g.states[c].ActiveAmps)
			}
		}
	}
	for _, writer := range g.writers {
		require.NoError(g.t, writer.Close())
	}
}

func TestGeneratedHistory(t *testing.T) {
	for increasesFirst, expectedChecks := range map[bool][]string{false: nil, true: {"ratings", "raising_grants"}} {
		g := newGenerator(t, 3)
		g.increasesFirst = increasesFirst
		g.recordLoad(1500)
		report, err := Check(g.directory, Options{})
		require.NoError(t, err)
		assertViolatedChecks(t, report, expectedChecks...)
		assert.Greater(t, report.ConvergenceMs.Count, 300)
		assert.Greater(t, report.Promises["P1"].Checks["raising_grants"].CheckedCount, 1000)
	}
}

// BenchmarkCheck verifies a minute of 5,000 writes a second on 60,000 chargers.
func BenchmarkCheck(b *testing.B) {
	g := newGenerator(b, benchsize.Select(400, 4))
	g.recordLoad(benchsize.Select(300_000, 3_000))
	for b.Loop() {
		report, err := Check(g.directory, Options{})
		require.NoError(b, err)
		require.Empty(b, report.Violations)
		b.ReportMetric(float64(report.EventCount), "events")
	}
}
