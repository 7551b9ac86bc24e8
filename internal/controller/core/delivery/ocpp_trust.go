package delivery

import (
	"cmp"
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// guardStartSeconds is 2020-01-01 in Unix seconds. No power flows by an earlier clock (A3).
	guardStartSeconds = 1_577_836_800
	// After maxAbortedSetupCount, each further setup waits for abortedSetupDelay.
	maxAbortedSetupCount = 3
	abortedSetupDelay    = time.Minute
	// minFailedSetupReadingCount tells a lasting failure from a lost link. The first reading may precede the failure.
	minFailedSetupReadingCount = 2
)

// ocppTrust is the evidence on which a charger's profiles are relied on.
type ocppTrust struct {
	// deviceState is what the store gets. handover also has pause_start, which each renewal changes.
	deviceState *chargerpb.OcppDeviceState
	handover    *chargerpb.OcppHandover
	// handoverConnectionID is the latest connection that was sent handover.
	handoverConnectionID uint64
	// bootAcceptance, unless it is nil, goes to bootRoute once the store has deviceState.
	bootAcceptance *chargerpb.OcppBootAcceptance
	bootRoute      Route
	// hasNewFirmware is set from a change of the firmware in deviceState until acceptBoot finds that stored.
	hasNewFirmware bool
	// storageRequest is that of the latest Status until it is answered, and storageReceipt the latest answer on this connection.
	storageRequest, storageReceipt uint64
	// setupFailure lasts until a setup is completed, on any connection.
	setupFailure string
	// failedSetupReadingCount counts this connection's consecutive readings that arrived with a failed setup.
	failedSetupReadingCount int
	// abortedSetupCount counts the connections in a row that have ended during a setup.
	abortedSetupCount int
	setupAllowedAt    unit.Instant
	// distrust is the result of findDistrust.
	distrust string

	// needsGuard is set from a doubt about the profiles until a grant that renews the guard is accepted.
	needsGuard bool
	// uncheckedBootID is the connection of a boot that no reading has followed, or 0.
	uncheckedBootID uint64
	// limitMismatch ends with its connection, which may have been dead before the latest cut.
	limitMismatch *limitMismatch
	// showsWrongLimit is set if a rewritten profile has not lowered the limit in this connection's readings.
	showsWrongLimit bool
	// hasShownWrongLimit is the same for any connection of this epoch.
	hasShownWrongLimit bool
	// hasReportedCharging is set once a Status of this connection has had is_charging.
	hasReportedCharging bool
	// showsStationLimit is set if those readings have the sum of the connectors' limits, and not the limit of one.
	showsStationLimit bool
	// suspectedLoss is nil unless a transaction's start may yet explain a limitMismatch.
	suspectedLoss *suspectedLoss
	// These are the results of mayLimitByStart and countTransactions when the latest reading arrived.
	wasIdleAtReading          bool
	transactionCountAtReading int
}

// loadDeviceState starts from what earlier owners have stored.
func (o *ocpp) loadDeviceState(now unit.Instant) {
	o.deviceState = &chargerpb.OcppDeviceState{}
	if err := o.deviceState.UnmarshalVT(o.Authority.GetDeviceState()); err != nil {
		panic(fmt.Sprintf("charger %s: decode ocpp_device_state: %v", o.getConfig().ID, err))
	}
	if o.deviceState.Handover == nil || o.Authority.IsFromBackup() {
		o.deviceState.Handover = cmp.Or(o.deviceState.Handover, &chargerpb.OcppHandover{})
		o.deviceState.Handover.MayHaveDisabled = true
	}
	o.needsGuard = o.deviceState.MayLackGuard
	o.handover, o.setupAllowedAt = o.deviceState.Handover, unit.DistantPast
	o.admission.refusesTransactions = o.deviceState.RefusesTransactions
	// A model that rejected the guard at the time of the backup most likely always does.
	if a := o.Authority; a.IsFromBackup() && !a.IsConfigured() && o.handover.GetGuardFailure() == "" {
		o.deviceState.MayHaveBeenSetUp = true
		o.storeDeviceState()
	}
	o.applyDeviceState(now)
	o.Authority.RecordContradictedStop(now, o.deviceState.ContradictsStop)
}

// updateDeviceState keeps what status shows beyond the end of its connection (O9).
func (o *ocpp) updateDeviceState(status *chargerpb.Status) {
	m, connectorCount := o.deviceState, status.Ocpp.ConnectorCount
	hasNewFirmware, hasNewHandover := o.readFirmware(status), o.readHandover(status)
	if hasNewFirmware || hasNewHandover || connectorCount > m.ConnectorCount || m.HasLostProfiles != o.hasLostProfiles() {
		m.ConnectorCount, m.HasLostProfiles = max(m.ConnectorCount, connectorCount), o.hasLostProfiles()
		o.storeDeviceState()
	}
}

func (o *ocpp) readFirmware(status *chargerpb.Status) (isRecorded bool) {
	storedVersion, reported := o.deviceState.FirmwareVersion, status.Ocpp
	differs := reported.FirmwareVersion != "" && reported.FirmwareVersion != storedVersion
	// After a restore, the store may lack a boot that has been accepted. An own grant shows that its connection is live.
	isLive := o.IsConnected && status.BootId == o.status.BootId && o.hasAcceptedLatest()
	switch {
	case reported.AwaitsBootAcceptance || differs && (storedVersion == "" || isLive):
		o.recordFirmware(status.BootId, reported.FirmwareVersion)
	case o.isUntrustedFirmware(reported.UnacceptedFirmwareVersion) && !o.isUntrustedFirmware(storedVersion):
		o.recordFirmware(status.BootId, reported.UnacceptedFirmwareVersion)
	default:
		return false
	}
	return true
}

// readHandover ignores a connection from before that of the stored handover, unless this owner has used it.
// A new owner also gets the last Status of connections that have long been dead.
func (o *ocpp) readHandover(status *chargerpb.Status) (hasChanged bool) {
	m, reported := o.deviceState, status.Ocpp
	if !o.takesHandover(status) {
		return false
	}
	if reported.Handover.EqualVT(o.handover) {
		o.handover = reported.Handover // Most statuses repeat that pointer, which spares them the comparison.
		return false
	}
	stored := reported.Handover.CloneVT()
	stored.PauseStart, stored.MayBePaused, stored.EndedPauses = 0, false, nil
	if o.predatesProfileDoubt(status) {
		stored.IsGuardUnconfirmed, stored.MayLackLease, stored.ProfileDoubtEpoch = true, true, m.Handover.ProfileDoubtEpoch
	}
	// Those are the billing messages of format version 4, until the store has moved them to the outbox.
	stored.ProtoReflect().SetUnknown(m.Handover.ProtoReflect().GetUnknown())
	if hasChanged = !stored.EqualVT(m.Handover); hasChanged {
		o.handover, m.Handover, m.HandoverConnectionId = stored, stored, status.BootId
	}
	// On any other connection, a later one may have renewed the lease and so postponed the pause.
	if o.isInUse(status) {
		o.handover = reported.Handover
	}
	return hasChanged
}

func (o *ocpp) isInUse(status *chargerpb.Status) bool {
	return status.BootId == o.handoverConnectionID || o.isOwn(status.Epoch) || o.isOwn(status.Ocpp.Refusal.GetEpoch())
}

func (o *ocpp) takesHandover(status *chargerpb.Status) bool {
	return status.Ocpp.Handover != nil && !o.predatesStoredConnection(status)
}

// predatesStoredConnection reports whether status is of a connection that a later one has replaced before this owner began.
func (o *ocpp) predatesStoredConnection(status *chargerpb.Status) bool {
	return !o.isInUse(status) && status.BootId < o.deviceState.HandoverConnectionId
}

// predatesProfileDoubt reports whether the connection may have ended before the restore or the closure that has set may_lack_lease.
// A later connection, of which the store knows nothing, may then have lost either profile (O6).
func (o *ocpp) predatesProfileDoubt(status *chargerpb.Status) bool {
	stored, reported := o.deviceState.Handover, status.Ocpp
	knownEpoch := max(status.Epoch, reported.Refusal.GetEpoch(), reported.Handover.GetProfileDoubtEpoch())
	return stored.GetMayLackLease() && knownEpoch < stored.ProfileDoubtEpoch && !o.isInUse(status)
}

func (o *ocpp) readStorageRequest() {
	if o.storageRequest = 0; o.takesHandover(o.status) && !o.predatesProfileDoubt(o.status) {
		o.storageRequest = o.status.Ocpp.StorageRequest
	}
}

// sendStorageReceipt repeats the latest grant with the receipt, because any other frame could supersede that grant on its way.
func (o *ocpp) sendStorageReceipt() {
	if o.storageRequest == 0 || !o.IsConnected || !o.Authority.IsDeviceStateStored() {
		return
	}
	if o.storageReceipt, o.storageRequest = o.storageRequest, 0; o.frame != nil {
		o.frame = o.frame.CloneVT()
		o.frame.Grant.Ocpp.StorageReceipt = o.storageReceipt
		o.notifyGateway(o.route, o.frame)
	}
}

// prepareHandover adds what the owner knows of the time before a new connection.
func (o *ocpp) prepareHandover() {
	config, handover := o.getConfig(), cmp.Or(o.handover.CloneVT(), &chargerpb.OcppHandover{})
	if o.status == nil {
		handover.MayBePaused = min(config.FallbackAmps, o.GrantedAmps) == 0
	} else if o.GrantedAmps == 0 && !o.hasAcceptedLatest() && o.Demand.MaxAmps > 0 && o.hasTransaction() {
		handover.MayBePaused = true // Only the reply may have been lost.
	}
	o.handover = handover
}

// recordFirmware takes the trusted version only from a connection that is certainly not older
// than one with another version. A paused gateway may report a boot long after the next one.
func (o *ocpp) recordFirmware(connectionID uint64, version string) {
	m := o.deviceState
	o.hasNewFirmware = o.hasNewFirmware || version != m.FirmwareVersion
	switch untrustedID := m.UntrustedFirmwareConnectionId; {
	case o.isUntrustedFirmware(version):
		m.FirmwareVersion, m.UntrustedFirmwareConnectionId = version, max(untrustedID, connectionID)
	case connectionID == untrustedID || connectionID > untrustedID+uint64(wire.GatewayClockError.Microseconds()):
		m.FirmwareVersion = version
	}
}

// isUntrustedFirmware is false for an empty version, which is unknown.
func (o *ocpp) isUntrustedFirmware(version string) bool {
	trustedVersion := o.getConfig().OCPP.FirmwareVersion
	return version != "" && trustedVersion != "" && version != trustedVersion
}

func (o *ocpp) storeDeviceState() {
	o.deviceState.RefusesTransactions = o.admission.refusesTransactions
	// The gateway's report of a stop may be lost, so this must outlast the refusal.
	if o.admission.refusesTransactions {
		o.handover, o.deviceState.Handover = withMayHaveStopped(o.handover), withMayHaveStopped(o.deviceState.Handover)
	}
	encoded, _ := o.deviceState.MarshalVT() // The generated code has no failing path for this message.
	o.Authority.SetDeviceState(encoded)
}

func withMayHaveStopped(handover *chargerpb.OcppHandover) *chargerpb.OcppHandover {
	marked := cmp.Or(handover.CloneVT(), &chargerpb.OcppHandover{})
	marked.MayHaveStopped = true
	return marked
}

// handleBoot takes the Status of a charger that executes no call until its boot is accepted.
func (o *ocpp) handleBoot(now unit.Instant, route Route, status *chargerpb.Status) {
	o.HandleDetach(o.route)
	o.uncheckedBootID = status.BootId
	o.persistGuardUnverified()
	o.bootAcceptance, o.bootRoute = &chargerpb.OcppBootAcceptance{FirmwareVersion: status.Ocpp.FirmwareVersion}, route
	o.applyDeviceState(now)
}

// acceptBoot waits for the store, because a charger reports its firmware only until it is accepted (O9).
// A site waits only for a change of that, since its successor doubts the guard of a delegated charger anyway.
func (o *ocpp) acceptBoot() {
	isStored := o.Authority.IsDeviceStateStored()
	o.hasNewFirmware = o.hasNewFirmware && !isStored
	if o.bootAcceptance != nil && (isStored || o.Authority.IsDelegated() && !o.hasNewFirmware) {
		o.notifyGateway(o.bootRoute, &chargerpb.Downlink{OcppBootAcceptance: o.bootAcceptance})
		o.bootAcceptance = nil
	}
}

// updateTrust ends or begins the time for which the charger counts at its hardware maximum (O6).
func (o *ocpp) updateTrust(now unit.Instant) {
	a, reported := o.Authority, o.status.Ocpp
	if reported.IsSetUp || reported.SetupFailure != "" || a.IsConfigured() {
		o.setupFailure, o.abortedSetupCount = reported.SetupFailure, 0
	}
	o.applyDeviceState(now)
	if !a.IsConfigured() && !o.IsUncontrolled && o.lease.isSetup && reported.IsSetUp && o.hasAcceptedLatest() {
		a.RecordSetup()
		o.deviceState.MayHaveBeenSetUp = false
		o.storeDeviceState()
	}
	o.needsGuard = o.needsGuard && (!o.lease.renewsGuard || !o.hasAcceptedLatest())
	o.checkProfiles(now)
	if reported.HasRebooted && o.status.BootId == o.uncheckedBootID || o.needsGuard && o.status.BootId > o.uncheckedBootID {
		o.uncheckedBootID = 0
	}
	o.persistGuardUnverified()
	// No profile has begun by an unset clock, so nothing limits this vehicle (A3). Some models
	// report Charging at 0 A, so it counts only if no reading shows the charger's state.
	if reported.IsCharging && reported.LacksClock && o.hasUnsetClock() && !a.IsOverdrawing() {
		a.RecordOverdraw(now, 0)
	}
}

// persistGuardUnverified makes the next owner renew a guard that this one has not. Once the gateway has sent it, the handover follows it.
func (o *ocpp) persistGuardUnverified() {
	if mayLackGuard := o.needsGuard || o.uncheckedBootID != 0; mayLackGuard != o.deviceState.MayLackGuard {
		o.deviceState.MayLackGuard = mayLackGuard
		o.storeDeviceState()
	}
}

// requiresGuard reports whether a cap below the charger's hardware maximum may have been enforced.
func (o *ocpp) requiresGuard() bool {
	return o.Authority.IsConfigured() || o.deviceState.MayHaveBeenSetUp && o.getConfig().OCPP.Trust != topology.TrustUncontrolled
}

// recordAbortedSetup spares the flash of a charger that crashes at one of the setup's calls.
func (o *ocpp) recordAbortedSetup(now unit.Instant) {
	o.abortedSetupCount++
	if o.abortedSetupCount >= maxAbortedSetupCount {
		o.setupFailure, o.setupAllowedAt = "its connection ends during each setup", now.Add(abortedSetupDelay)
	}
}

// countFailedSetupReading follows each new reading.
func (o *ocpp) countFailedSetupReading(now unit.Instant) {
	if o.status.Ocpp.SetupFailure != "" || now < o.setupAllowedAt {
		o.failedSetupReadingCount++
	} else {
		o.failedSetupReadingCount = 0
	}
}

// hasStopped reports whether an uncontrolled charger may end its drain (S13). A setup also fails if the link is lost
// during a call. A foreign profile may then override an accepted 0 A until the next connection completes the setup (O6).
func (o *ocpp) hasStopped(isKnownIdle bool) bool {
	hasAcceptedStop := o.hasAcceptedLatest() && o.lease.terms.LimitAmps == 0
	if o.distrust != "" {
		return isKnownIdle || hasAcceptedStop && !o.deviceState.ContradictsStop
	}
	shownAmps, isShown := o.getShownLimit()
	showsStop := isShown && shownAmps == 0 || !isShown && !o.status.Ocpp.IsCharging
	return o.failedSetupReadingCount >= minFailedSetupReadingCount && (isKnownIdle || hasAcceptedStop && showsStop)
}

// contradictsLimit reports whether the charger is charging, and its readings stay above the limit that it has accepted.
// Some models get either of the two wrong, so one alone is no evidence.
func (o *ocpp) contradictsLimit() bool {
	reported := o.status.Ocpp
	shownAmps, isShown := o.getShownLimit()
	// The Status that accepts a limit has no current reading, and so refutes no earlier one.
	showsHigherLimit := isShown && shownAmps > unit.Amps(o.status.LimitAmps) || !reported.IsReadingCurrent && o.hasShownWrongLimit
	return (o.showsWrongLimit || o.hasShownWrongLimit) && showsHigherLimit && reported.IsCharging && !o.measuresNothing()
}

func (o *ocpp) measuresNothing() bool {
	amps := o.status.Ocpp.MeasuredAmps
	return amps != nil && *amps == 0 && !o.status.Ocpp.IsMeasurementLowerBound
}

// updateContradictedStop keeps a contradiction of an accepted 0 A until there is evidence of a stop. A new connection
// or owner has no readings yet, and a connection may lack the charger's state, so neither of them ends it.
func (o *ocpp) updateContradictedStop(now unit.Instant, isKnownIdle bool) {
	status, contradictsStop := o.status, o.deviceState.ContradictsStop
	o.hasReportedCharging = o.hasReportedCharging || status.Ocpp.IsCharging
	shownAmps, isShown := o.getShownLimit()
	switch {
	case status.Sequence != 0 && status.LimitAmps == 0 && o.contradictsLimit():
		contradictsStop = true
	case !status.Ocpp.IsCharging && (o.hasReportedCharging || status.Ocpp.IsSuspended || isKnownIdle), isShown && shownAmps == 0, o.measuresNothing():
		contradictsStop = false
	case o.hasAcceptedLatest() && status.LimitAmps > 0:
		contradictsStop = false
	}
	if contradictsStop != o.deviceState.ContradictsStop {
		o.deviceState.ContradictsStop = contradictsStop
		o.storeDeviceState()
	}
	o.Authority.RecordContradictedStop(now, contradictsStop)
}

func (o *ocpp) allowsSetup(now unit.Instant) bool {
	return now >= o.setupAllowedAt && o.Authority.AllowsSetup()
}

// applyDeviceState acts on what is known of the device, whether or not it is connected.
func (o *ocpp) applyDeviceState(now unit.Instant) {
	o.distrust = o.findDistrust()
	o.IsUncontrolled = o.distrust != "" || o.setupFailure != "" && !o.Authority.IsConfigured()
	if o.IsUncontrolled {
		o.requireSetup(now)
	}
	if o.hasUndeclaredConnector() && o.encoding.Divisor < o.deviceState.ConnectorCount {
		o.encoding, o.needsGrant = o.encoding.CloneVT(), true
		o.encoding.Divisor = o.deviceState.ConnectorCount
	}
}

func (o *ocpp) requireSetup(now unit.Instant) {
	if a := o.Authority; a.IsConfigured() {
		a.CountAtHardwareMax(now)
	}
}

// findDistrust returns why the charger's profiles would not be relied on even after a setup, or "".
func (o *ocpp) findDistrust() string {
	model, isConfigured := o.getConfig().OCPP, o.Authority.IsConfigured()
	switch {
	case model.Trust == topology.TrustUncontrolled:
		return "its ocpp.trust in the topology is uncontrolled"
	case o.refusal.GetIsUnsupported():
		return "it does not support charging profiles"
	case o.hasUndeclaredConnector():
		return fmt.Sprintf("it has more than the %d of ocpp.connectors, and may give its limit to each", model.Connectors)
	case o.isUntrustedFirmware(o.deviceState.FirmwareVersion):
		return fmt.Sprintf("it runs firmware %q, and its trust is for %q", o.deviceState.FirmwareVersion, model.FirmwareVersion)
	case o.deviceState.LacksSamples:
		return fmt.Sprintf("it has charged for %.0f s without a usable sample, so nothing shows that it follows its limits", sampleTimeout.Seconds())
	case model.FirmwareVersion != "" && o.deviceState.FirmwareVersion == "" && !isConfigured:
		return "it must reboot to report its firmware version"
	}
	return ""
}

func (o *ocpp) hasUndeclaredConnector() bool {
	model := o.getConfig().OCPP
	return o.deviceState.ConnectorCount > model.Connectors && model.LimitMode != topology.LimitStation
}

// hasLostProfiles is true until an admin's reset.
func (o *ocpp) hasLostProfiles() bool {
	return o.deviceState.HasLostProfiles && o.Authority.IsOverdrawing()
}

// hasUnusableClock reports whether the charger's clock ends each lease before its renewal, or is unset.
func (o *ocpp) hasUnusableClock() bool {
	config, reported := o.getConfig(), o.status.GetOcpp()
	reserveSeconds := int64(getLeaseDuration(config)/time.Second) - int64(config.OCPP.LeaseSeconds/3)
	return reported.GetIsClockStuck() && reported.ClockOffsetSeconds >= reserveSeconds || o.hasUnsetClock()
}

// hasUnsetClock reports whether the charger's clock stays before the start of the guard.
func (o *ocpp) hasUnsetClock() bool {
	reported := o.status.GetOcpp()
	return reported.GetIsClockStuck() && o.status.Clock/1e6+reported.ClockOffsetSeconds < guardStartSeconds
}
