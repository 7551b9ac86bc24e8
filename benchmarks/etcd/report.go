package main

import (
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
)

// report is the JSON output. README.md defines its fields.
type report struct {
	Workload string `json:"workload"`
	Seed     uint64 `json:"seed"`
	options
	DeliveryMs        verify.Distribution `json:"delivery_ms"`
	AllDeliveryMs     verify.Distribution `json:"all_delivery_ms"`
	SendLagMs         verify.Distribution `json:"send_lag_ms"`
	RequestsPerSecond float64             `json:"requests_per_second"`
	FailedWriteCount  int                 `json:"failed_write_count"`
	FirstError        string              `json:"first_error,omitempty"`
	CompactionCount   int                 `json:"compaction_count"`
	ServerCPUCores    float64             `json:"server_cpu_cores"`
	ServerRSSBytes    int                 `json:"server_rss_bytes"`
}

func (r *replay) buildReport() *report {
	result := &report{
		Workload:          r.header.Name,
		Seed:              r.header.Seed,
		options:           r.options,
		RequestsPerSecond: float64(r.requestCount.Load()) / (r.header.GetWarmUp() + r.header.GetDuration()).Seconds(),
		CompactionCount:   r.compactionCount,
		ServerCPUCores:    (r.endUsage.cpuSeconds - r.startUsage.cpuSeconds) / r.header.GetDuration().Seconds(),
		ServerRSSBytes:    r.endUsage.rssBytes,
	}
	if err := r.firstWriteError.Load(); err != nil {
		result.FirstError = (*err).Error()
	}
	var effectiveMs, allMs, sendLagMs []float64
	for _, change := range r.changes {
		if change.offset < 0 || !change.isRuleChange {
			continue
		}
		latencyMs := float64(verify.NeverMs)
		if deliveredAt, isDelivered := r.deliveryTimes[change.revision]; isDelivered {
			latencyMs = deliveredAt.Sub(r.start.Add(change.offset)).Seconds() * 1000
		} else {
			result.FailedWriteCount++
		}
		allMs, sendLagMs = append(allMs, latencyMs), append(sendLagMs, change.sendLag.Seconds()*1000)
		if change.affectsCharger {
			effectiveMs = append(effectiveMs, latencyMs)
		}
	}
	result.DeliveryMs, result.AllDeliveryMs, result.SendLagMs = summarizeSamples(effectiveMs), summarizeSamples(allMs), summarizeSamples(sendLagMs)
	return result
}

func summarizeSamples(samples []float64) verify.Distribution {
	if len(samples) == 0 {
		return verify.Distribution{}
	}
	slices.Sort(samples)
	getQuantile := func(fraction float64) float64 { return samples[int(math.Ceil(fraction*float64(len(samples))))-1] }
	return verify.Distribution{P50: getQuantile(0.5), P99: getQuantile(0.99), Max: getQuantile(1), Count: len(samples)}
}
