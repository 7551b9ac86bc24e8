package ocpp

import (
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/metering"
)

// stepRotations reads the phase rotations once, at a station whose connectors' currents are added by phase.
func (s *Session) stepRotations() {
	outletCount := s.getOutletCount()
	if s.hasRequestedRotations || outletCount < 2 || !metering.AddsPhases(s.grants.encoding) {
		return
	}
	s.hasRequestedRotations = true
	setRotation := func(id int32, text string) {
		if text != "" && id > 0 && id <= outletCount && s.getOutlet(id) != nil {
			s.meters.SetRotation(id, text)
		}
	}
	if s.config.Version == codec.Version16 {
		s.queueCall(s.newSettingRead(codec.SettingPhaseRotation, func(_ time.Time, value string, _ codec.Frame) {
			for item := range strings.SplitSeq(value, ",") {
				id, text, _ := strings.Cut(strings.Trim(item, " []"), ".")
				setRotation(codec.Text(id).ParseID(), text)
			}
		}))
		return
	}
	for id := int32(1); id <= outletCount; id++ {
		s.queueCall(&call{Call: codec.NewEVSEQuery(id, codec.SettingPhaseRotation.Variable), handleReply: func(_ time.Time, reply codec.Frame) {
			setRotation(id, codec.SettingPhaseRotation.ParseValue(reply))
		}})
	}
}
