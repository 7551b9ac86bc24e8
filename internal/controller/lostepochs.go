package controller

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// maxLostEpochBytes ends the reports of one heartbeat, so that they delay no other write.
const maxLostEpochBytes = 256 << 10

// lostEpochQueue has the reports on the epochs that a restore has ended. Each stream repeats all of
// them until the restore is confirmed, and the store ignores those that it has.
type lostEpochQueue struct {
	reports   []*wire.LostEpoch
	sentCount int
}

func (q *lostEpochQueue) takeReports() []*wire.LostEpoch {
	start := q.sentCount
	for sizeBytes := 0; q.sentCount < len(q.reports) && sizeBytes < maxLostEpochBytes; q.sentCount++ {
		sizeBytes += q.reports[q.sentCount].SizeVT()
	}
	return q.reports[start:q.sentCount]
}

// collectLostEpochs takes the complete update of a stream, before that ends any epoch.
func (s *session) collectLostEpochs(complete *wire.SessionUpdate) {
	var reports []*wire.LostEpoch
	for _, d := range s.controller.listDepots() {
		if d.epoch < complete.UnconfirmedGenerationRevision {
			d.mutex.Lock()
			reports = append(reports, d.mirror.BuildLostEpoch())
			d.mutex.Unlock()
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if complete.UnconfirmedGenerationRevision != 0 {
		reports = append(s.lostEpochs.reports, reports...)
	}
	s.lostEpochs = lostEpochQueue{reports: reports}
}

// dropLostEpochs follows an assignment of a confirmed store.
func (s *session) dropLostEpochs() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lostEpochs = lostEpochQueue{}
}
