package store

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// The log is a queue: a safety write that follows an entry of 48 MiB waits until the
// followers have all of that entry, which takes 2.7 s at 300 Mbit/s. A large entry
// therefore enters the log in fragments, a few at a time, with other entries between
// them. Only the last fragment changes the state, so only it waits for its lane's window.
const (
	// A fragment has the size of the links' room, within these bounds. So has the largest bulk entry that stays whole.
	minFragmentBytes, maxFragmentBytes = 16 << 10, 256 << 10
	// fragmentWindowCount fragments of maxFragmentBytes bound the leading ones that are in the log and not yet
	// committed. They take 0.1 s to reach two followers at 300 Mbit/s, and allow 30 MB/s
	// while a commit takes 70 ms.
	fragmentWindowCount = 8
)

func (g *linkGate) getFragmentBytes() int {
	return min(max(g.routineRoomBytes, minFragmentBytes), maxFragmentBytes)
}

// needsFragment reports whether the rest of the proposal is too large for one entry. Many small writes share one too.
func (g *linkGate) needsFragment(next *proposal) bool {
	return len(next.data) > proposalIDBytes+g.getFragmentBytes() && (next.lane.isBulk() || next.lane.isRoutine() && len(next.data) > g.routineRoomBytes)
}

// advanceFragmentsLocked proposes the next leading fragment of the first proposal of a lane, unless it must wait.
func (p *proposer) advanceFragmentsLocked(l lane) (hasAdvanced bool) {
	whole, gate := p.lanes.queues[l][0], &p.lanes.gate
	if !gate.needsFragment(whole) || p.fragmentInLogBytes >= fragmentWindowCount*maxFragmentBytes || gate.isClosed(whole) {
		return false
	}
	fragmentBytes := gate.getFragmentBytes()
	if l.isRoutine() && l.isBulk() {
		fragmentBytes = min(fragmentBytes, max(gate.failover.burstRoomBytes, minFragmentBytes))
	}
	data := whole.data[proposalIDBytes:][:fragmentBytes]
	if err := p.proposeFragmentLocked(&wire.Fragment{Lane: uint32(l), Index: whole.fragmentCount, Data: data}); err != nil {
		// Without its last fragment in the log, it will never be applied.
		p.lanes.dequeueProposal(l).handleFailure(err)
		return true
	}
	whole.data = whole.data[len(data):]
	whole.fragmentCount++
	p.fragmentInLogBytes += len(data)
	return true
}

// encodeLastFragment makes a proposal whose leading fragments are in the log stand for its last one. It
// keeps its size and its decoded writes.
func (p *proposal) encodeLastFragment() (err error) {
	if p.hasProposedFragments() {
		p.entry.Fragment = &wire.Fragment{Lane: uint32(p.lane), Index: p.fragmentCount, Data: p.data[proposalIDBytes:], IsLast: true}
		p.data, err = encodeEntry(&wire.Entry{Fragment: p.entry.Fragment})
	}
	return err
}

func (p *proposer) proposeFragmentLocked(fragment *wire.Fragment) (err error) {
	next := &proposal{entry: &wire.Entry{Fragment: fragment}, lane: laneControl}
	if next.data, err = encodeEntry(next.entry); err != nil {
		return err
	}
	return p.proposeLocked(next)
}

func (p *proposal) hasProposedFragments() bool {
	return p.fragmentCount > 0
}

func (p *proposal) isLeadingFragment() bool {
	return p.entry.Fragment != nil && !p.entry.Fragment.IsLast
}

// fragmentTable holds the applied fragments of each lane's incomplete entries, in log order.
// It is replicated state: a snapshot may be taken between two fragments.
//
// In logs up to version 3, leading fragments of an ended term may interrupt an entry. The
// leader acknowledged that entry if each index was 0 or followed the previous one in the
// lane, and otherwise every member stopped. So the first kind is applied, from its own
// fragments alone, and the second is discarded.
type fragmentTable [laneCount][]*wire.Fragment

const (
	// retainedFragmentCount fragments remain when an entry starts. An ended term appended at
	// most 8, so an entry that could continue after them had at most 8 too.
	retainedFragmentCount = 32
	// maxProposalIDDistance exceeds the number of proposals between two fragments of an entry.
	maxProposalIDDistance = 1 << 32
)

func checkLane(fragment *wire.Fragment) error {
	if fragment.Lane >= uint32(laneCount) {
		return fmt.Errorf("a fragment has lane %d, which this build does not know", fragment.Lane)
	}
	return nil
}

// haveSameProposer relies on each proposer counting its ids up from a random value. It is
// true for a fragment from a snapshot without ids.
func haveSameProposer(earlier, later *wire.Fragment) bool {
	return earlier.ProposalId == 0 || later.ProposalId-earlier.ProposalId < maxProposalIDDistance
}

// addFragment returns all fragments of the entry that fragment completes, or nil.
func (t *fragmentTable) addFragment(fragment *wire.Fragment) []*wire.Fragment {
	fragments := t[fragment.Lane]
	t[fragment.Lane] = nil
	if fragment.Index == 0 {
		fragments = slices.Delete(fragments, 0, max(len(fragments)-retainedFragmentCount, 0))
	} else if len(fragments) == 0 || fragment.Index != fragments[len(fragments)-1].Index+1 {
		return nil
	}
	fragments = append(fragments, fragment)
	if !fragment.IsLast {
		t[fragment.Lane] = fragments
		return nil
	}
	parts, index := make([]*wire.Fragment, fragment.Index+1), fragment.Index
	for _, part := range slices.Backward(fragments) {
		if part.Index != index || !haveSameProposer(part, fragment) {
			continue
		}
		parts[index] = part
		if index == 0 {
			return parts
		}
		index--
	}
	return nil
}

// assembleEntry gives the proposal of a last fragment the writes of the whole entry, or
// none if that is incomplete.
func (t *fragmentTable) assembleEntry(proposalID uint64, applied *proposal) error {
	entry := applied.entry
	if err := checkLane(entry.Fragment); err != nil {
		return err
	}
	entry.Fragment.ProposalId = proposalID
	parts := t.addFragment(entry.Fragment)
	if parts == nil {
		entry.Writes = nil
		return nil
	}
	if len(entry.Writes) > 0 {
		return nil // This member has proposed it.
	}
	contents := make([][]byte, len(parts))
	for index, part := range parts {
		contents[index] = part.Data
	}
	data := bytes.Join(contents, nil)
	// Only the decoder can tell that fragments without ids belong to another entry.
	if parts[0].ProposalId == 0 && new(wire.Entry).UnmarshalVT(data) != nil {
		data = nil
	}
	return entry.UnmarshalVT(data)
}
