package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/store/replica/disk"
)

const (
	logEndsName          = "log-ends.json"
	logEndsFormatVersion = 1
	logEndsInterval      = 500 * time.Millisecond
)

// LogEnd identifies the last entry of a log.
type LogEnd struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Compare is positive if e is the better log, as in an election.
func (e LogEnd) Compare(other LogEnd) int {
	return cmp.Or(cmp.Compare(e.Term, other.Term), cmp.Compare(e.Index, other.Index))
}

// logEndsFile holds what the members reported to this one while there was no leader. An
// override runs when they are stopped and on one host, and learns from it where the best log is.
type logEndsFile struct {
	FormatVersion int               `json:"format_version"`
	ClusterID     string            `json:"cluster_id"`
	Members       map[string]LogEnd `json:"members"`
}

// recordLogEnds keeps the file until there is a leader, also across restarts and after a
// member has been stopped. It is only advice, so a failure does not stop the replica.
func (r *Replica) recordLogEnds() error {
	path := filepath.Join(r.config.DataDirectory, logEndsName)
	stored, _ := readLogEnds(r.config.DataDirectory, r.GetStatus().ClusterID)
	for wait.Sleep(r.lifetime, logEndsInterval) == nil {
		status, current := r.GetStatus(), map[string]LogEnd{}
		if status.Leader == "" {
			maps.Copy(current, stored)
			for _, member := range status.Members {
				if member.State != "unreachable" {
					current[member.Name] = LogEnd{member.LastTerm, member.LastIndex}
				}
			}
		}
		if maps.Equal(current, stored) {
			continue
		}
		stored = current
		if err := disk.WriteCheckedJSON(path, logEndsFile{logEndsFormatVersion, status.ClusterID, current}); err != nil {
			r.config.Node.Logger.Warn("cannot record the ends of the members' logs", "error", err)
		}
	}
	return nil
}

// readLogEnds returns nil if nothing is recorded for the cluster.
func readLogEnds(dataDirectory, clusterID string) (map[string]LogEnd, error) {
	path := filepath.Join(dataDirectory, logEndsName)
	var file logEndsFile
	switch err := disk.ReadCheckedJSON(path, logEndsFormatVersion, &file); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("read %s, which may be deleted: %w", path, err)
	case file.ClusterID != clusterID:
		return nil, nil
	}
	return file.Members, nil
}
