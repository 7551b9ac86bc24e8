package workload

import "time"

const (
	firstOutageOffset = time.Second
	// outageGap separates the end of a fault from the next one. It exceeds the 2 s
	// for which the figures follow a fault, and fits all faults into 60 s.
	outageGap = 2400 * time.Millisecond
)

var outageFaults = []Fault{
	FaultPauseGateway, FaultPauseController, FaultPauseStoreLeader, FaultPauseAPI,
	FaultIsolateGateway, FaultIsolateController,
	FaultKillGateway, FaultKillController, FaultKillStoreLeader, FaultKillAPI,
}

var starvationFaults = []Fault{FaultStarveStoreLeader, FaultStarveController, FaultStarveGateway, FaultStarveAPI}

// outageSource yields faults in rotation, one at a time.
type outageSource struct {
	faults     []Fault
	nextOffset time.Duration
	faultCount int
}

func (s *outageSource) getNextOffset() time.Duration { return s.nextOffset }

func (s *outageSource) generateEvent() Event {
	fault := s.faults[s.faultCount%len(s.faults)]
	s.faultCount++
	s.nextOffset += fault.GetDowntime() + outageGap
	return Event{Fault: fault}
}
