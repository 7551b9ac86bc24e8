package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// MemberLog is what an override knows about one voter's log.
type MemberLog struct {
	Name string `json:"name"`
	// End is nil if the log is unknown, empty or corrupt.
	End *replica.LogEnd `json:"end,omitempty"`
	// DataDirectory is empty if End is only what the member reported before it stopped.
	DataDirectory string `json:"data_directory,omitempty"`
}

// OverridePlan says which log an override would keep, and what that may lose.
type OverridePlan struct {
	// Source is the best of the given logs.
	Source MemberLog `json:"source"`
	// SourceRevision belongs to its last entry.
	SourceRevision uint64 `json:"source_revision"`
	Verdict
	// Logs has each voter of Source's configuration, in name order.
	Logs []MemberLog `json:"logs"`
	// BetterMember names a member that reported a better log than Source.
	BetterMember string `json:"better_member,omitempty"`
	// RecordWarnings says which copies of the record store are damaged, missing or not imported.
	RecordWarnings []string `json:"record_warnings,omitempty"`
	// SkippedDirectories maps each directory without a usable log to the reason.
	SkippedDirectories map[string]string `json:"skipped_directories,omitempty"`
	// DefaultMembers are the members whose directories were given.
	DefaultMembers []RecoveredMember `json:"-"`

	recovered recoveredData
}

// PlanOverride compares the logs in the data directories of stopped members, for when
// the members that recovery waits for will not return. It changes nothing.
func PlanOverride(dataDirectories []string) (*OverridePlan, error) {
	skipped := map[string]string{}
	var logs []*oldLog
	var best *oldLog
	for _, directory := range dataDirectories {
		log, err := readLog(directory)
		switch {
		case errors.Is(err, replica.ErrNoLog):
			skipped[directory] = err.Error()
			continue
		case err != nil:
			return nil, fmt.Errorf("replay %s: %w", directory, err)
		case best != nil && log.ClusterID != best.ClusterID:
			return nil, fmt.Errorf("%s is of cluster %s, but %s is of cluster %s", directory, log.ClusterID, best.directory, best.ClusterID)
		case best == nil || log.isBetterThan(best):
			best = log
		}
		logs = append(logs, log)
	}
	if best == nil {
		return nil, fmt.Errorf("no directory holds a usable log; restore a backup: %v", slices.Sorted(maps.Values(skipped)))
	}
	plan := compareLogs(best, logs)
	plan.SkippedDirectories, plan.SourceRevision = skipped, best.state.GetRevision()
	plan.recovered = recoveredData{best.state, plan.Verdict, newRecordPlan(best.state, nil, nil, logs)}
	if err := plan.recovered.records.readDirectories(dataDirectories); err != nil {
		return nil, err
	}
	plan.Verdict, plan.RecordWarnings = plan.recovered.judge()
	return plan, nil
}

// compareLogs says what source may lack. It is the best of logs, which are of one Raft group.
func compareLogs(source *oldLog, logs []*oldLog) *OverridePlan {
	plan := &OverridePlan{
		Source:  MemberLog{Name: source.Name, End: &source.End, DataDirectory: source.directory},
		Verdict: Verdict{SourceTime: source.committedTime},
	}
	byName, bestEnd, unreadCount := indexMemberLogs(logs), source.End, 0
	for _, member := range source.Members {
		log := byName[member.Name]
		log.Name = member.Name
		if log.DataDirectory != "" {
			plan.DefaultMembers = append(plan.DefaultMembers, RecoveredMember{Name: member.Name, Address: member.Address, DataDirectory: log.DataDirectory})
		}
		if member.RaftID == 0 {
			continue
		}
		plan.Logs = append(plan.Logs, log)
		if log.DataDirectory == "" {
			unreadCount++
		}
		if log.End != nil && log.End.Compare(bestEnd) > 0 {
			bestEnd, plan.BetterMember = *log.End, member.Name
		}
	}
	isSuperseded := slices.ContainsFunc(logs, func(log *oldLog) bool { return log.IsSuperseded })
	plan.IsComplete = plan.BetterMember == "" && !source.isDamaged && !source.HasPendingMembers && !isSuperseded && unreadCount <= len(plan.Logs)/2
	plan.IsProvenComplete = plan.IsComplete && unreadCount == 0
	return plan
}

// indexMemberLogs prefers a member's intact log to its reports.
func indexMemberLogs(logs []*oldLog) map[string]MemberLog {
	byName := map[string]MemberLog{}
	for _, log := range logs {
		for name, end := range log.ReportedEnds {
			if known := byName[name]; known.DataDirectory == "" && end.Compare(*cmp.Or(known.End, &replica.LogEnd{})) > 0 {
				byName[name] = MemberLog{Name: name, End: &end}
			}
		}
		if !log.isDamaged {
			byName[log.Name] = MemberLog{Name: log.Name, End: &log.End, DataDirectory: log.directory}
		}
	}
	return byName
}

// Execute is RestorePlan.Execute for the plan's source. It keeps all that this log has,
// committed or not. A given directory may be one of members'.
func (p *OverridePlan) Execute(members []RecoveredMember) (Recovery, error) {
	if _, err := indexAddresses(members); err != nil {
		return Recovery{}, err
	}
	for _, member := range members {
		if err := replica.CreateDirectoryLike(member.DataDirectory, p.Source.DataDirectory); err != nil {
			return Recovery{}, err
		}
	}
	return p.recovered.createGeneration(members, &p.Verdict)
}
