package consensus

import (
	"maps"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// NewCluster returns the stored state of member name of a new cluster.
func NewCluster(name, clusterID string, addresses map[string]string) Stored {
	configuration := &replicapb.Configuration{Index: 1}
	for index, memberName := range slices.Sorted(maps.Keys(addresses)) {
		configuration.Members = append(configuration.Members,
			&replicapb.Member{Name: memberName, Address: addresses[memberName], VoterId: uint64(index + 1)})
	}
	return Stored{
		Identity:  &replicapb.Identity{ClusterId: clusterID, Name: name, RaftId: findMember(configuration, name).GetVoterId()},
		Snapshot:  &replicapb.SnapshotHeader{Last: &replicapb.EntryID{Term: 1, Index: 1}, Configuration: configuration},
		HardState: &raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(1))},
	}
}

// encodeConfiguration returns a change that carries the whole configuration, so
// that any log shows its membership without being applied.
func encodeConfiguration(members []*replicapb.Member) *raftpb.ConfChange {
	data, err := (&replicapb.Configuration{Members: members}).MarshalVT()
	requireSuccess("encode configuration", err)
	return &raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: data}
}

// decodeConfiguration returns the configuration in an entry of type EntryConfChange.
func decodeConfiguration(entry *raftpb.Entry) (*replicapb.Configuration, error) {
	change, configuration := &raftpb.ConfChange{}, &replicapb.Configuration{}
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		return nil, err
	}
	if err := configuration.UnmarshalVT(change.GetContext()); err != nil {
		return nil, err
	}
	configuration.Index = entry.GetIndex()
	return configuration, nil
}

// applyConfiguration gives Raft the difference to the configuration in entry.
func (n *Node) applyConfiguration(entry *raftpb.Entry) {
	next, err := decodeConfiguration(entry)
	requireSuccess("decode configuration", err)
	before, after := buildConfState(n.applier.configuration), buildConfState(next)
	applyChanges := func(changeType raftpb.ConfChangeType, ids, exceptIDs []uint64) {
		for _, id := range ids {
			if !slices.Contains(exceptIDs, id) {
				n.raft.ApplyConfChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: &id})
			}
		}
	}
	applyChanges(raftpb.ConfChangeAddNode, after.Voters, before.Voters)
	applyChanges(raftpb.ConfChangeAddLearnerNode, after.Learners, before.Learners)
	applyChanges(raftpb.ConfChangeRemoveNode, slices.Concat(before.Voters, before.Learners), slices.Concat(after.Voters, after.Learners))
	n.applier.configuration = next
	// Raft counts a read's quorum only when a heartbeat is answered. After the
	// removal of the last follower, the round in progress would never end.
	if n.raft.BasicStatus().RaftState == raft.StateLeader {
		n.submitReadRound()
	}
}

func buildConfState(configuration *replicapb.Configuration) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, member := range configuration.GetMembers() {
		if member.GetVoterId() != raft.None {
			state.Voters = append(state.Voters, member.GetVoterId())
		}
		if member.GetLearnerId() != raft.None {
			state.Learners = append(state.Learners, member.GetLearnerId())
		}
	}
	return state
}

// findMember returns the named member, or nil.
func findMember(configuration *replicapb.Configuration, name string) *replicapb.Member {
	for _, member := range configuration.GetMembers() {
		if member.GetName() == name {
			return member
		}
	}
	return nil
}

// removeMember returns the members of configuration other than the named one.
func removeMember(configuration *replicapb.Configuration, name string) []*replicapb.Member {
	return slices.DeleteFunc(slices.Clone(configuration.GetMembers()), func(m *replicapb.Member) bool { return m.GetName() == name })
}

// putMember returns the members of configuration with member added or replaced.
func putMember(configuration *replicapb.Configuration, member *replicapb.Member) []*replicapb.Member {
	members := append(removeMember(configuration, member.GetName()), member)
	slices.SortFunc(members, func(a, b *replicapb.Member) int { return strings.Compare(a.GetName(), b.GetName()) })
	return members
}

// hasQuorum reports whether isCounted holds for a majority of the voters among members.
func hasQuorum(members []*replicapb.Member, isCounted func(*replicapb.Member) bool) bool {
	voterCount, count := 0, 0
	for _, member := range members {
		if member.GetVoterId() == raft.None {
			continue
		}
		voterCount++
		if isCounted(member) {
			count++
		}
	}
	return count > voterCount/2
}

// isVoterIn reports whether configuration gives the named member a vote under raftID.
func isVoterIn(configuration *replicapb.Configuration, name string, raftID uint64) bool {
	return raftID != raft.None && findMember(configuration, name).GetVoterId() == raftID
}

func (n *Node) isVoter() bool {
	return isVoterIn(n.log.getCommittedConfiguration(), n.config.Name, n.raftID)
}
