package ocpp

import (
	"errors"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// The only copy of a billing message may be of the other OCPP version, after a change of the charger's. Nothing
// is translated, so the session briefly replaces its connection to the CSMS with one of that version.

// otherVersionInterval bounds the interruptions for a CSMS that no longer takes that version.
const otherVersionInterval = time.Hour

var errVersionSwitch = errors.New("the connection is replaced to deliver billing messages of another OCPP version")

// otherVersionState follows that replacement.
type otherVersionState struct {
	// isRequested is set until the next dial, and isInUse from that one until the one after it.
	isRequested, isInUse bool
	requestedAt          time.Time
}

// BeginUpstreamDial precedes each dial of the CSMS. It returns the only version to offer, or "" for those of the charger.
func (s *Session) BeginUpstreamDial() codec.Version {
	v := &s.proxy.otherVersion
	if v.isInUse, v.isRequested = v.isRequested, false; !v.isInUse {
		return ""
	}
	return codec.Version(s.config.Version.Choose(string(codec.Version201), string(codec.Version16)))
}

// stepOtherVersion ends an idle connection to the CSMS if the next call needs the version that it lacks.
func (s *Session) stepOtherVersion(now time.Time) {
	p, v := &s.proxy, &s.proxy.otherVersion
	if v.isInUse {
		if s.selectRequest(now, true) == nil {
			s.failUpstream(errVersionSwitch)
		}
		return
	}
	if p.findRequest(func(r *request) bool { return r.isOfOtherVersion }) == nil || s.selectRequest(now, true) == nil {
		return
	}
	isBusy := len(p.calls)+len(p.unfilteredCalls) > 0 || p.findRequest(func(r *request) bool { return !r.isDeferred }) != nil ||
		slices.ContainsFunc(s.calls.unanswered, func(c *call) bool { return c.kind == upstreamCall }) || len(s.output.ToUpstream) > 0
	if !isBusy && s.isDue(now, v.requestedAt.Add(otherVersionInterval)) {
		v.isRequested, v.requestedAt = true, now
		s.failUpstream(errVersionSwitch)
	}
}

// IsSwitchingVersion reports whether the next dial begins or ends that replacement, and so follows no outage.
func (s *Session) IsSwitchingVersion() bool {
	return s.proxy.otherVersion.isRequested || s.proxy.otherVersion.isInUse
}
