package main

import (
	"encoding/json"
	"encoding/xml"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/bench"
)

func TestEachNonEmptyIntervalIsOnePoint(t *testing.T) {
	var results []bench.Result
	require.NoError(t, json.Unmarshal([]byte(`[{"workload": "<flip>", "duration_seconds": 10, "series": [
		{"start_seconds": 0, "convergence_ms": {"p99": 100, "count": 5}},
		{"start_seconds": 1},
		{"start_seconds": 5, "safety_cut_ms": {"p99": 1e9, "count": 1}}]}]`), &results))

	type point struct {
		X float64 `xml:"cx,attr"`
		Y float64 `xml:"cy,attr"`
	}
	var actual struct {
		Points []point `xml:"g>g>circle"`
	}
	require.NoError(t, xml.Unmarshal([]byte(drawResults(results)), &actual))
	require.Equal(t, []point{{plotLeft, (plotTop + plotBottom) / 2}, {(plotLeft + plotRight) / 2, plotTop}}, actual.Points)
}
