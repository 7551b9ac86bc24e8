package replica

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/store/replica/consensus"
	"github.com/veltra-depots/ampgrant/internal/store/replica/raftrpc"
	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

const (
	// peerQueueLength is enough for a peer that keeps up. Raft's limit on bytes in
	// flight bounds the size of the queued messages.
	peerQueueLength = 2048
	// maxEnvelopeBytes ends a batch; a single message may be larger.
	maxEnvelopeBytes   = 256 << 10
	snapshotChunkBytes = 32 << 10
	// snapshotStallTimeout ends a transfer in which no chunk gets through.
	snapshotStallTimeout = 30 * time.Second
)

// peer sends to one other node. A full queue drops messages, so a paused peer
// delays no other peer.
type peer struct {
	replica *Replica
	name    string
	address string
	// entryLink carries appends and snapshots, and controlLink everything else. Behind a
	// large append, a heartbeat or its answer would be late and cause an election.
	entryLink, controlLink *peerLink
	lifetime               context.Context
	stop                   context.CancelFunc
}

// peerLink is one TCP connection to a peer.
type peerLink struct {
	*peer
	connection *node.Client
	queue      chan outgoingMessage
	// sender is nil while the link has no stream.
	sender atomic.Pointer[stream.Sender[replicapb.Envelope]]
	// queuedBytes is the data of the entries in queue, and takenBytes that of the envelope which the sender may still be encoding.
	queuedBytes, takenBytes atomic.Int64
}

type outgoingMessage struct {
	consensus.Message
	clusterID string
}

// queueMessages needs the mutex. It appends the links that the caller must flush.
func (r *Replica) queueMessages(messages []consensus.Message, links []*peerLink) []*peerLink {
	arePeersCurrent := false
	for _, message := range messages {
		// Peer statuses are periodic and follow every change of configuration.
		if !arePeersCurrent && (message.PeerStatus != nil || r.peers[message.To] == nil) {
			r.updatePeers()
			arePeersCurrent = true
		}
		p, outgoing := r.peers[message.To], outgoingMessage{Message: message, clusterID: r.core.GetClusterID()}
		if message.Raft.GetType() == raftpb.MsgSnap {
			r.transfers.Go(func() {
				isDelivered := p != nil && p.deliverSnapshot(outgoing)
				r.update(func() { r.core.ReportSnapshot(message, isDelivered) })
			})
		} else if p != nil {
			links = append(links, p.enqueue(outgoing))
		}
	}
	return links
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
		p := &peer{replica: r, name: name, address: address}
		p.lifetime, p.stop = context.WithCancel(r.lifetime)
		var entryErr, controlErr error
		p.entryLink, entryErr = p.startLink()
		p.controlLink, controlErr = p.startLink()
		if err := cmp.Or(entryErr, controlErr); err != nil {
			r.config.Node.Logger.Error("cannot dial a peer", "peer", name, "address", address, "error", err)
			p.stop()
			continue
		}
		r.peers[name] = p
	}
}

func (p *peer) startLink() (*peerLink, error) {
	connection, err := p.replica.config.Group.Dial(p.address, pki.RoleStore)
	if err != nil {
		return nil, err
	}
	link := &peerLink{peer: p, connection: connection, queue: make(chan outgoingMessage, peerQueueLength)}
	p.replica.transfers.Go(link.run)
	return link, nil
}

// enqueue needs the replica's mutex.
func (p *peer) enqueue(message outgoingMessage) *peerLink {
	link := p.controlLink
	if message.Raft.GetType() == raftpb.MsgApp {
		link = p.entryLink
	}
	select {
	case link.queue <- message:
		link.queuedBytes.Add(int64(message.GetEntryBytes()))
	default:
		p.replica.metrics.droppedMessages.Inc()
	}
	return link
}

func (p *peerLink) flush() {
	if sender := p.sender.Load(); sender != nil {
		sender.Flush()
	}
}

func (p *peerLink) run() {
	defer p.connection.Close()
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
		for dropped, _ := p.takeEnvelope(new([]byte)); dropped != nil; dropped, _ = p.takeEnvelope(new([]byte)) {
			p.replica.metrics.droppedMessages.Add(float64(len(dropped.Messages)))
		}
		_ = wait.Sleep(p.lifetime, p.replica.coreConfig.HeartbeatInterval)
	}
}

// streamMessages lets flush send the queue over one stream, until that fails.
func (p *peerLink) streamMessages() error {
	ctx, cancel := context.WithCancel(p.lifetime)
	defer cancel()
	messages, err := p.replica.config.Group.NewClient(p.connection).SendMessages(ctx)
	if err != nil {
		return err
	}
	var buffer []byte // A sender has encoded an envelope when it takes the next.
	stream.PaceServerLink(messages.Context())
	p.sender.Store(stream.NewSender(messages, func() *replicapb.Envelope {
		envelope, isCatchUp := p.takeEnvelope(&buffer)
		if envelope != nil {
			stream.WidenWindow(messages.Context(), !isCatchUp && p.replica.config.Group.HasSafetyWrites)
		}
		return envelope
	}))
	defer p.sender.Store(nil)
	p.flush()
	return cmp.Or(messages.RecvMsg(&replicapb.Receipt{}), io.EOF)
}

// takeEnvelope returns nil if the queue is empty. It replaces the content of buffer by the envelope's messages.
// Every envelope is paced, so that it fills no queue that the heartbeats and the grants to the peer's zone share.
func (p *peerLink) takeEnvelope(buffer *[]byte) (envelope *replicapb.Envelope, isCatchUp bool) {
	p.takenBytes.Store(0)
	if *buffer = (*buffer)[:0]; cap(*buffer) > 4*maxEnvelopeBytes {
		*buffer = nil
	}
	for len(*buffer) < maxEnvelopeBytes {
		select {
		case message := <-p.queue:
			sizeBytes := int64(message.GetEntryBytes())
			p.takenBytes.Add(sizeBytes)
			p.queuedBytes.Add(-sizeBytes)
			// A follower would refuse the backlog of an ended term, which would only delay that of the current one.
			if message.Raft.GetType() == raftpb.MsgApp && message.Raft.GetTerm() < p.replica.term.Load() {
				continue
			}
			if envelope == nil {
				envelope = p.replica.newEnvelope()
			}
			*buffer, isCatchUp = addMessage(envelope, message, *buffer), isCatchUp || hasOldEntries(message.Raft, p.replica.commitIndex.Load())
		default:
			return envelope, isCatchUp
		}
	}
	return envelope, isCatchUp
}

// hasOldEntries reports whether message, which may be nil, starts with an entry that was committed without its receiver,
// also while it waited in the link's queue.
func hasOldEntries(message *raftpb.Message, commitIndex uint64) bool {
	return len(message.GetEntries()) > 0 && message.GetIndex() < max(message.GetCommit(), commitIndex)
}

// addMessage returns buffer with the encoding of message appended, to which envelope then refers.
func addMessage(envelope *replicapb.Envelope, message outgoingMessage, buffer []byte) []byte {
	envelope.ClusterId = message.clusterID
	if message.PeerStatus != nil {
		envelope.PeerStatus = message.PeerStatus
		return buffer
	}
	// Marshal fails only on required fields and strings, and raftpb has neither.
	extended, _ := proto.MarshalOptions{}.MarshalAppend(buffer, message.Raft)
	envelope.Messages = append(envelope.Messages, extended[len(buffer):])
	return extended
}

func (p *peer) deliverSnapshot(message outgoingMessage) bool {
	index := message.Raft.GetSnapshot().GetMetadata().GetIndex()
	logger := p.replica.config.Node.Logger.With("peer", p.name, "index", index)
	if err := p.streamSnapshot(index, message); err != nil {
		logger.Warn("cannot send a snapshot", "error", err)
		if err := p.replica.directory.VerifySnapshot(index); err != nil {
			logger.Error("this member's snapshot is unusable; a new one replaces it", "error", err)
			p.replica.update(func() { p.replica.core.ReportCorruptSnapshot(index) })
		}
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
	chunks, err := p.replica.config.Group.NewClient(p.entryLink.connection).SendSnapshot(ctx)
	if err != nil {
		return err
	}
	stream.PaceServerLink(chunks.Context())
	chunk := &replicapb.SnapshotChunk{Envelope: p.replica.newEnvelope()}
	addMessage(chunk.Envelope, message, nil)
	for {
		if err := chunks.Send(chunk); err != nil {
			return getStreamError(chunks, err)
		}
		stallTimer.Reset(snapshotStallTimeout)
		data := make([]byte, snapshotChunkBytes)
		count, err := file.Read(data)
		if errors.Is(err, io.EOF) {
			_, err = chunks.CloseAndRecv()
			return err
		}
		if err != nil {
			return err
		}
		chunk = &replicapb.SnapshotChunk{Data: data[:count]}
	}
}

// getStreamError returns the receiver's reason for a failed Send, if it gave one.
func getStreamError(chunks raftrpc.Raft_SendSnapshotClient, sendErr error) error {
	if errors.Is(sendErr, io.EOF) {
		if _, err := chunks.CloseAndRecv(); err != nil {
			return err
		}
	}
	return sendErr
}
