package store

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// After a silence of all controllers, the first to return says nothing about the others, and could not serve their depots as soon as they
// can. They get a grace period, in which only the depots with a waiting safety cut move. See journal/outage-recovery.md.
const (
	// maxGraceDuration leaves 2 s for the takeover of a controller that does not return, out of the 5 s after which limits must be normal.
	maxGraceDuration = 3 * time.Second
	// cutStepChargerCount chargers move in each balanceStepInterval, which takes about half of a successor's time.
	cutStepChargerCount = 5 * balanceStepChargerCount
	// maxCutStepDepotCount bounds the size of that step's entry.
	maxCutStepDepotCount = 500
	// cutRetention is how long a live controller may need for a cut.
	cutRetention = time.Second
)

// controllerOutage finds the silences of all controllers. Its zero value is in one of unknown length.
type controllerOutage struct {
	// heardAt is the latest contact with any controller.
	heardAt time.Time
	// endedAt is the first contact after the latest outage.
	endedAt, graceEndsAt time.Time
}

// recordContact reports whether the contact ends a silence of at least minSilence. The grace period is as long as that
// silence, because a peer that doubles its retransmission timeout needs at most so long.
func (o *controllerOutage) recordContact(now time.Time, minSilence time.Duration) (hasEnded bool) {
	silence := now.Sub(o.heardAt)
	if o.heardAt = now; silence < minSilence {
		return false
	}
	o.startGrace(now, min(silence, maxGraceDuration))
	return true
}

func (o *controllerOutage) startGrace(now time.Time, duration time.Duration) {
	if o.endedAt = now; now.Add(duration).After(o.graceEndsAt) {
		o.graceEndsAt = now.Add(duration)
	}
}

// waitingCut is the update of a depot that may require a safety cut.
type waitingCut struct {
	// firstAt orders the moves, and lastAt decides when the cut is forgotten.
	firstAt, lastAt time.Time
	// lastDateMicros is the store's date for lastAt, since a member may apply an entry long after that.
	lastDateMicros int64
	// isReading is set if only meter readings wait. Most require no cut.
	isReading bool
}

// wideDepotID stands for a safety rule for the fleet or for a label.
const wideDepotID = ""

// waitingCutTable has the cuts that each controller may not have delivered, by depot id. A follower
// keeps the latest of each depot, so that it knows them if it is elected during an outage.
type waitingCutTable struct {
	mutex       sync.Mutex
	controllers map[state.ControllerID]map[string]waitingCut
}

func (t *waitingCutTable) forgetUnregistered(isRegistered func(state.ControllerID) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.controllers, func(id state.ControllerID, _ map[string]waitingCut) bool { return !isRegistered(id) })
}

func (t *waitingCutTable) recordEffects(effects *state.Effects, dateMicros int64, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.controllers == nil {
		t.controllers = map[state.ControllerID]map[string]waitingCut{}
	}
	for id, update := range effects.IterateControllerUpdates {
		cuts := t.controllers[id]
		if cuts == nil {
			cuts = map[string]waitingCut{}
			t.controllers[id] = cuts
		}
		for _, depot := range update.GetDepots() {
			// An assignment may lower a rating, or bring the cuts of a former owner.
			switch hasCut := depot.PutsSafetyRule() || depot.Assignment != nil; {
			case depot.Revoked:
				delete(cuts, depot.DepotId)
			case hasCut || len(depot.Readings) > 0:
				cut, isWaiting := cuts[depot.DepotId]
				if !isWaiting || cut.isReading && hasCut {
					cut = waitingCut{firstAt: now, isReading: !hasCut}
				}
				cut.lastAt, cut.lastDateMicros = now, dateMicros
				cuts[depot.DepotId] = cut
			}
		}
		for _, wide := range update.GetWideUpdates() {
			if slices.ContainsFunc(wide.PutRules, (*wire.Rule).IsSafety) {
				cuts[wideDepotID] = waitingCut{firstAt: now, lastAt: now, lastDateMicros: dateMicros}
			}
		}
	}
}

// forgetDelivered drops the older cuts of the controllers that are live.
func (t *waitingCutTable) forgetDelivered(liveNames []string, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for id, cuts := range t.controllers {
		if slices.Contains(liveNames, id.Name) {
			maps.DeleteFunc(cuts, func(_ string, cut waitingCut) bool { return now.Sub(cut.lastAt) >= cutRetention })
		}
	}
}

// inheritWaitingCuts keeps those that were saved too late for their controller's last report to this member.
// Without a report, that leaves the last ones of the log.
func (t *leaderTerm) inheritWaitingCuts() {
	cuts, latestMicros := &t.machine.waitingCuts, readState(t.machine, (*state.State).GetUnixMicros)
	cuts.mutex.Lock()
	defer cuts.mutex.Unlock()
	for id, byDepot := range cuts.controllers {
		heardMicros := latestMicros
		if reported, _ := t.presence.findNode(id.Name); !reported.contact.end.IsZero() {
			heardMicros = t.proposer.readClock().Add(-time.Since(reported.contact.end)).UnixMicro()
		}
		maps.DeleteFunc(byDepot, func(_ string, cut waitingCut) bool {
			return cut.lastDateMicros < heardMicros-cutRetention.Microseconds()
		})
	}
}

// listDepotIDs returns those with rules before those with readings, each with the longest wait first.
func (t *waitingCutTable) listDepotIDs(id state.ControllerID) []string {
	t.mutex.Lock()
	cuts := maps.Clone(t.controllers[id])
	t.mutex.Unlock()
	getRank := func(cut waitingCut) int {
		if cut.isReading {
			return 1
		}
		return 0
	}
	return slices.SortedFunc(maps.Keys(cuts), func(a, b string) int {
		return cmp.Or(cmp.Compare(getRank(cuts[a]), getRank(cuts[b])), cuts[a].firstAt.Compare(cuts[b].firstAt), cmp.Compare(a, b))
	})
}

// moveWaitingCuts gives the live controllers those depots of the awaited ones that have a waiting cut.
func (t *leaderTerm) moveWaitingCuts() {
	now, cuts := time.Now(), &t.machine.waitingCuts
	if now.Sub(t.cutsPrunedAt) >= cutRetention {
		t.cutsPrunedAt = now
		cuts.forgetDelivered(t.liveness.listLiveNames(now), now)
	}
	awaited := t.liveness.listAwaited(now, t.liveness.baseTimeout)
	if len(awaited) == 0 || now.Sub(t.cutsMovedAt) < balanceStepInterval {
		return
	}
	movesAllDepots := migrate.UnselectiveHandOvers.AppliesTo(readState(t.machine, (*state.State).GetClusterVersion))
	successorNames, entry := t.liveness.listLiveNames(now), &wire.Entry{}
	for _, id := range awaited {
		switch depotIDs := cuts.listDepotIDs(id); {
		case len(depotIDs) == 0 || len(successorNames) == 0:
		case movesAllDepots || slices.Contains(depotIDs, wideDepotID):
			t.liveness.endGrace(id)
		default:
			entry.ControllerCommands = append(entry.ControllerCommands, &wire.ControllerCommand{
				Action: wire.ControllerCommand_ACTION_HAND_OVER, Name: id.Name, Incarnation: id.Incarnation,
				DepotIds: depotIDs[:min(len(depotIDs), maxCutStepDepotCount)], SuccessorNames: successorNames,
			})
		}
	}
	for _, command := range entry.ControllerCommands {
		command.MaxMovedChargerCount = uint32(cutStepChargerCount * len(successorNames) / len(entry.ControllerCommands))
	}
	if len(entry.ControllerCommands) > 0 {
		t.cutsMovedAt = now
		_ = t.proposer.submitProposal(&proposal{entry: entry}, laneControl) // The next step repeats it.
	}
}
