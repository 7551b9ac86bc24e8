package replica

import (
	"context"
	"errors"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/replica/consensus"
	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

const (
	// peerQueueLength is enough for a peer that keeps up. Raft's limit on bytes in
	// flight bounds the size of the queued messages.
	peerQueueLength = 2048
	// maxEnvelopeBytes ends a batch; a single message may be larger.
	maxEnvelopeBytes   = 1 << 20
	snapshotChunkBytes = 256 << 10
	// snapshotStallTimeout ends a transfer in which no chunk gets through.
	snapshotStallTimeout = 30 * time.Second
)

// peer sends to one other node. A full queue drops messages, so a paused peer
// delays no other peer.
type peer struct {
	replica  *Replica
	name     string
	address  string
	client   rpc.RaftClient
	queue    chan outgoingMessage
	lifetime context.Context
	stop     context.CancelFunc
}

type outgoingMessage struct {
	consensus.Message
	clusterID string
}

// sendMessages needs the mutex.
func (r *Replica) sendMessages(messages []consensus.Message) {
	arePeersCurrent := false
	for _, message := range messages {
		// Beacons are periodic and follow every change of configuration.
		if !arePeersCurrent && (message.Beacon != nil || r.peers[message.To] == nil) {
			r.updatePeers()
			arePeersCurrent = true
		}
		p, outgoing := r.peers[message.To], outgoingMessage{Message: message, clusterID: r.core.GetClusterID()}
		if message.Raft.GetType() == raftpb.MsgSnap {
			r.transfers.Go(func() {
				isDelivered := p != nil && p.deliverSnapshot(outgoing)
				r.update(func() { r.core.ReportSnapshot(message.Raft, isDelivered) })
			})
		} else if p != nil {
			p.enqueue(outgoing)
		}
	}
}

// updatePeers connects to the core's addresses and to no others. It needs the mutex.
func (r *Replica) updatePeers() {
	addresses := r.core.GetAddresses()
	for name, p := range r.peers {
		if addresses[name] != p.address {
			p.stop()
			delete(r.peers, name)
		}
	}
	for name, address := range addresses {
		if r.peers[name] != nil {
			continue
		}
		connection, err := r.config.Node.Dial(address, pki.RoleStore)
		if err != nil {
			r.config.Node.Logger.Error("cannot dial a peer", "peer", name, "address", address, "error", err)
			continue
		}
		p := &peer{replica: r, name: name, address: address, client: rpc.NewRaftClient(connection), queue: make(chan outgoingMessage, peerQueueLength)}
		p.lifetime, p.stop = context.WithCancel(r.lifetime)
		r.peers[name] = p
		r.transfers.Go(func() { p.run(connection) })
	}
}

func (p *peer) enqueue(message outgoingMessage) {
	select {
	case p.queue <- message:
	default:
		p.replica.metrics.droppedMessages.Inc()
	}
}

func (p *peer) run(connection *grpc.ClientConn) {
	defer connection.Close()
	var loggedError string
	for {
		err := p.streamMessages()
		if p.lifetime.Err() != nil {
			return
		}
		if err.Error() != loggedError {
			loggedError = err.Error()
			p.replica.config.Node.Logger.Warn("cannot send to a peer", "peer", p.name, "address", p.address, "error", err)
		}
		p.replica.update(func() { p.replica.core.ReportUnreachable(p.name) })
		for range len(p.queue) {
			<-p.queue
			p.replica.metrics.droppedMessages.Inc()
		}
		_ = wait.Sleep(p.lifetime, p.replica.coreConfig.HeartbeatInterval)
	}
}

// streamMessages sends the queue over one stream until that fails.
func (p *peer) streamMessages() error {
	ctx, cancel := context.WithCancel(p.lifetime)
	defer cancel()
	stream, err := p.client.SendMessages(ctx)
	if err != nil {
		return err
	}
	for {
		envelope := &replicapb.Envelope{}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case message := <-p.queue:
			sizeBytes := addMessage(envelope, message)
			for sizeBytes < maxEnvelopeBytes && len(p.queue) > 0 {
				sizeBytes += addMessage(envelope, <-p.queue)
			}
		}
		if err := stream.Send(envelope); err != nil {
			return getStreamError(stream, err)
		}
	}
}

// addMessage returns the bytes that it added to envelope.
func addMessage(envelope *replicapb.Envelope, message outgoingMessage) int {
	envelope.ClusterId = message.clusterID
	if message.Beacon != nil {
		envelope.Beacon = message.Beacon
		return 0
	}
	// Marshal fails only on required fields and strings, and raftpb has neither.
	data, _ := proto.Marshal(message.Raft)
	envelope.Messages = append(envelope.Messages, data)
	return len(data)
}

func (p *peer) deliverSnapshot(message outgoingMessage) bool {
	index := message.Raft.GetSnapshot().GetMetadata().GetIndex()
	logger := p.replica.config.Node.Logger.With("peer", p.name, "index", index)
	if err := p.streamSnapshot(index, message); err != nil {
		logger.Warn("cannot send a snapshot", "error", err)
		return false
	}
	logger.Info("sent a snapshot")
	p.replica.metrics.sentSnapshots.Inc()
	return true
}

func (p *peer) streamSnapshot(index uint64, message outgoingMessage) error {
	file, err := p.replica.directory.OpenSnapshotFile(index)
	if err != nil {
		return err
	}
	defer file.Close()
	ctx, cancel := context.WithCancel(p.lifetime)
	defer cancel()
	stallTimer := time.AfterFunc(snapshotStallTimeout, cancel)
	defer stallTimer.Stop()
	stream, err := p.client.SendSnapshot(ctx)
	if err != nil {
		return err
	}
	chunk := &replicapb.SnapshotChunk{Envelope: &replicapb.Envelope{}}
	addMessage(chunk.Envelope, message)
	for {
		if err := stream.Send(chunk); err != nil {
			return getStreamError(stream, err)
		}
		stallTimer.Reset(snapshotStallTimeout)
		data := make([]byte, snapshotChunkBytes)
		count, err := file.Read(data)
		if errors.Is(err, io.EOF) {
			_, err = stream.CloseAndRecv()
			return err
		}
		if err != nil {
			return err
		}
		chunk = &replicapb.SnapshotChunk{Data: data[:count]}
	}
}

// getStreamError returns the receiver's reason for a failed Send, if it gave one.
func getStreamError[T any](stream grpc.ClientStreamingClient[T, replicapb.Receipt], sendErr error) error {
	if errors.Is(sendErr, io.EOF) {
		if _, err := stream.CloseAndRecv(); err != nil {
			return err
		}
	}
	return sendErr
}
