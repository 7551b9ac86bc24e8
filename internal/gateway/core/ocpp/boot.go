package ocpp

import (
	"cmp"
	"fmt"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

const (
	bootAction               = "BootNotification"
	maxFirmwareVersionLength = 50
	// bootReportPeriod is how often a boot is reported until the owner has answered.
	bootReportPeriod = time.Second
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
	// awaitsOwner holds the reply back until the store has firmwareVersion. The charger
	// repeats an unanswered boot on its next connection, so a new version is never missed (O9).
	awaitsOwner bool
	reportAt    time.Time
	phase       bootPhase
}

func (s *Session) observeBoot(now time.Time, boot *report) {
	version := cmp.Or(boot.FirmwareVersion, boot.ChargingStation.FirmwareVersion, "unknown")
	s.boot = bootState{firmwareVersion: fmt.Sprintf("%.*s", maxFirmwareVersionLength, version), awaitsOwner: true, reportAt: now}
	s.outage.lastingRisk = ""
	s.resetSetup()
	for id := range s.station.outlets {
		s.station.outlets[id].transaction.mayBeReplaced = true
	}
}

func (s *Session) stepBoot(now time.Time) {
	if b := &s.boot; b.awaitsOwner && s.isDue(now, b.reportAt) {
		b.reportAt, s.isStatusDue = now.Add(bootReportPeriod), true
		s.scheduleStep(b.reportAt)
	}
}

// sendReply answers a CALL of the charger. It stamps currentTime itself, because
// a CSMS could otherwise extend a lease by setting the clock back (O4).
func (s *Session) sendReply(now time.Time, action string, reply Frame) {
	isBoot := action == bootAction
	if reply.Type == TypeResult && (isBoot || action == "Heartbeat") {
		reply.Payload = stampTime(now, isBoot, reply.Payload)
		if isBoot || s.clock.offsetSeconds != 0 {
			s.clock.readingDueAt = now
		}
	}
	if isBoot && reply.IsAccepted() {
		// A charger ignores the calls that it receives before its boot is accepted.
		s.calls.removeCalls(func(c *call) bool { return c.reading != nil })
		if s.boot.phase = bootAccepted; s.grants.encoding != nil {
			s.prepareForOutage()
		}
	}
	s.sendToCharger(reply)
}

// stampTime rebuilds the payload, so that no other spelling of currentTime remains.
func stampTime(now time.Time, isBoot bool, payload jsontext.Value) jsontext.Value {
	if !isBoot {
		return formatPayload(`{"currentTime":%q}`, FormatTime(now))
	}
	var boot struct {
		Status   string `json:"status"`
		Interval int32  `json:"interval"`
	}
	if json.Unmarshal(payload, &boot) != nil || (boot.Status != "Accepted" && boot.Status != "Rejected") {
		boot.Status = "Pending"
	}
	return formatPayload(`{"currentTime":%q,"interval":%d,"status":%q}`, FormatTime(now), boot.Interval, boot.Status)
}
