package metering

import (
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// A station may rotate the phases of its connectors, so that vehicles which use only L1 load different phases of the supply.

// rotation has the phase of the supply for each phase of a connector. The zero value rotates nothing.
type rotation struct {
	supplyPhases [topology.PhaseCount]uint8
	isKnown      bool
}

// parseRotation takes a text such as "STR". Any other than a permutation of "RST" is unknown.
func parseRotation(text string) rotation {
	text = strings.ToUpper(text)
	parsed := rotation{isKnown: len(text) == topology.PhaseCount}
	for supplyPhase, letter := range "RST" {
		if phase := strings.IndexRune(text, letter); phase >= 0 && parsed.isKnown {
			parsed.supplyPhases[phase] = uint8(supplyPhase)
		} else {
			parsed.isKnown = false
		}
	}
	return parsed
}

// AwaitRotations withholds the sum of the outlets until SetRotations, or until a prompt charger would have answered.
func (s *Station) AwaitRotations(now time.Time) {
	s.rotationsDueAt = now.Add(connector.NextReportTimeout)
}

// SetRotations takes the phase rotations by the ids of the connectors, once, and applies them to the samples so far.
func (s *Station) SetRotations(textsByID []string) {
	s.rotationsDueAt = time.Time{}
	for id := 1; id < len(textsByID); id++ {
		if parsed := parseRotation(textsByID[id]); parsed.isKnown && s.connectors.GetConnector(int32(id)) != nil {
			s.getOutlet(int32(id)).rotation = parsed
		}
	}
	for _, o := range s.outlets {
		if s.rotateLoad(o, &o.meter.load); o.meter.heldLoad != nil {
			s.rotateLoad(o, &o.meter.heldLoad.load)
		}
		for id := range o.meter.concurrentAmps {
			var concurrent load
			copy(concurrent.output.amps.values[:], o.meter.concurrentAmps[id][:])
			s.rotateLoad(s.outlets[id], &concurrent)
			copy(o.meter.concurrentAmps[id][:], concurrent.output.amps.values[:])
		}
	}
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
