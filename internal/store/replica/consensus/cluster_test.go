package consensus

import (
	"fmt"
	"hash/fnv"
	"io"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

const (
	stepInterval      = time.Millisecond
	heartbeatInterval = 25 * time.Millisecond
	electionTimeout   = 250 * time.Millisecond
	testClusterID     = "cluster-1"
)

// cluster runs real Nodes on a seeded clock, network and disks.
type cluster struct {
	random   *rand.Rand
	now      time.Duration
	machines []*machine
	checker  *checker
	network  network
	// snapshotLogBytes is small, so that snapshots are frequent.
	snapshotLogBytes int
	// bypassRecovery makes each start forge a mark from the disk, as if the
	// node trusted its disk like plain Raft does.
	bypassRecovery bool
	trace          io.Writer
	proposalCount  int
	// outdatedSnapshotCount counts the snapshots that have arrived after their term.
	outdatedSnapshotCount int
	// proposalPadding lengthens each proposal.
	proposalPadding string
	// checkStep, if set, runs after each step.
	checkStep func()
}

type network struct {
	packets []packet
	// blocked holds the directed links that lose everything.
	blocked     map[[2]string]bool
	lossRate    float64
	minDelay    time.Duration
	maxDelay    time.Duration
	outlierRate float64
	// isHeld, if set, selects packets that stay in the network for now.
	isHeld func(packet) bool
}

type packet struct {
	Message
	sender      *process
	clusterID   string
	stateDigest uint64
	steady      *replicapb.SteadyReading
	arrivalTime time.Duration
}

func newCluster(seed uint64, memberCount, spareCount int) *cluster {
	c := &cluster{
		random:           rand.New(rand.NewPCG(seed, 0)),
		network:          network{blocked: map[[2]string]bool{}, maxDelay: 2 * time.Millisecond},
		snapshotLogBytes: 40 * entryOverheadBytes,
		trace:            io.Discard,
	}
	addresses := map[string]string{}
	for index := range memberCount + spareCount {
		m := &machine{name: string(rune('A' + index)), maxWriteLatency: 2 * time.Millisecond, bootTime: -time.Duration(index) * time.Hour}
		c.machines = append(c.machines, m)
		if index < memberCount {
			addresses[m.name] = m.getAddress()
		}
	}
	for _, m := range c.machines[:memberCount] {
		m.disk.Stored = NewCluster(m.name, testClusterID, addresses)
		m.syncedDisk = m.disk
	}
	c.checker = newChecker(c.machines[0].disk.Snapshot.GetConfiguration())
	c.start(c.machines...)
	return c
}

func (c *cluster) logf(format string, values ...any) {
	if c.trace != io.Discard {
		fmt.Fprintf(c.trace, "%v %s\n", c.now, fmt.Sprintf(format, values...))
	}
}

func (c *cluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit)))
}

func (c *cluster) findMachine(name string) *machine {
	return c.machines[name[0]-'A']
}

func (c *cluster) start(machines ...*machine) {
	for _, m := range machines {
		if m.process != nil {
			continue
		}
		c.logf("start %s", m.name)
		if c.bypassRecovery {
			m.mark = &replicapb.Mark{ClusterId: testClusterID, RaftId: m.disk.Identity.GetRaftId()}
		}
		node, err := New(Config{
			Name:              m.name,
			HeartbeatInterval: heartbeatInterval,
			ElectionTimeout:   electionTimeout,
			SnapshotLogBytes:  c.snapshotLogBytes,
			Random:            rand.New(rand.NewPCG(c.random.Uint64(), 0)),
			Logger:            &raft.DefaultLogger{Logger: log.New(c.trace, m.name+" ", 0)},
		}, m.disk.Stored, m.mark)
		requireSuccess("start node", err)
		node.SetClocks(m.readClocks(c.now))
		m.lastNode = node
		m.process = &process{
			Node: node, machine: m, startTime: c.now, nextTickTime: c.now + c.drawDuration(heartbeatInterval/ticksPerHeartbeat),
			snapshots: map[uint64]uint64{m.disk.Snapshot.GetLast().GetIndex(): m.disk.stateDigest},
		}
	}
}

// kill ends processes. The page cache and the mark survive.
func (c *cluster) kill(machines ...*machine) {
	for _, m := range machines {
		p := m.process
		if p == nil {
			continue
		}
		c.logf("kill %s", m.name)
		if p.write != nil && !p.isWriteDurable {
			p.tearWrite(c.random)
		}
		p.endTime, p.hasEnded, m.process, m.handleResume = c.now, true, nil, nil
	}
}

// cutPower ends processes, and drops their marks and unsynced writes.
func (c *cluster) cutPower(machines ...*machine) {
	c.kill(machines...)
	for _, m := range machines {
		c.logf("cut the power of %s", m.name)
		if c.random.IntN(2) == 0 {
			m.disk = m.syncedDisk
		}
		m.syncedDisk, m.mark, m.bootTime = m.disk, nil, c.now
	}
}

// replaceDisk kills m and gives it an earlier image of its disk, or an empty one.
func (c *cluster) replaceDisk(m *machine, image diskImage) {
	c.kill(m)
	c.logf("replace the disk of %s by ID %x up to index %d", m.name, image.Identity.GetRaftId(), image.getLastIndex())
	m.disk, m.syncedDisk = image, image
}

func (c *cluster) blockLinks(from, to []*machine) {
	for _, a := range from {
		for _, b := range to {
			c.network.blocked[[2]string{a.name, b.name}] = true
		}
	}
}

func (c *cluster) partition(side []*machine) {
	others := c.getOthers(side...)
	c.blockLinks(side, others)
	c.blockLinks(others, side)
}

func (c *cluster) getOthers(excluded ...*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return slices.Contains(excluded, m) })
}

func (c *cluster) findLeader() *machine {
	for _, m := range c.machines {
		if m.process != nil && m.process.leadership.IsLeader {
			return m
		}
	}
	return nil
}

func (c *cluster) propose(m *machine) {
	c.proposalCount++
	value := fmt.Sprintf("%s-%d%s", m.name, c.proposalCount, c.proposalPadding)
	if m.process.Propose(m.process.log.hardState.GetTerm(), []byte(value)) == nil {
		m.process.proposals = append(m.process.proposals, value)
	}
}

func (c *cluster) runFor(duration time.Duration) {
	c.runUntil(duration, func() bool { return false })
}

// runUntil reports whether condition held before the timeout or a violation.
func (c *cluster) runUntil(timeout time.Duration, condition func() bool) bool {
	for deadline := c.now + timeout; c.now < deadline && c.checker.violation == nil; c.step() {
		if condition() {
			return true
		}
	}
	return false
}

func (c *cluster) step() {
	c.now += stepInterval
	for _, m := range c.machines {
		if m.process != nil && !m.process.isPaused(c.now) {
			if m.handleResume != nil {
				m.handleResume()
				m.handleResume = nil
			}
			m.process.SetClocks(m.readClocks(c.now))
		}
	}
	packets := c.network.packets
	c.network.packets = packets[:0]
	for _, packet := range packets {
		receiver := c.findMachine(packet.To).process
		isHeld := c.network.isHeld != nil && c.network.isHeld(packet)
		if receiver != nil && !receiver.isPaused(c.now) && packet.Raft.GetType() == raftpb.MsgSnap && receiver.machine.snapshotDuration > 0 && !packet.sender.hasEnded {
			receiver.ReportSnapshotProgress()
		}
		if isHeld || packet.arrivalTime > c.now || receiver != nil && receiver.isPaused(c.now) {
			c.network.packets = append(c.network.packets, packet)
		} else {
			c.deliver(packet, receiver)
		}
	}
	for _, m := range c.machines {
		if m.process != nil && !m.process.isPaused(c.now) {
			m.process.step(c)
		}
	}
	if c.checkStep != nil {
		c.checkStep()
	}
}

func (c *cluster) send(sender *process, message Message) {
	n := &c.network
	packet := packet{Message: message, sender: sender, clusterID: sender.GetClusterID(), steady: sender.readSteadyClock()}
	if message.Raft != nil {
		packet.Raft = proto.CloneOf(message.Raft)
		packet.stateDigest = sender.snapshots[message.Raft.GetSnapshot().GetMetadata().GetIndex()]
	}
	for isFirst := true; isFirst || c.random.Float64() < n.lossRate/4; isFirst = false {
		packet.arrivalTime = c.now + n.minDelay + c.drawDuration(n.maxDelay)
		if c.random.Float64() < n.outlierRate {
			packet.arrivalTime += c.drawDuration(8 * electionTimeout)
		}
		packet.arrivalTime = c.findMachine(message.To).reserveLink(message.Raft, packet.arrivalTime)
		n.packets = append(n.packets, packet)
	}
}

func (c *cluster) deliver(packet packet, receiver *process) {
	sender := packet.sender
	// A TLS connection cannot join two processes that never ran at the same time.
	isDelivered := receiver != nil && (!sender.hasEnded || receiver.startTime < sender.endTime) &&
		!c.network.blocked[[2]string{sender.machine.name, packet.To}] && c.random.Float64() >= c.network.lossRate
	if packet.Raft.GetType() == raftpb.MsgSnap && !sender.hasEnded {
		defer sender.ReportSnapshot(packet.Message, isDelivered)
	}
	if isDelivered {
		receiver.CheckPeerClock(packet.steady.GetOrigin(), packet.steady.GetSteadyMicros())
	}
	switch {
	case !isDelivered:
	case packet.PeerStatus != nil:
		receiver.ReceivePeerStatus(sender.machine.name, packet.clusterID, packet.PeerStatus)
	case packet.clusterID == receiver.GetClusterID():
		if packet.Raft.GetType() == raftpb.MsgSnap {
			if packet.Raft.GetTerm() < receiver.GetTerm() {
				c.outdatedSnapshotCount++
			}
			receiver.snapshots[packet.Raft.GetSnapshot().GetMetadata().GetIndex()] = packet.stateDigest
		}
		c.checker.report(receiver.Step(sender.machine.name, packet.Raft))
	}
}

func extendDigest(digest uint64, entry *raftpb.Entry) uint64 {
	hash := fnv.New64a()
	fmt.Fprintf(hash, "%d %d %d %s", digest, entry.GetIndex(), entry.GetTerm(), entry.GetData())
	return hash.Sum64()
}

func (c *cluster) healNetwork() {
	c.logf("heal the network")
	c.network = network{packets: c.network.packets, blocked: map[[2]string]bool{}, maxDelay: 2 * time.Millisecond}
}

func (c *cluster) killAndDisconnect(m *machine) {
	c.kill(m)
	for _, other := range c.machines {
		if other.process != nil {
			other.process.ReportDisconnect(m.name)
			other.process.ReportUnreachable(m.name)
		}
	}
}
