// Package meterbridge reads a meter over Modbus TCP or MQTT, and reports its readings through the API.
// It never repeats or invents a value, so the worst case applies whenever the meter or the bridge fails.
package meterbridge

import (
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	reconnectDelay = time.Second
	// minReportInterval bounds the writes for a meter that publishes many times a second.
	minReportInterval = 200 * time.Millisecond
	// maxQueueDuration discards a sample that has waited for a slow report.
	maxQueueDuration = time.Second
	// maxSampleAge is the highest age of a measurement when it is saved. It counts as new from then on.
	maxSampleAge = 5 * time.Second
	// maxSilence is above the longest meter_period_seconds.
	maxSilence = 70 * time.Second
)

// Values has a number for each of L1, L2 and L3.
type Values = [topology.PhaseCount]float64

// Sample is a measurement, or with Err an unusable answer.
type Sample struct {
	Values Values
	// TakenAfter is no later than the measurement of any of Values.
	TakenAfter time.Time
	Err        error

	queuedAt time.Time
}

// numberPattern matches what differs between two errors of one kind.
var numberPattern = regexp.MustCompile(`-?[0-9][0-9.]*`)

// Source is a meter.
type Source interface {
	// Follow connects, and calls handleSample for each Sample, until the connection fails or ctx ends.
	Follow(ctx context.Context, handleSample func(Sample)) error
}

// Bridge joins a source to the API.
type Bridge struct {
	Source Source
	// Scale converts a value of the source to amperes or watts.
	Scale float64
	// ErrorValues are the meter's error codes, before Scale.
	ErrorValues []float64
	// Report must not have the values saved after the deadline of its context.
	Report func(context.Context, Values) error
	// HandleState is called with the first outcome, and with each that differs from the one before in more than numbers.
	// It is nil for a reported reading.
	HandleState func(error)
}

// Run returns when ctx ends.
func (b *Bridge) Run(ctx context.Context) {
	// An error has its own channel, so that it replaces no measurement.
	measurements, failures := make(chan Sample, 1), make(chan Sample, 1)
	handleSample := func(sample Sample) {
		latest := measurements
		if sample.queuedAt = time.Now(); sample.Err != nil {
			latest = failures
		}
		select {
		case <-latest:
		default:
		}
		select {
		case latest <- sample:
		default:
		}
	}
	var group errgroup.Group
	group.Go(func() error {
		for {
			handleSample(Sample{Err: b.Source.Follow(ctx, handleSample)})
			if err := wait.Sleep(ctx, reconnectDelay); err != nil {
				return err
			}
		}
	})
	b.reportSamples(ctx, measurements, failures)
	_ = group.Wait() // It is the error of ctx.
}

func (b *Bridge) reportSamples(ctx context.Context, measurements, failures <-chan Sample) {
	previousState := ""
	var measuredAt, nextReportAt time.Time
	for {
		var err error
		_ = wait.Sleep(ctx, time.Until(nextReportAt)) // The select sees the end of ctx.
		select {
		case <-ctx.Done():
		case <-time.After(maxSilence):
			err = fmt.Errorf("the meter has sent no reading for %v", maxSilence)
		case sample := <-failures:
			// A device may publish other messages on the topic of its readings.
			if err = sample.Err; errors.Is(err, errNoNumber) && time.Since(measuredAt) < wire.ReadingDuration {
				continue
			}
		case sample := <-measurements:
			if time.Since(sample.queuedAt) > maxQueueDuration {
				continue
			}
			err = b.reportSample(ctx, sample)
			measuredAt, nextReportAt = time.Now(), time.Now().Add(minReportInterval)
		}
		if ctx.Err() != nil {
			return
		}
		if state := numberPattern.ReplaceAllString(fmt.Sprint(err), ""); state != previousState {
			previousState = state
			b.HandleState(err)
		}
	}
}

func (b *Bridge) reportSample(ctx context.Context, sample Sample) error {
	for phase, value := range sample.Values {
		// A float32 register holds a code such as 9999.9 only approximately.
		isCode := func(code float64) bool { return float32(code) == float32(value) }
		if math.IsNaN(value) || math.IsInf(value, 0) || slices.ContainsFunc(b.ErrorValues, isCode) {
			return fmt.Errorf("the value %v of L%d is an error code", value, phase+1)
		}
		// The server rounds up, so an error of the product in its last digit would add an ampere.
		sample.Values[phase] = math.Round(value*b.Scale*1e6) / 1e6
	}
	if age := measureAge(sample.TakenAfter); age >= maxSampleAge {
		return fmt.Errorf("a measurement was discarded, because it may be %v old", age.Round(time.Second))
	}
	ctx, cancel := context.WithDeadline(ctx, sample.TakenAfter.Add(maxSampleAge))
	defer cancel()
	return b.Report(ctx, sample.Values)
}

// measureAge asks both clocks, since the monotonic one stops in a suspend.
func measureAge(instant time.Time) time.Duration {
	return max(time.Since(instant), time.Since(instant.Round(0)))
}
