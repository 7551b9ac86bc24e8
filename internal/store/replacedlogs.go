package store

import (
	"fmt"
	"io"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// readReplacedRevocations returns the revocations in the data directories that a restore replaces. A
// directory may be missing, or its damage may be the reason for the restore, so each is read as far as possible.
func readReplacedRevocations(members []RecoveredMember, backup *state.State) (lists []*wire.Revocations) {
	// Only the revisions of one cluster order its lists.
	newestByCluster := map[string]*wire.Revocations{}
	for _, member := range members {
		replayed := guardedMachine{newMachine()}
		clusterID, _ := replica.ReplayIntactPrefix(member.DataDirectory, replayed)
		newest := newestByCluster[clusterID]
		if newest == nil {
			newest = &wire.Revocations{}
			newestByCluster[clusterID], lists = newest, append(lists, newest)
		}
		listed := replayed.state.GetRevocationsByOrigin()
		lists = append(lists, &wire.Revocations{TokenFingerprints: listed.TokenFingerprints}, replayed.state.FindAuditedRevocations(backup))
		// An older log may have a key that was reinstated since.
		if listed.Revision > newest.Revision {
			newest.Revision, newest.KeyIds = listed.Revision, listed.KeyIds
		}
		if listed.UnconfirmedRevision > newest.UnconfirmedRevision {
			newest.UnconfirmedRevision, newest.UnconfirmedKeyIds = listed.UnconfirmedRevision, listed.UnconfirmedKeyIds
		}
	}
	return lists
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
