package simulation

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// overloadSeconds covers the longest lease and settle time of a schedule.
const overloadSeconds = 80

// allowLeaseOverloads gives most fuses max_overload_seconds, which needs leased chargers.
func (w *world) allowLeaseOverloads() {
	for _, depot := range w.site.depots {
		for _, circuit := range depot.Circuits {
			if w.drawBool(0.8) {
				circuit.MaxOverloadSeconds = overloadSeconds
			}
		}
	}
}

func (w *world) getLowestTrust() topology.Trust {
	if w.options.HasLeaseOverload {
		return topology.TrustLeased
	}
	return topology.TrustAcknowledged
}

// isLeaseOverload reports whether exposureAmps on a phase is an overload that the fuse's max_overload_seconds allows: a reading
// within that time has left room for it, and it ends with the leases. checkOverload bounds its size.
func (o *oracle) isLeaseOverload(c *capacity, phase int, exposureAmps int32) bool {
	seconds := o.site.depots[c.depotIndex].Circuits[c.circuitIndex].MaxOverloadSeconds
	if c.rule != nil || seconds == 0 {
		return false
	}
	start := o.now - maxCutDelay - time.Duration(seconds)*time.Second
	lowest := o.computeBaseLoad(func(m *circuitMeter) meterState {
		lowest := m.getLowestSinceRevision(c.reportedRevision, o.now)
		for _, run := range slices.Backward(m.runs.listSince(start)) {
			lowest.lowerTo(run.value.getState(start))
		}
		return lowest
	})
	var unleased circuitAmps
	for _, d := range o.listAllDevices() {
		unleased.add(d.observation.placement, o.getOfflineAmps(d))
	}
	get := func(amps *circuitAmps) int32 { return amps[c.depotIndex][c.circuitIndex][phase] }
	return exposureAmps+get(lowest) <= c.enforcedAmps && get(&unleased)+get(o.computeMaxBaseLoad()) <= c.enforcedAmps
}

// computeShares is computeReference for the worst-case shares, which may exceed the rating of a fuse with max_overload_seconds.
func (w *world) computeShares(fixedAmps map[*device]int32) map[*device]int32 {
	if !w.options.HasLeaseOverload {
		return w.computeReference(w.computeWorstCaseBaseLoad(), fixedAmps)
	}
	overloaded := w.site.wiring
	overloaded.depots = nil
	for _, depot := range w.site.depots {
		overloaded.depots = append(overloaded.depots, depot.CloneVT())
		for _, fuse := range overloaded.depots[len(overloaded.depots)-1].Circuits {
			if fuse.MaxOverloadSeconds > 0 {
				fuse.RatingAmps = addOverload(fuse, fuse.RatingAmps)
			}
		}
	}
	activeRules, worst := append(w.listActiveRules(), w.listBudgets()...), w.computeWorstCaseBaseLoad()
	present := w.site.computeLimits(&w.site.wiring, activeRules, w.computePresentBaseLoad(), worst)
	later, rated := w.site.computeLimits(&overloaded, activeRules, worst, worst), w.site.computeLimits(&w.site.wiring, activeRules, worst, worst)
	for depotIndex, circuits := range w.computeMaxBaseLoad() {
		usesReadings := false
		for index, phases := range circuits {
			for phase, maxAmps := range phases {
				headroom := &later.headroom[depotIndex][index][phase]
				if worst[depotIndex][index][phase] > maxAmps {
					*headroom = rated.headroom[depotIndex][index][phase]
				}
				usesReadings = usesReadings || present.headroom[depotIndex][index][phase] > *headroom
			}
		}
		if !usesReadings {
			later.headroom[depotIndex] = present.headroom[depotIndex]
		}
	}
	return w.allocateReference(later, w.getPresentOrder(), fixedAmps)
}

// runLeaseOverloadWithoutTrust has two stations that lose their trust, below a rating that leaves quirkCapAmps beside the maximum base load.
// The readings and the overload have room for more, but no lease ends what these draw.
func (w *world) runLeaseOverloadWithoutTrust() {
	for _, m := range w.meters {
		m.amps = phaseAmps{}
	}
	for _, s := range w.stations {
		s.updateFirmware()
	}
	for _, d := range w.devices {
		w.saveRule(&wire.Rule{Id: d.slot.id, Tier: "safety", Scope: &wire.Scope{Charger: d.slot.id}, MaxAmps: new(int32(0))})
	}
	w.editTopology(func(edited *wiring) {
		for index, fuse := range edited.depots[0].Circuits {
			fuse.RatingAmps = w.computeMaxBaseLoad()[0][index][0] + quirkCapAmps
			fuse.MaxOverloadPercent, fuse.MaxOverloadSeconds = new(int32(100)), overloadSeconds
		}
	})
	w.settleQuirks()
	w.mustKeepQuirkCap = true
	w.runUntil(w.now + steadyDuration)
	// Neither a new owner nor a new connection knows what a station draws.
	w.forceTakeover()
	w.runUntil(w.now + time.Minute)
	for _, s := range w.stations {
		s.cutOff(w.now, w.now+w.drawDuration(0, time.Minute))
	}
	if w.drawBool(0.5) {
		w.forceTakeover()
	}
	if w.runUntil(w.now + time.Minute + w.getConvergenceTimeout()); w.sumQuirkDraw() == 0 {
		w.oracle.recordViolation(PropertyConvergence, "no vehicle charges, although the rating has room")
	}
}
