package routing

// CloseReason is why a connection ended.
type CloseReason int

// The reasons for closing a connection.
const (
	ReasonDisconnected CloseReason = iota
	ReasonSlowReader
	ReasonMalformedFrame
	ReasonRateLimit
	ReasonHelloTimeout
	ReasonHelloMismatch
	ReasonUnsupportedVersion
	ReasonIdleTimeout
	ReasonDuplicate
	ReasonUnknownCharger
	ReasonOwnerUnreachable
	ReasonClosedByOwner
	ReasonDraining
	ReasonRevoked
	ReasonReplyTimeout
	ReasonUpstreamUnavailable
	ReasonClockMismatch
	ReasonReauthenticate
	CloseReasonCount
)

var reasons = [CloseReasonCount]struct {
	name string
	// isRefusal is set if reconnecting at once would end the same way.
	isRefusal bool
}{
	ReasonDisconnected:        {"disconnected", false},
	ReasonSlowReader:          {"slow_reader", false},
	ReasonMalformedFrame:      {"malformed_frame", false},
	ReasonRateLimit:           {"rate_limit", false},
	ReasonHelloTimeout:        {"hello_timeout", false},
	ReasonHelloMismatch:       {"hello_mismatch", true},
	ReasonUnsupportedVersion:  {"unsupported_version", true},
	ReasonIdleTimeout:         {"idle_timeout", false},
	ReasonDuplicate:           {"duplicate", false},
	ReasonUnknownCharger:      {"unknown_charger", true},
	ReasonOwnerUnreachable:    {"owner_unreachable", false},
	ReasonClosedByOwner:       {"closed_by_owner", false},
	ReasonDraining:            {"draining", false},
	ReasonRevoked:             {"revoked", true},
	ReasonReauthenticate:      {"reauthenticate", false},
	ReasonReplyTimeout:        {"reply_timeout", false},
	ReasonClockMismatch:       {"clock_mismatch", false},
	ReasonUpstreamUnavailable: {"csms_unavailable", false},
}

// String returns the reason's name in metrics and Close frames.
func (reason CloseReason) String() string {
	return reasons[reason].name
}
