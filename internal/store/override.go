package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/store/core/state"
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
	// SourceRevision belongs to its last entry, and SourceTime to the last one that it knows to be
	// committed. A deposed leader may have appended the others after the lost writes. After an unconfirmed
	// recovery, SourceTime is the start of what that has lost.
	SourceRevision uint64    `json:"source_revision"`
	SourceTime     time.Time `json:"source_time"`
	// Logs has each voter of Source's configuration, in name order.
	Logs []MemberLog `json:"logs"`
	// BetterMember names a member that reported a better log than Source.
	BetterMember string `json:"better_member,omitempty"`
	// IsComplete means that Source is the best of so many given logs that each acknowledged
	// write is in one of them, unless that disk was rolled back. A report does not count: its
	// sender may have gone on without the member that recorded it.
	IsComplete bool `json:"is_complete"`
	// SkippedDirectories maps each directory without a usable log to the reason.
	SkippedDirectories map[string]string `json:"skipped_directories,omitempty"`
	// DefaultMembers are the members whose directories were given.
	DefaultMembers []RecoveredMember `json:"-"`

	recovered *state.State
}

// PlanOverride compares the logs in the data directories of stopped members, for when
// the members that recovery waits for will not return. It changes nothing.
func PlanOverride(dataDirectories []string) (*OverridePlan, error) {
	plan := &OverridePlan{SkippedDirectories: map[string]string{}}
	logs := map[string]MemberLog{}
	var best replica.StoppedNode
	isSuperseded := false
	for _, directory := range dataDirectories {
		replayed := newMachine()
		var committedTime time.Time
		stopped, err := replica.Replay(directory, replayed, func() { committedTime = time.UnixMicro(replayed.state.GetUnixMicros()).UTC() })
		switch {
		case errors.Is(err, replica.ErrNoLog):
			plan.SkippedDirectories[directory] = err.Error()
			continue
		case err != nil:
			return nil, fmt.Errorf("replay %s: %w", directory, err)
		case stopped.ClusterID != cmp.Or(best.ClusterID, stopped.ClusterID):
			return nil, fmt.Errorf("%s is of cluster %s, but %s is of cluster %s", directory, stopped.ClusterID, plan.Source.DataDirectory, best.ClusterID)
		}
		isSuperseded = isSuperseded || stopped.IsSuperseded
		for name, end := range stopped.ReportedEnds {
			if known := logs[name]; known.DataDirectory == "" && end.Compare(*cmp.Or(known.End, &replica.LogEnd{})) > 0 {
				logs[name] = MemberLog{Name: name, End: &end}
			}
		}
		logs[stopped.Name] = MemberLog{Name: stopped.Name, End: &stopped.End, DataDirectory: directory}
		if stopped.End.Compare(best.End) > 0 {
			best, plan.Source, plan.SourceTime, plan.recovered = stopped, logs[stopped.Name], committedTime, replayed.state
		}
	}
	if plan.recovered == nil {
		return nil, fmt.Errorf("no directory holds a usable log; restore a backup: %v", slices.Sorted(maps.Values(plan.SkippedDirectories)))
	}
	plan.SourceRevision = plan.recovered.GetRevision()
	best.IsSuperseded = isSuperseded
	plan.compareLogs(best, logs)
	// The writes that an unconfirmed recovery has lost may still be missing.
	if recovery := plan.recovered.BuildDirectory(true).Recovery; recovery != nil {
		plan.IsComplete, plan.SourceTime = false, time.UnixMicro(recovery.RecoveredUnixMicros).UTC()
	}
	return plan, nil
}

func (p *OverridePlan) compareLogs(source replica.StoppedNode, logs map[string]MemberLog) {
	bestEnd, unreadCount := *p.Source.End, 0
	for _, member := range source.Members {
		log := logs[member.Name]
		log.Name = member.Name
		if log.DataDirectory != "" {
			p.DefaultMembers = append(p.DefaultMembers, RecoveredMember{Name: member.Name, Address: member.Address, DataDirectory: log.DataDirectory})
		}
		if member.RaftID == 0 {
			continue
		}
		p.Logs = append(p.Logs, log)
		if log.DataDirectory == "" {
			unreadCount++
		}
		if log.End != nil && log.End.Compare(bestEnd) > 0 {
			bestEnd, p.BetterMember = *log.End, member.Name
		}
	}
	p.IsComplete = p.BetterMember == "" && !source.HasPendingMembers && !source.IsSuperseded && unreadCount <= len(p.Logs)/2
}

// Execute is RestoreBackup from the plan's source. It keeps all that this log has,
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
	return createGeneration(p.recovered, p.SourceTime.UnixMicro(), members)
}
