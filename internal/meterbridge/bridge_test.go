package meterbridge

import (
	"context"
	"errors"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

type sourceFunc func(context.Context, func(Sample)) error

func (f sourceFunc) Follow(ctx context.Context, handleSample func(Sample)) error {
	return f(ctx, handleSample)
}

func TestBridgeReportsOnlyRecentMeasurements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var reported []Values
		var states []string
		bridge := Bridge{
			Scale: 0.1, ErrorValues: []float64{-1},
			Source: sourceFunc(func(_ context.Context, handleSample func(Sample)) error {
				for _, values := range []Values{{30, 70, -5}, {1, -1, 1}, {1, -1, 1}, {math.NaN(), 1, 1}, {999, 0, 0}, {10, 10, 10}} {
					handleSample(Sample{Values: values, TakenAfter: time.Now()})
					time.Sleep(time.Second)
				}
				time.Sleep(2 * maxSilence)
				cancel()
				return nil
			}),
			Report: func(_ context.Context, values Values) error {
				if values[0] > 99 {
					time.Sleep(3 * time.Second)
					return errors.New("timeout")
				}
				reported = append(reported, values)
				return nil
			},
			HandleState: func(err error) { states = append(states, fmt.Sprint(err)) },
		}
		bridge.Run(ctx)
		assert.Equal(t, []Values{{3, 7, -0.5}}, reported)
		assert.Equal(t, []string{
			"<nil>", "the value -1 of L2 is an error code", "the value NaN of L1 is an error code", "timeout", "the meter has sent no reading for 1m10s",
		}, states)
	})
}

// runBridge returns what a bridge reports of the samples of follow, and its states. Each report ends with reportErr.
func runBridge(t *testing.T, bridge Bridge, reportErr func(Values) error, follow func(handleValues func(Values), handleSample func(Sample))) (reported []Values, states []string) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		bridge.Scale, bridge.HandleState = 1, func(err error) { states = append(states, fmt.Sprint(err)) }
		bridge.Source = sourceFunc(func(_ context.Context, handleSample func(Sample)) error {
			follow(func(values Values) { handleSample(Sample{Values: values, TakenAfter: time.Now()}) }, handleSample)
			time.Sleep(time.Second)
			cancel()
			return nil
		})
		bridge.Report = func(_ context.Context, values Values) error {
			reported = append(reported, values)
			return reportErr(values)
		}
		bridge.Run(ctx)
	})
	return reported, states
}

func acceptValues(Values) error { return nil }

func TestOtherMessagesDisplaceNoReading(t *testing.T) {
	reported, states := runBridge(t, Bridge{}, acceptValues, func(handleValues func(Values), handleSample func(Sample)) {
		for index := range 3 {
			handleValues(Values{float64(index)})
			time.Sleep(10 * time.Millisecond)
			handleValues(Values{float64(index), 1})
			handleSample(Sample{Err: errNoNumber})
			time.Sleep(time.Second)
		}
	})
	assert.Equal(t, []Values{{0}, {0, 1}, {1}, {1, 1}, {2}, {2, 1}}, reported)
	assert.Equal(t, []string{"<nil>"}, states)
}

func TestErrorCodesMatchAsFloat32(t *testing.T) {
	reported, _ := runBridge(t, Bridge{ErrorValues: []float64{9999.9, 3.4028235e38}}, acceptValues, func(handleValues func(Values), _ func(Sample)) {
		for _, value := range []float64{float64(float32(9999.9)), 9999.900391, math.MaxFloat32, 9999.8} {
			handleValues(Values{value})
			time.Sleep(time.Second)
		}
	})
	assert.Equal(t, []Values{{9999.8}}, reported)
}

func TestRefusalsOfOneKindGiveOneWarning(t *testing.T) {
	refuseValues := func(values Values) error { return fmt.Errorf("amps %v is an export", values[0]) }
	_, states := runBridge(t, Bridge{}, refuseValues, func(handleValues func(Values), _ func(Sample)) {
		for _, value := range []float64{-3, -10.5, -4} {
			handleValues(Values{value})
			time.Sleep(time.Second)
		}
	})
	assert.Equal(t, []string{"amps -3 is an export"}, states)
}

func TestReportEndsWithTheAgeOfItsMeasurement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var deadlines []time.Duration
		bridge := Bridge{Report: func(ctx context.Context, _ Values) error {
			deadline, _ := ctx.Deadline()
			deadlines = append(deadlines, time.Until(deadline))
			return nil
		}}
		assert.NoError(t, bridge.reportSample(t.Context(), Sample{TakenAfter: time.Now().Add(-4 * time.Second)}))
		assert.ErrorContains(t, bridge.reportSample(t.Context(), Sample{TakenAfter: time.Now().Add(-20 * time.Second)}), "may be 20s old")
		assert.Equal(t, []time.Duration{time.Second}, deadlines)
	})
}

func TestIntegerErrorCodesOverMQTTAreNoNumbers(t *testing.T) {
	for payload, expected := range map[string]bool{"65535": true, "32767": true, "-32768": true, "4294967295": true, "2147483647": true, "-2147483648": true, "65534": false} {
		var values Values
		collector := phaseCollector{source: &MQTTSource{Topics: []string{"a"}}, handleSample: func(sample Sample) { values = sample.Values }}
		collector.handleMessage(time.Now(), time.Now(), "a", []byte(payload))
		assert.Equal(t, expected, math.IsNaN(values[0]), payload)
	}
}

func TestEachPhaseNeedsANewMessage(t *testing.T) {
	var samples []string
	collector := phaseCollector{
		source:       &MQTTSource{Topics: []string{"a", "b", "c"}},
		handleSample: func(sample Sample) { samples = append(samples, fmt.Sprint(sample.Values, sample.Err)) },
	}
	start := time.Now()
	for _, message := range []struct {
		second         time.Duration
		topic, payload string
	}{{0, "a", "1"}, {0, "b", ` "2.5" `}, {1, "c", "3\n"}, {1, "c", "4"}, {1, "b", "5"}, {9, "a", "6"}, {9, "b", "offline"}, {9, "c", "7"}} {
		collector.handleMessage(start.Add(message.second*time.Second), start, message.topic, []byte(message.payload))
	}
	assert.Equal(t, []string{"[1 2.5 3] <nil>", "[0 0 0] a message on b has no number for L2: it is neither JSON nor a number"}, samples)
}

func TestFieldPathsReachIntoObjectsAndArrays(t *testing.T) {
	payload := []byte(`{"ENERGY": {"Current": [1.5, null, true]}}`)
	value, err := findNumber(payload, []string{"ENERGY", "Current", "0"})
	assert.NoError(t, err)
	assert.Equal(t, 1.5, value)
	for _, key := range []string{"1", "2", "3", "-1", "x"} {
		_, err := findNumber(payload, []string{"ENERGY", "Current", key})
		assert.ErrorContains(t, err, "ENERGY.Current."+key)
	}
}

func TestSourcesRefuseAmbiguousSettings(t *testing.T) {
	registers, fields := []uint{0, 2, 4}, []string{"a", "b", "c"}
	for flag, sources := range map[string][]interface{ Validate() error }{
		"--modbus":        {&ModbusSource{Address: "meter"}},
		"--register-type": {&ModbusSource{Address: "meter:502", Registers: registers}},
		"--registers": {
			&ModbusSource{Address: "meter:502", RegisterType: "int16"}, &ModbusSource{Address: "meter:502", RegisterType: "int32", Registers: []uint{0, 2, 65535}},
		},
		"--mqtt":   {&MQTTSource{URL: "broker:1883"}, &MQTTSource{URL: "mqtt://user:secret@broker"}},
		"--topics": {&MQTTSource{URL: "mqtt://broker"}, &MQTTSource{URL: "mqtt://broker", Topics: []string{"meters/#"}, Fields: fields}},
		"--fields": {&MQTTSource{URL: "mqtt://broker", Topics: []string{"meter"}}, &MQTTSource{URL: "mqtt://broker", Topics: fields, Fields: fields[:2]}},
	} {
		for _, source := range sources {
			assert.ErrorContains(t, source.Validate(), flag+" ")
		}
	}
}
