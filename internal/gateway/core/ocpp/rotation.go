package ocpp

import (
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/metering"
)

// stepRotations reads the phase rotations once, at a station whose connectors' currents are added by phase.
func (s *Session) stepRotations(now time.Time) {
	outletCount := s.getOutletCount()
	if s.hasRequestedRotations || outletCount < 2 || !metering.AddsPhases(s.grants.encoding) {
		return
	}
	s.hasRequestedRotations = true
	s.meters.AwaitRotations(now)
	s.timer.Schedule(now.Add(connector.NextReportTimeout))
	s.readRotations(make([]string, outletCount+1), 1)
}

// readRotations fills textsByID from id on. Its calls go first, because no overdraw is checked meanwhile.
func (s *Session) readRotations(textsByID []string, id int32) {
	setting, isLast := codec.SettingPhaseRotation, int(id) == len(textsByID)-1
	read := s.newSettingRead(setting, func(_ time.Time, value string, _ codec.Frame) {
		if s.config.Version == codec.Version16 {
			parseRotationList(textsByID, value)
		} else if textsByID[id] = value; value != "" && !isLast {
			s.readRotations(textsByID, id+1)
			return
		}
		s.meters.SetRotations(textsByID)
		s.isStatusDue = true
	})
	if s.config.Version == codec.Version201 {
		read.Call = codec.NewEVSEQuery(id, setting.Variable)
	}
	s.calls.background = slices.Insert(s.calls.background, 0, read)
}

// parseRotationList takes a value such as "0.RST, 1.RST, 2.STR".
func parseRotationList(textsByID []string, value string) {
	for item := range strings.SplitSeq(value, ",") {
		idText, text, _ := strings.Cut(strings.Trim(item, " []"), ".")
		if id := int(codec.Text(idText).ParseID()); id > 0 && id < len(textsByID) {
			textsByID[id] = text
		}
	}
}
