package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/records"
)

// Each restore or override starts a record group from a copy of an earlier one. So the record store comes from the latest
// generation that has a copy, also if the control state goes back further. See journal/restore-records.md.

// recordPlan chooses the copy of the record store for a restore or override.
type recordPlan struct {
	recovered *state.State
	// backupState is that of backedUp. It is nil in an override.
	backupState *state.State
	backedUp    []*recordSource
	// directoryStates has the control state of each data directory, or nil if that is unreadable or of another cluster.
	directoryStates map[string]*state.State
	// supersededDirectories have a log whose successor may have left a group beside it.
	supersededDirectories []string

	// chosen is nil if no copy was found. The remaining fields are results of choose too.
	chosen *recordGeneration
	// hasRecordStore is unset if no state names an established group.
	hasRecordStore bool
	// lacksLaterGeneration means that a later group than chosen has no copy, and lacksEarlierRecords that chosen may lack records of a copy that is not imported.
	lacksLaterGeneration, lacksEarlierRecords bool
	warnings                                  []string
}

func newRecordPlan(recovered, backupState *state.State, backedUp []*recordSource, logs []*oldLog) *recordPlan {
	plan := &recordPlan{recovered: recovered, backupState: backupState, backedUp: backedUp, directoryStates: map[string]*state.State{}}
	for _, log := range logs {
		plan.addLog(log)
	}
	return plan
}

func (p *recordPlan) addLog(log *oldLog) {
	directory := getAbsolutePath(log.directory)
	if p.directoryStates[directory] = log.state; log.IsSuperseded {
		p.supersededDirectories = append(p.supersededDirectories, directory)
	}
}

func getAbsolutePath(path string) string {
	absolute, _ := filepath.Abs(path) // Without a working directory, a relative path is read under two names.
	return cmp.Or(absolute, path)
}

// readDirectories makes the first choice.
func (p *recordPlan) readDirectories(directories []string) error {
	if _, err := p.addDirectories(directories); err != nil {
		return err
	}
	return p.choose()
}

// addDirectories reports whether one of them is new, and may change the choice.
func (p *recordPlan) addDirectories(directories []string) (hasChanged bool, err error) {
	for _, directory := range directories {
		directory = getAbsolutePath(directory)
		if _, isKnown := p.directoryStates[directory]; isKnown {
			continue
		}
		log, err := readDamagedLog(directory)
		if errors.Is(err, fileutil.ErrLocked) {
			return false, err
		}
		if p.directoryStates[directory] = nil; err == nil && log.state.SharesOrigin(p.recovered) {
			p.addLog(log)
		}
		groupIDs, err := records.ListGroupIDs(directory)
		hasChanged = hasChanged || p.directoryStates[directory] != nil || len(groupIDs) > 0 || err != nil
	}
	return hasChanged, nil
}

// listGenerations returns the established groups, the latest first.
func (p *recordPlan) listGenerations() (generations []*recordGeneration) {
	states := slices.DeleteFunc(slices.AppendSeq([]*state.State{p.recovered, p.backupState}, maps.Values(p.directoryStates)), func(named *state.State) bool {
		return named == nil || !named.GetRecordGroup().GetIsEstablished()
	})
	slices.SortStableFunc(states, func(a, b *state.State) int { return cmp.Compare(b.GetRevision(), a.GetRevision()) })
	for _, named := range states {
		if findGeneration(generations, named.GetRecordGroup().Id) == nil {
			generations = append(generations, &recordGeneration{state: named, group: named.GetRecordGroup(), startUnixMicros: named.GetGenerationUnixMicros()})
		}
	}
	return slices.Concat(p.listUnnamedGenerations(generations), generations)
}

// listUnnamedGenerations returns the imports of this cluster that are later than all of named, the latest first. The undo of a recovery leaves one.
func (p *recordPlan) listUnnamedGenerations(named []*recordGeneration) (unnamed []*recordGeneration) {
	for directory := range p.directoryStates {
		groupIDs, _ := records.ListGroupIDs(directory) // warnOfUnknownGroups reports what is unreadable.
		for _, groupID := range groupIDs {
			provenance, err := records.ReadProvenance(directory, groupID)
			isLater := err == nil && provenance.OriginUnixMicros == p.recovered.GetOriginUnixMicros() && (len(named) == 0 || provenance.ImportUnixMicros > named[0].startUnixMicros)
			if isLater && findGeneration(slices.Concat(named, unnamed), groupID) == nil {
				group := &wire.RecordGroup{Id: groupID, LossStartUnixMicros: provenance.LossStartUnixMicros}
				unnamed = append(unnamed, &recordGeneration{group: group, startUnixMicros: provenance.ImportUnixMicros})
			}
		}
	}
	slices.SortFunc(unnamed, func(a, b *recordGeneration) int { return cmp.Compare(b.startUnixMicros, a.startUnixMicros) })
	return unnamed
}

func findGeneration(generations []*recordGeneration, groupID string) *recordGeneration {
	if index := slices.IndexFunc(generations, func(generation *recordGeneration) bool { return generation.group.Id == groupID }); index >= 0 {
		return generations[index]
	}
	return nil
}

// choose reads the whole database of its choice, so that a plan promises nothing that a corrupt block would withhold.
func (p *recordPlan) choose() error {
	generations, directories := p.listGenerations(), slices.Sorted(maps.Keys(p.directoryStates))
	p.chosen, p.hasRecordStore, p.lacksLaterGeneration, p.lacksEarlierRecords, p.warnings = nil, len(generations) > 0, false, false, nil
	for _, generation := range generations {
		if err := generation.findSources(p.backedUp, directories); err != nil {
			return err
		}
	}
	for index, generation := range generations {
		switch {
		case p.chosen != nil:
			if len(generation.sources) > 0 && p.chosen.group.LossStartUnixMicros != 0 && !p.chosen.continues(generation) {
				p.lacksEarlierRecords = true
				p.addWarning("the records of %s are not imported, although the later restore whose records are kept may have lost some of them", generation.sources[0].description)
			}
		case len(generation.sources) > 0 && slices.ContainsFunc(generations[index+1:], func(earlier *recordGeneration) bool { return p.yields(generation, earlier) }):
			if generation.sources[0].position.EntryCount > generation.getImportedCount() {
				p.lacksLaterGeneration = p.lacksLaterGeneration || generation.state == nil || !generation.state.IsUnusedRecovery()
				p.addWarning("the records of %s are from an earlier recovery that lacks those which are kept, so what it has stored since is not imported", generation.sources[0].description)
			}
		case generation.dropCorruptSources():
			p.chosen, p.warnings = generation, append(p.warnings, generation.problems...)
		default:
			p.lacksLaterGeneration, p.warnings = true, append(p.warnings, generation.problems...)
			p.addWarning("no copy of the record store %s was found, so its undelivered billing messages, energy records, audit trail and cap history are lost", generation.group.Id)
		}
	}
	p.warnOfUnknownGroups(generations, directories)
	return nil
}

// yields reports whether the best copy of earlier is taken instead of that of later, which must have one.
func (p *recordPlan) yields(later, earlier *recordGeneration) bool {
	// The check of a database is slow, so it runs only for a copy that would be taken.
	return p.yieldsUnchecked(later, earlier) && earlier.dropCorruptSources() && p.yieldsUnchecked(later, earlier)
}

func (p *recordPlan) yieldsUnchecked(later, earlier *recordGeneration) bool {
	if len(earlier.sources) == 0 {
		return false
	}
	best, recoveredID := earlier.sources[0], p.recovered.GetRecordGroup().GetId()
	// Entry counts go on across an import, so later lacks records of best. Only an admin who has confirmed later, and stays with it, has accepted that.
	if best.committedCount >= later.getImportedCount() {
		return later.state == nil || later.state.IsUnconfirmed() || earlier.group.Id == recoveredID
	}
	// An import that has stored nothing is no better than the members from which it was made, and their logs can prove more.
	isAsComplete := best.log != nil && best.position.EntryCount+1 >= later.getImportedCount()
	return isAsComplete && later.group.Id != recoveredID && later.sources[0].position.EntryCount == later.getImportedCount()
}

func (p *recordPlan) warnOfUnknownGroups(generations []*recordGeneration, directories []string) {
	for _, directory := range directories {
		groupIDs, err := records.ListGroupIDs(directory)
		if err != nil {
			p.addWarning("cannot list the records in %s: %v", directory, err)
		}
		mayBeLater := p.directoryStates[directory] == nil || slices.Contains(p.supersededDirectories, directory)
		for _, groupID := range slices.Compact(groupIDs) {
			if mayBeLater && findGeneration(generations, groupID) == nil {
				p.addWarning("the record store %s in %s is not imported, because no given log names it", groupID, directory)
			}
		}
	}
}

func (p *recordPlan) addWarning(format string, arguments ...any) {
	p.warnings = append(p.warnings, fmt.Sprintf(format, arguments...))
}

// judge returns the verdict on the chosen copy, and the warnings.
func (p *recordPlan) judge() (Verdict, []string) {
	switch {
	case !p.hasRecordStore:
		return Verdict{IsComplete: true, IsProvenComplete: true}, p.warnings
	case p.chosen == nil:
		return Verdict{SourceTime: time.UnixMicro(p.recovered.GetOriginUnixMicros()).UTC()}, p.warnings
	}
	verdict, betterMember := p.chosen.judgeBestSource()
	warnings := slices.Clone(p.warnings)
	if betterMember != "" {
		warnings = append(warnings, fmt.Sprintf("%s reported a better log of the record store; to keep that, copy its data directory to this host and give it too", betterMember))
	}
	if version := p.getFormatVersion(); version > p.recovered.GetClusterVersion() {
		warnings = append(warnings, fmt.Sprintf("the records have format version %d, so the cluster gets that version; to go back to an earlier release, restore with its binary", version))
	}
	if p.lacksLaterGeneration {
		verdict = Verdict{SourceTime: verdict.SourceTime}
	}
	if p.chosen.state == nil || p.chosen.state.IsUnconfirmed() || p.lacksEarlierRecords {
		verdict = verdict.addEarlierLoss(p.chosen.group.LossStartUnixMicros)
	}
	return verdict, warnings
}

// getFormatVersion returns that of the chosen copy, or 0.
func (p *recordPlan) getFormatVersion() uint32 {
	if p.chosen == nil {
		return 0
	}
	return p.chosen.sources[0].position.FormatVersion
}

// importRecords creates the record group of the new cluster, and returns nil if the old one had none.
// If a copy has an entry that cannot be applied, it chooses the next one, which changes the result of judge.
func (p *recordPlan) importRecords(clusterID string, members []records.Member) (*wire.RecordGroup, error) {
	switch {
	case !p.hasRecordStore:
		return nil, nil
	case p.chosen == nil: // Unlike a group that a leader creates, it reuses no sequence.
		return newEmptyRecordSource().importGroup(clusterID, members, p.buildProvenance())
	}
	for {
		source := p.chosen.sources[0]
		group, err := source.importGroup(clusterID, members, p.buildProvenance())
		if err == nil {
			return group, nil
		}
		err = fmt.Errorf("import the records of %s: %w", source.description, err)
		if p.chosen.sources = p.chosen.sources[1:]; !p.chosen.dropCorruptSources() {
			return nil, err
		}
		p.addWarning("%v", err)
	}
}

func (p *recordPlan) buildProvenance() records.Provenance {
	provenance := records.Provenance{OriginUnixMicros: p.recovered.GetOriginUnixMicros(), ImportUnixMicros: time.Now().UnixMicro()}
	if verdict, _ := p.judge(); !verdict.IsProvenComplete {
		provenance.LossStartUnixMicros = max(verdict.SourceTime.UnixMicro(), 1)
	}
	return provenance
}
