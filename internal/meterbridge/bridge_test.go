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

type sourceFunc func(context.Context, func(Values, error)) error

func (f sourceFunc) Follow(ctx context.Context, handleSample func(Values, error)) error {
	return f(ctx, handleSample)
}

func TestBridgeReportsOnlyRecentMeasurements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var reported []Values
		var states []string
		bridge := Bridge{
			Scale: 0.1, ErrorValues: []float64{-1},
			Source: sourceFunc(func(_ context.Context, handleSample func(Values, error)) error {
				for _, values := range []Values{{30, 70, -5}, {1, -1, 1}, {1, -1, 1}, {math.NaN(), 1, 1}, {999, 0, 0}, {10, 10, 10}} {
					handleSample(values, nil)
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

func TestEachPhaseNeedsANewMessage(t *testing.T) {
	var samples []string
	collector := phaseCollector{
		source:       &MQTTSource{Topics: []string{"a", "b", "c"}},
		handleSample: func(values Values, err error) { samples = append(samples, fmt.Sprint(values, err)) },
	}
	start := time.Now()
	for _, message := range []struct {
		second         time.Duration
		topic, payload string
	}{{0, "a", "1"}, {0, "b", ` "2.5" `}, {1, "c", "3\n"}, {1, "c", "4"}, {1, "b", "5"}, {9, "a", "6"}, {9, "b", "offline"}, {9, "c", "7"}} {
		collector.handleMessage(start.Add(message.second*time.Second), message.topic, []byte(message.payload))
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
