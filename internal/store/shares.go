package store

import (
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// shareInterval is long enough for a change of a share to move its depots and to show in the CPU.
const shareInterval = 2 * time.Second

// cpuUsageTable averages the controllers' reports of their CPU over each shareInterval.
type cpuUsageTable struct {
	mutex             sync.Mutex
	intervalStartedAt time.Time
	controllers       map[state.ControllerID]*cpuReports
}

type cpuReports struct {
	scarcityPercentSum, count int
	reducedAt                 time.Time
	reductionPercent          uint32
}

func (t *cpuUsageTable) recordScarcity(id state.ControllerID, scarcityPercent uint32, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.controllers == nil {
		t.controllers, t.intervalStartedAt = map[state.ControllerID]*cpuReports{}, now
	}
	if t.controllers[id] == nil {
		t.controllers[id] = &cpuReports{reducedAt: now}
	}
	t.controllers[id].scarcityPercentSum += int(min(scarcityPercent, 100))
	t.controllers[id].count++
}

// takeUsages returns nil until the interval has ended. It forgets the controllers that were silent throughout.
func (t *cpuUsageTable) takeUsages(now time.Time) map[state.ControllerID]fleet.CPUUsage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.controllers) == 0 || now.Sub(t.intervalStartedAt) < shareInterval {
		return nil
	}
	usages := map[state.ControllerID]fleet.CPUUsage{}
	for id, reports := range t.controllers {
		if reports.count == 0 {
			delete(t.controllers, id)
			continue
		}
		usages[id] = fleet.CPUUsage{ScarcityPercent: reports.scarcityPercentSum / reports.count, ReductionAge: now.Sub(reports.reducedAt)}
		reports.scarcityPercentSum, reports.count = 0, 0
	}
	t.intervalStartedAt = now
	return usages
}

func (t *cpuUsageTable) recordShareChange(command *wire.ControllerCommand, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reports := t.controllers[state.ControllerID{Name: command.Name, Incarnation: command.Incarnation}]
	if command.ShareReductionPercent > reports.reductionPercent {
		reports.reducedAt = now
	}
	reports.reductionPercent = command.ShareReductionPercent
}

// proposeShareChange moves work from a controller that lacks CPU to those that have some to spare, and later back.
func (t *leaderTerm) proposeShareChange() {
	now := time.Now()
	usages := t.cpuUsages.takeUsages(now)
	if usages == nil || t.liveness.isAwaitingControllers(now) {
		return
	}
	command := readState(t.machine, func(s *state.State) *wire.ControllerCommand { return s.FindShareChange(usages) })
	if command == nil {
		return
	}
	command.MaxMovedChargerCount = balanceStepChargerCount
	t.cpuUsages.recordShareChange(command, now)
	t.metrics.shareChanges.Inc()
	t.logger.Info("a controller's share of the depots follows its CPU", "controller", command.Name, "share_percent", 100-command.ShareReductionPercent)
	_ = t.proposer.submitProposal(&proposal{entry: &wire.Entry{ControllerCommands: []*wire.ControllerCommand{command}}}, laneControl)
}
