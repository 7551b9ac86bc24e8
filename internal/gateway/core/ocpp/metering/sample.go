package metering

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// maxSampleSpread is the most by which the timestamps of one measurement's phases differ.
const maxSampleSpread = 2 * time.Second

const periodicContext = "Sample.Periodic"

// sample is a sampledValue of either version.
type sample struct {
	Value         codec.Text `json:"value"`
	Context       codec.Text `json:"context"`
	Format        codec.Text `json:"format"`
	Location      codec.Text `json:"location"`
	Measurand     codec.Text `json:"measurand"`
	Phase         codec.Text `json:"phase"`
	Unit          codec.Text `json:"unit"`
	UnitOfMeasure struct {
		Unit       codec.Text `json:"unit"`
		Multiplier codec.Text `json:"multiplier"`
	} `json:"unitOfMeasure"`
}

var unitFactors = map[string]float64{"": 1, "a": 1, "amp": 1, "ma": 1e-3, "w": 1, "kw": 1e3, "wh": 1, "kwh": 1e3}

// parseValue returns amperes, watts or watt-hours. The unit may follow the digits, and a
// current transformer that is mounted backwards gives a negative value.
func (s *sample) parseValue() (value float64, isValid bool) {
	digits := strings.TrimRight(string(s.Value), "AWhkm ")
	unit := cmp.Or(strings.TrimSpace(string(s.Value[len(digits):])), string(s.Unit), string(s.UnitOfMeasure.Unit))
	value, isValid = codec.Text(digits).ParseNumber()
	factor, isKnownUnit := unitFactors[strings.ToLower(unit)]
	exponent, _ := s.UnitOfMeasure.Multiplier.ParseNumber()
	value = math.Abs(value) * factor * math.Pow(10, exponent)
	return value, isValid && isKnownUnit && value < math.MaxInt64
}

// getPhaseIndex returns noPhase for a sample without one, and -1 for any other than a line conductor.
func (s *sample) getPhaseIndex() int {
	line, _, _ := strings.Cut(strings.ToUpper(string(s.Phase)), "-")
	return slices.Index([]string{"L1", "L2", "L3", ""}, line)
}

// noPhase is the index in a phaseValues of the value without a phase.
const noPhase = topology.PhaseCount

// phaseValues holds one measurand.
type phaseValues struct {
	values              [topology.PhaseCount + 1]float64
	hasPhases, hasTotal bool
}

// addValue keeps the higher value if a charger measures at several locations.
func (p *phaseValues) addValue(phaseIndex int, value float64) {
	p.values[phaseIndex] = max(p.values[phaseIndex], value)
	p.hasPhases, p.hasTotal = p.hasPhases || phaseIndex != noPhase, p.hasTotal || phaseIndex == noPhase
}

// getTotal returns the value without a phase, or else the sum of the phases.
func (p *phaseValues) getTotal() (total float64, exists bool) {
	if p.hasTotal {
		return p.values[noPhase], true
	}
	return p.values[0] + p.values[1] + p.values[2], p.hasPhases
}

func (p *phaseValues) mergeValues(other *phaseValues) {
	for index, value := range other.values {
		p.values[index] = max(p.values[index], value)
	}
	p.hasPhases, p.hasTotal = p.hasPhases || other.hasPhases, p.hasTotal || other.hasTotal
}

// locationValues is what a charger has measured at one location.
type locationValues struct {
	amps, watts phaseValues
	neutralAmps float64
	// overdrawAmps is that of updateEnergyWindow.
	overdrawAmps float64
}

func (l *locationValues) mergeValues(other *locationValues) {
	l.amps.mergeValues(&other.amps)
	l.watts.mergeValues(&other.watts)
	l.neutralAmps = max(l.neutralAmps, other.neutralAmps)
}

// load is one measurement of an outlet's current and power.
type load struct {
	// inlet includes the charger's losses, and in some models the load of the building. output is any other location.
	output, inlet locationValues
	sampledAt     time.Time
}

// samples is the usable part of a list of sampledValue.
type samples struct {
	load load
	// isInstantaneous is set if load has a sample without the context Sample.Clock, which may be the mean of its interval.
	isInstantaneous bool
	// isPeriodic is set if it has one with periodicContext, which is the default.
	isPeriodic bool
	// startRegisters has the energy registers with the context Transaction.Begin, and registers the others.
	registers, startRegisters registerValues
	// stateOfChargePercent is 0 without one.
	stateOfChargePercent int32
	// isFinal is set if a register or the state of charge has the context Transaction.End.
	isFinal bool
	// problem describes a sample of the current or the power that cannot be read.
	problem string
}

func (m *samples) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	return new(codec.EachElement[sample](m.addSample)).UnmarshalJSONFrom(decoder)
}

func (m *samples) addSample(s *sample) {
	isMeasurand := func(name string) bool { return strings.EqualFold(string(s.Measurand), name) }
	isCurrent, isPower := isMeasurand("Current.Import"), isMeasurand("Power.Active.Import")
	value, isValid := s.parseValue()
	location := &m.load.output
	if strings.EqualFold(string(s.Location), "Inlet") {
		location = &m.load.inlet
	}
	switch phaseIndex := s.getPhaseIndex(); {
	case s.Format == "SignedData":
	case isMeasurand("SoC"):
		// The list at the end of a transaction may repeat the value from its start.
		if percent, isNumber := codec.Text(strings.TrimRight(string(s.Value), "% ")).ParseNumber(); isNumber && (s.Context != "Transaction.Begin" || m.stateOfChargePercent == 0) {
			m.stateOfChargePercent, m.isFinal = ConvertPercent(percent), m.isFinal || s.Context == "Transaction.End"
		}
	case s.Phase == "N":
		if isValid && isCurrent {
			location.neutralAmps = max(location.neutralAmps, value)
			m.isInstantaneous = m.isInstantaneous || s.Context != "Sample.Clock"
		}
	case !isValid || phaseIndex < 0:
		if m.problem == "" && (isCurrent || isPower) {
			m.problem = fmt.Sprintf("%s has value %.20q, unit %.20q and phase %.20q", s.Measurand, s.Value, s.Unit+s.UnitOfMeasure.Unit, s.Phase)
		}
	case isCurrent:
		location.amps.addValue(phaseIndex, value)
		m.isInstantaneous = m.isInstantaneous || s.Context != "Sample.Clock"
		m.isPeriodic = m.isPeriodic || cmp.Or(s.Context, periodicContext) == periodicContext
	case isPower:
		location.watts.addValue(phaseIndex, value)
		m.isInstantaneous = m.isInstantaneous || s.Context != "Sample.Clock"
		m.isPeriodic = m.isPeriodic || cmp.Or(s.Context, periodicContext) == periodicContext
	case s.Measurand != "" && !isMeasurand("Energy.Active.Import.Register"):
	case s.Context == "Transaction.Begin":
		m.startRegisters.addSample(s.Location, phaseIndex, value)
	default:
		m.registers.addSample(s.Location, phaseIndex, value)
		m.isFinal = m.isFinal || s.Context == "Transaction.End"
	}
}

// Values is the usable part of a list of meterValue: its newest load and register.
type Values struct {
	samples
	// Timestamp is that of the last element, and loadTimestamp that of load.
	Timestamp, loadTimestamp codec.Text
	// These are of the elements that have given registers and stateOfChargePercent.
	registerPosition, percentPosition elementPosition
}

// elementPosition orders the elements of a list, which the schemas do not.
type elementPosition struct {
	timestamp codec.Text
	isFinal   bool
}

// isBefore is false if either timestamp is unknown, so the order of the list then applies.
func (p elementPosition) isBefore(other elementPosition) bool {
	if p.isFinal != other.isFinal || other.timestamp == "" || p.timestamp == other.timestamp {
		return other.isFinal && !p.isFinal
	}
	sampledAt, _ := p.timestamp.ParseTimestamp()
	otherSampledAt, _ := other.timestamp.ParseTimestamp()
	return !sampledAt.IsZero() && sampledAt.Before(otherSampledAt)
}

type meterValue struct {
	Timestamp codec.Text `json:"timestamp"`
	Samples   samples    `json:"sampledValue"`
}

// ParseValues reads the field meterValue of a call, which may be nil. After an error it returns what precedes that.
func ParseValues(list jsontext.Value) (*Values, error) {
	parsed := &Values{}
	if list == nil {
		return parsed, nil
	}
	return parsed, codec.DecodeLeniently(list, new(codec.EachElement[meterValue](parsed.addValue)))
}

func (m *Values) addValue(value *meterValue) {
	added := &value.Samples
	m.Timestamp, m.problem = value.Timestamp, cmp.Or(added.problem, m.problem)
	position := elementPosition{value.Timestamp, added.isFinal}
	if added.stateOfChargePercent != 0 && !position.isBefore(m.percentPosition) {
		m.stateOfChargePercent, m.percentPosition = added.stateOfChargePercent, position
	}
	m.startRegisters.addElement(&added.startRegisters)
	// The elements of single phases are merged by their highest values, in any order.
	isOlder := added.registers.rank == m.registers.rank && (added.registers.hasTotal || m.registers.hasTotal) && position.isBefore(m.registerPosition)
	if added.registers.exists() && added.registers.rank >= m.registers.rank && !isOlder {
		m.registers.addElement(&added.registers)
		m.registerPosition = position
	}
	if added.load == (load{}) {
		return
	}
	added.load.sampledAt, _ = value.Timestamp.ParseTimestamp()
	// Some chargers send an element for each phase.
	if age := m.load.sampledAt.Sub(added.load.sampledAt); m.load == (load{}) || age < -maxSampleSpread {
		m.load, m.loadTimestamp, m.isInstantaneous, m.isPeriodic = added.load, value.Timestamp, added.isInstantaneous, added.isPeriodic
	} else if age <= maxSampleSpread {
		m.load.output.mergeValues(&added.load.output)
		m.load.inlet.mergeValues(&added.load.inlet)
		m.isInstantaneous = m.isInstantaneous || added.isInstantaneous
		m.isPeriodic = m.isPeriodic || added.isPeriodic
	}
}
