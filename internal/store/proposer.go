package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// headerBytes is the capacity for the header of an entry without zone offsets.
const headerBytes = 16

// proposal is one entry on its way through the log.
type proposal struct {
	entry *wire.Entry
	// handleEffects, if set, is called once the entry is applied, with
	// machine.mutex and leaderTerm.mutex held.
	handleEffects func(*state.Effects)
	// handleFailure is called if the proposal was queued and the log then
	// refused it. It must not block.
	handleFailure func(error)
	// changesTotals is as for a wire.Write.
	changesTotals bool
	// isBelowShare marks the writes that splitByShare lets overtake.
	isBelowShare bool
	// hasWaited is set once the proposal has been in its lane's queue.
	hasWaited bool
	// isFromController marks the proposals of laneControl that may wait. They keep their order.
	isFromController bool
	// writer is set for a single DepotWrite, which replaces a waiting one of the same writer.
	writer depotWriter

	lane lane
	// data is the encoded entry, until it is proposed.
	data                     []byte
	sizeBytes                int
	submittedAt, committedAt time.Time
	// fragmentCount leading fragments are in the log. data then has only the rest of the entry, after proposalIDBytes.
	fragmentCount uint32
}

// encodeEntry leaves room for the proposal id before the entry, and for its header after it.
func encodeEntry(entry *wire.Entry) ([]byte, error) {
	sizeBytes := proposalIDBytes + entry.SizeVT()
	data := make([]byte, sizeBytes, sizeBytes+headerBytes)
	if _, err := entry.MarshalToSizedBufferVT(data[proposalIDBytes:]); err != nil {
		return nil, fmt.Errorf("encode entry: %w", err)
	}
	return data, nil
}

// appendWrites makes p stand for other too. Both are unfragmented proposals of a writeStream.
func (p *proposal) appendWrites(other *proposal) {
	first, count := *p, len(p.entry.Writes)
	p.entry.Writes = slices.Concat(p.entry.Writes, other.entry.Writes)
	p.data = append(p.data, other.data[proposalIDBytes:]...)
	p.sizeBytes = len(p.data)
	p.handleEffects = func(effects *state.Effects) {
		first.handleEffects(&state.Effects{Results: effects.Results[:count]})
		other.handleEffects(&state.Effects{Results: effects.Results[count:]})
	}
	p.handleFailure = func(err error) { first.handleFailure(err); other.handleFailure(err) }
}

// proposer orders one term's proposals. Small safety writes and the leader's own entries
// enter the log at once. The others wait in their lane's queue while its window or the
// linkGate is closed, so that those overtake them. The log's group commit does the batching.
type proposer struct {
	log     replicatedLog
	term    uint64
	metrics *metrics

	// publishedClock is a copy of clock for the checks of each write, which would otherwise queue for mutex.
	publishedClock atomic.Pointer[logClock]
	// isOperatorLoad is that of a wire.WriteReplies.
	isOperatorLoad atomic.Bool

	// mutex is released by unlockAndSend wherever an entry may have been proposed.
	mutex sync.Mutex
	// pendingSends has the results of QueueProposal.
	pendingSends []func()
	clock        logClock
	zones        zoneOffsets
	// clusterVersion is the format version of the entries, once it exceeds wire.MinPeerVersion.
	clusterVersion uint32
	// nextID starts at a random value, so that ids differ between terms. See haveSameProposer.
	nextID uint64
	inLog  map[uint64]*proposal
	lanes  laneSet
	// unapplied is in log order.
	unapplied []unappliedEntry
	// fragmentInLogBytes is the data of the leading fragments in inLog.
	fragmentInLogBytes int
}

func newProposer(log replicatedLog, term uint64, clock logClock, metrics *metrics) *proposer {
	p := &proposer{log: log, term: term, clock: clock, metrics: metrics, zones: newZoneOffsets(), nextID: rand.Uint64(), inLog: map[uint64]*proposal{}, lanes: laneSet{gate: newLinkGate()}}
	p.publishedClock.Store(&clock)
	return p
}

// unlockAndSend sends the appends without mutex, for which the applier and all streams would wait meanwhile.
func (p *proposer) unlockAndSend() {
	sends := p.pendingSends
	p.pendingSends = nil
	p.mutex.Unlock()
	for _, send := range sends {
		send()
	}
}

// submitProposal does not block. After an error the entry is certainly not in the
// log; replica.ErrOverloaded is backpressure.
func (p *proposer) submitProposal(submitted *proposal, lane lane) (err error) {
	submitted.lane, submitted.submittedAt = lane, time.Now()
	if submitted.data, err = encodeEntry(submitted.entry); err != nil {
		return err
	}
	submitted.sizeBytes = len(submitted.data)

	p.mutex.Lock()
	defer p.unlockAndSend()
	switch {
	case p.lanes.isFull(lane):
		return replica.ErrOverloaded
	case p.lanes.mustWait(submitted, time.Now()):
		p.lanes.enqueueProposal(submitted)
		if p.lanes.gate.needsFragment(submitted) {
			p.refillWindowsLocked()
		}
		return nil
	}
	return p.proposeLocked(submitted)
}

// proposeLocked stamps the entry and appends it to the log. The time is read under
// the mutex, so that no entry has a time for which the offsets follow later.
func (p *proposer) proposeLocked(next *proposal) error {
	if err := next.encodeLastFragment(); err != nil {
		return err
	}
	now := p.clock.getDate(p.log, next.entry.ClockUpdate)
	header := &wire.Entry{ClockUpdate: p.clock.start, FormatVersion: max(p.clusterVersion, wire.MinPeerVersion), UnixMicros: now.UnixMicro()}
	// Many rules may end at once, so their deletion waits for the record store as an operator's batch does.
	header.DefersExpiry, next.entry.DefersExpiry = p.lanes.isHeld[laneBulkOperator], p.lanes.isHeld[laneBulkOperator]
	if p.zones.areDue(now) {
		header.ZoneOffsets = p.zones.getOffsets(now)
	}
	// Concatenated protobuf messages decode as their union.
	encodedHeader, err := header.MarshalVT()
	if err != nil {
		return fmt.Errorf("encode entry header: %w", err)
	}
	next.entry.FormatVersion, next.entry.UnixMicros, next.entry.ZoneOffsets = header.FormatVersion, header.UnixMicros, header.ZoneOffsets
	binary.BigEndian.PutUint64(next.data, p.nextID+1)
	send, err := p.log.QueueProposal(p.term, append(next.data, encodedHeader...), next.lane.getUrgency())
	if send != nil {
		p.pendingSends = append(p.pendingSends, send)
	}
	if err != nil {
		return err
	}
	p.nextID++
	p.lanes.gate.chargeBytes(len(next.data))
	p.lanes.gate.failover.chargeProposal(next, len(next.data))
	next.entry.ClockUpdate = cmp.Or(next.entry.ClockUpdate, header.ClockUpdate)
	p.clock.recordProposal(now, next.entry.ClockUpdate)
	p.publishedClock.Store(new(p.clock))
	p.zones.markProposed(now)
	p.unapplied = append(p.unapplied, unappliedEntry{p.nextID, header.UnixMicros})
	next.data = nil
	p.inLog[p.nextID] = next
	p.lanes.addToLog(next, time.Now())
	return nil
}

// takeProposals returns the committed proposals with these ids, with nil for those
// of another term, and refills the windows.
func (p *proposer) takeProposals(ids ...uint64) []*proposal {
	p.mutex.Lock()
	defer p.unlockAndSend()
	proposals := make([]*proposal, len(ids))
	for index, id := range ids {
		committed := p.inLog[id]
		if committed == nil {
			continue
		}
		proposals[index] = committed
		delete(p.inLog, id)
		if committed.isLeadingFragment() {
			p.fragmentInLogBytes -= len(committed.entry.Fragment.Data)
			continue
		}
		committed.committedAt = time.Now()
		p.metrics.commitSeconds[committed.lane].Observe(committed.committedAt.Sub(committed.submittedAt).Seconds())
		p.lanes.removeFromLog(committed)
	}
	p.refillWindowsLocked()
	return proposals
}

// finishProposal follows the application of an entry. After an exclusive one, the bulk
// lanes of the lower tiers pause for as long as it took, so that no stream of them gets
// more than half of the state machine's time.
func (p *proposer) finishProposal(applied *proposal) {
	if !applied.isExclusive() {
		return
	}
	p.changeLanes(func() { p.lanes.hasExclusiveEntry = false; p.lanes.pauseCount++ })
	time.AfterFunc(time.Since(applied.committedAt), func() { p.changeLanes(func() { p.lanes.pauseCount-- }) })
}

// recordBacklog follows the application of all entries that were committed at its start.
func (p *proposer) recordBacklog(applyDuration time.Duration) {
	p.changeLanes(func() { p.lanes.adjustWindow(applyDuration) })
}

func (p *proposer) changeLanes(change func()) {
	p.mutex.Lock()
	defer p.unlockAndSend()
	change()
	p.refillWindowsLocked()
}

func (p *proposer) refillWindowsLocked() {
	for p.admitNextLocked() {
		continue
	}
}

// admitNextLocked serves the first lane that may add a fragment or a proposal to the log, and reports whether there was one.
func (p *proposer) admitNextLocked() bool {
	for _, l := range p.lanes.getAdmissionOrder() {
		switch queue := p.lanes.queues[l]; {
		case len(queue) == 0:
		case p.advanceFragmentsLocked(l):
			return true
		case p.lanes.isWindowOpen(queue[0], time.Now()):
			next := p.lanes.dequeueMerged(l)
			if err := p.proposeLocked(next); err != nil {
				next.handleFailure(err)
			}
			return true
		}
	}
	return false
}

// recordLag throttles the lanes that have caused a controller's lag.
func (p *proposer) recordLag(lag time.Duration) {
	throttle, now := &p.lanes.throttle, time.Now()
	p.changeLanes(func() { throttle.throttleRanks(throttle.findBlamedRank(now.Add(-lag)), now, lagReportDuration) })
}

// prepareTakeover throttles operators' batches, since the remaining controllers need their time for the moved depots.
func (p *proposer) prepareTakeover() {
	p.changeLanes(func() { p.lanes.throttle.throttleRanks(rankOperatorBatches, time.Now(), takeoverDuration) })
}

// releaseThrottled proposes what the throttle now admits, and refuses what it has held for too long.
func (p *proposer) releaseThrottled() {
	p.mutex.Lock()
	defer p.unlockAndSend()
	p.refillWindowsLocked()
	// A large batch counts as usage only with its last fragment.
	p.isOperatorLoad.Store(p.lanes.backlogBytes[laneBulkOperator] > 0 || p.lanes.throttle.findBlamedRank(time.Now()) < rankUtility)
	for overdue := p.lanes.takeOverdue(time.Now()); overdue != nil; overdue = p.lanes.takeOverdue(time.Now()) {
		overdue.handleFailure(replica.ErrOverloaded)
	}
}

// stop discards the queued proposals of a term that has ended. The log refuses later ones.
func (p *proposer) stop() {
	p.changeLanes(func() { clear(p.lanes.queues[:]); clear(p.lanes.gate.waitingWrites) })
}

// addTimeZone makes the next entry carry the zone's UTC offset.
func (p *proposer) addTimeZone(name string) error {
	location, err := time.LoadLocation(name)
	if err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.zones.addZone(name, location)
	return nil
}

func (p *proposer) raiseClusterVersion(version uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.clusterVersion = max(p.clusterVersion, version)
}

func (p *proposer) areOffsetsDue(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.zones.areDue(now)
}

// readClock returns the date that an entry would get now.
func (p *proposer) readClock() time.Time {
	return p.publishedClock.Load().getDate(p.log, nil)
}
