package events

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func takeStates(tracker *Tracker) (texts []string) {
	for report := tracker.TakeReport(); report != nil; report = tracker.TakeReport() {
		for _, event := range report.Events {
			texts = append(texts, fmt.Sprint(event.Kind, " ", event.ChargerId, "=", event.State))
		}
	}
	return texts
}

func TestOnlyChangesAreReported(t *testing.T) {
	var tracker Tracker
	round := tracker.StartRound(wire.DepotEvent_KIND_PLUG, 1)
	for _, id := range []string{"a", "b", "c", "d"} {
		round.Observe(Subject{ID: id}, State{"plugged", 1})
	}
	round.Observe(Subject{ID: "e"}, State{})
	round.Finish()
	assert.Len(t, takeStates(&tracker), 5)

	round = tracker.StartRound(wire.DepotEvent_KIND_PLUG, 2)
	assert.Nil(t, round.Observe(Subject{ID: "a"}, State{"plugged", 1}))
	assert.NotNil(t, round.Observe(Subject{ID: "b"}, State{"plugged", 2}))
	round.Retain(Subject{ID: "c"})
	round.Retain(Subject{ID: "e"})
	round.Retain(Subject{ID: "unknown"})
	round.Finish()
	assert.Equal(t, []string{"KIND_PLUG b=plugged", "KIND_PLUG d="}, takeStates(&tracker))
}

func TestFullQueueKeepsTheLastStatesBehindAGap(t *testing.T) {
	var tracker Tracker
	tracker.StartRound(wire.DepotEvent_KIND_FAULT, 1).Observe(Subject{ID: "a"}, State{Name: "faulted"})
	for index := range 2*maxQueuedCount - 1 {
		tracker.StartRound(wire.DepotEvent_KIND_PLUG, 1).Observe(Subject{ID: "a"}, State{Name: fmt.Sprint(index)})
	}
	assert.Equal(t, []string{"KIND_GAP =", "KIND_FAULT a=faulted", fmt.Sprint("KIND_PLUG a=", 2*maxQueuedCount-2)}, takeStates(&tracker))
}

func TestRiskIsReportedAgainOnlyForAnotherReason(t *testing.T) {
	var tracker Tracker
	var reasons []string
	for index, reason := range []string{"capacity", "capacity", "time"} {
		tracker.ObserveRisks(1, &wire.DepotReadiness{Vehicles: []*wire.VehicleReadiness{{DepartureId: "a", ShortfallWh: int64(1000 + index), ShortfallReason: reason}}})
		for _, event := range tracker.TakeReport().GetEvents() {
			if !event.CompletesKind {
				reasons = append(reasons, event.Text)
			}
		}
	}
	assert.Equal(t, []string{"capacity", "time"}, reasons)
}
