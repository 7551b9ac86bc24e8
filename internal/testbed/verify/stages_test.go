package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
)

func TestStagesDivideTheConvergence(t *testing.T) {
	s := newScenario(t)
	request := newPut("cap", formatCap(20), 2)
	request.ScheduledUnixNanos = s.client.readClock(s.elapsed)
	s.advance(7 * time.Millisecond)
	request.SentUnixNanos = s.client.readClock(s.elapsed)
	s.recordEvent(s.client, &historypb.Event{Request: request})
	s.version = 2
	s.advance(20 * time.Millisecond)
	s.setLimit("a", 10)
	s.advance(100 * time.Millisecond)
	last := s.sendGrant("b", 10)
	s.advance(50 * time.Millisecond)
	s.applyGrant("b", last)

	report := s.finish(Options{})
	// Each event of a scenario takes 1 ms.
	expected := Stages{Send: 7, Decide: 22, Release: 102, Deliver: 51}
	assert.Equal(t, ConvergenceStages{Typical: expected, Slowest: expected}, report.ConvergenceStagesMs)
	assert.InDelta(t, 182, report.ConvergenceMs.Max, toleranceMs)
}

func TestStagesSeparateTheSlowestFromTheTypical(t *testing.T) {
	var results []result
	for index := range int64(200) {
		latency := (200 - index) * int64(time.Millisecond)
		results = append(results, result{sample: sample{latency: latency}, write: &write{}, grants: grantTimes{latency, latency}})
	}
	results = append(results, result{sample: sample{latency: never}, write: &write{}, grants: grantTimes{1, 1}})

	stages := computeStages(results, func(result) bool { return true })
	assert.InDelta(t, 100.5, stages.Typical.Decide, toleranceMs)
	assert.InDelta(t, 199.5, stages.Slowest.Decide, toleranceMs)
}
