package records

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// repeatWhileLeading calls task after each interval in which this member leads an established group.
func (g *group) repeatWhileLeading(interval time.Duration, failureMessage string, task func(*leaderTerm) error) {
	for wait.Sleep(g.ctx, interval) == nil {
		if term := g.term.Load(); term != nil && g.isEstablished.Load() {
			if err := task(term); err != nil && term.ctx.Err() == nil {
				g.logger.Warn(failureMessage, "error", err)
			}
		}
	}
}

// commitOwnCommand returns once command is applied, or the term has ended.
func (t *leaderTerm) commitOwnCommand(command *wire.RecordCommand) error {
	control := t.group.config.Control
	clusterVersion, retentionMicros, applied := control.GetClusterVersion(), control.GetRetentionUnixMicros(), make(chan struct{})
	t.mutex.Lock()
	err := t.proposeCommands([]*wire.RecordCommand{command}, clusterVersion, retentionMicros, func([]*wire.RecordResult) { close(applied) })
	t.mutex.Unlock()
	if err != nil {
		return err
	}
	select {
	case <-applied:
		return nil
	case <-t.ctx.Done():
		return t.ctx.Err()
	}
}
