package events

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
		round.Observe(Subject{ID: id}, State{Name: "plugged", Instance: 1})
	}
	round.Observe(Subject{ID: "e"}, State{})
	round.Finish()
	assert.Len(t, takeStates(&tracker), 5)

	round = tracker.StartRound(wire.DepotEvent_KIND_PLUG, 2)
	assert.Nil(t, round.Observe(Subject{ID: "a"}, State{Name: "plugged", Instance: 1}))
	assert.NotNil(t, round.Observe(Subject{ID: "b"}, State{Name: "plugged", Instance: 2}))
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
		tracker.ObserveRisks(1, &wire.DepotReadiness{Vehicles: []*wire.VehicleReadiness{{DepartureId: "a", ShortfallWh: int64(1000 + index), ShortfallReason: reason}}}, nil)
		for _, event := range tracker.TakeReport().GetEvents() {
			if !event.CompletesKind {
				reasons = append(reasons, event.Text)
			}
		}
	}
	assert.Equal(t, []string{"capacity", "time"}, reasons)
}

func TestUnconfirmedVehicleKeepsTheRiskOfAnEarlierOwner(t *testing.T) {
	var tracker Tracker
	unconfirmed, other := &wire.VehicleReadiness{DepartureId: "a"}, &wire.VehicleReadiness{DepartureId: "b"}
	observeRisks := func(vehicles ...*wire.VehicleReadiness) (texts []string) {
		tracker.ObserveRisks(1, &wire.DepotReadiness{Vehicles: vehicles}, map[*wire.VehicleReadiness]bool{unconfirmed: true})
		for _, event := range tracker.TakeReport().GetEvents() {
			require.False(t, event.CompletesKind)
			texts = append(texts, event.DepartureId+"="+event.State+" "+event.VehicleId)
		}
		return texts
	}
	assert.Equal(t, []string{"b= "}, observeRisks(unconfirmed, other))
	other.ShortfallWh, other.ShortfallReason, other.VehicleId = 1000, "time", "van-1"
	assert.Equal(t, []string{"b=time van-1"}, observeRisks(unconfirmed, other))
	other.VehicleId = "van-2"
	assert.Equal(t, []string{"b=time van-2", "a= "}, observeRisks(other))
}
