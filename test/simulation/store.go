package simulation

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/store/core/clocksync"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/core/state/statetest"
)

const (
	adminTokenID    = "admin"
	startUnixMicros = 1_800_000_000_000_000
)

// store is the state machine behind a linearizable log. Consensus is reduced to
// its effects: delays, outages, and proposals that are lost or commit late.
type store struct {
	*world
	process
	state       *state.State
	directory   *wire.Directory
	commitCount int
	// records is the record store. A restore keeps it, with the facts of the lost entries.
	records kv.Memory
	// tokenID is the administrator's token, which each restore replaces.
	tokenID string
	// isUnconfirmed is set from a restore until its confirmation, and while it holds any depot.
	isUnconfirmed bool
	// awaitsConfirmation is set from a restore until the admin's confirmation. The checks of S15 must not take it from the state.
	awaitsConfirmation bool
	// isAttested is unset from a restore that may lack writes until an attestation.
	isAttested bool
	lostCaps
	// sessions holds each controller's stream once it has had its complete update.
	sessions      [controllerCount + maxDepotCount]*session
	lastRequestAt [controllerCount + maxDepotCount]time.Duration
	log           pipe
	// slowEntryMicros, unless it is 0, is the date of an entry that is slow to commit. No entry before it has a later one.
	slowEntryMicros int64
	// writeFault applies to the controllers' depot writes.
	writeFault impairment
	storeClock
	follower follower
	// confirmedRevisions has the revisions that the present leader has confirmed.
	confirmedRevisions timeline[uint64]
}

// session is one stream between a controller process and the store.
type session struct {
	controller            *controller
	openedAt              unit.Instant
	toStore, toController pipe
	proposedAction        wire.ControllerCommand_Action
	slowSession
}

func (w *world) startStore() {
	s := &store{world: w, tokenID: adminTokenID, state: state.New([]*wire.Token{{Id: adminTokenID, Role: token.RoleAdmin}})}
	s.log = pipe{process: &s.process}
	s.bootUnixMicros = startUnixMicros + w.drawDuration(0, 24*time.Hour).Microseconds()
	s.steady = clocksync.NewSteady(1, 0, 0, s.bootUnixMicros)
	w.store = s
	w.schedulePeriodic(w.tickPeriod, &s.process, s.expireControllers)
	w.schedulePeriodic(w.tickPeriod, &s.process, s.commitDueSchedules)
}

func (s *store) String() string {
	return "store"
}

func (s *store) commitDueSchedules() {
	if s.hasWrongClock() {
		s.superviseClock()
	}
	if s.state.IsScheduleDue(s.readWallClock()) {
		s.commit(&wire.Entry{})
	}
}

func (s *store) isAvailable() bool {
	return s.pausedUntil <= s.now
}

func (s *store) newSession(c *controller) *session {
	return &session{
		controller:   c,
		openedAt:     c.readClock(),
		toStore:      pipe{sender: c.node, receiver: storeNode, process: &s.process},
		toController: pipe{sender: storeNode, receiver: c.node, process: &c.process},
	}
}

func (c *controller) getID() state.ControllerID {
	return state.ControllerID{Name: c.name, Incarnation: c.incarnation}
}

func (c *controller) getIndex() int {
	return c.index
}

// handleRequest also proposes the writes of streams that have been replaced.
func (s *store) handleRequest(stream *session, request *wire.SessionRequest) {
	c := stream.controller
	if request.Open != nil {
		s.sendOrdered(&s.log, func() { s.registerController(stream, request.Open) })
	}
	if s.sessions[c.getIndex()] == stream {
		s.lastRequestAt[c.getIndex()] = s.now
	}
	for _, write := range request.Writes {
		s.proposeDepotWrite(c, write)
	}
	if len(request.Witnesses) > 0 {
		s.sendOrdered(&s.log, func() { s.commitWitnesses(request.Witnesses) })
	}
	if number := request.ConfirmationNumber; number != 0 {
		s.sendOrdered(&s.log, func() { s.confirm(stream, number) })
	}
	action := wire.ControllerCommand_ACTION_RESUME
	if request.Drain {
		action = wire.ControllerCommand_ACTION_DRAIN
	}
	if action != stream.proposedAction {
		stream.proposedAction = action
		s.sendOrdered(&s.log, func() { s.commitCommand(action, c.getID()) })
	}
}

func (s *store) registerController(stream *session, open *wire.SessionOpen) {
	index := stream.controller.getIndex()
	s.closeSession(index)
	s.logf(s, "registers %s", open.Name)
	s.commit(&wire.Entry{ControllerCommands: []*wire.ControllerCommand{
		{Action: wire.ControllerCommand_ACTION_REGISTER, Name: open.Name, Incarnation: open.Incarnation, Address: open.Address, Site: open.Site},
	}})
	s.sessions[index], s.lastRequestAt[index] = stream, s.now
	update := s.state.BuildCompleteUpdate(open)
	update.RevisionAges = s.listRevisionAges()
	s.sendUpdate(stream, update)
}

// listRevisionAges measures by a clock that is 1% slow, which makes readings last longest.
func (s *store) listRevisionAges() (ages []*wire.RevisionAge) {
	for _, sample := range s.confirmedRevisions.listSince(s.now - maxReadingAge) {
		ages = append(ages, &wire.RevisionAge{Revision: sample.value, AgeMicros: (s.now - sample.since).Microseconds() * 99 / 100})
	}
	return ages
}

func (s *store) confirm(stream *session, number uint64) {
	if s.sessions[stream.controller.getIndex()] == stream {
		s.oracle.observeConfirmation()
		s.confirmedRevisions = append(s.confirmedRevisions, timelineEntry[uint64]{s.now, s.state.GetRevision()})
		reading := s.state.ReadClock(s.steady.Read(s.now.Microseconds()))
		s.sendUpdate(stream, &wire.SessionUpdate{
			Revision: s.state.GetRevision(), ConfirmationNumber: number, Clock: reading, ConfirmedRevision: s.state.GetRevision(),
			PendingMicros: s.state.MeasurePendingMicros(reading, cmp.Or(s.slowEntryMicros, reading.UnixMicros)),
		})
	}
}

func (s *store) sendUpdate(stream *session, update *wire.SessionUpdate) {
	s.sendOrdered(&stream.toController, func() { stream.controller.receiveUpdate(stream, update) })
}

func (s *store) closeSession(index int) {
	if stream := s.sessions[index]; stream != nil {
		s.sessions[index] = nil
		s.sendOrdered(&stream.toController, func() { stream.controller.handleSessionEnd(stream) })
	}
}

// changeLeader ends all streams and restarts the controllers' timeouts.
func (s *store) changeLeader() {
	s.confirmedRevisions, s.supervisor = nil, clocksync.Supervisor{}
	for index := range s.sessions {
		s.closeSession(index)
		s.lastRequestAt[index] = max(s.now, s.pausedUntil)
	}
}

func (s *store) expireControllers() {
	timeout := 3*s.tickPeriod + 4*s.maxNodeLatency
	for _, entry := range s.directory.Controllers {
		index := slices.IndexFunc(s.controllers, func(c *controller) bool { return c.name == entry.Name })
		if s.now-s.lastRequestAt[index] > timeout {
			s.commitCommand(wire.ControllerCommand_ACTION_EXPIRE, state.ControllerID{Name: entry.Name, Incarnation: entry.Incarnation})
		}
	}
}

func (s *store) commitCommand(action wire.ControllerCommand_Action, id state.ControllerID) {
	s.logf(s, "commits %v of %s", action, id.Name)
	s.commit(&wire.Entry{ControllerCommands: []*wire.ControllerCommand{
		{Action: action, Name: id.Name, Incarnation: id.Incarnation, Address: id.Name},
	}})
}

func (s *store) proposeDepotWrite(writer *controller, write *wire.DepotWrite) {
	commit := func() {
		effects := s.commit(&wire.Entry{DepotWrites: []*wire.DepotWrite{write}})
		isAccepted := slices.ContainsFunc(effects.GetSessionUpdate(writer.getID()).GetDepots(), func(update *wire.DepotUpdate) bool {
			return update.DepotId == write.DepotId && update.CommittedWriteNumber == write.Number && !update.ReplaceRules && !update.KeepsRules
		})
		if s.isTracing() {
			s.logf(s, "commits write %d of %s epoch %d, accepted: %t", write.Number, write.DepotId, write.Epoch, isAccepted)
		}
		if isAccepted && !effects.DirectoryChanged {
			s.site.recordDepotWrite(write)
		}
	}
	if s.writeFault.until > s.now {
		s.sendUnordered(s.writeFault, &s.process, commit)
	} else {
		s.sendOrdered(&s.log, commit)
	}
}

// commitWrite applies an administrator's write. It returns the version, or 0 if
// the write was refused.
func (s *store) commitWrite(write *wire.Write) uint64 {
	write.TokenId = s.tokenID
	prepared, refusal := state.PrepareWrite(write)
	if refusal == nil {
		statetest.ConfirmRewiring(s.state, write)
		result := s.commit(&wire.Entry{Writes: []*wire.ClientWrite{prepared}}).Results[0]
		if refusal = result.Refusal; refusal == nil {
			s.logf(s, "saves it as version %d", result.Version)
			if isEdit := write.GetTopology() != nil || write.GetRetireChargerId()+write.GetIsolateChargerId() != ""; isEdit && !s.hasLostEdits {
				s.savedEdits = append(s.savedEdits, savedEdit{write, s.site.wiring})
			}
			return result.Version
		}
	}
	s.logf(s, "refuses it: %s %s", refusal.Field, refusal.Message)
	return 0
}

func (s *store) commit(entry *wire.Entry) *state.Effects {
	entry.FormatVersion, entry.UnixMicros = state.FormatVersion, cmp.Or(s.slowEntryMicros, s.readWallClock())+entry.ClockUpdate.GetStepMicros()
	if s.commitCount++; s.commitCount%factTransferInterval == 0 {
		entry.StoredFacts = s.storeFacts()
		s.oracle.sampleHistory()
	}
	effects := s.applyEntry(entry)
	s.recordRepeatedReadings()
	for index, stream := range s.sessions {
		if stream == nil {
			continue
		}
		if id := stream.controller.getID(); !s.state.IsRegistered(id) {
			s.closeSession(index)
		} else if update := effects.GetSessionUpdate(id); update != nil {
			s.sendUpdate(stream, update)
		}
	}
	if effects.DirectoryChanged {
		s.publishState()
	}
	return effects
}

func (s *store) publishState() {
	previous := s.directory
	s.directory = s.state.BuildDirectory(true)
	s.isUnconfirmed = s.awaitsConfirmation || s.state.GetHeldDepotCount() > 0
	snapshot := s.takeSnapshot()
	s.site.recordSnapshot(snapshot, !s.hasLostEdits)
	s.followWitnesses(snapshot)
	s.checkReleases(previous)
	for _, entry := range s.directory.Depots {
		for _, target := range s.site.slots {
			if target.depotID == entry.Id {
				target.owner, target.epoch = s.findRegisteredController(entry.Owner), entry.Epoch
			}
		}
	}
}

// findRegisteredController returns nil unless the store knows the controller's latest process.
func (s *store) findRegisteredController(name string) *controller {
	for _, c := range s.controllers {
		if c != nil && c.name == name && s.state.IsRegistered(c.getID()) {
			return c
		}
	}
	return nil
}

func (s *store) takeSnapshot() *wire.Snapshot {
	var data bytes.Buffer
	checkError(s.state.TakeSnapshot().Encode(&data))
	snapshot := &wire.Snapshot{}
	checkError(snapshot.UnmarshalVT(data.Bytes()))
	return snapshot
}

// loadSnapshot replaces the state with a copy of snapshot.
func (s *store) loadSnapshot(snapshot *wire.Snapshot) {
	restored, err := state.Restore(snapshot.CloneVT())
	checkError(err)
	s.state = restored
	s.changeLeader()
}

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}
