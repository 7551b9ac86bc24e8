package simulation

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// runUntrustedClockBesideNeighbours cuts off a station whose clock then stands still, under a cap that has room for its whole limit (S14).
func (w *world) runUntrustedClockBesideNeighbours() {
	const notice = 100 * time.Second
	s, end := w.stations[0], w.now+notice+time.Second
	if s.getConfig().Ocpp.Trust != string(topology.TrustAcknowledged) || slices.ContainsFunc(w.stations, (*station).isUncontrolled) || w.hasSlowChargers {
		return
	}
	w.longestOCPPLease = time.Hour // P5 does not cover such a charger.
	w.saveBindingCap("boundary", s.getConfig().MaxAmps, notice)
	w.runUntil(w.now + 10*time.Second)
	s.disconnect(end - w.now)
	for w.now < end && w.oracle.violation == nil {
		w.runUntil(w.now + time.Second)
		s.charger.StepClock(-time.Second)
		s.step()
	}
}
