package main

import (
	"fmt"
	"slices"
	"time"
)

// linkChecker checks that a working link carries heartbeats and renewals in time.
type linkChecker struct {
	*deviceChecker
	healthyTime time.Duration
	impairments map[deviceID][]interval
	isExpired   map[*lease]bool
}

func newLinkChecker(c *deviceChecker) *linkChecker {
	return &linkChecker{deviceChecker: c, healthyTime: never, impairments: map[deviceID][]interval{}, isExpired: map[*lease]bool{}}
}

// handleEvent must run before deviceChecker applies e.
func (c *linkChecker) handleEvent(e *event) {
	switch {
	case e.Marker == markerHealthy:
		c.healthyTime = e.Time
	case e.Silence > 0 && e.Time-e.Silence > c.healthyTime:
		c.require(e.Silence <= maxSilence, checkHeartbeat, e.Time, "%v got no frame for %v", e.Device, e.Silence)
	case e.ImpairmentDuration > 0:
		c.impairments[e.Device] = append(c.impairments[e.Device], interval{e.Time, e.Time + e.ImpairmentDuration})
	case e.Status != nil:
		c.checkExpiry(c.devices[e.Device])
	}
}

// checkExpiry allows a lease above 0 A to expire only if it overlaps an impairment of its link or a store outage.
func (c *linkChecker) checkExpiry(s *deviceState) {
	l := s.applied
	if l == nil || l.LimitAmps == 0 || l.BootId != s.boot.ID || c.isExpired[l] {
		return
	}
	if l.expiryTime <= c.now {
		c.isExpired[l] = true
	}
	anchorTime := s.convertClock(l.ExpiresAt - grantDurationMicros)
	overlapsLease := func(fault interval) bool { return fault.start < l.expiryTime && anchorTime < fault.end }
	if c.areOutagesKnown && !slices.ContainsFunc(c.impairments[s.id], overlapsLease) && !slices.ContainsFunc(c.outages, overlapsLease) {
		c.require(!c.isExpired[l], checkExpiry, l.expiryTime, "%v got no renewal of %v", s.id, l.Grant)
	}
}

func (c *linkChecker) addNote() {
	c.notes = append(c.notes, fmt.Sprintf("%d leases above 0 A expired", len(c.isExpired)))
}
