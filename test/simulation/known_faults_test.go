package simulation

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// A known fault runs the higher number of schedules only while none has failed, so that no change of timing hides it.
const minKnownFaultScheduleCount, maxKnownFaultScheduleCount = 200, 2000

// knownFault is a sequence that shows a row of docs/known-faults.md, without the oracle's exemption for it.
type knownFault struct {
	features Features
	run      func(*world)
	// Each violation of property must contain symptom, and no other one of safety may occur.
	property Property
	symptom  string
}

var knownFaults = map[string]knownFault{
	"scheduled cap beside an untrusted clock":    {Features{HasOCPP: true}, (*world).runUntrustedClockBehindStep, PropertyCaps, "the enforced value of rule boundary:"},
	"scheduled total beside an untrusted clock":  {Features{HasOCPP: true, HasTotals: true}, (*world).runUntrustedClockBehindStep, PropertyCaps, "the enforced value of boundary:"},
	"clock correction just after a step":         {Features{HasOCPP: true}, (*world).runCorrectionAfterStep, PropertyAdmission, "before the restore is confirmed"},
	"second replacement without a witness":       {Features{HasEdits: true}, func(w *world) { w.runSecondReplacement(false) }, PropertyCaps, "exposure of"},
	"forgotten charger without a witness":        {Features{HasEdits: true}, func(w *world) { w.runForgottenCharger(false) }, PropertyCaps, "exposure of"},
	"outdated witness beside restarted gateways": {Features{HasSecondPath: true}, func(w *world) { w.runOutdatedWitness(true) }, PropertyCaps, "was secured at"},
	"retirement before a confirmation":           {Features{HasSecondPath: true}, (*world).runRetirementBeforeConfirmation, PropertyNoStop, "stops its vehicle"},
	"step of a cap that a restore has lost":      {Features{HasSecondPath: true}, (*world).runStepOfLostCap, PropertyNoStop, "stops its vehicle"},
	"step of a total after demand has moved":     {Features{HasTotals: true}, (*world).runDemandMoveBeforeConfirmation, PropertyNoStop, "stops its vehicle"},
	"takeover just after a restore":              {Features{HasTotals: true}, (*world).runTakeoverJustAfterRestore, PropertyNoStop, "stops its vehicle"},
	"stopped meter before a confirmation":        {Features{HasMeters: true}, (*world).runStoppedMeterBeforeConfirmation, PropertyNoStop, "stops its vehicle"},
	"return of OCPP chargers after a restore":    {Features{HasOCPP: true}, (*world).runReturnOfStations, PropertyNoStop, "is sent 0 A"},
}

func TestKnownFaults(t *testing.T) {
	t.Parallel()
	faults := maps.Clone(knownFaults)
	maps.Copy(faults, knownStops)
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) { expectFault(t, name, fault, Options{}) })
	}
}

func expectFault(t *testing.T, name string, fault knownFault, options Options) {
	t.Parallel()
	knownbug.ExpectFailure(t, name, fault.symptom, findFault(t, fault, options))
}

// findFault returns nil if no schedule has the fault's symptom, and fails the test after any other violation.
func findFault(t *testing.T, fault knownFault, options Options) (failure error) {
	options.Features, options.runSequence, options.Properties = fault.features, fault.run, safetyProperties+","+string(fault.property)
	failureCount := 0
	for ; options.Seed < minKnownFaultScheduleCount || failureCount == 0 && options.Seed < maxKnownFaultScheduleCount; options.Seed++ {
		if _, violation := Run(options); violation != nil {
			require.Equal(t, fault.property, violation.Property, "%v", violation)
			require.Contains(t, violation.Error(), fault.symptom)
			failureCount++
		}
	}
	if failureCount > 0 {
		failure = fmt.Errorf("%s in %d of %d schedules", fault.symptom, failureCount, options.Seed)
	}
	return failure
}

func (w *world) runUntrustedClockBehindStep() {
	const notice = 70 * time.Second
	s, end := w.stations[0], w.now+notice+time.Second
	if s.getConfig().Ocpp.Trust != string(topology.TrustAcknowledged) {
		return
	}
	w.longestOCPPLease = time.Hour // P5 does not cover such a charger.
	w.saveBindingCap("boundary", ocppFallbackAmps, notice)
	w.runUntil(w.now + 10*time.Second)
	s.disconnect(end - w.now)
	for w.now < end && w.oracle.violation == nil {
		w.runUntil(w.now + time.Second)
		s.charger.StepClock(-time.Second)
		s.step()
	}
}

func (w *world) runRetirementBeforeConfirmation() {
	w.takeBackup()
	w.restoreBackup()
	w.runUntil(w.now + 20*time.Second)
	w.store.commitWrite(&wire.Write{Change: &wire.Write_RetireChargerId{RetireChargerId: w.drawDevice().slot.id}})
	w.runUntil(w.now + maxReadingAge)
}

// runStoppedMeterBeforeConfirmation frees a worst-case share that no other vehicle may then get (S15).
func (w *world) runStoppedMeterBeforeConfirmation() {
	w.takeBackup()
	w.restoreBackup()
	w.drawDevice().setPlugged(false)
	w.runUntil(w.now + raceDuration)
	w.stopAllMeters()
	w.runUntil(w.now + 2*maxReadingAge)
}

// runReturnOfStations reconnects them under a full cap just after a restore, so that their owner knows only upper bounds (O5).
func (w *world) runReturnOfStations() {
	for _, d := range w.devices {
		d.setPlugged(false)
	}
	w.saveBindingCap("binding", 20, 0)
	w.runUntil(w.now + 2*raceDuration)
	if slices.ContainsFunc(w.stations, func(s *station) bool { return s.isUncontrolled() || s.charger.GetDrawAmps() == 0 }) {
		return
	}
	w.takeBackup()
	w.restoreBackup()
	w.store.confirmRestore()
	for _, s := range w.stations {
		s.cutOff(w.now, w.now+time.Second)
	}
	for end := w.now + 15*time.Second; w.now < end && w.oracle.violation == nil; w.runUntil(w.now + 100*time.Millisecond) {
		for _, s := range w.stations {
			if s.observation.latestGrant.LimitAmps == 0 {
				w.oracle.reportViolation(PropertyNoStop, "%v is sent 0 A, although no rule or demand has changed", s)
			}
		}
	}
}

// runCorrectionAfterStep sets a station's clock back, as a Heartbeat reply may, just after it has taken a step to 0 A (S15).
func (w *world) runCorrectionAfterStep() {
	const notice = 70 * time.Second
	s, end := w.stations[0], w.now+notice
	if s.isUncontrolled() || s.charger.GetState().LimitAmps == 0 {
		return
	}
	w.saveBindingCap("boundary", 0, notice)
	w.runUntil(w.now + 5*time.Second)
	w.takeBackup()
	w.restoreBackup()
	for w.now < end && s.charger.GetState().LimitAmps > 0 && w.oracle.violation == nil {
		w.runUntil(w.now + 100*time.Millisecond)
	}
	wasStopped := s.charger.GetState().LimitAmps == 0
	s.charger.StepClock(-500 * time.Millisecond)
	if s.step(); wasStopped && s.charger.GetState().LimitAmps > 0 {
		w.oracle.reportViolation(PropertyAdmission, "%v rises from 0 A before the restore is confirmed", s)
	}
}

// The cause is not traced, so no directed sequence shows it yet.
func TestHistoryOfASiteHasTheAmountOfABriefExcess(t *testing.T) {
	t.Parallel()
	options := getTestOptions(t, "TestSlowSessionSchedules/sites")
	options.Seed = 970000487
	var failure error
	if _, violation := Run(options); violation != nil {
		failure = violation
	}
	knownbug.ExpectFailure(t, "brief excess at a site", "but the history has less", failure)
}
