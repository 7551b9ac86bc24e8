// Package accounting collects the energy readings of a depot's chargers, and turns them into reports for the
// record store. It keeps no sum: the store counts each rise once, so a new owner needs nothing from the previous one.
package accounting

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const maxConnectorCount = 64

// Collector belongs to one epoch. Its zero value is ready.
type Collector struct {
	// chargers is indexed by Charger.Handle.
	chargers []charger
	// removed has the unreported readings of ended handles, oldest first.
	removed []removedChargers
	// endedSessions is by Charger.Handle.
	endedSessions map[int][]EndedSession
	// origin is the store's time at the instant 0, as of the latest call of Collect.
	origin unit.StoreTime
	// hasBoundary is set while the start or end of a session has not been reported.
	hasBoundary bool
	// hasBacklog is set if the latest report was full.
	hasBacklog bool
	// hasReported is set by the first report of the present chargers.
	hasReported bool

	// chargerIDs waits for the next report.
	chargerIDs []string

	meteredWh   int64
	reportCount uint64
	reportedAt  unit.Instant
	baseLoads   []*wire.BaseLoadSum
	sampledAt   unit.Instant
}

// Charger identifies the sender of a Status.
type Charger struct {
	// Handle is a small number that refers to no other device in this epoch.
	Handle   int
	ID       string
	MaxWatts uint32
}

type charger struct {
	id       string
	maxWatts uint32
	// identifiesSessions is set once a Status has had connectors.
	identifiesSessions bool
	connectors         []connector
	// statusTime is that of the latest Status.
	statusTime statusTime
}

// removedChargers were last in the claim with epoch. Under a later one, their readings
// would outrank the newer ones of the charger's next handle, here or in another depot.
type removedChargers struct {
	epoch    uint64
	chargers []charger
}

// RemoveCharger ends a handle that was last in the claim with epoch.
func (c *Collector) RemoveCharger(handle int, epoch uint64) {
	if handle >= len(c.chargers) {
		return
	}
	removed := c.chargers[handle]
	c.chargers[handle] = charger{}
	delete(c.endedSessions, handle)
	if !slices.ContainsFunc(removed.connectors, func(target connector) bool { return target.needsReport || len(target.queued) > 0 }) {
		return
	}
	if count := len(c.removed); count == 0 || c.removed[count-1].epoch != epoch {
		c.removed = append(c.removed, removedChargers{epoch: epoch})
	}
	latest := &c.removed[len(c.removed)-1]
	latest.chargers = append(latest.chargers, removed)
}

// ListChargers has the next call of Collect report ids as a site node's chargers. The store accepts their sessions after a move too.
func (c *Collector) ListChargers(ids []string) {
	c.chargerIDs, c.hasBoundary = ids, true
}

// GetMeteredWh returns the energy since each connector's first reading. It is for metrics, which tolerate its reset.
func (c *Collector) GetMeteredWh() int64 {
	return c.meteredWh
}

// RecordStatus takes a current Status, as in delivery.Observation, that was received at now. findVehicle returns the id for a Session.VehicleKey, or "".
func (c *Collector) RecordStatus(now unit.Instant, source Charger, status *chargerpb.Status, findVehicle func(key []byte) string) {
	for len(c.chargers) <= source.Handle {
		c.chargers = append(c.chargers, charger{})
	}
	sender := &c.chargers[source.Handle]
	at := sender.statusTime.advance(now, status)
	if sender.statusTime.measureDelay(at.sendTime) > minCorrectedDelay {
		for index := range sender.connectors {
			sender.connectors[index].redateReadings(at.sendTime)
		}
	}
	sender.id, sender.maxWatts, sender.statusTime = source.ID, max(source.MaxWatts, 1), at
	if sender.identifiesSessions = sender.identifiesSessions || len(status.Connectors) > 0 || status.Ocpp != nil; !sender.identifiesSessions {
		c.addReading(sender.getConnector(1), reading{
			start: unit.DistantPast, takenAt: at.sentAt, energyWh: status.SessionEnergyWh, hasEnded: status.DemandMaxAmps == 0,
			mayFollowGap: at.followsSilence, unobservedSince: at.previousAt, source: at.sendTime,
		})
	}
	for _, reported := range status.Connectors {
		if reported.Id >= 1 && reported.Id <= maxConnectorCount {
			target := sender.getConnector(uint32(reported.Id))
			if c.recordConnector(at, source.Handle, target, reported, findVehicle); status.Ocpp == nil && reported.Session == nil && reported.RegisterWh != nil {
				c.recordIdleRegister(at, target, reported)
			}
		}
	}
}

func (c *charger) getConnector(id uint32) *connector {
	for index := range c.connectors {
		if c.connectors[index].id == id {
			return &c.connectors[index]
		}
	}
	c.connectors = append(c.connectors, connector{id: id})
	return &c.connectors[len(c.connectors)-1]
}

func (c *Collector) recordConnector(at statusTime, handle int, target *connector, reported *chargerpb.Connector, findVehicle func(key []byte) string) {
	newReading := func(session *chargerpb.Session, takenAt int64) reading {
		return reading{
			sessionID: session.Id, start: at.convert(session.StartedAt, unit.DistantPast), takenAt: at.convert(takenAt, at.sentAt),
			energyWh: session.EnergyWh, vehicleID: findVehicle(session.VehicleKey),
			startRegisterWh: session.GetStartRegisterWh(), hasRegister: session.StartRegisterWh != nil, lacksFinalReading: session.LacksFinalReading && session.EndedAt != 0,
			unobservedSince: at.previousAt, source: at.sendTime,
		}
	}
	ended := reported.EndedSessions[max(len(reported.EndedSessions)-wire.MaxRepeatedSessionCount+1, 0):]
	// Only the list's first session lacks a predecessor. The store knows whether that one is new.
	mayFollowGap := at.followsSilence
	for index, session := range ended {
		if session.Id == target.endedID && session.EnergyWh <= target.endedWh && (!session.LacksFinalReading || target.isEndedIncomplete) {
			ended, mayFollowGap = ended[index+1:], false
			break
		}
	}
	for _, session := range ended {
		if session.Id != 0 {
			end := newReading(session, session.EndedAt)
			end.mayFollowGap, mayFollowGap = mayFollowGap, false
			end.hasEnded, target.endedID, target.endedWh, target.isEndedIncomplete = true, session.Id, session.EnergyWh, session.LacksFinalReading
			c.addReading(target, end)
			c.noteEnd(handle, target, end)
		}
	}
	target.wasReported = true
	if session := reported.Session; session.GetId() != 0 && session.Id != target.endedID {
		next := newReading(session, session.SampledAt)
		next.mayFollowGap = mayFollowGap
		if !next.hasRegister && !reported.HasStartRegisters && reported.RegisterWh != nil && reported.RegisterSampledAt == session.SampledAt {
			next.hasRegister, next.startRegisterWh = true, *reported.RegisterWh-session.EnergyWh
		}
		c.addReading(target, next)
	}
}

// recordIdleRegister queues one reading after each session, and one before the first. By those the store counts the energy that was not reported.
func (c *Collector) recordIdleRegister(at statusTime, target *connector, reported *chargerpb.Connector) {
	var last *chargerpb.Session
	if count := len(reported.EndedSessions); count > 0 {
		last = reported.EndedSessions[count-1]
	}
	if target.hasIdleRegister && target.idleAfterID == last.GetId() || reported.RegisterSampledAt < last.GetEndedAt() {
		return
	}
	target.hasIdleRegister, target.idleAfterID, c.hasBoundary = true, last.GetId(), true
	target.queueReading(reading{
		sessionID: last.GetId(), start: unit.DistantPast, takenAt: at.convert(reported.RegisterSampledAt, at.sentAt),
		startRegisterWh: *reported.RegisterWh, hasEnded: true, hasRegister: true, isIdle: true, source: at.sendTime,
	})
}
