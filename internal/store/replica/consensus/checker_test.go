package consensus

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

var (
	errWriteLost  = errors.New("an acknowledged write was lost")
	errDiverged   = errors.New("replicas diverged")
	errStaleRead  = errors.New("a read missed an applied write")
	errTwoLeaders = errors.New("a term has two leaders")
	errSkipped    = errors.New("a leader skipped a proposal that it had accepted")
	errNoProgress = errors.New("the healed cluster makes no progress")
)

// checker holds the one history that all state machines must follow.
type checker struct {
	// digests[i] is the state after index i.
	digests []uint64
	// acknowledged maps indexes to the values that their proposer has applied.
	acknowledged  map[uint64]string
	leaders       map[uint64]*process
	configuration *replicapb.Configuration
	readCount     int
	violation     error
}

func newChecker(configuration *replicapb.Configuration) *checker {
	return &checker{digests: []uint64{0, 0}, acknowledged: map[uint64]string{}, leaders: map[uint64]*process{}, configuration: configuration}
}

func (k *checker) report(err error) {
	if k.violation == nil {
		k.violation = err
	}
}

func (k *checker) getLastIndex() uint64 {
	return uint64(len(k.digests) - 1)
}

// checkEntry runs before p applies entry.
func (k *checker) checkEntry(p *process, entry *raftpb.Entry) {
	index, value := entry.GetIndex(), string(entry.GetData())
	if expected, exists := k.acknowledged[index]; exists && value != expected {
		k.report(fmt.Errorf("%w: %s applies %q at index %d, in place of %q", errWriteLost, p.machine.name, value, index, expected))
	}
	if entry.GetType() == raftpb.EntryConfChange && index > k.configuration.GetIndex() {
		configuration, err := decodeConfiguration(entry)
		k.report(err)
		k.configuration = configuration
	}
	if position := slices.Index(p.proposals, value); position > 0 {
		k.report(fmt.Errorf("%w: %s applies %q before %q", errSkipped, p.machine.name, value, p.proposals[0]))
	} else if position == 0 {
		k.acknowledged[index], p.proposals = value, p.proposals[1:]
	}
}

// checkState runs after p has applied an entry or restored a snapshot.
func (k *checker) checkState(p *process) {
	if p.appliedIndex == k.getLastIndex()+1 {
		k.digests = append(k.digests, p.stateDigest)
	}
	if p.appliedIndex > k.getLastIndex() || k.digests[p.appliedIndex] != p.stateDigest {
		k.report(fmt.Errorf("%w: %s at index %d", errDiverged, p.machine.name, p.appliedIndex))
	}
}

func (k *checker) checkRead(p *process, requiredIndex uint64) {
	k.readCount++
	if p.appliedIndex < requiredIndex {
		k.report(fmt.Errorf("%w: %s reads at index %d, expected at least %d", errStaleRead, p.machine.name, p.appliedIndex, requiredIndex))
	}
}

func (k *checker) checkLeadership(p *process) {
	if !p.leadership.IsLeader {
		return
	}
	if other := k.leaders[p.leadership.Term]; other != nil && other != p {
		k.report(fmt.Errorf("%w: %s and %s in term %d", errTwoLeaders, other.machine.name, p.machine.name, p.leadership.Term))
	}
	k.leaders[p.leadership.Term] = p
}
