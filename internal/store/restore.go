package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/archive"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// RestorePlan says which state a restore would recover, and what that may lack.
type RestorePlan struct {
	// BackupPath is the backup file, or the base of the archive.
	BackupPath     string `json:"backup_path"`
	BackupRevision uint64 `json:"backup_revision"`
	// ArchivedEntryCount entries of the archive follow the base.
	ArchivedEntryCount uint64 `json:"archived_entry_count"`
	// LogDirectory is empty unless an old log goes at least as far, and is recovered instead.
	LogDirectory string `json:"log_directory,omitempty"`
	// The recovered state ends at SourceRevision.
	SourceRevision uint64 `json:"source_revision"`
	Verdict
	// UnreadMembers names the voters whose control logs are missing for a proof of completeness.
	UnreadMembers []string `json:"unread_members,omitempty"`
	// SkippedDirectories maps each directory whose log is not used to the reason.
	SkippedDirectories map[string]string `json:"skipped_directories,omitempty"`
	// Warnings has the damage of the archive.
	Warnings []string `json:"warnings,omitempty"`
	// RecordWarnings is as in an OverridePlan.
	RecordWarnings []string `json:"record_warnings,omitempty"`

	recovered recoveredData
	// clusterID and end describe the backup with the archived entries.
	clusterID string
	end       replica.LogEnd
	source    io.Closer
	// backedUpRecords are the copies of the record store in source.
	backedUpRecords []*recordSource
}

// PlanRestore loads the backup file or the archive at path, and then the best log in logDirectories that continues
// it. Those are data directories of stopped members, and may be missing or damaged. Of recordDirectories it takes
// only the record store. It changes nothing.
func PlanRestore(path string, logDirectories []string, recordDirectories ...string) (*RestorePlan, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	plan := &RestorePlan{BackupPath: path, SkippedDirectories: map[string]string{}}
	if info.IsDir() {
		err = plan.loadArchive(path)
	} else {
		err = plan.loadFile(path, info)
	}
	var logs []*oldLog
	if err == nil {
		logs, err = plan.readOldLogs(logDirectories)
	}
	if err == nil {
		plan.recovered.logVerdict.SourceTime = getStateTime(plan.recovered.state)
		backupState := plan.recovered.state
		plan.continueWithBestLog(slices.Clone(logs))
		plan.recovered.records = newRecordPlan(plan.recovered.state, backupState, plan.backedUpRecords, logs)
		err = plan.recovered.records.readDirectories(slices.Concat(logDirectories, recordDirectories))
	}
	if err != nil {
		plan.Close()
		return nil, err
	}
	plan.SourceRevision = plan.recovered.state.GetRevision()
	plan.Verdict, plan.RecordWarnings = plan.recovered.judge()
	return plan, nil
}

// Close releases the backup.
func (p *RestorePlan) Close() {
	if p.source != nil {
		p.source.Close()
	}
}

func (p *RestorePlan) loadFile(path string, info os.FileInfo) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	p.source = file
	content, sizeBytes := io.ReaderAt(file), info.Size()
	if !info.Mode().IsRegular() { // A pipe can be read only once.
		data, err := io.ReadAll(file)
		if err != nil {
			return err
		}
		content, sizeBytes = bytes.NewReader(data), int64(len(data))
	}
	backup, err := archive.OpenBackup(content, sizeBytes)
	if err == nil {
		_, err = p.loadBackup(backup)
	}
	return err
}

func (p *RestorePlan) loadArchive(directory string) error {
	reader, err := archive.Open(directory)
	if err != nil {
		return err
	}
	p.source, p.BackupPath = reader, reader.BasePath
	replayed, err := p.loadBackup(reader.Backup)
	if err != nil {
		return err
	}
	recordTime := getStateTime(replayed.state)
	end, err := reader.Replay(controlLogIndex, func(proposals [][]byte) error {
		err := guardedMachine{replayed}.Apply(proposals)
		if !reader.LacksRecords {
			recordTime = getStateTime(replayed.state)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("replay archive %s: %w; to do without its log, restore %s", directory, err, reader.BasePath)
	}
	if len(p.backedUpRecords) > 0 {
		archived, err := p.backedUpRecords[0].appendArchive(reader, recordTime)
		if err != nil {
			return err
		}
		p.backedUpRecords = slices.Insert(p.backedUpRecords, 0, archived)
	}
	p.ArchivedEntryCount, p.end, p.Warnings = end.Index-p.end.Index, convertPosition(end), reader.Warnings
	return nil
}

func (p *RestorePlan) loadBackup(backup *archive.Backup) (*machine, error) {
	encoded, err := backup.ReadState()
	if err != nil {
		return nil, err
	}
	loaded := newReplayMachine()
	if err := loaded.Restore(bytes.NewReader(encoded)); err != nil {
		return nil, err
	}
	p.recovered.state, p.BackupRevision, p.clusterID = loaded.state, loaded.state.GetRevision(), backup.Manifest.ClusterId
	if source := newBackupRecordSource(backup, getStateTime(loaded.state)); source != nil {
		p.backedUpRecords = []*recordSource{source}
	}
	if positions := backup.Manifest.Positions; len(positions) > controlLogIndex {
		p.end = convertPosition(positions[controlLogIndex])
	}
	return loaded, nil
}

func getStateTime(recovered *state.State) time.Time {
	return time.UnixMicro(recovered.GetUnixMicros()).UTC()
}

func convertPosition(position *wire.LogPosition) replica.LogEnd {
	return replica.LogEnd{Term: position.Term, Index: position.Index}
}

// readOldLogs returns those of the backup's cluster and its successors.
func (p *RestorePlan) readOldLogs(directories []string) (logs []*oldLog, _ error) {
	for _, directory := range directories {
		log, err := readDamagedLog(directory)
		switch {
		case errors.Is(err, fileutil.ErrLocked):
			return nil, err
		case errors.Is(err, os.ErrNotExist) || errors.Is(err, replica.ErrEmpty):
		case err != nil:
			p.SkippedDirectories[directory] = err.Error()
		case !log.state.SharesOrigin(p.recovered.state):
			p.SkippedDirectories[directory] = "nothing shows that its log is of the backup's cluster; to recover that log instead, use 'ampgrant cluster override'"
		default:
			logs = append(logs, log)
		}
	}
	return logs, nil
}

// continueWithBestLog prefers the best of logs to the backup, if it continues that. It modifies logs.
func (p *RestorePlan) continueWithBestLog(logs []*oldLog) {
	var best *oldLog
	for _, log := range logs {
		if p.isContinuedBy(log) && (best == nil || log.isBetterThan(best)) {
			best = log
		}
	}
	// A member that lags behind the backup still shows that it has no later write.
	hasFork := false
	logs = slices.DeleteFunc(logs, func(log *oldLog) bool {
		isUnused := best == nil || log.ClusterID != best.ClusterID
		if isUnused {
			hasFork = hasFork || best != nil && !best.state.Continues(log.state) && !log.state.IsUnusedRecovery()
			p.SkippedDirectories[log.directory] = fmt.Sprintf("its log, which ends at revision %d, lacks writes of the recovered state", log.state.GetRevision())
		}
		return isUnused
	})
	if best == nil {
		return
	}
	compared := compareLogs(best, logs)
	p.recovered.state, p.LogDirectory = best.state, best.directory
	p.recovered.logVerdict = Verdict{
		SourceTime: getLaterTime(p.recovered.logVerdict.SourceTime, best.committedTime),
		IsComplete: compared.IsComplete && !hasFork, IsProvenComplete: compared.IsProvenComplete && !hasFork,
	}
	for _, log := range compared.Logs {
		if log.DataDirectory == "" {
			p.UnreadMembers = append(p.UnreadMembers, log.Name)
		}
	}
}

// isContinuedBy is false for a deposed leader's log whose uncommitted entries the backup's have replaced.
func (p *RestorePlan) isContinuedBy(log *oldLog) bool {
	isBehind := log.ClusterID == p.clusterID && (log.End.Term < p.end.Term || log.End.Index < p.end.Index)
	return log.state.Continues(p.recovered.state) && !isBehind
}

// Execute creates the cluster. Every member of the old one must be stopped.
// See state.State.StartGeneration for how chargers stay within their caps.
func (p *RestorePlan) Execute(members []RecoveredMember) (Recovery, error) {
	return p.recovered.createGeneration(members, &p.Verdict)
}
