package consensus

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-depots/ampgrant/internal/store/core/clocksync"
	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// machine is a simulated host with a disk, a tmpfs and at most one process.
type machine struct {
	name string
	// disk includes the page cache; syncedDisk is what a power loss must keep.
	disk            diskImage
	syncedDisk      diskImage
	mark            *replicapb.Mark
	maxWriteLatency time.Duration
	process         *process
	// lastNode is the node of the current or last process.
	lastNode *Node
	// clockError is the error of the wall clock, and bootTime the true time at which the boot clock read 0.
	clockError, bootTime time.Duration
	// suspendedTime is what only the boot clock has counted. handleResume, if set, runs at the end of a pause.
	suspendedTime time.Duration
	handleResume  func()
	// Unless they are 0, these limit the entries that the machine receives and applies, and give the time of a snapshot's transfer to it.
	linkBytesPerSecond, applyBytesPerSecond int
	snapshotDuration                        time.Duration
	// The link and the state machine are busy until these times.
	linkFreeTime, applierFreeTime time.Duration
	receivedSnapshotCount         int
}

// reserveLink returns when message, which may be nil, has passed the link to m. A slow link keeps the order of its entries.
func (m *machine) reserveLink(message *raftpb.Message, arrivalTime time.Duration) time.Duration {
	var duration time.Duration
	switch message.GetType() {
	case raftpb.MsgSnap:
		duration = m.snapshotDuration
		m.receivedSnapshotCount++
	case raftpb.MsgApp:
		duration = computeDuration(message.GetEntries(), m.linkBytesPerSecond)
	default:
		return arrivalTime
	}
	if duration == 0 && m.linkBytesPerSecond == 0 {
		return arrivalTime
	}
	m.linkFreeTime = max(m.linkFreeTime, arrivalTime) + duration
	return m.linkFreeTime
}

func computeDuration(entries []*raftpb.Entry, bytesPerSecond int) (duration time.Duration) {
	if bytesPerSecond > 0 {
		for _, entry := range entries {
			duration += time.Duration(len(entry.GetData())) * time.Second / time.Duration(bytesPerSecond)
		}
	}
	return duration
}

// diskImage is immutable, so a copy of it is a backup.
type diskImage struct {
	Stored
	// stateDigest stands for the content of the snapshot.
	stateDigest uint64
}

// process plays the part of package replica for one Node.
type process struct {
	*Node
	machine            *machine
	startTime, endTime time.Duration
	hasEnded           bool
	resumeTime         time.Duration
	nextTickTime       time.Duration

	write          *Write
	writeHeader    *replicapb.SnapshotHeader
	writeEndTime   time.Duration
	isWriteDurable bool
	// snapshots maps the index of each stored snapshot to its state digest.
	snapshots       map[uint64]uint64
	pendingSnapshot *replicapb.SnapshotHeader

	tasks            []Task
	isApplierStalled bool
	stateDigest      uint64
	appliedIndex     uint64
	leadership       Leadership
	// proposals are accepted in the current leadership and not yet applied.
	proposals []string
	reads     []pendingRead
}

type pendingRead struct {
	round uint64
	// requiredIndex is the highest index that any node had applied at the request.
	requiredIndex uint64
}

func (m *machine) getAddress() string {
	return m.name + ":7000"
}

func (d diskImage) getLastIndex() uint64 {
	return d.Snapshot.GetLast().GetIndex() + uint64(len(d.Entries))
}

func (p *process) isPaused(now time.Duration) bool {
	return now < p.resumeTime
}

func (m *machine) readClocks(now time.Duration) HostClocks {
	bootMicros := (now - m.bootTime).Microseconds()
	return HostClocks{BootMicros: bootMicros, MonotonicMicros: bootMicros - m.suspendedTime.Microseconds(), UnixMicros: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Add(now + m.clockError).UnixMicro()}
}

func (p *process) step(c *cluster) {
	if c.now >= p.nextTickTime {
		p.nextTickTime = c.now + p.config.GetTickInterval()
		p.Tick()
	}
	p.stepDisk(c)
	p.stepStateMachine(c)
	for _, message := range p.TakeMessages() {
		c.send(p, message)
	}
	for _, result := range p.TakeReadResults() {
		for len(p.reads) > 0 && p.reads[0].round <= result.Round {
			if result.Err == nil {
				c.checker.checkRead(p, p.reads[0].requiredIndex)
			}
			p.reads = p.reads[1:]
		}
	}
}

// stepDisk takes a write through its phases, with room for a crash between each two.
func (p *process) stepDisk(c *cluster) {
	m := p.machine
	switch {
	case p.write == nil:
		if p.write = p.TakeWrite(); p.write == nil {
			return
		}
		p.writeHeader, p.writeEndTime, p.isWriteDurable = p.log.snapshot, c.now+c.drawDuration(m.maxWriteLatency), false
		if p.write.MarkBefore != nil {
			m.mark = p.write.MarkBefore
		}
	case c.now < p.writeEndTime:
	case !p.isWriteDurable:
		p.storeWrite(*p.write)
		m.syncedDisk, p.isWriteDurable = m.disk, true
	default:
		if p.write.Mark != nil {
			m.mark = p.write.Mark
		}
		p.write = nil
		p.FinishWrite()
		p.ReleaseBatch()
	}
}

// tearWrite leaves a random prefix of the write in progress in the page cache.
func (p *process) tearWrite(random *rand.Rand) {
	write := *p.write
	switch random.IntN(3) {
	case 0:
		return
	case 1:
		write.HardState = nil
		write.Entries = write.Entries[:random.IntN(len(write.Entries)+1)]
		if write.SnapshotIndex != 0 || p.machine.disk.Snapshot == nil {
			write.SnapshotIndex, write.Entries = 0, nil
		}
	}
	p.storeWrite(write)
}

func (p *process) storeWrite(write Write) {
	disk := &p.machine.disk
	if write.Identity != nil {
		disk.Identity = write.Identity
	}
	if write.SnapshotIndex != 0 {
		disk.Snapshot, disk.stateDigest, disk.Entries = p.writeHeader, p.snapshots[write.SnapshotIndex], nil
	}
	if len(write.Entries) > 0 {
		keptCount := write.Entries[0].GetIndex() - disk.Snapshot.GetLast().GetIndex() - 1
		disk.Entries = slices.Concat(slices.Clip(disk.Entries)[:keptCount], write.Entries)
	}
	if write.HardState != nil {
		disk.HardState = write.HardState
	}
}

func (p *process) stepStateMachine(c *cluster) {
	if p.pendingSnapshot != nil && c.random.IntN(10) == 0 {
		p.FinishSnapshot(p.pendingSnapshot, 0)
		p.pendingSnapshot = nil
	}
	if len(p.tasks) == 0 {
		p.tasks = p.TakeTasks()
	}
	for len(p.tasks) > 0 && !p.isApplierStalled && c.now >= p.machine.applierFreeTime && c.random.IntN(4) != 0 {
		p.machine.applierFreeTime = c.now + computeDuration(p.tasks[0].Entries, p.machine.applyBytesPerSecond)
		p.runTask(c, p.tasks[0])
		p.FinishTask(p.tasks[0])
		p.tasks = p.tasks[1:]
	}
}

func (p *process) runTask(c *cluster, task Task) {
	switch {
	case task.Restore != nil:
		p.appliedIndex = task.Restore.GetLast().GetIndex()
		p.stateDigest = p.snapshots[p.appliedIndex]
		c.checker.checkState(p)
	case task.Snapshot != nil:
		p.snapshots[task.Snapshot.GetLast().GetIndex()], p.pendingSnapshot = p.stateDigest, task.Snapshot
	case task.Leadership != nil:
		if p.leadership.IsLeader {
			p.proposals = nil
		}
		p.leadership = *task.Leadership
		c.checker.checkLeadership(p)
		if p.leadership.IsLeader && !p.GetSteadyClock().IsKnown() {
			p.StartSteadyClock(p.leadership.Term, clocksync.NewSteady(p.leadership.Term, p.leadership.Term, p.clock.host.BootMicros, c.now.Microseconds()))
		}
	default:
		for _, entry := range task.Entries {
			c.checker.checkEntry(p, entry)
			p.appliedIndex, p.stateDigest = entry.GetIndex(), extendDigest(p.stateDigest, entry)
			c.checker.checkState(p)
		}
	}
}

func (p *process) requestRead(c *cluster) {
	if round, err := p.RequestRead(); err == nil {
		p.reads = append(p.reads, pendingRead{round: round, requiredIndex: c.checker.getLastIndex()})
	}
}
