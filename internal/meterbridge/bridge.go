// Package meterbridge reads a meter over Modbus TCP or MQTT, and reports its readings through the API.
// It never repeats or invents a value, so the worst case applies whenever the meter or the bridge fails.
package meterbridge

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

const (
	reconnectDelay = time.Second
	// minReportInterval bounds the writes for a meter that publishes many times a second.
	minReportInterval = 200 * time.Millisecond
	// maxSampleAge discards a sample that has waited for a slow report, because a reading counts as new when it is saved.
	maxSampleAge = time.Second
	// maxSilence is above the longest meter_period_seconds.
	maxSilence = 70 * time.Second
)

// Values has a number for each of L1, L2 and L3.
type Values = [topology.PhaseCount]float64

// Source is a meter.
type Source interface {
	// Follow connects, and calls handleSample for each measurement or unusable answer, until the connection fails or ctx ends.
	Follow(ctx context.Context, handleSample func(Values, error)) error
}

// Bridge joins a source to the API.
type Bridge struct {
	Source Source
	// Scale converts a value of the source to amperes or watts.
	Scale float64
	// ErrorValues are the meter's error codes, before Scale.
	ErrorValues []float64
	Report      func(context.Context, Values) error
	// HandleState is called with the first outcome, and with each that differs from the one before. It is nil for a reported reading.
	HandleState func(error)
}

type sample struct {
	values  Values
	err     error
	takenAt time.Time
}

// Run returns when ctx ends.
func (b *Bridge) Run(ctx context.Context) {
	latest := make(chan sample, 1)
	handleSample := func(values Values, err error) {
		select {
		case <-latest:
		default:
		}
		select {
		case latest <- sample{values, err, time.Now()}:
		default:
		}
	}
	var group errgroup.Group
	group.Go(func() error {
		for {
			handleSample(Values{}, b.Source.Follow(ctx, handleSample))
			if err := wait.Sleep(ctx, reconnectDelay); err != nil {
				return err
			}
		}
	})
	b.reportSamples(ctx, latest)
	_ = group.Wait() // It is the error of ctx.
}

func (b *Bridge) reportSamples(ctx context.Context, latest <-chan sample) {
	previousState := ""
	for {
		var err error
		select {
		case <-ctx.Done():
		case <-time.After(maxSilence):
			err = fmt.Errorf("the meter has sent no reading for %v", maxSilence)
		case s := <-latest:
			if s.err == nil && time.Since(s.takenAt) > maxSampleAge {
				continue
			}
			err = b.reportSample(ctx, s)
		}
		if ctx.Err() != nil {
			return
		}
		if state := fmt.Sprint(err); state != previousState {
			previousState = state
			b.HandleState(err)
		}
		_ = wait.Sleep(ctx, minReportInterval) // The next iteration sees the end of ctx.
	}
}

func (b *Bridge) reportSample(ctx context.Context, s sample) error {
	if s.err != nil {
		return s.err
	}
	for phase, value := range s.values {
		if math.IsNaN(value) || math.IsInf(value, 0) || slices.Contains(b.ErrorValues, value) {
			return fmt.Errorf("the value %v of L%d is an error code", value, phase+1)
		}
		// The server rounds up, so an error of the product in its last digit would add an ampere.
		s.values[phase] = math.Round(value*b.Scale*1e6) / 1e6
	}
	return b.Report(ctx, s.values)
}
