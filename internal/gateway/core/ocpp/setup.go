package ocpp

import (
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// maxStackLevel bounds the calls of a setup.
const maxStackLevel = 1000

// setupState is the progress of a setup (O6). A setup follows an accepted lease: it
// writes the guard, and then clears each level above the lease. Clearing the whole
// purpose would take one call, but leave the charger unlimited until the next.
type setupState int

const (
	setupNotStarted setupState = iota
	setupRunning
	// setupDone lasts for the connection, because a failed write deletes the guard.
	setupDone
)

func (s *Session) startSetup(grant *chargerpb.Grant) {
	s.grants.setup = setupRunning
	s.writeGuard(grant, true)
}

// queueSetupCall runs handleReply unless another purpose has made the setup obsolete.
func (s *Session) queueSetupCall(grant *chargerpb.Grant, action string, payload []byte, handleReply func(Frame)) {
	s.background = append(s.background, &call{action: action, payload: payload, handleReply: func(_ time.Time, reply Frame) {
		if grant.Ocpp.Encoding.UsesTransactionDefault == s.grants.encoding.UsesTransactionDefault {
			handleReply(reply)
		}
	}})
}

// abortSetup blames the latest grant, because that is the one that the owner awaits.
func (s *Session) abortSetup(action string, reply Frame) {
	s.grants.setup = setupNotStarted
	s.recordRefusal(s.grants.highest, action, reply)
}

func (s *Session) writeGuard(grant *chargerpb.Grant, mayRetry bool) {
	version, encoding := s.config.Version, grant.Ocpp.Encoding
	s.queueSetupCall(grant, setProfileAction, newGuardProfile().Encode(version, encoding), func(reply Frame) {
		switch {
		case reply.IsAccepted():
			s.readHighestLevel(grant)
		case mayRetry:
			s.queueClear(grant, clearCriteria{purpose: getPurpose(version, encoding), level: new(int32(guardLevel))},
				func() { s.writeGuard(grant, false) })
		default:
			s.abortSetup(setProfileAction+" of the guard", reply)
		}
	})
}

func (s *Session) readHighestLevel(grant *chargerpb.Grant) {
	version := s.config.Version
	action := version.choose("GetConfiguration", "GetVariables")
	payload := version.choose(`{"key":["ChargeProfileMaxStackLevel"]}`,
		`{"getVariableData":[{"component":{"name":"SmartChargingCtrlr"},"variable":{"name":"ProfileStackLevel"}}]}`)
	s.queueSetupCall(grant, action, []byte(payload), func(reply Frame) {
		highestLevel, err := strconv.Atoi(ParseSettingValue(reply))
		if err != nil || highestLevel > maxStackLevel {
			s.abortSetup(action+" of the highest stack level", reply)
			return
		}
		s.clearAll(grant, listForeignProfiles(version, grant.Ocpp.Encoding, int32(highestLevel)))
	})
}

// ParseSettingValue returns the value in a reply to GetConfiguration or GetVariables
// for one setting, or "" if it has none.
func ParseSettingValue(reply Frame) string {
	var result struct {
		Keys []struct {
			Value string `json:"value"`
		} `json:"configurationKey"`
		Variables []struct {
			Value string `json:"attributeValue"`
		} `json:"getVariableResult"`
	}
	switch {
	case reply.Type != TypeResult || json.Unmarshal(reply.Payload, &result) != nil:
		return ""
	case len(result.Keys) == 1:
		return result.Keys[0].Value
	case len(result.Variables) == 1:
		return result.Variables[0].Value
	}
	return ""
}

// listForeignProfiles selects every profile that would take precedence over the lease.
func listForeignProfiles(version Version, encoding *chargerpb.OcppEncoding, highestLevel int32) []clearCriteria {
	var list []clearCriteria
	for level := int32(leaseLevel + 1); level <= highestLevel; level++ {
		list = append(list, clearCriteria{purpose: getPurpose(version, encoding), level: new(level)})
	}
	if encoding.UsesTransactionDefault {
		list = append(list, clearCriteria{purpose: purposeTransaction})
		for index := range encoding.ConnectorCount {
			list = append(list, clearCriteria{purpose: purposeTransactionDefault, connector: new(index + 1)})
		}
	}
	return list
}

func (s *Session) clearAll(grant *chargerpb.Grant, remaining []clearCriteria) {
	if len(remaining) == 0 {
		s.grants.setup, s.isStatusDue = setupDone, true
		return
	}
	s.queueClear(grant, remaining[0], func() { s.clearAll(grant, remaining[1:]) })
}

// queueClear calls next once the charger holds no profile that matches criteria.
func (s *Session) queueClear(grant *chargerpb.Grant, criteria clearCriteria, next func()) {
	s.queueSetupCall(grant, clearProfileAction, criteria.encode(s.config.Version), func(reply Frame) {
		if reply.IsAccepted() || reply.GetStatus() == "Unknown" {
			next()
		} else {
			s.abortSetup(clearProfileAction, reply)
		}
	})
}
