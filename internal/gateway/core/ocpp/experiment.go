package ocpp

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/metering"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file is what package qualify needs of a session beyond the part of an owner.

// SendCall queues a call of an experiment. handleReply gets an error if the charger does not answer.
func (s *Session) SendCall(sent codec.Call, handleReply func(reply codec.Frame)) {
	s.queueCall(&call{Call: sent, handleReply: func(_ time.Time, reply codec.Frame) { handleReply(reply) }})
}

// RequestMessage triggers a call of the charger. With onlyIfIdle it does so only if no other call waits.
func (s *Session) RequestMessage(action string, onlyIfIdle bool) {
	if !onlyIfIdle || len(s.calls.background) == 0 {
		s.queueTrigger(action)
	}
}

// SetEncoding lets the session report the meter before its first grant.
func (s *Session) SetEncoding(encoding *chargerpb.OcppEncoding) {
	s.grants.encoding = encoding
}

// NewLeaseRemoval returns the call that leaves the charger at the guard's 0 A. The session counts that as a pause from now on.
func (s *Session) NewLeaseRemoval(now time.Time) codec.Call {
	s.grants.pauses.RecordProfile(now, now)
	return s.config.Version.NewProfileClear(s.selectLevel(profile.LeaseLevel))
}

// GetFirmwareVersion returns "" unless the charger has booted on this connection.
func (s *Session) GetFirmwareVersion() string {
	return s.boot.firmwareVersion
}

// GetStation returns the connectors and their meters, which the caller only reads.
func (s *Session) GetStation() (*connector.Station, *metering.Station) {
	return s.station, s.meters
}
