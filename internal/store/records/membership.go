package records

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

const memberChangeTimeout = 5 * time.Second

// ListRunningVoters returns the running members that have a vote in the record group, as far as this member knows.
func (s *Store) ListRunningVoters() []replica.MemberStatus {
	local := s.GetReplica()
	if local == nil {
		return nil
	}
	return slices.DeleteFunc(local.GetStatus().Members, func(member replica.MemberStatus) bool { return member.RaftID == 0 || !member.IsReachable() })
}

// CheckRemoval is for the control leader. It refuses the removal of a running member that the record group
// may need, because another running member is not known to vote in it. Any member can be removed once it is stopped.
func (s *Store) CheckRemoval(name string) error {
	control, own := s.config.Control.GetStatus(), s.getLedStatus()
	stored, _ := s.config.Control.GetRecordGroup()
	switch {
	case !stored.GetIsEstablished() || !isGroupOf(control.ClusterID, stored.Id) || !findMember(control, name).IsReachable():
		return nil
	case name == control.Name:
		return nil // It hands over to another leader, which checks.
	case own.Leader != "" && !findMember(own, name).Healthy:
		return nil
	}
	for _, member := range control.Members {
		if member.Name != name && member.IsReachable() && !findMember(own, member.Name).Healthy {
			return fmt.Errorf("member %s does not vote in the record store yet; wait until 'ampgrant cluster status' shows that it does", member.Name)
		}
	}
	return nil
}

// getLedStatus returns the zero value unless this member knows a leader of an established group.
func (s *Store) getLedStatus() replica.Status {
	if g := s.group.Load(); g != nil && g.isEstablished.Load() {
		if status := g.replica.GetStatus(); status.Leader != "" {
			return status
		}
	}
	return replica.Status{}
}

// followMembership makes the group's members those of the control group, while this member leads and knows them.
func (g *group) followMembership() {
	for wait.Sleep(g.ctx, superviseInterval) == nil {
		if g.term.Load() == nil {
			continue
		}
		control, own := g.config.Control.GetStatus(), g.replica.GetStatus()
		if control.Leader == "" && control.State != "removed" {
			continue
		}
		// Removals come first, since that of a running member waits until every new one has its copy.
		for _, member := range own.Members {
			if findAddress(control, member.Name) != member.Address {
				g.changeMember(member.Name, func(ctx context.Context) error { return g.replica.RemoveMember(ctx, member.Name) })
			}
		}
		for _, member := range control.Members {
			if findAddress(own, member.Name) == "" {
				g.changeMember(member.Name, func(ctx context.Context) error { return g.replica.AddMember(ctx, member.Name, member.Address) })
			}
		}
	}
}

// changeMember leaves a failure to the next round.
func (g *group) changeMember(name string, change func(context.Context) error) {
	ctx, cancel := context.WithTimeout(g.ctx, memberChangeTimeout)
	defer cancel()
	if err := change(ctx); err != nil {
		g.logger.Debug("cannot follow a change of the store's members yet", "member", name, "error", err)
	}
}

// findMember returns the zero value if the group has no such member.
func findMember(status replica.Status, name string) replica.MemberStatus {
	if index := slices.IndexFunc(status.Members, func(member replica.MemberStatus) bool { return member.Name == name }); index >= 0 {
		return status.Members[index]
	}
	return replica.MemberStatus{}
}

func findAddress(status replica.Status, name string) string {
	return findMember(status, name).Address
}
