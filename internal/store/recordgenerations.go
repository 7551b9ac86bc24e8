package store

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/records"
)

// recordGeneration has the copies of one record group.
type recordGeneration struct {
	// state is the latest control state that names group, or nil if only its records.Provenance is left.
	state           *state.State
	group           *wire.RecordGroup
	startUnixMicros int64
	// sources has the best copy first.
	sources  []*recordSource
	replicas []*records.Stopped
	problems []string
}

// findSources combines each log with each export that it continues, so that a corrupt database costs none of its log.
func (g *recordGeneration) findSources(backedUp []*recordSource, directories []string) error {
	for _, source := range backedUp {
		if source.position.GroupId == g.group.Id {
			g.sources = append(g.sources, source)
		}
	}
	for _, directory := range directories {
		replicas, err := records.ReadStopped(directory, g.group.Id)
		if err != nil {
			return err
		}
		g.replicas = append(g.replicas, replicas...)
	}
	for _, stopped := range g.replicas {
		if stopped.Database != nil {
			g.sources = append(g.sources, newDatabaseRecordSource(stopped))
		}
		for _, problem := range stopped.Problems {
			g.problems = append(g.problems, problem.Error())
		}
	}
	for _, base := range append(slices.Clone(g.sources), newEmptyRecordSource()) {
		for _, stopped := range g.replicas {
			if source := base.appendLog(stopped); source != nil {
				g.sources = append(g.sources, source)
			}
		}
	}
	sortRecordSources(g.sources)
	return nil
}

// dropCorruptSources ends at the first intact source, and reports whether there is one.
func (g *recordGeneration) dropCorruptSources() (hasSource bool) {
	for ; len(g.sources) > 0; g.sources = g.sources[1:] {
		sortRecordSources(g.sources)
		if g.sources[0].checkExport == nil {
			return true
		}
		err := g.sources[0].checkExport()
		if err == nil {
			return true
		}
		if !slices.Contains(g.problems, err.Error()) {
			g.problems = append(g.problems, err.Error())
		}
	}
	return false
}

// judgeBestSource judges it against the group's own entries. betterMember is as in an OverridePlan.
func (g *recordGeneration) judgeBestSource() (verdict Verdict, betterMember string) {
	source := g.sources[0]
	verdict.SourceTime = getLaterTime(source.completeTime, time.UnixMicro(g.startUnixMicros).UTC())
	var logs []*oldLog
	var sourceLog *oldLog
	for _, stopped := range g.replicas {
		if stopped.Log != nil {
			logs = append(logs, &oldLog{StoppedNode: stopped.Log.StoppedNode, directory: stopped.Path, isDamaged: !stopped.Log.IsIntact})
			if stopped.Log == source.log {
				sourceLog = logs[len(logs)-1]
			}
		}
	}
	if sourceLog == nil {
		return verdict, ""
	}
	// An idle group has not stored the commit of its latest change of members. Each majority after one change has an earlier voter.
	sourceLog.HasPendingMembers = false
	compared := compareLogs(sourceLog, logs)
	verdict.IsProvenComplete, verdict.IsComplete = compared.IsProvenComplete, compared.IsProvenComplete || compared.IsComplete && !source.log.HasPendingMembers
	if slices.ContainsFunc(logs, func(log *oldLog) bool { return log.Name == compared.BetterMember }) {
		return verdict, ""
	}
	return verdict, compared.BetterMember
}

// continues reports whether the control states show that g has followed all of earlier.
func (g *recordGeneration) continues(earlier *recordGeneration) bool {
	return g.state != nil && earlier.state != nil && g.state.Continues(earlier.state)
}

// getImportedCount is at least the entry count at which the group has started, and equals it until its log has a checkpoint. It needs a source.
func (g *recordGeneration) getImportedCount() uint64 {
	count := g.sources[0].position.EntryCount
	for _, stopped := range g.replicas {
		if stopped.Log != nil {
			count = min(count, stopped.Log.Start.EntryCount)
		}
	}
	return count
}
