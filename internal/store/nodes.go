package store

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

func (s *server) ReportNode(transport rpc.Store_ReportNodeServer) error {
	if err := node.RequireRole(transport.Context(), pki.RoleController, pki.RoleGateway, pki.RoleAPI); err != nil {
		return err
	}
	peer, err := node.GetPeer(transport.Context())
	if err != nil {
		return err
	}
	presence := &nodePresence{peer: peer, roundTrip: stream.GetRoundTrip(transport.Context())}
	defer s.presence.closeStream(presence)
	for {
		report, err := transport.Recv()
		if err != nil {
			return err
		}
		s.checkGeneration(peer, report.Generation)
		s.checkAbandonment(peer, report.AbandonedClusterId)
		s.presence.recordClock(presence, s.readHostClocks().BootMicros, report.UnixMicros)
		s.presence.recordReport(presence, report, time.Now())
	}
}

// listNodes works on every member, with or without a leader.
func (s *server) listNodes() []*wire.NodeStatus {
	expected := readState(s.machine, (*state.State).ListExpectedNodes)
	if summary := s.logSummary.Load(); summary != nil {
		expected = summary.expectedNodes
	}
	return s.presence.listNodes(expected, time.Now())
}

func (s *server) ForgetNode(ctx context.Context, request *wire.ForgetNodeRequest) (*wire.ForgetNodeResponse, error) {
	ctx, err := s.authorizeCaller(ctx, request.Caller, (*state.State).AuthorizeMembershipChange)
	if err != nil {
		return nil, err
	}
	term, err := s.requireLeader(ctx, pki.RoleAPI)
	if err != nil {
		return nil, err
	}
	nodes := s.listNodes()
	index := slices.IndexFunc(nodes, func(node *wire.NodeStatus) bool { return node.Name == request.Name })
	switch {
	case index < 0:
		return nil, status.Errorf(codes.FailedPrecondition, "no controller, gateway or api node has the name %q", request.Name)
	case nodes[index].Reachable:
		return nil, status.Errorf(codes.FailedPrecondition, "%s is running; stop it first", request.Name)
	}
	entry := &wire.Entry{ForgottenNodeNames: []string{request.Name}}
	// The last controller stays registered when it dies, for lack of a successor.
	for _, registered := range readState(s.machine, (*state.State).ListControllers) {
		if registered.Name == request.Name {
			id := state.ControllerID{Name: registered.Name, Incarnation: registered.Incarnation}
			entry.ControllerCommands = newControllerProposal(wire.ControllerCommand_ACTION_EXPIRE, id).entry.ControllerCommands
		}
	}
	return &wire.ForgetNodeResponse{}, term.commitEntry(ctx, entry)
}

// logSummary describes the state at the end of the log of a recovering member. Its
// state machine holds only the snapshot, which may be months older.
type logSummary struct {
	directory     *wire.Directory
	expectedNodes []*wire.ExpectedNode
}

// summarizeLog keeps s.logSummary set while recovery lasts, as it does after a power
// loss with one member gone. Most recoveries end within the first interval.
func (s *server) summarizeLog(ctx context.Context) {
	defer s.logSummary.Store(nil)
	for wait.Sleep(ctx, watchHeartbeatInterval) == nil && s.replica.GetStatus().IsRecovering() {
		if s.logSummary.Load() != nil {
			continue
		}
		replayed := newMachine()
		if err := s.replica.ReplayLog(replayed); err != nil {
			s.node.Logger.Debug("cannot summarize the log", "error", err)
			return
		}
		s.logSummary.Store(&logSummary{replayed.state.BuildDirectory(true), replayed.state.ListExpectedNodes()})
	}
}

func (s *server) GetLocalDirectory(ctx context.Context, _ *wire.LocalDirectoryRequest) (*wire.Directory, error) {
	if err := node.RequireRole(ctx, pki.RoleAPI); err != nil {
		return nil, err
	}
	var directory *wire.Directory
	if summary := s.logSummary.Load(); summary != nil {
		directory = summary.directory.CloneVT()
	} else if current := s.replica.GetStatus(); current.IsRecovering() || current.IsApplying {
		return nil, status.Error(codes.Unavailable, "this store member has not yet read its log")
	} else {
		directory, _ = s.machine.getDirectory(pki.Peer{Role: pki.RoleAPI})
	}
	directory.Tokens = nil
	return directory, nil
}
