package consensus

import (
	"slices"
	"sort"
	"time"
)

// maxLagSampleCount samples cover 6 s with the default timing. Beyond that, the older ones are thinned out.
const maxLagSampleCount = 256

// lagSample records that some member had applied index at a time.
type lagSample struct {
	time  time.Duration
	index uint64
	// appliedBytes is the volume of all entries that this process had applied by then.
	appliedBytes int
}

// lagHistory dates the log's entries. Every member keeps one, so a new leader knows the lags at once. Its reference
// is the fastest state machine, so an entry that takes every member long to store or to apply causes no lag.
type lagHistory struct {
	// samples has increasing indexes.
	samples        []lagSample
	nextSampleTime time.Duration
}

func (h *lagHistory) addSample(sample lagSample) {
	if count := len(h.samples); count > 0 && sample.index <= h.samples[count-1].index {
		return
	}
	if len(h.samples) == maxLagSampleCount {
		for position := range maxLagSampleCount / 4 {
			h.samples[position] = h.samples[2*position]
		}
		h.samples = slices.Delete(h.samples, maxLagSampleCount/4, maxLagSampleCount/2)
	}
	h.samples = append(h.samples, sample)
}

// findSampleAfter returns the position of the first sample with a higher index, or len(h.samples).
func (h *lagHistory) findSampleAfter(index uint64) int {
	return sort.Search(len(h.samples), func(position int) bool { return h.samples[position].index > index })
}

// getLag returns for how long the entry after index had been applied at instant, or 0.
func (h *lagHistory) getLag(index uint64, instant time.Duration) time.Duration {
	if position := h.findSampleAfter(index); position < len(h.samples) {
		return max(instant-h.samples[position].time, 0)
	}
	return 0
}

// estimateBytes interpolates lagSample.appliedBytes at index.
func (h *lagHistory) estimateBytes(index uint64) int {
	position := h.findSampleAfter(index)
	if len(h.samples) == 0 {
		return 0
	} else if position == 0 || position == len(h.samples) {
		return h.samples[max(position-1, 0)].appliedBytes
	}
	before, after := h.samples[position-1], h.samples[position]
	return before.appliedBytes + int(float64(after.appliedBytes-before.appliedBytes)*float64(index-before.index)/float64(after.index-before.index))
}

func (n *Node) tickLag() {
	if n.now < n.lags.nextSampleTime {
		return
	}
	n.lags.nextSampleTime = n.now + n.config.HeartbeatInterval
	index := n.applier.appliedIndex
	for _, p := range n.peers.list {
		index = max(index, n.getRecentPeerStatus(p.name).GetAppliedIndex())
	}
	n.lags.addSample(lagSample{time: n.now, index: index, appliedBytes: n.applier.appliedBytes})
	n.updateFailoverLimits()
}

// getApplyPosition returns how far the named member has applied the log, as of its latest peer status. That is the zero value for a silent member.
func (n *Node) getApplyPosition(name string) logPosition {
	if name == n.config.Name {
		return logPosition{name, n.applier.appliedIndex, n.lags.getLag(n.applier.appliedIndex, n.now)}
	}
	peerStatus := n.getRecentPeerStatus(name)
	if peerStatus == nil {
		return logPosition{}
	}
	p, index := n.peers.find(name), peerStatus.GetLast().GetIndex()
	if peerStatus.AppliedIndex != nil {
		index = peerStatus.GetAppliedIndex()
	}
	return logPosition{name, index, n.lags.getLag(index, p.peerStatusTime-p.roundTrip)}
}

// logPosition is how far a member has stored or applied the log.
type logPosition struct {
	name  string
	index uint64
	// lag leaves out the delays that a lower rate of proposals would not shorten.
	lag time.Duration
}
