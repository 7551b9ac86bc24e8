package api

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/core/topologycsv"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// repeatNumbered formats each number below count.
func repeatNumbered(format string, count int) string {
	var text strings.Builder
	for number := range count {
		fmt.Fprintf(&text, format, number)
	}
	return text.String()
}

// measurePeakMemory returns the largest growth of the live heap that a collection finds during task.
func measurePeakMemory(task func()) int {
	sample := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
	readLiveBytes := func() int {
		runtimemetrics.Read(sample)
		return int(sample[0].Value.Uint64())
	}
	defer debug.SetGCPercent(debug.SetGCPercent(10))
	// The second collection empties the pools.
	runtime.GC()
	runtime.GC()
	baseBytes, peakBytes, done := readLiveBytes(), 0, make(chan struct{})
	go func() { task(); close(done) }()
	for {
		select {
		case <-done:
			return max(peakBytes, readLiveBytes()) - baseBytes
		case <-time.After(time.Millisecond):
			peakBytes = max(peakBytes, readLiveBytes())
		}
	}
}

func TestEstimateCoversTheMemoryOfDecoding(t *testing.T) {
	t.Parallel()
	// A concurrent collection also counts the garbage that arises while it marks, a third more on a
	// busy machine. The runtime reads this setting only at its start.
	const exactCollection = "gcstoptheworld=1"
	if os.Getenv("GODEBUG") != exactCollection {
		command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
		command.Env, command.Stdout = append(os.Environ(), "GODEBUG="+exactCollection), t.Output()
		assert.NoError(t, command.Run())
		return
	}
	const count = 30_000
	newTopologyDecoder := func(parse func([]byte) (*topology.Fleet, error)) func([]byte) {
		return func(body []byte) {
			if fleet, err := parse(body); err == nil {
				convertAll(fleet.Depots, func(depot topology.Depot) *wire.Depot { return wire.EncodeDepot(&depot) })
			}
		}
	}
	jsonChargers := repeatNumbered(`{"id":"%%[1]d-%d","circuit":"m","max_amps":6},`, 99) + `{"id":"%[1]d","circuit":"m","max_amps":6}`
	for _, format := range []struct {
		estimate func([]byte) int
		decode   func([]byte)
		bodies   []string
	}{
		{document.EstimateMemory, newTopologyDecoder(topology.Parse), []string{
			`{"depots":[` + strings.TrimSuffix(repeatNumbered(`{"id":"%[1]d","circuits":[{"id":"m","rating_amps":9}],"chargers":[`+jsonChargers+`]},`, count/100), ",") + "]}",
			`{"depots":[` + strings.Repeat("1000,", 4*count) + "0]}",
			`{"depots":[{"labels":{` + repeatNumbered(`"%06d":"",`, 2*count) + `"a":""}}]}`,
			"depots:\n- id: d\n  circuits: []\n  chargers:\n" + repeatNumbered("  - id: %d\n    circuit: m\n    max_amps: 6\n", count/3),
			"{" + strings.Repeat("a,", count) + "}",
			"{" + strings.Repeat("a: b,", count) + "}",
			"[" + strings.Repeat("a: b,", count) + "]",
			"{" + strings.Repeat("a: b,\n", count) + "}",
			strings.Repeat("- - - a\n", count/3),
			strings.Repeat("? &anchor !tag a\n", count),
			strings.Repeat("#\n\n", count) + "a",
			"depots:\n- &d {id: d, circuits: [], chargers: [" + repeatNumbered("{id: %d, circuit: m, max_amps: 6},", 100) + "]}\n" + strings.Repeat("- *d\n", 1_400),
		}},
		{topologycsv.EstimateMemory, newTopologyDecoder(topologycsv.Parse), []string{
			"depot,circuit,rating_amps,charger,max_amps\n" + repeatNumbered("%[1]d,m,9\n"+repeatNumbered(",m,,%%[1]d-%d,6\n", 100), count/100),
			"depot,circuit,charger,phases\nd\n" + repeatNumbered(",m,%d,123\n", count),
			"depot,circuit\n" + repeatNumbered("%d\n", topology.MaxDepotCount),
			"depot,circuit\nd\n" + repeatNumbered(",%d\n", 2*count),
			"depot,circuit\n" + strings.Repeat(",", 20*count),
		}},
		{document.EstimateMemory, func(body []byte) {
			var batch client.RuleBatch
			_, err := document.ParseJSON(body, &batch, func() error { return validateBatch(&batch) })
			assert.NoError(t, err)
			_, err = encodeBatch(&batch)
			assert.NoError(t, err)
		}, []string{
			`{"put":[` + strings.TrimSuffix(repeatNumbered(`{"id":"%d","tier":"safety","scope":{"depot":"d"},"max_amps":1},`, count), ",") + "]}",
			`{"delete":[` + repeatNumbered(`"%d",`, 3*count) + `"a"]}`,
		}},
	} {
		for _, text := range format.bodies {
			body := []byte(text)
			actualBytes := measurePeakMemory(func() { format.decode(body) })
			t.Logf("%.50q: %d KiB take %d KiB of the estimated %d KiB", text, len(body)>>10, actualBytes>>10, format.estimate(body)>>10)
			assert.LessOrEqual(t, actualBytes, format.estimate(body), "%.50q", text)
		}
	}
}

func TestBodyWithTooManyValuesIsRefusedInEveryFormat(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	values := strings.Repeat("1,", 6_300_000)
	for _, test := range []struct{ route, contentType, body string }{
		{"PUT /v1/topology", "text/csv", values},
		{"PATCH /v1/topology", "application/json", "[" + values + "1]"},
		{"PUT /v1/depots/north", "application/yaml", "{" + values[:len(values)/2] + "}"},
		{"POST /v1/rules:batch", "application/json", "[" + values + "1]"},
	} {
		refusal := f.send("admin", test.route, test.body, "Content-Type: "+test.contentType).decodeProblem(t)
		assert.Equal(t, http.StatusRequestEntityTooLarge, refusal.Status, test.route)
		assert.Contains(t, refusal.Detail, "too many values", test.route)
	}
}

func TestNominalFleetWithManyFieldsFitsInYAML(t *testing.T) {
	const charger = `  - {id: north-%d, circuit: main, max_amps: 32, fallback_amps: 6, phases: [1, 2, 3], protocol: ocpp, ` +
		`hardware_max_amps: 32, ocpp: {trust: leased, firmware_version: "1.0"}}` + "\n"
	assert.Less(t, document.EstimateMemory([]byte(repeatNumbered(charger, 60_000))), maxAdminDecodedBytes)
}

func TestSheetMayHaveManyEmptyCellsButNoEndlessRow(t *testing.T) {
	t.Parallel()
	const sheet = "depot,circuit,rating_amps\nnorth,main,100\n"
	withEmptyRows := []byte(sheet + strings.Repeat(strings.Repeat(",", 99)+"\n", 30_000))
	assert.Less(t, topologycsv.EstimateMemory(withEmptyRows), maxDecodedBytes)
	_, err := topologycsv.Parse(withEmptyRows)
	assert.NoError(t, err)
	for _, row := range []string{strings.Repeat(",", 3<<20), `north,"` + strings.Repeat("text\n", 1<<20)} {
		_, err := topologycsv.Parse([]byte(sheet + row))
		assert.ErrorContains(t, err, "line 3: syntax error: a row has more than")
	}
}
