// Package qualify tests the assumptions about a charger's model, by experiments on one charger with one vehicle.
package qualify

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// The limits of the experiments. A meter may read toleranceAmps too much.
	highAmps, lowAmps, toleranceAmps = 16, topology.DefaultMinAmps, 1
	// stepTimeout bounds each wait of an experiment.
	stepTimeout = topology.MaxSettleSeconds * time.Second
	// rebootTimeout bounds the wait for the next boot.
	rebootTimeout = 5 * time.Minute
	// restartTimeout is the time that the vehicle and its driver have to resume after that boot.
	restartTimeout = 90 * time.Second
	// minVehicleAmps is what the vehicle must draw under highAmps. With less, its energy would not show a missing limit.
	minVehicleAmps = 14
	// lowestVoltage is 230 V less its tolerance.
	lowestVoltage = 207
	// highestVoltage is 277 V between phase and neutral, which covers 230 V and its tolerance too.
	highestVoltage = 277
	// foreignProfileID is that of the profile that a CSMS might set.
	foreignProfileID = 1
	// maxClockOffset is the error of a clock that counts as set.
	maxClockOffset = 2 * time.Second
	// zeroLimitDuration is how long a transaction must outlast 0 A. It is the default of min_pause_seconds.
	zeroLimitDuration = topology.DefaultOCPPMinPauseSeconds * time.Second
)

// Result is the outcome of Run.
type Result struct {
	SettleSeconds int32
	Model         topology.OCPPModel
}

// experimentFailure is an outcome, unlike any other error of an experiment.
type experimentFailure struct{ error }

func newFailure(format string, arguments ...any) error {
	return experimentFailure{fmt.Errorf(format, arguments...)}
}

// Run runs experiments on a charger with one vehicle, through the Session that a gateway
// uses. Its evidence is the charger's meter. model has the unit and the reply timeout to test.
// It stops at the first experiment that fails, and passes each outcome to report.
func Run(link Link, model topology.OCPPModel, milliwattsPerAmp int64, report func(experiment string, failure error)) (Result, error) {
	first, err := qualifyVersion(link, model, milliwattsPerAmp, report)
	// A CSMS chooses among the offered versions, so each must earn the trust.
	if err != nil || first.Model.Trust == topology.TrustUncontrolled || !link.SelectOtherVersion() {
		return first, err
	}
	result, err := qualifyVersion(link, model, milliwattsPerAmp, report)
	if err != nil {
		return Result{}, err
	}
	result.SettleSeconds, result.Model.Connectors = max(result.SettleSeconds, first.SettleSeconds), max(result.Model.Connectors, first.Model.Connectors)
	result.Model.KeepsTransactionAtZero = result.Model.KeepsTransactionAtZero && first.Model.KeepsTransactionAtZero
	if result.Model.LimitMode != first.Model.LimitMode {
		report("takes the same limit_mode in both versions", newFailure("one needs %s and the other %s", first.Model.LimitMode, result.Model.LimitMode))
		result.Model.Trust = topology.TrustUncontrolled
	} else if result.Model.Trust == topology.TrustLeased {
		result.Model.Trust = first.Model.Trust
	}
	return result, nil
}

func qualifyVersion(link Link, model topology.OCPPModel, milliwattsPerAmp int64, report func(experiment string, failure error)) (Result, error) {
	q := &qualifier{link: link, model: model, encoding: &chargerpb.OcppEncoding{
		Divisor: 1, ConnectorCount: 1, PhaseCount: 1, ReadingPeriodSeconds: 1, MilliwattsPerAmp: milliwattsPerAmp,
	}}
	q.model.Trust = topology.TrustUncontrolled
	experiments := []struct {
		name string
		run  func() error
		// earnedTrust is empty if a further experiment must pass first.
		earnedTrust topology.Trust
	}{
		{"accepts a lease and the guard", q.testSetup, ""},
		{"follows a cut", q.testCut, ""},
		{"keeps the limit under a higher default profile", q.testDefaultProfile, ""},
		{"keeps the limit under a higher transaction profile", q.testTransactionProfile, ""},
		{"keeps the limit through a power cut", q.testReboot, ""},
		{"keeps the limit while it is offline", q.testOffline, ""},
		{"stops at a limit of 0 A", q.testZeroLimit, ""},
		{"stops under the guard alone", q.testGuard, ""},
		// A secured cap relies on a profile's later periods at both levels of trust.
		{"falls back when the lease ends", q.testExpiry, topology.TrustAcknowledged},
		{"shows its clock", q.testClock, ""},
		{"ignores the time in a late Heartbeat reply", q.testLateReply, topology.TrustLeased},
	}
	for _, experiment := range experiments {
		err := experiment.run()
		if errors.As(err, &experimentFailure{}) {
			report(experiment.name, err)
			return q.getResult(), nil
		} else if err != nil {
			return Result{}, fmt.Errorf("experiment %q: %w", experiment.name, err)
		}
		report(experiment.name, nil)
		if experiment.earnedTrust != "" {
			q.model.Trust = experiment.earnedTrust
		}
	}
	return q.getResult(), nil
}

func (q *qualifier) getResult() Result {
	return Result{SettleSeconds: int32(q.getSettle() / time.Second), Model: q.model}
}

// getSettle is at least the default, because another vehicle may be slower than this one.
func (q *qualifier) getSettle() time.Duration {
	return min(max(2*q.followTime.Round(time.Second), topology.DefaultOCPPSettleSeconds*time.Second), stepTimeout)
}

func (q *qualifier) testSetup() error {
	if err := q.waitForReading(rebootTimeout, true); err != nil {
		return err
	}
	q.model.FirmwareVersion = q.session.GetFirmwareVersion()
	err := q.setUp()
	if errors.As(err, &experimentFailure{}) {
		q.encoding = &chargerpb.OcppEncoding{
			Divisor: 1, ConnectorCount: 1, PhaseCount: 1, ReadingPeriodSeconds: 1, MilliwattsPerAmp: q.encoding.MilliwattsPerAmp, UsesTransactionDefault: true,
		}
		if q.setUp() == nil {
			err, q.model.LimitMode = nil, topology.LimitTransactionDefault
		}
	}
	q.model.Connectors = min(max(q.status.GetOcpp().GetConnectorCount(), 1), topology.MaxConnectorCount)
	return err
}

func (q *qualifier) setUp() error {
	return q.sendGrant(lowAmps, 0, true)
}

// raiseLimit returns once the vehicle draws minVehicleAmps.
func (q *qualifier) raiseLimit(lease time.Duration) error {
	if err := q.sendGrant(highAmps, lease, false); err != nil {
		return err
	}
	isMet, err := q.waitForSample(q.link.Now(), stepTimeout, func(amps int32) bool { return amps >= minVehicleAmps })
	if err == nil && !isMet {
		return fmt.Errorf("the meter has not shown at least %d A; one vehicle must be charging, and the charger must sample "+
			"Current.Import for each phase, or Power.Active.Import with unit W (see its MeterValuesSampledData or AlignedDataCtrlr)", minVehicleAmps)
	}
	return err
}

func (q *qualifier) testCut() error {
	if err := q.raiseLimit(0); err != nil {
		return err
	}
	if err := q.sendGrant(lowAmps, 0, false); err != nil {
		return err
	}
	acceptedAt := q.link.Now()
	isMet, err := q.waitForSample(acceptedAt, stepTimeout, func(amps int32) bool { return amps <= lowAmps+toleranceAmps })
	if q.followTime = q.link.Now().Sub(acceptedAt); err == nil && !isMet {
		return newFailure("it still draws more than %d A after %v", lowAmps, stepTimeout)
	}
	return err
}

// checkLowDraw watches the meter from start on for the settle time, and for as long as it
// takes to show a vehicle that charges. One that has stopped would prove nothing.
func (q *qualifier) checkLowDraw(start time.Time) error {
	var highestAmps int32
	isMet, err := q.waitForSample(start, start.Sub(q.link.Now())+q.getSettle()+stepTimeout, func(amps int32) bool {
		highestAmps = max(highestAmps, amps)
		return highestAmps > lowAmps+toleranceAmps || amps > 0 && q.link.Now().Sub(start) >= q.getSettle()
	})
	switch {
	case err != nil:
		return err
	case !isMet:
		return newFailure("the meter has shown no charging vehicle within %v, so the limit is unknown", stepTimeout)
	case highestAmps > lowAmps+toleranceAmps:
		return newFailure("it draws %d A under a limit of %d A", highestAmps, lowAmps)
	}
	return nil
}

func (q *qualifier) testDefaultProfile() error {
	return q.checkForeignProfile(codec.PurposeTransactionDefault, 0, "")
}

func (q *qualifier) testTransactionProfile() error {
	connectors, _ := q.session.GetStation()
	for c := range connectors.All() {
		if c.IsRunning() {
			return q.checkForeignProfile(codec.PurposeTransaction, c.ID, c.Transaction.ID)
		}
	}
	return errors.New("the charger has reported no running transaction")
}

// checkForeignProfile writes a higher limit as a CSMS might, at the highest stack level that the charger accepts.
func (q *qualifier) checkForeignProfile(purpose string, outletID int32, transactionID string) error {
	if q.encoding.UsesTransactionDefault {
		return nil // The proxy relays no profile to such a charger (O8).
	}
	version := q.version
	for level := profile.LeaseLevel + 1; level >= 0; level-- {
		written := profile.Profile{ID: foreignProfileID, Level: level, Start: profile.GuardStart, Periods: []profile.Period{{Amps: highAmps}}}.Convert(version, q.encoding)
		written.Purpose, written.OutletID, written.TransactionID = purpose, outletID, transactionID
		if isAccepted, err := q.callCharger(version.NewProfileWrite(written)); err != nil {
			return err
		} else if isAccepted {
			failure := q.checkLowDraw(q.link.Now())
			_, err := q.callCharger(version.NewProfileClear(codec.ClearCriteria{ID: foreignProfileID, Purpose: purpose}))
			return cmp.Or(err, failure)
		}
	}
	return nil
}

// testReboot leaves the charger without a reply after its boot. The energy register shows
// afterwards what it drew while its clock was unset (A3). A Reset would end the transaction first.
func (q *qualifier) testReboot() error {
	sampledAt, startWh, maxWatts := q.link.Now(), q.readRegisters(), q.getLowWatts()
	q.link.RequestPowerCycle()
	_, err := q.waitForSample(sampledAt, rebootTimeout, func(amps int32) bool {
		if amps > 0 {
			sampledAt, startWh = time.UnixMicro(q.status.Ocpp.MeasuredAt), q.readRegisters()
		}
		return false
	})
	if errors.Is(err, ocpp.ErrReplyTimeout) {
		q.session = nil
		_, err = q.waitUntil(rebootTimeout, func() bool { return false })
	}
	if !errors.Is(err, errReconnected) {
		return cmp.Or(err, fmt.Errorf("the charger has not reconnected within %v", rebootTimeout))
	}
	if err := q.withholdReplies(computeSilence(q.link.Now().Sub(sampledAt) + q.getSettle())); err != nil {
		return err
	}
	if err := q.waitForReading(rebootTimeout, true); err != nil {
		return err
	}
	return q.checkEnergy(sampledAt, startWh, maxWatts, "while its clock is unset")
}

// testOffline finds a model that ignores its profiles without a connection, as libocpp can be configured to.
func (q *qualifier) testOffline() error {
	sampledAt, startWh, maxWatts := time.UnixMicro(q.status.Ocpp.MeasuredAt), q.readRegisters(), q.getLowWatts()
	duration := computeSilence(q.link.Now().Sub(sampledAt) + q.getSettle())
	q.disconnect(duration)
	if err := q.waitForReading(duration+rebootTimeout, false); err != nil {
		return err
	}
	return q.checkEnergy(sampledAt, startWh, maxWatts, "while it is offline")
}

// checkEnergy compares the energy since the register read startWh with maxWatts. condition names the time without samples.
func (q *qualifier) checkEnergy(sampledAt time.Time, startWh, maxWatts float64, condition string) error {
	if err := q.checkLowDraw(q.link.Now()); err != nil {
		return err
	}
	drawnWh, maxWh := q.readRegisters()-startWh, maxWatts*q.link.Now().Sub(sampledAt).Hours()+1
	switch {
	case drawnWh <= 0:
		return newFailure("its Energy.Active.Import.Register has not risen, so its draw is unknown %s", condition)
	case drawnWh > maxWh:
		return newFailure("it drew %.0f Wh where %d A allow %.0f Wh, so it has no limit %s", drawnWh, lowAmps, maxWh, condition)
	}
	return nil
}

// computeSilence returns the time after which an unlimited vehicle that resumes at restartTimeout has had more energy
// than its limit allows. That allowance also covers otherDuration, in which it may draw nothing.
func computeSilence(otherDuration time.Duration) time.Duration {
	const unlimitedWatts, allowedWatts = minVehicleAmps * lowestVoltage, (lowAmps + toleranceAmps) * highestVoltage
	return (unlimitedWatts*restartTimeout + allowedWatts*otherDuration) / (unlimitedWatts - allowedWatts)
}

// getLowWatts returns the most that the present vehicle draws under lowAmps.
func (q *qualifier) getLowWatts() float64 {
	if q.encoding.MilliwattsPerAmp != 0 {
		return float64((lowAmps+toleranceAmps)*q.encoding.MilliwattsPerAmp) / 1000
	}
	connectors, meters := q.session.GetStation()
	usedPhases := map[int]bool{}
	for id := range connectors.GetHighestID() + 1 {
		phaseAmps, _ := meters.GetLatestAmps(id)
		for phase, amps := range phaseAmps {
			if amps > toleranceAmps {
				usedPhases[phase] = true
			}
		}
	}
	return float64((lowAmps + toleranceAmps) * len(usedPhases) * highestVoltage)
}

func (q *qualifier) readRegisters() float64 {
	_, meters := q.session.GetStation()
	return meters.SumRegisters()
}

func (q *qualifier) hasInterruptedTransaction() bool {
	connectors, _ := q.session.GetStation()
	return connectors.Count((*connector.Connector).AwaitsResume) > 0
}

func (q *qualifier) testZeroLimit() error {
	if err := q.sendGrant(0, 0, false); err != nil {
		return err
	}
	if err := q.checkNoDraw(); err != nil {
		return err
	}
	connectors, _ := q.session.GetStation()
	hasEnded, err := q.waitUntil(zeroLimitDuration, func() bool { return connectors.Count((*connector.Connector).IsRunning) == 0 })
	q.model.KeepsTransactionAtZero = !hasEnded
	return err
}

// testGuard removes the lease, as a failed write does. It leaves the vehicle at lowAmps.
func (q *qualifier) testGuard() error {
	if err := q.raiseLimit(0); err != nil {
		return err
	}
	if _, err := q.callCharger(q.session.NewLeaseRemoval(q.link.Now())); err != nil {
		return err
	}
	if err := q.checkNoDraw(); err != nil {
		return err
	}
	if err := q.raiseLimit(0); err != nil {
		return err
	}
	return q.sendGrant(lowAmps, 0, false)
}

// checkNoDraw also takes the end of the transaction as evidence, because the samples end with it.
func (q *qualifier) checkNoDraw() error {
	for start := q.link.Now(); q.link.Now().Sub(start) < stepTimeout; {
		isMet, err := q.waitForSample(start, samplePeriod, func(amps int32) bool { return amps <= toleranceAmps })
		hasEnded := q.status.GetOcpp().GetMeasuredAmps() == 0 && q.hasInterruptedTransaction()
		if err != nil || isMet || hasEnded {
			q.followTime = max(q.followTime, q.link.Now().Sub(start))
			return err
		}
	}
	return newFailure("it still draws %d A after %v at a limit of 0 A", q.status.Ocpp.GetMeasuredAmps(), stepTimeout)
}

func (q *qualifier) testClock() error {
	if q.status.Ocpp.LacksClock {
		return newFailure("its reply to %s has no scheduleStart", codec.ActionGetSchedule)
	}
	return nil
}

func (q *qualifier) testExpiry() error {
	lease := 2 * q.getSettle()
	expiresAt := q.link.Now().Add(lease)
	if err := q.raiseLimit(lease); err != nil {
		return err
	}
	return q.checkLowDraw(expiresAt.Add(q.getSettle()))
}

func (q *qualifier) testLateReply() error {
	replyTimeout := time.Duration(q.model.ReplyTimeoutSeconds) * time.Second
	q.delaysHeartbeat = true
	q.session.RequestMessage(codec.ActionHeartbeat, false)
	isMet, err := q.waitUntil(stepTimeout, func() bool { return q.delayedReply != nil })
	if err == nil && !isMet {
		return newFailure("it has sent no Heartbeat within %v of a TriggerMessage", stepTimeout)
	}
	if err == nil {
		_, err = q.waitUntil(replyTimeout+maxClockOffset, func() bool { return false })
	}
	if errors.Is(err, errReconnected) {
		return nil // The reply is lost with the connection.
	} else if err != nil {
		return err
	}
	q.link.Send(q.delayedReply)
	// The first reading may have been on its way. The second precedes any correction.
	expectedCount := q.status.Ocpp.ReadingCount + 2
	var offsetSeconds int64
	_, err = q.waitUntil(stepTimeout, func() bool {
		offsetSeconds = min(offsetSeconds, q.status.Ocpp.ClockOffsetSeconds)
		return q.status.Ocpp.ReadingCount >= expectedCount
	})
	if err == nil && offsetSeconds < 0 {
		return newFailure("its clock went back by %d s; try a longer reply timeout than %v", -offsetSeconds, replyTimeout)
	}
	return err
}
