package store

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// proposalIDBytes is the length of the prefix of a log entry's data. The rest is
// a wire.Entry. The prefix lets the leader find the stream that waits for the
// entry, and reuse the decoded form.
const proposalIDBytes = 8

// maxGroupBytes bounds the entries for which a reply may wait after its own entry
// is applied: about 250 rule writes. A larger entry is a group by itself.
const maxGroupBytes = 32 << 10

// earlySnapshotLogBytes take about 0.2 s to replay. See journal/store-start.md.
const earlySnapshotLogBytes = 8 << 20

// machine adapts a state.State to replica.StateMachine and guards it.
type machine struct {
	mutex sync.RWMutex
	state *state.State
	// term is nil unless this member is the leader.
	term *leaderTerm
	// Each channel is closed and replaced on a change.
	termChanged, directoryChanged chan struct{}
	// depotEntries is nil from each change of state until a reader needs it. Every node reads the directory after
	// each move of a depot, and the applier waits for those readers.
	depotEntries      []*wire.DepotEntry
	depotEntriesMutex sync.Mutex
	waitingCuts       waitingCutTable

	// fragments belongs to the goroutine that calls Apply, Snapshot and Restore.
	fragments  fragmentTable
	comparison comparison
	applyNanos atomic.Int64
	// keepsStoredFacts is for a restore, whose record store may lack the facts that the log says it has.
	keepsStoredFacts bool
}

func newMachine() *machine {
	return &machine{
		state: state.New(nil), termChanged: make(chan struct{}), directoryChanged: make(chan struct{}),
		comparison: comparison{jobs: make(chan checksumJob, 1)},
	}
}

func notifyChange(changed *chan struct{}) {
	close(*changed)
	*changed = make(chan struct{})
}

func (m *machine) Apply(entries [][]byte) error {
	start := time.Now()
	defer func() { m.applyNanos.Add(int64(time.Since(start))) }()
	ids, totalBytes := make([]uint64, len(entries)), 0
	for index, data := range entries {
		if len(data) < proposalIDBytes {
			return fmt.Errorf("its %d bytes hold no proposal id", len(data))
		}
		ids[index], totalBytes = binary.BigEndian.Uint64(data), totalBytes+len(data)
	}
	term, _ := m.getTerm()
	var proposals []*proposal
	if term != nil {
		proposals = term.proposer.takeProposals(ids...)
	} else {
		proposals = make([]*proposal, len(entries))
	}
	groupStart, groupBytes := 0, 0
	decoder := entryDecoder{entries: entries, proposals: proposals}
	for index, data := range entries {
		if err := decoder.waitForEntry(index); err != nil {
			return err
		}
		entry := proposals[index].entry
		if m.keepsStoredFacts {
			entry.StoredFacts, entry.DroppedFacts = nil, nil
		}
		if entry.Fragment != nil {
			if err := m.fragments.assembleEntry(ids[index], proposals[index]); err != nil {
				return err
			}
		}
		groupBytes += len(data)
		if index+1 < len(entries) && groupBytes+len(entries[index+1]) <= maxGroupBytes && !endsGroup(entry) {
			continue
		}
		if err := m.applyGroup(term, proposals[groupStart:index+1]); err != nil {
			return err
		}
		if term != nil {
			term.proposer.recordApplied(ids[groupStart : index+1])
			term.sendEffects(totalBytes, start)
		}
		m.compareAfter(ids[index], entry)
		clear(proposals[groupStart : index+1])
		groupStart, groupBytes = index+1, 0
	}
	m.comparison.recordEffects()
	if term != nil {
		term.proposer.recordBacklog(time.Since(start))
	}
	return nil
}

// endsGroup reports whether something must see the state just after entry, as a new
// session's complete update and a checksum must, or whether entry may be large.
func endsGroup(entry *wire.Entry) bool {
	return len(entry.ControllerCommands) > 0 || entry.RequestsChecksum || len(entry.DivergedMemberNames) > 0 || entry.Fragment != nil
}

// applyGroup publishes the effects only after the last entry, so that each stream
// gets one message. term is nil on a follower.
func (m *machine) applyGroup(term *leaderTerm, group []*proposal) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.depotEntries = nil
	entries, effects := make([]*wire.Entry, len(group)), make([]*state.Effects, 0, len(group))
	for index, applied := range group {
		entries[index] = applied.entry
	}
	apply := m.state.ApplyGroup
	if term == nil {
		apply = m.state.ReplayGroup
	}
	if err := apply(entries, func(next *state.Effects) {
		m.waitingCuts.recordEffects(next, entries[len(effects)].UnixMicros, time.Now())
		effects = append(effects, next)
		m.comparison.addEffects(m.state.GetRevision(), next)
	}); err != nil {
		return err
	}
	for index, applied := range group {
		if term != nil {
			term.publishEffectsLocked(applied, effects[index])
		}
		if len(applied.entry.ControllerCommands) > 0 {
			m.waitingCuts.forgetUnregistered(m.state.IsRegistered)
		}
		if effects[index].DirectoryChanged {
			notifyChange(&m.directoryChanged)
		}
	}
	return nil
}

func (m *machine) Snapshot() func(io.Writer) error {
	return m.captureState().encode
}

// capturedState is all that the entries so far have built.
type capturedState struct {
	snapshot  *state.Snapshot
	fragments []*wire.Fragment
}

// captureState must not run concurrently with Apply or Restore.
func (m *machine) captureState() capturedState {
	return capturedState{m.takeSnapshot(), slices.Concat(m.fragments[:]...)}
}

func (c capturedState) encode(output io.Writer) error {
	// Concatenated protobuf messages decode as their union.
	data, err := (&wire.Snapshot{Fragments: c.fragments}).MarshalVT()
	if err == nil {
		_, err = output.Write(data)
	}
	return errors.Join(err, c.snapshot.Encode(output))
}

func (m *machine) takeSnapshot() *state.Snapshot {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.TakeSnapshot()
}

func (m *machine) Restore(input io.Reader) error {
	var data bytes.Buffer
	if sized, isSized := input.(interface{ GetMaxBytes() int }); isSized {
		data.Grow(sized.GetMaxBytes() + bytes.MinRead)
	}
	if _, err := data.ReadFrom(input); err != nil {
		return fmt.Errorf("read snapshot: %w", err)
	}
	restored, snapshot, err := state.Decode(data.Bytes())
	if err != nil {
		return err
	}
	m.fragments = fragmentTable{}
	for _, fragment := range snapshot.Fragments {
		if err := checkLane(fragment); err != nil {
			return err
		}
		m.fragments[fragment.Lane] = append(m.fragments[fragment.Lane], fragment)
	}
	m.comparison.forgetState()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state, m.depotEntries = restored, nil
	notifyChange(&m.directoryChanged)
	return nil
}

// getTerm returns nil unless this member is the leader, and a channel that is
// closed when that changes.
func (m *machine) getTerm() (*leaderTerm, <-chan struct{}) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.term, m.termChanged
}

// replaceTerm ends the current term, if any, with all its streams. next may be nil.
func (m *machine) replaceTerm(next *leaderTerm) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.term != nil {
		m.term.cancel(errNotLeader)
	}
	m.term = next
	notifyChange(&m.termChanged)
}

// readState calls a read-only function of the state.
func readState[T any](m *machine, read func(*state.State) T) T {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return read(m.state)
}

// getProvisionalTicketSeed returns a seed that only this process knows.
var getProvisionalTicketSeed = sync.OnceValue(func() []byte { return []byte(rand.Text()) })

// getDirectory also returns a channel that is closed when the directory changes. The caller must not modify its depots.
func (m *machine) getDirectory(recipient pki.Peer) (*wire.Directory, <-chan struct{}) {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	m.depotEntriesMutex.Lock()
	if m.depotEntries == nil {
		m.depotEntries = m.state.ListDepotEntries()
	}
	depotEntries := m.depotEntries
	m.depotEntriesMutex.Unlock()
	directory := m.state.BuildDirectoryWithDepots(depotEntries, recipient.Role == pki.RoleAPI)
	if recipient.Role == pki.RoleGateway {
		directory.TicketSalt = m.state.DeriveTicketSalt(recipient.DeviceID, getProvisionalTicketSeed())
	}
	return directory, m.directoryChanged
}
