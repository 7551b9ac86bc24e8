package store

import (
	"context"
	"time"

	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// defaultChecksumInterval is the default of Config.ChecksumInterval. A checksum costs
// about as much CPU as a snapshot, and writes nothing.
const defaultChecksumInterval = time.Minute

// firstChecksumDelay follows the start of each term, so that neither a restart nor frequent
// elections postpone the comparison. It leaves the CPU to the failover.
const firstChecksumDelay = 5 * time.Second

// checksumJob is the state just after an entry that requests a checksum.
type checksumJob struct {
	proposalID uint64
	snapshot   *state.Snapshot
}

// queueChecksum skips the request while another one waits, as in the replay of a log.
func (m *machine) queueChecksum(proposalID uint64) {
	if len(m.checksumJobs) == 0 {
		m.checksumJobs <- checksumJob{proposalID: proposalID, snapshot: m.takeSnapshot()}
	}
}

// computeChecksums passes each checksum to the replica, which compares it with its peers'.
func (s *server) computeChecksums(ctx context.Context) (err error) {
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case job := <-s.machine.checksumJobs:
			var checksum []byte
			if checksum, err = job.snapshot.ComputeChecksum(); err == nil {
				s.replica.RecordChecksum(job.proposalID, checksum)
				s.metrics.checksums.Inc()
			}
		}
	}
	return err
}
