package load

import (
	"math"
	"net/http"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
)

// Statistics describes what a generator sent, as the client saw it.
type Statistics struct {
	// SavedChangeCount counts the acknowledged rule changes that were scheduled
	// in the measured interval. A batch counts once for each operation.
	SavedChangeCount int64 `json:"saved_change_count"`
	// FailedWriteCount counts the rule writes that were not acknowledged,
	// including the rejected ones and those of the warm-up.
	FailedWriteCount int64 `json:"failed_write_count"`
	// RejectedWriteCounts counts status 429 by tier.
	RejectedWriteCounts map[rules.Tier]int64 `json:"rejected_write_counts"`
	RetryCount          int64                `json:"retry_count"`
	// ShedChangeCount counts the changes of a flood that got status 429 or no connection. They are no failures.
	ShedChangeCount int64 `json:"shed_change_count,omitempty"`
	// FailedChargerEventCount counts the events that no simulator accepted.
	FailedChargerEventCount int64 `json:"failed_charger_event_count"`
	// FirstError is the first failure of a write or a charger event.
	FirstError string `json:"first_error,omitempty"`
	// SlowestAnswerMs is the longest that one attempt of a write waited.
	SlowestAnswerMs float64 `json:"slowest_answer_ms"`
	// SendLagMs is the time from a write's scheduled time to its first attempt.
	SendLagMs Lag `json:"send_lag_ms"`
}

// Lag summarizes delays in milliseconds.
type Lag struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// Add merges the statistics of another generator. Of the lags it keeps the worse.
func (s *Statistics) Add(other Statistics) {
	s.SavedChangeCount += other.SavedChangeCount
	s.FailedWriteCount += other.FailedWriteCount
	s.ShedChangeCount += other.ShedChangeCount
	s.RetryCount += other.RetryCount
	s.FailedChargerEventCount += other.FailedChargerEventCount
	if s.RejectedWriteCounts == nil {
		s.RejectedWriteCounts = map[rules.Tier]int64{rules.TierSafety: 0, rules.TierUtility: 0, rules.TierOperator: 0}
	}
	for tier, count := range other.RejectedWriteCounts {
		s.RejectedWriteCounts[tier] += count
	}
	if s.FirstError == "" {
		s.FirstError = other.FirstError
	}
	s.SlowestAnswerMs = max(s.SlowestAnswerMs, other.SlowestAnswerMs)
	s.SendLagMs = Lag{
		P50: max(s.SendLagMs.P50, other.SendLagMs.P50),
		P99: max(s.SendLagMs.P99, other.SendLagMs.P99),
		Max: max(s.SendLagMs.Max, other.SendLagMs.Max),
	}
}

// The lag histogram has buckets 2% wide, from 1 µs to several minutes.
const (
	lagBucketsPerE = 50
	lagBucketCount = 1000
)

type statisticsRecorder struct {
	mutex          sync.Mutex
	statistics     Statistics
	lagBuckets     [lagBucketCount]int64
	lagCount       int64
	latestSaveTime time.Time
}

func (r *statisticsRecorder) recordWrite(request *Request, reply *Reply, isMeasured bool) {
	err := reply.decode(request, nil)
	if request.Method == http.MethodDelete && reply.StatusCode == http.StatusNotFound {
		err = nil // The rule's put has failed or is still being retried.
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil && reply.Received.After(r.latestSaveTime) {
		r.latestSaveTime = reply.Received
	}
	if err == nil && isMeasured {
		r.statistics.SavedChangeCount += int64(request.changeCount)
	} else if err != nil {
		failure := Statistics{FailedWriteCount: 1, FirstError: err.Error()}
		if reply.StatusCode == http.StatusTooManyRequests {
			failure.RejectedWriteCounts = map[rules.Tier]int64{request.tier: 1}
		}
		r.statistics.Add(failure)
	}
	if reply.AttemptCount == 0 {
		return
	}
	r.statistics.RetryCount += int64(reply.AttemptCount - 1)
	r.statistics.SlowestAnswerMs = max(r.statistics.SlowestAnswerMs, reply.SlowestAnswer.Seconds()*1000)
	if isMeasured {
		r.recordLagLocked(reply.Sent.Sub(request.Scheduled))
	}
}

func (r *statisticsRecorder) recordLagLocked(lag time.Duration) {
	bucket := int(math.Log(max(1, float64(lag.Microseconds()))) * lagBucketsPerE)
	r.lagBuckets[min(bucket, lagBucketCount-1)]++
	r.lagCount++
	r.statistics.SendLagMs.Max = max(r.statistics.SendLagMs.Max, lag.Seconds()*1000)
}

func (r *statisticsRecorder) recordChargerEvent(request *Request, reply *Reply) {
	if err := reply.decode(request, nil); err != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.statistics.Add(Statistics{FailedChargerEventCount: 1, FirstError: err.Error()})
	}
}

func (r *statisticsRecorder) getStatistics() Statistics {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var statistics Statistics
	statistics.Add(r.statistics)
	statistics.SendLagMs.P50, statistics.SendLagMs.P99 = r.getLagQuantileLocked(0.5), r.getLagQuantileLocked(0.99)
	return statistics
}

func (r *statisticsRecorder) getLagQuantileLocked(quantile float64) float64 {
	remainingCount := int64(math.Ceil(quantile * float64(r.lagCount)))
	for bucket, count := range r.lagBuckets {
		if remainingCount -= count; remainingCount <= 0 {
			return min(math.Exp(float64(bucket+1)/lagBucketsPerE)/1000, r.statistics.SendLagMs.Max)
		}
	}
	return r.statistics.SendLagMs.Max
}
