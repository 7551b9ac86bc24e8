package ocpp

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// maxPingSeconds is a third of the shortest lease.
const maxPingSeconds = 10

// newSettingRead passes handleValue an empty value if the reply has none.
func (s *Session) newSettingRead(target codec.Setting, handleValue func(now time.Time, value string, reply codec.Frame)) *call {
	return &call{Call: s.config.Version.NewSettingRead(target), handleReply: func(now time.Time, reply codec.Frame) {
		handleValue(now, target.ParseValue(reply), reply)
	}}
}

// describeRead says what the charger has answered in place of a usable value.
func (s *Session) describeRead(target codec.Setting, value string, reply codec.Frame) string {
	version := s.config.Version
	return fmt.Sprintf("%s of %s: %s", version.NewSettingRead(target).Action, target.GetName(version), cmp.Or(reply.ErrorCode, fmt.Sprintf("value %q", value)))
}

func (s *Session) newSettingWrite(target codec.Setting, value string, handleStatus func(status string)) *call {
	return &call{Call: s.config.Version.NewSettingWrite(target, value), handleReply: func(_ time.Time, reply codec.Frame) {
		handleStatus(target.ParseWriteStatus(reply))
	}}
}

// limitPingInterval makes the charger notice a frozen gateway, whose kernel keeps the connection open. 0 turns pings off.
func (s *Session) limitPingInterval() {
	s.queueCall(s.newSettingRead(codec.SettingPingInterval, func(_ time.Time, value string, _ codec.Frame) {
		if seconds, err := strconv.Atoi(value); err == nil && (seconds <= 0 || seconds > maxPingSeconds) {
			s.queueCall(s.newSettingWrite(codec.SettingPingInterval, strconv.Itoa(maxPingSeconds), func(string) {}))
		}
	}))
}

// checkSettings reads the settings on which the gateway relies, and writes those that fall short.
func (s *Session) checkSettings() {
	s.prepareForOutage()
	s.limitPingInterval()
	s.keepTransactionsAtZero(true)
}
