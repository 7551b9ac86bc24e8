package api

import (
	"context"
	"fmt"
	"reflect"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

var clockSources = map[string]wire.ClockSource{
	client.ClockSourceStores: wire.ClockSource_CLOCK_SOURCE_STORES, client.ClockSourceControllers: wire.ClockSource_CLOCK_SOURCE_CONTROLLERS,
}

func (s *server) registerClockOperations(r *router) {
	register(r, operation{id: "get-clock", route: "GET /v1/cluster/clock", summary: "Compare the store's clock with those of all nodes"}, s.getClock)
	register(r, operation{
		id: "correct-clock", route: "POST /v1/cluster/clock/corrections", summary: "Set the store's clock to that of the stores or of the controllers",
		access: accessAdmin, bodyType: reflect.TypeFor[client.ClockCorrection](),
	}, s.correctClock)
}

func (s *server) getClock(ctx context.Context, _ *wire.Token, _ *struct{}) (*output[client.ClockStatus], error) {
	clock, err := s.store.GetClock(ctx)
	if err != nil {
		return nil, err
	}
	state := clock.State
	status := client.ClockStatus{
		Time: time.UnixMicro(clock.UnixMicros).UTC(), Verified: !state.GetIsUnverified(), CorrectionCount: state.GetCorrectionCount(),
		Disputed: state.GetLeadMicros()+state.GetLagMicros() > 0, LeadSeconds: roundToSeconds(state.GetLeadMicros()), LagSeconds: roundToSeconds(state.GetLagMicros()),
		Nodes: convertAll(clock.Nodes, func(node *wire.NodeClock) client.NodeClock {
			return client.NodeClock{Name: node.Name, Role: node.Role, OffsetSeconds: roundToSeconds(node.OffsetMicros)}
		}),
	}
	if clock.StoresOffsetMicros != nil {
		status.StoresOffsetSeconds = new(roundToSeconds(*clock.StoresOffsetMicros))
	}
	if clock.ControllersOffsetMicros != nil {
		status.ControllersOffsetSeconds = new(roundToSeconds(*clock.ControllersOffsetMicros))
	}
	for name, source := range clockSources {
		if source == state.GetOverruledSource() {
			status.OverruledSource = name
		}
	}
	return &output[client.ClockStatus]{status}, nil
}

func (s *server) correctClock(ctx context.Context, caller *wire.Token, input *bodyInput) (*struct{}, error) {
	var correction client.ClockCorrection
	if err := document.DecodeJSON(input.RawBody, &correction); err != nil {
		return nil, err
	}
	source, isKnown := clockSources[correction.Source]
	if !isKnown {
		return nil, invalid.Errorf("source", correction.Source, "must be %s or %s", client.ClockSourceStores, client.ClockSourceControllers)
	}
	s.node.Logger.Info("correcting the store's clock", "token_id", caller.Id, "source", correction.Source)
	return nil, s.store.CorrectClock(ctx, caller.NewCaller(), source)
}

// roundToSeconds has a resolution of 1 ms.
func roundToSeconds(micros int64) float64 {
	return float64(micros/1000) / 1000
}

// listClockProblems returns nothing without a store leader.
func (s *server) listClockProblems(ctx context.Context) (problems []string) {
	if !s.store.IsDirectoryFresh() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, listMembersTimeout)
	defer cancel()
	clock, err := s.store.GetClock(ctx)
	if err != nil {
		return nil
	}
	if state := clock.State; state.GetLeadMicros()+state.GetLagMicros() > 0 {
		problems = append(problems, fmt.Sprintf("The clocks disagree, so rules start %g s early and end %g s late; see 'ampgrant cluster clock status'.",
			roundToSeconds(state.LeadMicros), roundToSeconds(state.LagMicros)))
	}
	for _, node := range clock.Nodes {
		if max(node.OffsetMicros, -node.OffsetMicros) > wire.ClockTolerance.Microseconds() {
			problems = append(problems, fmt.Sprintf("The clock of %s differs from the store's by %+g s.", node.Name, roundToSeconds(node.OffsetMicros)))
		}
	}
	return problems
}
