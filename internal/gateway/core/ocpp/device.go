package ocpp

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// crashTimeout is the time after a call within which the end of the connection is blamed on that call.
	crashTimeout = time.Second
	// maxReadingCrashCount such connections in a row make the next skip its first skippedReadingCount readings.
	maxReadingCrashCount = 2
	skippedReadingCount  = 20
	// stopMemoryDuration covers a reboot. Later, the device may have had other sessions at another gateway.
	stopMemoryDuration = 5 * time.Minute
)

// DeviceHistory is what a gateway keeps in memory from a device's last connection. Unlike the
// handover it needs no controller, and is known before the first grant. It is only a hint,
// because the device may have used another gateway since.
type DeviceHistory struct {
	// connectorCount and unacceptedFirmwareVersion may not have reached an owner (O9).
	connectorCount            int32
	unacceptedFirmwareVersion string
	refusesTransactions       bool
	// stoppedAt is the end of the latest connection with a transaction that the gateway had stopped, or zero.
	stoppedAt time.Time
	// interruptions is nil unless a transaction that began on that connection awaited its resume.
	interruptions *interruptionHistory
	// starts is nil if no transaction with a known start was running.
	starts *startHistory
	// forbidsOverlap is set for a charger that disconnects if it gets a call before it has answered the last.
	forbidsOverlap bool
	// readingCrashCount counts the connections in a row that have ended at GetCompositeSchedule.
	readingCrashCount int
	// closeWarning says why the gateway closed the connection, if a message was the cause.
	closeWarning string
	profileIDs   profileIDHistory
	proxy        csms.History
	// clearedDefaultMask is that of the Session.
	clearedDefaultMask uint32
	// These two are those of grantState.
	holdsTransactionDefault bool
	ownLeasePurpose         string
}

// profileIDHistory recognizes a model that rejects a profile whose id it already holds.
type profileIDHistory struct {
	// acceptedID is that of the latest accepted grant, or 0.
	acceptedID     int
	hasReplacedOne bool
	// refusalCount counts the refused grants since then.
	refusalCount int
}

func (h *profileIDHistory) recordAcceptance(id int) {
	h.hasReplacedOne = h.hasReplacedOne || id == h.acceptedID
	h.acceptedID, h.refusalCount = id, 0
}

// getWarning returns "" until the second refusal in a row, because one may be a failed write.
func (h *profileIDHistory) getWarning() string {
	if h.acceptedID == 0 || h.hasReplacedOne || h.refusalCount < 2 {
		return ""
	}
	return fmt.Sprintf("has accepted profile id %d only once, so it may be unable to replace a profile", h.acceptedID)
}

// GetDeviceHistory returns Config.History for the next connection. This one has ended at now.
func (s *Session) GetDeviceHistory(now time.Time) DeviceHistory {
	history := s.config.History
	history.refusesTransactions, history.closeWarning = s.admission.refusesTransactions, s.closeWarning
	history.profileIDs = s.grants.profileIDs
	if s.station.Count(func(c *connector.Connector) bool { return c.Transaction.IsStoppedByGateway() }) > 0 {
		history.stoppedAt = now
	} else if s.countReportedOutlets() > 0 && s.grants.encoding != nil {
		history.stoppedAt = time.Time{}
	}
	if s.grants.encoding != nil {
		history.interruptions = s.buildInterruptionHistory(now)
	}
	if s.grants.encoding != nil || s.countTransactions() > 0 {
		history.starts = s.buildStartHistory(now)
	}
	if history.clearedDefaultMask = s.clearedDefaultMask; s.proxy != nil {
		history.proxy = s.proxy.GetHistory()
	}
	history.holdsTransactionDefault, history.ownLeasePurpose = s.grants.holdsTransactionDefault, s.grants.ownLeasePurpose
	if count := s.getConnectorCount(); count > 1 {
		history.connectorCount = count
	}
	if s.boot.awaitsOwner {
		history.unacceptedFirmwareVersion = s.boot.firmwareVersion
	} else if s.grants.highest != nil {
		history.unacceptedFirmwareVersion = ""
	}
	latest := cmp.Or(s.calls.latest, &call{})
	switch {
	case now.Sub(latest.sentAt) > crashTimeout:
		history.readingCrashCount = 0
	case s.isClosedByRouter:
	case latest.kind == readingCall && !s.clock.hasReadingReply:
		history.readingCrashCount++
	case slices.Contains(s.calls.unanswered, latest.overtaken):
		history.forbidsOverlap = true
	}
	history.forbidsOverlap = history.forbidsOverlap && !s.clock.ignoresReadings
	return history
}

// startHistory has the start_wh of the transactions that ran at closedAt, which may not have reached an owner.
type startHistory struct {
	transactions []*chargerpb.OcppTransaction
	closedAt     time.Time
}

func (s *Session) buildStartHistory(now time.Time) *startHistory {
	var starts []*chargerpb.OcppTransaction
	for c := range s.station.All() {
		if startWh := s.meters.GetStartWh(c.ID); c.IsRunning() && c.Transaction.ID != "" && startWh != nil {
			starts = append(starts, &chargerpb.OcppTransaction{OutletId: c.ID, TransactionId: c.Transaction.ID, StartWh: startWh})
		}
	}
	if starts == nil {
		return nil
	}
	return &startHistory{starts, now}
}

// getRecentStarts leaves out old ones, because a transaction id may be used again.
func (h *DeviceHistory) getRecentStarts(now time.Time) []*chargerpb.OcppTransaction {
	if h.starts == nil || now.Sub(h.starts.closedAt) > stopMemoryDuration {
		return nil
	}
	return h.starts.transactions
}

// getConnectorCount returns the highest connector that the device has reported.
func (s *Session) getConnectorCount() int32 {
	return max(s.config.History.connectorCount, s.observation.configuredOutletCount, s.station.GetHighestID())
}

// getOutletCount exceeds ocpp.connectors at a station whose outlets cannot all charge at once.
func (s *Session) getOutletCount() int32 {
	return max(s.grants.encoding.GetConnectorCount(), s.getConnectorCount())
}
