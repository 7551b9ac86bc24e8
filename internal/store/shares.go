package store

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// A share falls once the CPU has been scarce in each of shareIntervalCount intervals, which a garbage collection does not last.
const (
	shareInterval      = 500 * time.Millisecond
	shareIntervalCount = 3
)

// cpuUsageTable averages the controllers' reports of their CPU over each shareInterval.
type cpuUsageTable struct {
	mutex             sync.Mutex
	intervalStartedAt time.Time
	controllers       map[state.ControllerID]*cpuReports
}

type cpuReports struct {
	busyPercentSum, count int
	// busyPercents has the means of the latest intervals, the oldest first.
	busyPercents []int
	// idlePercent is smoothed over about 2 s, and 0 before the first interval has ended.
	idlePercent      int
	reducedAt        time.Time
	reductionPercent uint32
}

func (t *cpuUsageTable) recordUsage(id state.ControllerID, busyPercent uint32, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.controllers == nil {
		t.controllers, t.intervalStartedAt = map[state.ControllerID]*cpuReports{}, now
	}
	if t.controllers[id] == nil {
		t.controllers[id] = &cpuReports{reducedAt: now}
	}
	t.controllers[id].busyPercentSum += int(min(busyPercent, 100))
	t.controllers[id].count++
}

// takeUsages returns nil until the interval has ended, and while a controller has too few intervals. It forgets those that were silent throughout.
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
		reports.busyPercents = append(reports.busyPercents[max(len(reports.busyPercents)+1-shareIntervalCount, 0):], reports.busyPercentSum/reports.count)
		idlePercent := max(100-reports.busyPercentSum/reports.count, 1)
		reports.idlePercent = (3*cmp.Or(reports.idlePercent, idlePercent) + idlePercent) / 4
		if reports.busyPercentSum, reports.count = 0, 0; len(reports.busyPercents) == shareIntervalCount {
			usage := fleet.CPUUsage{LeastBusyPercent: slices.Min(reports.busyPercents), ReductionAge: now.Sub(reports.reducedAt)}
			for _, percent := range reports.busyPercents {
				usage.MeanBusyPercent += percent
			}
			usage.MeanBusyPercent /= shareIntervalCount
			usages[id] = usage
		}
	}
	if t.intervalStartedAt = now; len(usages) == 0 || len(usages) < len(t.controllers) {
		return nil
	}
	return usages
}

func (t *cpuUsageTable) getIdlePercents() map[string]uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	percents := map[string]uint32{}
	for id, reports := range t.controllers {
		if reports.idlePercent > 0 {
			percents[id.Name] = uint32(reports.idlePercent)
		}
	}
	return percents
}

// newExpiry divides the controller's depots by idle CPU, since a takeover lasts as long as its slowest part.
func (t *leaderTerm) newExpiry(id state.ControllerID) *proposal {
	expiry := newControllerProposal(wire.ControllerCommand_ACTION_EXPIRE, id)
	if !migrate.EqualControllerShares.AppliesTo(readState(t.machine, (*state.State).GetClusterVersion)) {
		expiry.entry.ControllerCommands[0].IdlePercents = t.cpuUsages.getIdlePercents()
	}
	return expiry
}

// discardUsages follows a move of depots, which has cost CPU and changed the need for it.
func (t *cpuUsageTable) discardUsages() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, reports := range t.controllers {
		reports.busyPercents = nil
	}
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
	t.cpuUsages.discardUsages()
	t.metrics.shareChanges.Inc()
	t.logger.Info("a controller's share of the depots follows its CPU", "controller", command.Name, "share_percent", 100-command.ShareReductionPercent)
	_ = t.proposer.submitProposal(&proposal{entry: &wire.Entry{ControllerCommands: []*wire.ControllerCommand{command}}}, laneControl)
}
