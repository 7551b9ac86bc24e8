package store

import (
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// The log is a queue: a safety write that follows an entry of 48 MiB waits until the
// followers have all of that entry, which takes 2.7 s at 300 Mbit/s. A large entry
// therefore enters the log in fragments, a few at a time, with other entries between
// them. Only the last fragment changes the state, so only it waits for its lane's window.
const (
	// maxFragmentBytes is also the size of the largest bulk entry that stays whole.
	maxFragmentBytes = 256 << 10
	// fragmentWindowCount bounds the leading fragments that are in the log and not yet
	// committed. They take 0.1 s to reach two followers at 300 Mbit/s, and allow 30 MB/s
	// while a commit takes 70 ms.
	fragmentWindowCount = 8
)

// splitEntry makes the proposal stand for the last fragment of its encoded entry. It
// keeps its size and its decoded writes.
func (p *proposal) splitEntry() (err error) {
	var fragments []*wire.Fragment
	for data := range slices.Chunk(p.data[proposalIDBytes:], maxFragmentBytes) {
		fragments = append(fragments, &wire.Fragment{Lane: uint32(p.lane), Index: uint32(len(fragments)), Data: data})
	}
	last := fragments[len(fragments)-1]
	last.IsLast = true
	p.leadingFragments, p.entry.Fragment = fragments[:len(fragments)-1], last
	p.data, err = encodeEntry(&wire.Entry{Fragment: last})
	return err
}

// proposeFragmentsLocked fills the window with leading fragments of the first proposal
// of each lane, highest tier first.
func (p *proposer) proposeFragmentsLocked() {
	for l := range laneCount {
		for p.fragmentInLogCount < fragmentWindowCount && len(p.lanes.queues[l]) > 0 && len(p.lanes.queues[l][0].leadingFragments) > 0 {
			whole := p.lanes.queues[l][0]
			if err := p.proposeFragmentLocked(whole.leadingFragments[0]); err != nil {
				// Without its last fragment in the log, it will never be applied.
				p.lanes.dequeueProposal(l).handleFailure(err)
				continue
			}
			whole.leadingFragments = whole.leadingFragments[1:]
			p.fragmentInLogCount++
		}
	}
}

func (p *proposer) proposeFragmentLocked(fragment *wire.Fragment) (err error) {
	next := &proposal{entry: &wire.Entry{Fragment: fragment}, lane: laneControl}
	if next.data, err = encodeEntry(next.entry); err != nil {
		return err
	}
	return p.proposeLocked(next)
}

func (p *proposal) isLeadingFragment() bool {
	return p.entry.Fragment != nil && !p.entry.Fragment.IsLast
}

// fragmentTable holds the applied fragments of each lane's incomplete entry. It is
// replicated state: a snapshot may be taken between two fragments.
type fragmentTable [laneCount][]*wire.Fragment

func (t *fragmentTable) addFragment(fragment *wire.Fragment) error {
	if fragment.Lane >= uint32(laneCount) {
		return fmt.Errorf("a fragment has lane %d, which this build does not know", fragment.Lane)
	}
	if fragment.Index == 0 {
		t[fragment.Lane] = nil
	}
	if expected := len(t[fragment.Lane]); int(fragment.Index) != expected {
		return fmt.Errorf("a fragment has index %d, expected %d", fragment.Index, expected)
	}
	t[fragment.Lane] = append(t[fragment.Lane], fragment)
	return nil
}

// assembleEntry gives the proposal of a last fragment the writes of the whole entry.
func (t *fragmentTable) assembleEntry(applied *proposal) error {
	fragment := applied.entry.Fragment
	if err := t.addFragment(fragment); err != nil || !fragment.IsLast {
		return err
	}
	fragments := t[fragment.Lane]
	t[fragment.Lane] = nil
	if len(applied.entry.Writes) > 0 {
		return nil // This member has proposed it.
	}
	data := make([]byte, 0, len(fragments)*maxFragmentBytes)
	for _, part := range fragments {
		data = append(data, part.Data...)
	}
	return applied.entry.UnmarshalVT(data)
}
