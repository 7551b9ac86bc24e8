package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// runSiteRestartAfterRestore has no cap, so only the end of a lease can lower a station to its fallback.
func (w *world) runSiteRestartAfterRestore(isConfirmed bool) {
	if slices.ContainsFunc(w.stations, (*station).isUncontrolled) {
		return
	}
	isAtFallback := func(s *station) bool { return s.charger.GetState().LimitAmps <= ocppFallbackAmps }
	w.takeBackup()
	w.restoreBackup()
	if isConfirmed {
		w.store.confirmRestore()
	}
	w.runUntil(w.now + raceDuration)
	charging := slices.DeleteFunc(slices.Clone(w.stations), isAtFallback)
	w.stopSite(0)
	w.startSite(0)
	for end := w.now + 2*time.Minute; w.now < end && w.oracle.violation == nil; w.runUntil(w.now + time.Second) {
		if slices.ContainsFunc(charging, isAtFallback) {
			w.oracle.reportViolation(PropertyNoStop, "a station falls to its fallback")
		}
	}
}

// The first schedule that fails must pass if the restore is confirmed before the restart.
func TestKnownFaultOfASiteRestartBeforeAConfirmation(t *testing.T) {
	var failure error
	options := Options{HasSites: true, HasOfflineLimits: true, Features: Features{HasOCPP: true}, Properties: safetyProperties + "," + string(PropertyNoStop)}
	for ; failure == nil && options.Seed < minKnownFaultScheduleCount; options.Seed++ {
		options.runSequence = func(w *world) { w.runSiteRestartAfterRestore(false) }
		if _, violation := Run(options); violation != nil {
			require.Equal(t, PropertyNoStop, violation.Property, "%v", violation)
			options.runSequence = func(w *world) { w.runSiteRestartAfterRestore(true) }
			if _, confirmedViolation := Run(options); confirmedViolation == nil {
				failure = violation
			}
		}
	}
	knownbug.ExpectFailure(t, t.Name(), "falls to its fallback", failure)
}
