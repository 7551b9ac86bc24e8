package store

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// lane is a class of proposals with its own backpressure.
type lane int

const (
	laneRoutine lane = iota
	laneSafety
	// laneControl holds controllers' writes and the leader's own entries.
	laneControl
	laneCount
)

func (l lane) String() string {
	return [laneCount]string{"routine", "safety", "control"}[l]
}

// maxPendingBytes is the backlog at which each lane refuses further proposals.
// The routine one is about 20,000 rule writes.
var maxPendingBytes = [laneCount]int{laneRoutine: 2 << 20, laneSafety: 16 << 20, laneControl: 64 << 20}

const (
	// routineWindowBytes bounds the routine entries in the log that are not yet
	// applied, and so the work ahead of a safety write: about 1,000 rule writes.
	routineWindowBytes = 128 << 10
	// smallEntryWindowBytes replaces it for entries up to maxSmallEntryBytes. Those
	// arrive evenly, so most of them await replication and not the state machine. It
	// admits 50,000 writes/s while a commit takes 70 ms. See journal/scale-out.md.
	smallEntryWindowBytes = 512 << 10
	maxSmallEntryBytes    = 16 << 10
	// maxQueuedEntryBytes is the backlog that a queue of large batches may reach.
	// They count toward maxPendingBytes with routineWindowBytes each, so that one
	// large batch does not get all other routine writes refused.
	maxQueuedEntryBytes = 4 * wire.MaxWriteBytes
	// headerBytes is the capacity for the header of an entry without zone offsets.
	headerBytes = 16
)

// proposal is one entry on its way through the log.
type proposal struct {
	entry *wire.Entry
	// handleEffects, if set, is called once the entry is applied, with
	// machine.mutex and leaderTerm.mutex held.
	handleEffects func(*state.Effects)
	// handleFailure is called if a routine proposal was queued and the log then
	// refused it. It must not block.
	handleFailure func(error)

	lane lane
	// data is the encoded entry, until it is proposed.
	data        []byte
	sizeBytes   int
	submittedAt time.Time
}

// getBacklogBytes is what the proposal counts toward maxPendingBytes.
func (p *proposal) getBacklogBytes() int {
	if p.lane == laneRoutine {
		return min(p.sizeBytes, routineWindowBytes)
	}
	return p.sizeBytes
}

// getWindowBytes is the size of the routine entries in the log at which this one waits.
func (p *proposal) getWindowBytes() int {
	if p.sizeBytes <= maxSmallEntryBytes {
		return smallEntryWindowBytes
	}
	return routineWindowBytes
}

// proposer orders one term's proposals. Safety and control proposals enter the log
// at once. Routine ones wait here while the routine window is full, so the others
// overtake them. The log's group commit does the batching.
type proposer struct {
	log     replicatedLog
	metrics *metrics

	mutex sync.Mutex
	zones zoneOffsets
	// clusterVersion is the format version of the entries, once it exceeds wire.MinPeerVersion.
	clusterVersion uint32
	// nextID starts at a random value, so that ids differ between terms.
	nextID       uint64
	inLog        map[uint64]*proposal
	routineQueue []*proposal
	// backlogBytes covers inLog and routineQueue.
	backlogBytes                   [laneCount]int
	routineInLogBytes, queuedBytes int
}

func newProposer(log replicatedLog, metrics *metrics) *proposer {
	return &proposer{log: log, metrics: metrics, zones: newZoneOffsets(), nextID: rand.Uint64(), inLog: map[uint64]*proposal{}}
}

// submitProposal does not block. After an error the entry is certainly not in the
// log; replica.ErrOverloaded is backpressure.
func (p *proposer) submitProposal(submitted *proposal, lane lane) error {
	submitted.lane, submitted.submittedAt = lane, time.Now()
	submitted.sizeBytes = proposalIDBytes + submitted.entry.SizeVT()
	submitted.data = make([]byte, submitted.sizeBytes, submitted.sizeBytes+headerBytes)
	if _, err := submitted.entry.MarshalToSizedBufferVT(submitted.data[proposalIDBytes:]); err != nil {
		return fmt.Errorf("encode entry: %w", err)
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.backlogBytes[lane] >= maxPendingBytes[lane] || lane == laneRoutine && p.queuedBytes >= maxQueuedEntryBytes {
		return replica.ErrOverloaded
	}
	if lane == laneRoutine && (len(p.routineQueue) > 0 || p.routineInLogBytes >= submitted.getWindowBytes()) {
		p.routineQueue = append(p.routineQueue, submitted)
		p.queuedBytes += submitted.sizeBytes
	} else if err := p.proposeLocked(submitted); err != nil {
		return err
	}
	p.backlogBytes[lane] += submitted.getBacklogBytes()
	return nil
}

// proposeLocked stamps the entry and appends it to the log. The time is read under
// the mutex, so that no entry has a time for which the offsets follow later.
func (p *proposer) proposeLocked(next *proposal) error {
	now := time.Now()
	header := &wire.Entry{FormatVersion: max(p.clusterVersion, wire.MinPeerVersion), UnixMicros: now.UnixMicro()}
	if p.zones.areDue(now) {
		header.ZoneOffsets = p.zones.getOffsets(now)
	}
	// Concatenated protobuf messages decode as their union.
	encodedHeader, err := header.MarshalVT()
	if err != nil {
		return fmt.Errorf("encode entry header: %w", err)
	}
	next.entry.FormatVersion, next.entry.UnixMicros, next.entry.ZoneOffsets = header.FormatVersion, header.UnixMicros, header.ZoneOffsets
	p.nextID++
	binary.BigEndian.PutUint64(next.data, p.nextID)
	if err := p.log.Propose(append(next.data, encodedHeader...)); err != nil {
		return err
	}
	p.zones.markProposed(now)
	next.data = nil
	p.inLog[p.nextID] = next
	switch next.lane {
	case laneSafety:
		p.log.ExpediteCommit()
	case laneRoutine:
		p.routineInLogBytes += next.sizeBytes
	}
	return nil
}

// takeProposals returns the committed proposals with these ids, with nil for those
// of another term, and refills the routine window.
func (p *proposer) takeProposals(ids ...uint64) []*proposal {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	proposals := make([]*proposal, len(ids))
	for index, id := range ids {
		committed := p.inLog[id]
		if committed == nil {
			continue
		}
		proposals[index] = committed
		delete(p.inLog, id)
		p.metrics.commitSeconds[committed.lane].Observe(time.Since(committed.submittedAt).Seconds())
		p.backlogBytes[committed.lane] -= committed.getBacklogBytes()
		if committed.lane == laneRoutine {
			p.routineInLogBytes -= committed.sizeBytes
		}
	}
	for len(p.routineQueue) > 0 && p.routineInLogBytes < p.routineQueue[0].getWindowBytes() {
		next := p.routineQueue[0]
		p.routineQueue[0], p.routineQueue = nil, p.routineQueue[1:]
		p.queuedBytes -= next.sizeBytes
		if err := p.proposeLocked(next); err != nil {
			p.backlogBytes[laneRoutine] -= next.getBacklogBytes()
			next.handleFailure(err)
		}
	}
	return proposals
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

// raiseClusterVersion reports whether version exceeds that of every earlier call.
func (p *proposer) raiseClusterVersion(version uint32) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isRaised := version > p.clusterVersion
	p.clusterVersion = max(p.clusterVersion, version)
	return isRaised
}

func (p *proposer) areOffsetsDue(now time.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.zones.areDue(now)
}
