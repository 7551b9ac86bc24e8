package metering

import (
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// A station may rotate the phases of its connectors, so that vehicles which use only L1 load different phases of the supply.

// rotation has the phase of the supply for each phase of a connector. The zero value rotates nothing.
type rotation struct {
	supplyPhases [topology.PhaseCount]uint8
	isKnown      bool
}

// SetRotation takes the phase rotation of an existing connector, such as "STR". Any other text than a permutation of "RST" rotates nothing.
func (s *Station) SetRotation(id int32, text string) {
	parsed := rotation{isKnown: len(text) == topology.PhaseCount}
	for supplyPhase, letter := range "RST" {
		if phase := strings.IndexRune(strings.ToUpper(text), letter); phase >= 0 && parsed.isKnown {
			parsed.supplyPhases[phase] = uint8(supplyPhase)
		} else {
			parsed.isKnown = false
		}
	}
	s.getOutlet(id).rotation = parsed
}

// AddsPhases reports whether the currents of a station with encoding, which may be nil, are added for each of three phases.
func AddsPhases(encoding *chargerpb.OcppEncoding) bool {
	return encoding.GetPhaseCount() == topology.PhaseCount && encoding.MilliwattsPerAmp == 0
}

// rotateLoad names the phases of added as the supply does. An outlet with an unknown rotation may be on any phase, so it prevents that.
func (s *Station) rotateLoad(sampled *outlet, added *load) {
	r := sampled.rotation
	if !r.isKnown || !AddsPhases(s.source.GetEncoding()) || s.countOutlets(func(_ int, o *outlet) bool { return !o.rotation.isKnown }) > 0 {
		return
	}
	for _, location := range []*locationValues{&added.output, &added.inlet} {
		r.rotateValues(&location.amps, 1)
		r.rotateValues(&location.watts, minLoadedWatts)
	}
}

// minLoadedWatts is about the power of 1 A.
const minLoadedWatts = 230

// rotateValues leaves values that already name the supply's phases, as some models do. A vehicle loads its first phases, so a gap shows that.
func (r rotation) rotateValues(p *phaseValues, minLoadedValue float64) {
	sampled := p.values
	if sampled[0] < minLoadedValue || sampled[1] < minLoadedValue && sampled[2] >= minLoadedValue {
		return
	}
	for phase, supplyPhase := range r.supplyPhases {
		p.values[supplyPhase] = sampled[phase]
	}
}
