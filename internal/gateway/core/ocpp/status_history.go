package ocpp

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// A StopTransaction names no connector. This file rules connectors out by their statuses, all on the charger's own clock.

const (
	// maxStatusDistance is above the time between a stop and the status that it causes.
	maxStatusDistance    = 10 * time.Second
	maxStatusChangeCount = 32
)

type statusClass int

const (
	// statusAmbiguous is that of a status which some models keep through the end of a transaction.
	statusAmbiguous statusClass = iota
	statusIdle
	statusRunning
)

var statusClasses = map[codec.Text]statusClass{"Available": statusIdle, "Reserved": statusIdle, "Charging": statusRunning, "SuspendedEV": statusRunning}

type statusChange struct {
	timestamp time.Time
	class     statusClass
}

// recordStatusChange takes a StatusNotification of OCPP 1.6 for o.
func (s *station) recordStatusChange(o *outlet, notification *report) {
	timestamp, _ := notification.Timestamp.ParseTimestamp()
	if timestamp.IsZero() || s.latestStatusTimestamp.Sub(timestamp) > maxClockOffset {
		for id := range s.outlets {
			s.outlets[id].statusChanges = nil
		}
	}
	class, count := statusClasses[notification.Status], len(o.statusChanges)
	if s.latestStatusTimestamp = timestamp; !timestamp.IsZero() && (count == 0 || o.statusChanges[count-1].class != class) {
		o.statusChanges = append(o.statusChanges[max(count+1-maxStatusChangeCount, 0):], statusChange{timestamp, class})
	}
}

// isOnlyPossibleOutlet reports whether no other of outletCount outlets than outletID can have sent stop.
func (s *station) isOnlyPossibleOutlet(stop *report, outletID, outletCount int32) bool {
	timestamp, _ := stop.Timestamp.ParseTimestamp()
	for id := int32(1); id <= outletCount; id++ {
		if s.rulesOutStop(id, timestamp) == (id == outletID) {
			return false
		}
	}
	return true
}

func (s *station) rulesOutStop(outletID int32, timestamp time.Time) bool {
	if int(outletID) >= len(s.outlets) {
		return false
	}
	class := statusAmbiguous
	for _, change := range s.outlets[outletID].statusChanges {
		if change.timestamp.Sub(timestamp).Abs() <= maxStatusDistance {
			return false
		}
		if change.timestamp.Before(timestamp) {
			class = change.class
		}
	}
	// The status that ends a running transaction may follow its stop.
	return class == statusIdle || class == statusRunning && s.latestStatusTimestamp.Sub(timestamp) > maxStatusDistance
}
