package ocpp

import (
	"cmp"
	"fmt"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

const (
	maxFirmwareVersionLength = 50
	// bootReportPeriod is how often a boot is reported until the owner has answered.
	bootReportPeriod = time.Second
	// After bootHoldTimeout without the owner, the reply is Pending. That sets the clock, without
	// which no profile applies, and the charger repeats its boot after pendingInterval.
	bootHoldTimeout = 500 * time.Millisecond
	pendingInterval = 2 * time.Second
)

// bootPhase finds the first reading after a boot, which shows whether the profiles have survived it.
type bootPhase int

const (
	bootChecked bootPhase = iota
	bootAccepted
	bootRead
)

// bootState follows the latest BootNotification on this connection.
type bootState struct {
	// firmwareVersion is empty if there has been none.
	firmwareVersion string
	// awaitsOwner withholds the acceptance until the store has firmwareVersion. The charger
	// repeats its boot until it is accepted, so a new version is never missed (O9).
	awaitsOwner bool
	reportAt    time.Time
	phase       bootPhase
	// deferredAt is when the boot was answered with Pending, or zero.
	deferredAt time.Time
}

func (s *Session) observeBoot(now time.Time, boot *codec.Report) {
	version := fmt.Sprintf("%.*s", maxFirmwareVersionLength, cmp.Or(boot.FirmwareVersion, boot.ChargingStation.FirmwareVersion, "unknown"))
	s.recordAlive(s.boot.deferredAt) // A booting charger answers no call, but repeats its boot after Pending.
	s.boot = bootState{firmwareVersion: version, awaitsOwner: s.boot.awaitsOwner || version != s.boot.firmwareVersion, reportAt: now}
	if boot.Reason != "" && boot.Reason != "Triggered" && boot.Reason != "Unknown" {
		s.retries.recordRestart()
	}
	if s.resetSetup(); s.grants.highest.GetOcpp().GetIsSetup() {
		s.grants.unsent = s.grants.highest // The owner sends no further grant for a limit that needs no renewal.
	}
	s.meters.RecordGap(now)
}

func (s *Session) stepBoot(now time.Time) {
	if b := &s.boot; b.awaitsOwner && s.isDue(now, b.reportAt) {
		b.reportAt = now.Add(bootReportPeriod)
		s.isStatusDue = true
		s.timer.Schedule(b.reportAt)
	}
}

// deferBoot returns the payload of a reply that makes the charger repeat its boot.
func (s *Session) deferBoot(now time.Time) jsontext.Value {
	s.boot.deferredAt = now
	return codec.BootResult{Status: "Pending", IntervalSeconds: int32(pendingInterval / time.Second)}.Encode()
}

// isBooting reports whether the charger would refuse or ignore a call.
func (s *Session) isBooting(now time.Time) bool {
	return s.boot.awaitsOwner || !s.isDue(now, s.boot.deferredAt.Add(2*pendingInterval))
}

// sendReply answers a CALL of the charger. It stamps currentTime itself, because
// a CSMS could otherwise extend a lease by setting the clock back (O4).
func (s *Session) sendReply(now time.Time, action string, reply codec.Frame) {
	if action == "Authorize" && isAuthorized(reply) {
		s.openOffers(upstreamTarget{})
	}
	isBoot := action == codec.ActionBoot
	if reply.Type == codec.TypeResult && (isBoot || action == "Heartbeat") {
		reply.Payload = codec.StampTime(now, isBoot, reply.Payload)
		s.clock.setAt = now
		if isBoot || s.clock.offsetSeconds != 0 {
			s.clock.readingDueAt = now
		}
	}
	if isBoot && reply.IsAccepted() {
		s.restartReading(now)
		s.boot.phase = bootAccepted
		if s.grants.encoding != nil {
			s.prepareForOutage()
			s.keepTransactionsAtZero(true)
		}
	}
	s.sendToCharger(reply)
}
