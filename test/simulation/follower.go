package simulation

import (
	"bytes"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// PropertyAgreement is that a member which has loaded a snapshot computes the leader's effects and checksum.
// A difference would hold every limit of a real cluster.
const PropertyAgreement Property = "agreement"

// followerEntryCount is how many entries a follower applies before it is compared and replaced.
const followerEntryCount = 10

// follower is a second state machine, if Options.hasFollower is set.
type follower struct {
	state      *state.State
	leader     *state.State
	entryCount int
}

// applyEntry applies entry to the store's state, and to the follower's.
func (s *store) applyEntry(entry *wire.Entry) *state.Effects {
	var followerEntry *wire.Entry
	if s.options.hasFollower {
		followerEntry = entry.CloneVT()
		s.renewFollower()
	}
	effects, err := s.state.Apply(entry)
	checkError(err)
	if followerEntry != nil {
		followerEffects, err := s.follower.state.Apply(followerEntry)
		checkError(err)
		if s.follower.entryCount++; effects.ExtendHash(0, s.state.GetRevision()) != followerEffects.ExtendHash(0, s.follower.state.GetRevision()) {
			s.oracle.reportViolation(PropertyAgreement, "a follower has other effects of entry {%v}", followerEntry)
		}
	}
	return effects
}

func (s *store) renewFollower() {
	f := &s.follower
	if f.leader == s.state && f.entryCount < followerEntryCount {
		return
	}
	if f.leader == s.state && !bytes.Equal(computeChecksum(s.state), computeChecksum(f.state)) {
		s.oracle.reportViolation(PropertyAgreement, "a follower has another checksum after %d entries", f.entryCount)
	}
	restored, err := state.Restore(s.takeSnapshot())
	checkError(err)
	*f = follower{state: restored, leader: s.state}
}

func computeChecksum(of *state.State) []byte {
	checksum, err := of.TakeSnapshot().ComputeChecksum()
	checkError(err)
	return checksum
}
