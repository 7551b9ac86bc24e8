package ocpp

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// maxSampleAge excludes the samples that a charger has queued while it was offline.
const maxSampleAge = 10 * time.Second

type meterValue struct {
	Timestamp time.Time `json:"timestamp"`
	Samples   []sample  `json:"sampledValue"`
}

type sample struct {
	// Value is a string in OCPP 1.6 and a number in 2.0.1.
	Value         jsontext.Value `json:"value"`
	Context       string         `json:"context"`
	Measurand     string         `json:"measurand"`
	Phase         string         `json:"phase"`
	Unit          string         `json:"unit"`
	UnitOfMeasure struct {
		Unit       string `json:"unit"`
		Multiplier int    `json:"multiplier"`
	} `json:"unitOfMeasure"`
}

// getValue returns amperes, watts or watt-hours. Signed data is not a number.
func (s *sample) getValue() (value float64, isValid bool) {
	value, err := strconv.ParseFloat(strings.Trim(string(s.Value), `"`), 64)
	value *= math.Pow10(s.UnitOfMeasure.Multiplier)
	if strings.HasPrefix(s.Unit+s.UnitOfMeasure.Unit, "k") {
		value *= 1000
	}
	return value, err == nil && value >= 0 && !math.IsInf(value, 0)
}

// meter holds an outlet's latest values.
type meter struct {
	// startWh is the register at the start of the session if hasSessionStart is set,
	// and otherwise its first value on this connection.
	startWh, registerWh          float64
	hasRegister, hasSessionStart bool

	amps                [topology.PhaseCount]float64
	watts               float64
	ampsTime, wattsTime time.Time
}

func (m *meter) startSession(registerWh float64) {
	m.startWh, m.registerWh, m.hasRegister, m.hasSessionStart = registerWh, registerWh, true, true
}

func (m *meter) record(now time.Time, values []meterValue) {
	for _, value := range values {
		isFresh := now.Sub(value.Timestamp).Abs() <= maxSampleAge
		for index := range value.Samples {
			sampled := &value.Samples[index]
			number, isValid := sampled.getValue()
			switch {
			case !isValid:
			case sampled.Measurand == "Current.Import" && isFresh:
				m.recordCurrent(value.Timestamp, sampled.Phase, number)
			case sampled.Phase != "":
			case sampled.Measurand == "Power.Active.Import" && isFresh:
				m.watts, m.wattsTime = number, value.Timestamp
			case sampled.Measurand == "" || sampled.Measurand == "Energy.Active.Import.Register":
				m.recordRegister(sampled.Context, number)
			}
		}
	}
}

// recordCurrent ignores a value without a phase, which may be the sum of three.
func (m *meter) recordCurrent(sampledAt time.Time, phase string, amps float64) {
	if index := slices.Index([]string{"L1", "L2", "L3"}, strings.TrimSuffix(phase, "-N")); index >= 0 {
		m.amps[index], m.ampsTime = amps, sampledAt
	}
}

func (m *meter) recordRegister(context string, registerWh float64) {
	switch {
	case context == "Transaction.Begin":
		m.startSession(registerWh)
	case !m.hasRegister:
		m.startWh, m.hasRegister = registerWh, true
	}
	m.registerWh = registerWh
}

// getAmps returns the current on each phase and its time, which is zero without a
// sample. A DC charger's Current.Import is its output current, so its power is used.
func (m *meter) getAmps(encoding *chargerpb.OcppEncoding) ([topology.PhaseCount]float64, time.Time) {
	if encoding.MilliwattsPerAmp == 0 {
		return m.amps, m.ampsTime
	}
	amps := m.watts * 1000 / float64(encoding.MilliwattsPerAmp)
	return [...]float64{amps, amps, amps}, m.wattsTime
}

// fillMeasurement sums the outlets' currents, as of the oldest of their samples. The
// station's own meter counts only if no outlet has a sample.
func (s *station) fillMeasurement(extension *chargerpb.OcppStatus, encoding *chargerpb.OcppEncoding) {
	var sums [topology.PhaseCount]float64
	var oldest time.Time
	for id := len(s.outlets) - 1; id >= 0; id-- {
		amps, sampledAt := s.outlets[id].meter.getAmps(encoding)
		if sampledAt.IsZero() || id == 0 && !oldest.IsZero() {
			continue
		}
		for phase := range sums {
			sums[phase] += amps[phase]
		}
		if oldest.IsZero() || sampledAt.Before(oldest) {
			oldest = sampledAt
		}
	}
	if !oldest.IsZero() {
		extension.MeasuredAmps = new(int32(math.Round(min(slices.Max(sums[:]), topology.MaxCircuitAmps))))
		extension.MeasuredAt = oldest.UnixMicro()
	}
}
