package reconciler_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

func TestOnlyTheSiteThatARestoreHasRevokedClosesAnotherLocksDelegation(t *testing.T) {
	newRevocation := func(epoch uint64, lockID string, isAssumed bool) *wire.DepotUpdate {
		return &wire.DepotUpdate{DepotId: "north", Revoked: true, OpenDelegation: &wire.Delegation{Epoch: epoch, LockId: []byte(lockID)}, IsDelegationAssumed: isAssumed}
	}
	// Each stream begins with an empty update.
	assignment, newStream, restored := &wire.DepotUpdate{DepotId: "north", Epoch: 5, Assignment: &wire.Assignment{}}, &wire.DepotUpdate{}, newRevocation(90, "other", true)
	for name, test := range map[string]struct {
		updates   []*wire.DepotUpdate
		isPending bool
	}{
		"owner until the restore":        {[]*wire.DepotUpdate{assignment, newStream, restored}, true},
		"the same, on a second stream":   {[]*wire.DepotUpdate{assignment, newStream, restored, newStream, restored}, true},
		"spare":                          {[]*wire.DepotUpdate{newStream, restored}, false},
		"closure with an unknown result": {[]*wire.DepotUpdate{assignment, newRevocation(5, "own", false), newStream, restored}, false},
		"successor after an attestation": {[]*wire.DepotUpdate{assignment, newStream, newRevocation(95, "other", false)}, false},
		"second restore":                 {[]*wire.DepotUpdate{assignment, newStream, restored, newStream, newRevocation(99, "other", true)}, false},
	} {
		closure := reconciler.SiteClosure{LockID: []byte("own")}
		for _, update := range test.updates {
			closure.HandleUpdate(update)
		}
		assert.Equal(t, test.isPending, closure.IsPending(), name)
	}
}
