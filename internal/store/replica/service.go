package replica

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/store/replica/disk"
	"github.com/veltra-depots/ampgrant/internal/store/replica/raftrpc"
	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

var errStopped = status.Error(codes.Unavailable, "the store node is stopping")

// service receives from peers. A peer's name comes from its certificate.
type service struct {
	raftrpc.UnimplementedRaftServer
	replica *Replica
}

func (s *service) SendMessages(stream raftrpc.Raft_SendMessagesServer) error {
	r := s.replica
	return s.serve(stream.Context(), func(from string) error {
		defer r.update(func() { r.core.ReportDisconnect(from) })
		for {
			envelope, err := stream.Recv()
			if err != nil {
				return err
			}
			messages, err := decodeMessages(envelope)
			if err != nil {
				return err
			}
			for _, message := range messages {
				if message.GetType() == raftpb.MsgSnap {
					return status.Error(codes.InvalidArgument, "a MsgSnap must come with its snapshot")
				}
			}
			if err := r.receive(from, envelope, messages); err != nil {
				return err
			}
			if pace := r.config.Group.PaceReceiver; pace != nil {
				pace(stream.Context(), envelope.SizeVT())
			}
		}
	})
}

func (s *service) SendSnapshot(stream raftrpc.Raft_SendSnapshotServer) error {
	err := s.serve(stream.Context(), func(from string) error { return s.replica.receiveSnapshot(from, stream) })
	if err != nil {
		return err
	}
	return stream.SendAndClose(&replicapb.Receipt{})
}

// serve authenticates the caller and runs handle, but returns early if the
// replica stops. That cancels the stream, which ends handle; Run waits for it.
func (s *service) serve(ctx context.Context, handle func(from string) error) error {
	r := s.replica
	if err := node.RequireRole(ctx, pki.RoleStore); err != nil {
		return err
	}
	caller, err := node.GetPeer(ctx)
	if err != nil {
		return err
	}
	if caller.Name == r.config.Node.Name {
		return status.Errorf(codes.FailedPrecondition, "the caller has this node's name %s", caller.Name)
	}
	result := make(chan error, 1)
	r.update(func() { r.transfers.Go(func() { result <- handle(caller.Name) }) })
	select {
	case err := <-result:
		return err
	case <-r.lifetime.Done():
		return errStopped
	}
}

// receive passes the content of envelope to the core if it is from this cluster.
// A node with an empty disk has no cluster yet, and exchanges only peer statuses.
func (r *Replica) receive(from string, envelope *replicapb.Envelope, messages []*raftpb.Message) error {
	err := errStopped
	r.update(func() {
		err = nil
		own, other := r.core.GetClusterID(), envelope.GetClusterId()
		if expected := cmp.Or(own, r.config.Group.ID); expected != other && expected != "" && other != "" {
			err = status.Errorf(codes.FailedPrecondition, "%s is in cluster %s, but %s is in cluster %s", from, other, r.config.Node.Name, expected)
			return
		}
		r.core.CheckPeerClock(envelope.GetSteadyOrigin(), envelope.GetSteadyMicros())
		if peerStatus := envelope.GetPeerStatus(); peerStatus != nil {
			r.core.ReceivePeerStatus(from, other, peerStatus)
		}
		if own != other {
			return
		}
		for _, message := range messages {
			if err = r.core.Step(from, message); err != nil {
				r.stop(err)
				return
			}
		}
	})
	return err
}

func (r *Replica) receiveSnapshot(from string, stream raftrpc.Raft_SendSnapshotServer) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	envelope := first.GetEnvelope()
	messages, err := decodeMessages(envelope)
	if err != nil {
		return err
	}
	if len(messages) != 1 || messages[0].GetType() != raftpb.MsgSnap {
		return status.Error(codes.InvalidArgument, "the first chunk must hold exactly one MsgSnap")
	}
	if own := r.GetStatus().ClusterID; own == "" || own != envelope.GetClusterId() {
		return status.Errorf(codes.FailedPrecondition, "the snapshot is from cluster %q, but %s is in cluster %q", envelope.GetClusterId(), r.config.Node.Name, own)
	}
	err = r.directory.ReceiveSnapshot(messages[0].GetSnapshot().GetMetadata().GetIndex(), func(file io.Writer) error {
		return r.copyChunks(file, stream)
	}, func(state io.Reader) error {
		if prepare := r.config.Group.PrepareSnapshot; prepare != nil {
			return prepare(stream.Context(), from, state)
		}
		return nil
	})
	if _, isDiskFailure := errors.AsType[*fs.PathError](err); isDiskFailure && !disk.IsOutOfSpace(err) {
		r.stop(r.describeDiskFailure(err))
	}
	if err != nil {
		return err
	}
	return r.receive(from, envelope, messages)
}

func (r *Replica) copyChunks(file io.Writer, stream raftrpc.Raft_SendSnapshotServer) error {
	for {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		r.update(r.core.ReportSnapshotProgress)
		if _, err := file.Write(chunk.GetData()); err != nil {
			return err
		}
	}
}

func decodeMessages(envelope *replicapb.Envelope) ([]*raftpb.Message, error) {
	messages := make([]*raftpb.Message, len(envelope.GetMessages()))
	for index, data := range envelope.GetMessages() {
		messages[index] = &raftpb.Message{}
		if err := proto.Unmarshal(data, messages[index]); err != nil {
			return nil, status.Errorf(codes.InvalidArgument, "messages[%d]: %v", index, err)
		}
	}
	return messages, nil
}
