package store

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/detector"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/clocksync"
)

// nodeReportTimeout is the silence after which a node is shown as down.
const nodeReportTimeout = 2 * time.Second

// nodePresence is what one stream of a node has reported.
type nodePresence struct {
	peer       pki.Peer
	report     *wire.NodeReport
	reportedAt time.Time
	isClosed   bool
	// roundTrip is 0 for a near node.
	roundTrip time.Duration
	contact   contactPeriod
	wallClock clocksync.ReportFilter
	// timeout matters for controllers only.
	timeout detector.AdaptiveTimeout
}

func (p *nodePresence) isReachable(now time.Time) bool {
	return !p.isClosed && now.Sub(p.reportedAt) < nodeReportTimeout
}

// presenceTable holds the latest report of each node. Every member has its own, so
// that it can answer without a quorum and knows who is silent when it is elected.
type presenceTable struct {
	controllerTimeout time.Duration

	mutex  sync.Mutex
	nodes  map[string]*nodePresence
	outage controllerOutage
}

func (t *presenceTable) recordReport(stream *nodePresence, report *wire.NodeReport, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stream.timeout.ObserveSilence(now.Sub(stream.reportedAt), t.controllerTimeout, now.Sub(processStartTime))
	stream.report, stream.reportedAt = report, now
	t.updateContactLocked(stream, now)
	if stream.peer.Role == pki.RoleController && !report.IsMemberSilent {
		t.outage.recordContact(now, t.controllerTimeout)
	}
	if t.nodes == nil {
		t.nodes = map[string]*nodePresence{}
	}
	t.nodes[stream.peer.Name] = stream
}

func (t *presenceTable) closeStream(stream *nodePresence) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stream.isClosed = true
}

func (t *presenceTable) findNode(name string) (presence nodePresence, hasReported bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if stream := t.nodes[name]; stream != nil {
		return *stream, true
	}
	return presence, false
}

func (t *presenceTable) getOutage() controllerOutage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.outage
}

func (t *presenceTable) hasDistantNode() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, presence := range t.nodes {
		if presence.roundTrip > 0 && !presence.isClosed {
			return true
		}
	}
	return false
}

// listNodes returns the nodes that are expected or reachable, in name order.
func (t *presenceTable) listNodes(expected []*wire.ExpectedNode, now time.Time) []*wire.NodeStatus {
	statuses := map[string]*wire.NodeStatus{}
	for _, node := range expected {
		statuses[node.Name] = &wire.NodeStatus{Name: node.Name, Role: node.Role, Version: node.Version}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name, presence := range t.nodes {
		if presence.isReachable(now) {
			statuses[name] = &wire.NodeStatus{
				Name: name, Role: string(presence.peer.Role), Version: presence.report.Version,
				Reachable: true, UnavailableReason: presence.report.UnavailableReason,
			}
		}
	}
	var nodes []*wire.NodeStatus
	for _, name := range slices.Sorted(maps.Keys(statuses)) {
		nodes = append(nodes, statuses[name])
	}
	return nodes
}

func (t *presenceTable) recordClock(stream *nodePresence, bootMicros, unixMicros int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stream.wallClock.RecordReport(bootMicros, unixMicros)
}

// nodeClock has the offset of a node's wall clock from this member's boot clock.
type nodeClock struct {
	peer   pki.Peer
	offset clocksync.Offset
}

// listClocks returns those of the reachable nodes, by role and name.
func (t *presenceTable) listClocks(now time.Time) (clocks []nodeClock) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, presence := range t.nodes {
		if presence.isReachable(now) {
			clocks = append(clocks, nodeClock{presence.peer, presence.wallClock.GetOffset()})
		}
	}
	slices.SortFunc(clocks, func(a, b nodeClock) int {
		return cmp.Or(cmp.Compare(a.peer.Role, b.peer.Role), cmp.Compare(a.peer.Name, b.peer.Name))
	})
	return clocks
}
