package consensus

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
)

// ReadResult ends every read round up to and including Round.
type ReadResult struct {
	Round uint64
	// Err is nil if the state machine holds every write that was committed
	// before the round was requested, and otherwise ErrNotLeader.
	Err error
}

type confirmedRead struct {
	round       uint64
	commitIndex uint64
}

// Between distant members, a read that waited for the round in progress would take up to two round trips.
const (
	minRoundSpacingTicks = 2
	maxOpenRoundCount    = 16
)

// readState batches reads: those that arrive during a quorum round share the next one. That starts
// when the former has ended, or has lasted for minRoundSpacingTicks.
type readState struct {
	requestedRound uint64
	startedRound   uint64
	confirmedRound uint64
	startTime      time.Duration
	// unapplied holds confirmed rounds that wait for the state machine.
	unapplied []confirmedRead
	results   []ReadResult
}

// RequestRead returns the number of a round that has not started yet.
func (n *Node) RequestRead() (uint64, error) {
	if !n.proposals.isServing {
		return 0, ErrNotLeader
	}
	round := n.reads.startedRound + 1
	n.reads.requestedRound = round
	n.advance()
	return round, nil
}

// TakeReadResults returns the rounds that have ended. The slice is valid until
// the next call of any method.
func (n *Node) TakeReadResults() []ReadResult {
	results := n.reads.results
	n.reads.results = results[:0]
	return results
}

func (n *Node) startReadRound() bool {
	r := &n.reads
	openCount := r.startedRound - r.confirmedRound
	isSpaced := n.now-r.startTime >= minRoundSpacingTicks*n.config.GetTickInterval()
	if r.requestedRound == r.startedRound || openCount >= maxOpenRoundCount || openCount > 0 && !isSpaced {
		return false
	}
	r.startedRound, r.startTime = r.startedRound+1, n.now
	n.submitReadRound()
	return true
}

// submitReadRound gives Raft the latest round in progress, if any.
func (n *Node) submitReadRound() {
	if r := &n.reads; r.confirmedRound < r.startedRound {
		n.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, r.startedRound))
	}
}

func (n *Node) confirmReads(states []raft.ReadState) {
	r := &n.reads
	for _, state := range states {
		if round := binary.BigEndian.Uint64(state.RequestCtx); round > r.confirmedRound {
			r.confirmedRound = round
			// Merging only delays a round, and bounds the queue behind a stalled state machine.
			r.unapplied = append(r.unapplied[:min(len(r.unapplied), 1)], confirmedRead{round: round, commitIndex: state.Index})
		}
	}
	n.releaseReads()
}

func (n *Node) releaseReads() {
	r := &n.reads
	for len(r.unapplied) > 0 && r.unapplied[0].commitIndex <= n.applier.appliedIndex {
		r.results = append(r.results, ReadResult{Round: r.unapplied[0].round})
		r.unapplied = r.unapplied[1:]
	}
}

func (n *Node) failReads() {
	r := &n.reads
	r.startedRound, r.confirmedRound, r.unapplied = r.requestedRound, r.requestedRound, nil
	r.results = append(r.results, ReadResult{Round: r.requestedRound, Err: ErrNotLeader})
}
