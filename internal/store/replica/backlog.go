package replica

import (
	"math"
	"slices"
	"time"
)

// MeasureRoom returns how many bytes may be proposed so that a later proposal waits for at most delay
// before it is on its way to a majority. It is math.MaxInt if a majority is near, or if there is none.
func (r *Replica) MeasureRoom(delay time.Duration) int {
	r.mutex.Lock()
	names, requiredCount := r.core.ListReplicatingVoters()
	// These have yet to reach a socket, for a slow disk or a busy processor.
	heldBytes := r.core.GetHeldBytes()
	var links []*peerLink
	for _, name := range names {
		if p := r.peers[name]; p != nil {
			links = append(links, p.entryLink)
		}
	}
	r.mutex.Unlock()

	var rooms []int
	for _, link := range links {
		sender := link.sender.Load()
		if sender == nil {
			continue
		}
		waitingBytes := heldBytes + link.getWaitingBytes()
		if backlog, isDistant := sender.MeasureBacklog(); isDistant {
			rooms = append(rooms, backlog.GetRoomBytes(delay)-waitingBytes)
		} else {
			rooms = append(rooms, math.MaxInt)
		}
	}
	return selectMajorityRoom(rooms, requiredCount)
}

// getWaitingBytes returns the data of the entries that have not reached the link's socket.
func (p *peerLink) getWaitingBytes() int {
	return int(p.queuedBytes.Load() + p.takenBytes.Load())
}

// selectMajorityRoom ignores the followers that a commit does not wait for.
func selectMajorityRoom(rooms []int, requiredCount int) int {
	if requiredCount == 0 || len(rooms) < requiredCount {
		return math.MaxInt
	}
	slices.Sort(rooms)
	return rooms[len(rooms)-requiredCount]
}
