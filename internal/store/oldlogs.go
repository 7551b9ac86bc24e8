package store

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// oldLog is the replayed log of a stopped member, with its uncommitted entries.
type oldLog struct {
	replica.StoppedNode
	directory string
	state     *state.State
	// committedTime is that of the last entry that the log knows to be committed.
	committedTime time.Time
	// isDamaged means that the log is known only up to End.
	isDamaged bool
}

func newReplayMachine() *machine {
	replayed := newMachine()
	replayed.keepsStoredFacts = true
	return replayed
}

func readLog(directory string) (log *oldLog, err error) {
	log, replayed := &oldLog{directory: directory}, newReplayMachine()
	log.StoppedNode, err = replica.Replay(directory, guardedMachine{replayed}, func() { log.committedTime = time.UnixMicro(replayed.state.GetUnixMicros()).UTC() })
	log.state = replayed.state
	return log, err
}

// readDamagedLog is readLog up to the first damage, which may be the reason for the restore.
func readDamagedLog(directory string) (*oldLog, error) {
	log, err := readLog(directory)
	if !errors.Is(err, replica.ErrNoLog) || errors.Is(err, replica.ErrEmpty) {
		return log, err
	}
	log, replayed := &oldLog{directory: directory, isDamaged: true}, newReplayMachine()
	var prefixErr error
	if log.StoppedNode, prefixErr = replica.ReplayIntactPrefix(directory, guardedMachine{replayed}); prefixErr != nil {
		return nil, err
	}
	log.state = replayed.state
	return log, nil
}

// isBetterThan compares the logs of one cluster as an election does. Across clusters, the later restore
// has the higher revisions. But an unconfirmed one that has lost writes of the other is no successor.
func (l *oldLog) isBetterThan(other *oldLog) bool {
	switch {
	case l.ClusterID == other.ClusterID:
		return l.End.Compare(other.End) > 0 || l.End == other.End && other.isDamaged
	case l.state.GetRevision() > other.state.GetRevision():
		return l.state.Continues(other.state) || !l.state.IsUnconfirmed()
	}
	return !other.state.Continues(l.state) && other.state.IsUnconfirmed()
}

// guardedMachine converts panics to errors, so that a log which crashes every store does not prevent the restore.
type guardedMachine struct {
	*machine
}

func (m guardedMachine) Apply(entries [][]byte) (err error) {
	defer convertPanic(&err)
	return m.machine.Apply(entries)
}

func (m guardedMachine) Restore(input io.Reader) (err error) {
	defer convertPanic(&err)
	return m.machine.Restore(input)
}

func convertPanic(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("panic in the replay: %v", value)
	}
}
