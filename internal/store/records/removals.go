package records

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/energy"
	"github.com/veltra-depots/ampgrant/internal/store/core/eventlog"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// No owner reports the end of a session or a state whose charger or depot has left the topology, so the leader looks for those.
// It compares the whole state again and again, since a late report can open one at any time. See journal/stable-records.md.

const (
	removalSearchInterval = 10 * time.Second
	removalPageCount      = 1024
	// The pause after a page is removalPauseFactor times as long as its read, which keeps the search near 1% of a processor.
	removalPauseFactor = 100
	maxRemovalPause    = time.Second
)

// removalReader returns the candidates in one page. start and next are as in kv.ScanPage.
type removalReader func(store kv.Reader, start []byte) (candidates *wire.Removals, next []byte, err error)

func readRunningConnectors(store kv.Reader, start []byte) (*wire.Removals, []byte, error) {
	connectors, next, err := energy.ListRunningConnectors(store, start, removalPageCount)
	return &wire.Removals{Connectors: connectors}, next, err
}

func readOpenStates(store kv.Reader, start []byte) (*wire.Removals, []byte, error) {
	states, next, err := eventlog.ListOpenStates(store, start, removalPageCount)
	for index := 0; index < len(states) && err == nil; index++ {
		if index > 0 && states[index].DepotId == states[index-1].DepotId {
			states[index].Labels = states[index-1].Labels
		} else {
			states[index].Labels, err = energy.ReadLabels(store, states[index].DepotId)
		}
	}
	return &wire.Removals{States: states}, next, err
}

// findRemovals returns once all that it has found is applied.
func (t *leaderTerm) findRemovals() error {
	if migrate.NoRemovals.AppliesTo(t.group.config.Control.GetClusterVersion()) {
		return nil
	}
	for _, read := range []removalReader{readRunningConnectors, readOpenStates} {
		for start, isFirst := []byte(nil), true; isFirst || start != nil; isFirst = false {
			var removals *wire.Removals
			startedAt := time.Now()
			err := t.group.machine.readSnapshot(func(store kv.Reader) (err error) {
				removals, start, err = read(store, start)
				return err
			})
			if err != nil {
				return err
			}
			pause := min(removalPauseFactor*time.Since(startedAt), maxRemovalPause)
			if err := t.commitRemovals(removals); err != nil {
				return err
			}
			if err := wait.Sleep(t.ctx, pause); err != nil {
				return err
			}
		}
	}
	return nil
}

// commitRemovals leaves out the candidates that the topology has.
func (t *leaderTerm) commitRemovals(removals *wire.Removals) error {
	control := t.group.config.Control
	removals.Connectors = slices.DeleteFunc(removals.Connectors, func(connector *wire.RemovedConnector) bool {
		return !control.IsRemoved("", connector.ChargerId, connector.Epoch, 0)
	})
	removals.States = slices.DeleteFunc(removals.States, func(state *wire.DepotEvent) bool {
		return !control.IsRemoved(state.DepotId, eventlog.GetRequiredChargerID(state), state.Epoch, state.UnixMicros)
	})
	if len(removals.Connectors)+len(removals.States) == 0 {
		return nil
	}
	_, removals.UnixMicros = control.GetPosition()
	return t.commitOwnCommand(&wire.RecordCommand{Kind: &wire.RecordCommand_Removals{Removals: removals}})
}
