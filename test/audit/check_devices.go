package main

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// grantDurationMicros is the longest lease from its anchor, on the device's clock (S1).
const grantDurationMicros = 29_700_000

// position is a charger's configuration in one topology.
type position struct {
	depot      *depot
	charger    *charger
	conductors []conductor
}

// topology is one saved version of the fleet.
type topology struct {
	*write
	depots    map[string]*depot
	positions map[string]*position
}

func newTopology(w *write) *topology {
	t := &topology{write: w, depots: map[string]*depot{}, positions: map[string]*position{}}
	for depotIndex := range w.Topology.Depots {
		d := &w.Topology.Depots[depotIndex]
		t.depots[d.ID] = d
		for index := range d.Chargers {
			c := &d.Chargers[index]
			t.positions[c.ID] = &position{d, c, d.listConductors(c)}
		}
	}
	return t
}

// findTopologyIndex returns the index of the newest topology at a store revision, such as a
// grant's rule version. The epoch does not identify a topology, because an edit keeps it.
func (h *history) findTopologyIndex(revision uint64) int {
	return max(0, sort.Search(len(h.topologies), func(i int) bool { return h.topologies[i].version > revision })-1)
}

// lease is a received grant, in the recorder's time and at the position of its rule version.
type lease struct {
	*chargerpb.Grant
	expiryTime time.Duration
	// position is nil if the topology lacks the charger.
	position *position
}

func (l *lease) getKey() grantKey { return grantKey{l.Epoch, l.Sequence} }

func (l *lease) getAmps(now time.Duration) int32 {
	if now < l.expiryTime {
		return l.LimitAmps
	}
	return l.FallbackAmps
}

// deviceState is what the frames of one device show.
type deviceState struct {
	id       deviceID
	boot     *boot
	bootTime time.Duration
	// sentClocks holds the boot id and clock of each Status that left the device.
	sentClocks map[[2]int64]bool
	key        grantKey
	// applied is the grant in force. Its fallback outlives its lease and a reboot.
	applied *lease
	// pending holds the grants that the device would still apply, lost ones included.
	pending []*lease
}

func (s *deviceState) convertClock(clock int64) time.Duration {
	return s.bootTime + time.Duration(float64(clock)/s.boot.ClockRate*float64(time.Microsecond))
}

// visitLeases calls visit for each grant under which the device may draw current, now or later.
func (s *deviceState) visitLeases(now time.Duration, visit func(p *position, amps int32)) {
	if l := s.applied; l != nil && l.position != nil && l.getAmps(now) > 0 {
		visit(l.position, l.getAmps(now))
	}
	for _, l := range s.pending {
		if l.position != nil && l.LimitAmps > 0 && now < l.expiryTime {
			visit(l.position, l.LimitAmps)
		}
	}
}

// deviceChecker replays a record in time order.
type deviceChecker struct {
	*history
	now     time.Duration
	devices map[deviceID]*deviceState
	// devicesByDepot holds each device that ever had a grant in a depot.
	devicesByDepot map[string]map[*deviceState]bool
}

func (h *history) checkDevices() {
	c := &deviceChecker{history: h, devices: map[deviceID]*deviceState{}, devicesByDepot: map[string]map[*deviceState]bool{}}
	for id := range h.topologies[0].depots {
		c.devicesByDepot[id] = map[*deviceState]bool{}
	}
	caps, convergence, links := newCapChecker(c), newConvergenceChecker(c), newLinkChecker(c)
	for _, e := range h.events {
		c.now = e.Time
		links.handleEvent(e)
		switch {
		case e.Boot != nil:
			c.handleBoot(e)
		case e.Status != nil:
			c.handleStatus(c.devices[e.Device], e)
		case e.Grant != nil:
			if l := c.handleGrant(c.devices[e.Device], e.Grant); l != nil && l.LimitAmps > 0 && l.position != nil {
				caps.checkDepot(l.position.depot.ID)
			}
		case e.Request != nil:
			caps.handleRequest(h.exchanges[e.Attempt])
		case e.Response != nil:
			caps.handleResponse(h.exchanges[e.Attempt])
		}
		convergence.handleEvent(e)
	}
	caps.addNote()
	links.addNote()
}

func (c *deviceChecker) handleBoot(e *event) {
	s := c.devices[e.Device]
	if s == nil {
		s = &deviceState{id: e.Device, sentClocks: map[[2]int64]bool{}}
		c.devices[e.Device] = s
	}
	s.boot, s.bootTime, s.key, s.pending = e.Boot, e.Time, grantKey{}, nil
	if s.applied != nil {
		s.applied.expiryTime = e.Time
	}
}

func (c *deviceChecker) handleStatus(s *deviceState, e *event) {
	if !e.IsLost {
		s.sentClocks[[2]int64{int64(e.Status.BootId), e.Status.Clock}] = true
	}
	s.key = grantKey{e.Status.Epoch, e.Status.Sequence}
	if index := slices.IndexFunc(s.pending, func(l *lease) bool { return l.getKey() == s.key }); index >= 0 {
		next := s.pending[index]
		if s.applied != nil {
			c.require(next.RuleVersion >= s.applied.RuleVersion, checkVersionOrder, c.now,
				"%v applied rule version %d after %d", s.id, next.RuleVersion, s.applied.RuleVersion)
		}
		s.applied = next
	}
	s.pending = slices.DeleteFunc(s.pending, func(l *lease) bool { return l.getKey().compare(s.key) <= 0 })
}

// handleGrant returns nil if the device can never apply the grant.
func (c *deviceChecker) handleGrant(s *deviceState, grant *chargerpb.Grant) *lease {
	isEchoSent := s.sentClocks[[2]int64{int64(grant.BootId), grant.SeenClock}]
	c.require(isEchoSent && grant.ExpiresAt <= grant.SeenClock+grantDurationMicros, checkLease, c.now,
		"%v got a lease that does not end within 29.7 s of a Status that it sent: %v", s.id, grant)
	l := &lease{grant, s.convertClock(grant.ExpiresAt), c.topologies[c.findTopologyIndex(grant.RuleVersion)].positions[s.id.Charger]}
	c.checkConfiguration(s, l)
	if grant.BootId != s.boot.ID {
		return nil
	}
	if outage, ok := c.findOutage(c.now); ok {
		anchorTime := s.convertClock(grant.ExpiresAt - grantDurationMicros)
		c.require(anchorTime <= outage.start, checkRenewal, c.now, "%v got a lease from an anchor %v after the majority was lost", s.id, anchorTime-outage.start)
	}
	if l.getKey().compare(s.key) <= 0 || l.expiryTime <= c.now {
		return nil
	}
	if l.LimitAmps > 0 && l.position != nil {
		c.checkOtherLeases(s, l)
		c.devicesByDepot[l.position.depot.ID][s] = true
	}
	s.pending = append(s.pending, l)
	return l
}

func (c *deviceChecker) checkConfiguration(s *deviceState, l *lease) {
	configured := cmp.Or(l.position, &position{charger: &charger{}}).charger
	isLimitValid := l.LimitAmps == 0 || minAmps <= l.LimitAmps && l.LimitAmps <= configured.MaxAmps
	c.require(isLimitValid && l.FallbackAmps <= min(l.LimitAmps, configured.FallbackAmps), checkGrant, c.now,
		"%v is configured as %+v and got %v", s.id, *configured, l.Grant)
}

// checkOtherLeases requires that the charger holds no current elsewhere (S13) or on another device (S12).
func (c *deviceChecker) checkOtherLeases(s *deviceState, l *lease) {
	s.visitLeases(c.now, func(p *position, amps int32) {
		c.require(slices.Equal(p.conductors, l.position.conductors), checkDraining, c.now,
			"%v holds %d A on %v, and got %v on %v", s.id, amps, p.conductors, l.Grant, l.position.conductors)
	})
	if other := c.devices[deviceID{s.id.Charger, !s.id.IsSpare}]; other != nil {
		var otherAmps int32
		other.visitLeases(c.now, func(_ *position, amps int32) { otherAmps = amps })
		c.require(otherAmps == 0, checkSingleDevice, c.now, "%v got %v while %v holds %d A", s.id, l.Grant, other.id, otherAmps)
	}
}
