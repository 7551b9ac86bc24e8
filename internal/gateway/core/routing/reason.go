package routing

import "time"

// The least values of Close.retry_delay_ms.
const (
	refusalRetryDelay = 3 * time.Second
	// faultRetryDelay is for a fault of the charger or the gateway that is likely to last.
	faultRetryDelay = 2 * time.Second
	// trialRetryDelay is short, since a charger that finds no better gateway is to return.
	trialRetryDelay = time.Second
)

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
	ReasonOwnerUnknown
	ReasonSiteOwned
	CloseReasonCount
)

var reasons = [CloseReasonCount]struct {
	name string
	// isRefusal is set if reconnecting at once would end the same way.
	isRefusal  bool
	retryDelay time.Duration
}{
	ReasonDisconnected:        {name: "disconnected"},
	ReasonSlowReader:          {name: "slow_reader"},
	ReasonMalformedFrame:      {name: "malformed_frame", retryDelay: faultRetryDelay},
	ReasonRateLimit:           {name: "rate_limit", retryDelay: faultRetryDelay},
	ReasonHelloTimeout:        {name: "hello_timeout"},
	ReasonHelloMismatch:       {name: "hello_mismatch", isRefusal: true},
	ReasonUnsupportedVersion:  {name: "unsupported_version", isRefusal: true},
	ReasonIdleTimeout:         {name: "idle_timeout"},
	ReasonDuplicate:           {name: "duplicate", retryDelay: faultRetryDelay},
	ReasonUnknownCharger:      {name: "unknown_charger", isRefusal: true},
	ReasonOwnerUnreachable:    {name: "owner_unreachable", retryDelay: faultRetryDelay},
	ReasonOwnerUnknown:        {name: "owner_unknown", retryDelay: trialRetryDelay},
	ReasonSiteOwned:           {name: "site_owned", retryDelay: faultRetryDelay},
	ReasonClosedByOwner:       {name: "closed_by_owner"},
	ReasonDraining:            {name: "draining"},
	ReasonRevoked:             {name: "revoked", isRefusal: true},
	ReasonReauthenticate:      {name: "reauthenticate"},
	ReasonReplyTimeout:        {name: "reply_timeout"},
	ReasonClockMismatch:       {name: "clock_mismatch"},
	ReasonUpstreamUnavailable: {name: "csms_unavailable"},
}

// String returns the reason's name in metrics and Close frames.
func (reason CloseReason) String() string {
	return reasons[reason].name
}
