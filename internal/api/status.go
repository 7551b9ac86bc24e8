package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	// summaryCallTimeout is how long a paused controller delays the list of depots.
	summaryCallTimeout = 300 * time.Millisecond
	// liveConfirmationAge is the age up to which a confirmation shows that the
	// store has a majority. It is well below the 2 s that make a directory stale.
	liveConfirmationAge = 500 * time.Millisecond
)

var errCutOff = errors.New("the store has a majority, but this api node cannot reach it to check tokens; use another api node")

func (s *server) registerStatusOperations(r *router) {
	register(r, operation{
		id: "list-depots", route: "GET /v1/depots", summary: "Summarize all depots, the most severe condition first", outageAccess: outageAccessAfterLeader,
	}, s.listDepots)
	register(r, operation{
		id: "get-depot-status", route: "GET /v1/depots/{id}/status", summary: "Get a depot's live state", streamedType: reflect.TypeFor[client.DepotStatus](),
		outageAccess: outageAccessAfterLeader,
	}, s.getDepotStatus)
	register(r, operation{
		id: "explain-charger", route: "GET /v1/chargers/{id}/explanation", summary: "Explain a charger's limit", outageAccess: outageAccessAfterLeader,
	}, s.explainCharger)
	register(r, operation{id: "list-chargers", route: "GET /v1/chargers", summary: "List the live state of the fleet's chargers"}, s.listChargers)
	register(r, operation{id: "list-rule-statuses", route: "GET /v1/rules:status", summary: "Get whether each of several rules is enforced"}, s.listRuleStatuses)
}

func fetchSummaries(ctx context.Context, d *directory) map[string]*wire.ListDepotsResponse {
	return callControllers(ctx, d, maps.Keys(d.controllers), summaryCallTimeout,
		func(ctx context.Context, _ string, controller rpc.ControllerClient) (*wire.ListDepotsResponse, error) {
			return controller.ListDepots(ctx, &wire.ListDepotsRequest{})
		})
}

// isCutOff reports whether the summary's owner reaches the store while this node
// does not. The node's directory may then be out of date, and another node has a better answer.
func (s *server) isCutOff(summary *wire.DepotSummary) bool {
	return summary.GetConfirmationAgeMs() < liveConfirmationAge.Milliseconds() && !s.store.IsDirectoryFresh() &&
		!s.directory.getLatest().depots[summary.GetDepotId()].GetIsDelegated() // A site's report may be old, or false.
}

// checkCutOff applies isCutOff to the result of fetchSummaries.
func (s *server) checkCutOff(responses map[string]*wire.ListDepotsResponse) error {
	for _, response := range responses {
		if slices.ContainsFunc(response.Depots, s.isCutOff) {
			return newProblem(http.StatusServiceUnavailable, errCutOff.Error())
		}
	}
	return nil
}

type listDepotsInput struct {
	Charger string `query:"charger" maxLength:"128" doc:"Only the depot that has the charger with this id"`
}

// selectDepots returns the entries of the directory that match input.
func (s *server) selectDepots(ctx context.Context, caller *wire.Token, d *directory, input *listDepotsInput) (map[string]*wire.DepotEntry, error) {
	if input.Charger == "" {
		return d.depots, nil
	}
	depotID, err := s.findChargerDepot(ctx, caller, input.Charger)
	if err != nil && !hasRefusalCode(err, wire.Refusal_CODE_NOT_FOUND) {
		return nil, err
	}
	selected := map[string]*wire.DepotEntry{}
	if entry := d.depots[depotID]; entry != nil {
		selected[entry.Id] = entry
	}
	return selected, nil
}

// findChargerDepot falls back on the controllers without a store majority. Only the store can show that no depot has the charger.
func (s *server) findChargerDepot(ctx context.Context, caller *wire.Token, chargerID string) (depotID string, err error) {
	if !s.store.IsDirectoryFresh() || hasStatusToken(caller) {
		if depotID = s.findChargerAtOwners(ctx, caller, chargerID); depotID != "" {
			return depotID, nil
		}
	}
	location, err := s.readStore(ctx, caller, &wire.Read{Query: &wire.Read_ChargerId{ChargerId: chargerID}})
	if errors.Is(err, storeclient.ErrUnavailable) {
		if depotID = s.findChargerAtOwners(ctx, caller, chargerID); depotID != "" {
			return depotID, nil
		}
	}
	return location.GetChargerDepotId(), err
}

// findChargerAtOwners returns "" unless the owner of one of caller's depots has the charger.
func (s *server) findChargerAtOwners(ctx context.Context, caller *wire.Token, chargerID string) (depotID string) {
	markDegraded(ctx)
	d := s.directory.getLatest()
	// The sites come last, since each is a call over an uplink, and none may claim a central controller's charger.
	for _, owners := range []map[string]rpc.ControllerClient{d.controllers, d.sites} {
		responses := callControllers(ctx, d, maps.Keys(owners), summaryCallTimeout,
			func(ctx context.Context, _ string, controller rpc.ControllerClient) (*wire.ListDepotsResponse, error) {
				return controller.ListDepots(ctx, &wire.ListDepotsRequest{ChargerId: chargerID})
			})
		for _, response := range responses {
			for _, summary := range response.Depots {
				if entry := d.depots[summary.DepotId]; entry != nil && summary.Epoch >= entry.Epoch && caller.CanAccessDepot(entry.Id, entry.Labels) {
					return entry.Id
				}
			}
		}
	}
	return ""
}

func (s *server) listDepots(ctx context.Context, caller *wire.Token, input *listDepotsInput) (*output[client.DepotList], error) {
	d := s.directory.getLatest()
	selected, err := s.selectDepots(ctx, caller, d, input)
	if err != nil {
		return nil, err
	}
	responses, _ := s.fetchAllSummaries(ctx, d)
	if err := s.checkCutOff(responses); err != nil {
		return nil, err
	}
	reported := make(map[string]client.DepotSummary, len(d.depots))
	for name, response := range responses {
		for _, summary := range response.Depots {
			// A deposed owner may still report a depot.
			if summary.Epoch >= reported[summary.DepotId].Epoch {
				reported[summary.DepotId] = convertSummary(summary, name)
			}
		}
	}
	depots := make([]client.DepotSummary, 0, len(selected))
	for id, entry := range selected {
		if !caller.CanAccessDepot(entry.Id, entry.Labels) {
			continue
		}
		summary, exists := reported[id]
		if !exists {
			summary.DepotHeader = client.DepotHeader{ID: id, Labels: entry.Labels, Condition: client.ConditionNoOwner, Owner: entry.Owner, Epoch: entry.Epoch}
		}
		if header, isOffline := describeOutage(entry); isOffline {
			summary = client.DepotSummary{DepotHeader: header}
		}
		d.markRestored(&summary.DepotHeader)
		depots = append(depots, summary)
	}
	slices.SortFunc(depots, compareSeverity)
	return &output[client.DepotList]{client.DepotList{Depots: depots}}, nil
}

var conditionsBySeverity = []client.Condition{
	client.ConditionNoOwner, client.ConditionOffline, client.ConditionStopped, client.ConditionUnconfirmed, client.ConditionOverCap, client.ConditionRestored,
	client.ConditionUnresponsive, client.ConditionFaulty, client.ConditionShort, client.ConditionDraining, client.ConditionPaused, client.ConditionOK,
}

func compareSeverity(a, b client.DepotSummary) int {
	return cmp.Or(
		cmp.Compare(slices.Index(conditionsBySeverity, a.Condition), slices.Index(conditionsBySeverity, b.Condition)),
		cmp.Compare(b.OverCapCount, a.OverCapCount),
		cmp.Compare(b.UnresponsiveCount, a.UnresponsiveCount),
		cmp.Compare(b.ShortVehicleCount, a.ShortVehicleCount),
		cmp.Compare(b.PausedCount, a.PausedCount),
		cmp.Compare(a.ID, b.ID),
	)
}

func classifyDepot(summary *wire.DepotSummary) client.Condition {
	return client.Condition(summary.GetCondition())
}

// checkDepotExists also checks that the caller may access the depot.
func (s *server) checkDepotExists(ctx context.Context, caller *wire.Token, id string) error {
	if entry := s.directory.getLatest().depots[id]; entry != nil && caller.CanAccessDepot(entry.Id, entry.Labels) {
		return nil
	}
	// The directory may lag behind the depot's creation, so the store decides.
	_, err := s.getDepot(ctx, caller, &idInput{ID: id})
	return err
}

type depotStatusInput struct {
	ID     string `path:"id" maxLength:"128"`
	Prefer string `header:"Prefer" doc:"With return=minimal, active rules that take over 4 MiB are cut to the 10,000 of the highest tiers"`
}

func (s *server) getDepotStatus(ctx context.Context, caller *wire.Token, input *depotStatusInput) (*huma.StreamResponse, error) {
	if err := s.checkDepotExists(ctx, caller, input.ID); err != nil {
		return nil, err
	}
	if header, isOffline := describeOutage(s.directory.getLatest().depots[input.ID]); isOffline {
		return newOutageResponse(header), nil
	}
	request, releaseStatus := &wire.GetDepotRequest{DepotId: input.ID}, markMemory(ctx)
	status, err := s.fetchDepotStatus(ctx, request)
	if err != nil {
		return nil, err
	}
	if status.OmittedRuleCount > 0 && !strings.Contains(input.Prefer, "return=minimal") {
		releaseStatus()
		return s.streamDepotStatus(ctx, caller, request)
	}
	s.directory.getLatest().markRestored(&status.DepotHeader)
	return &huma.StreamResponse{Body: func(response huma.Context) {
		_ = huma.DefaultJSONFormat.Marshal(startJSONResponse(response), status) // A failure means that the client has left.
	}}, nil
}

func (s *server) explainCharger(ctx context.Context, caller *wire.Token, input *idInput) (*output[client.ChargerStatus], error) {
	depotID, err := s.findChargerDepot(ctx, caller, input.ID)
	if err != nil {
		return nil, err
	}
	status, err := s.fetchDepotStatus(ctx, &wire.GetDepotRequest{DepotId: depotID, ChargerId: input.ID})
	if err != nil {
		return nil, err
	}
	if len(status.Chargers) == 0 {
		return nil, newFieldProblem(http.StatusServiceUnavailable, "charger", input.ID, "is being moved or removed")
	}
	return &output[client.ChargerStatus]{status.Chargers[0]}, nil
}

func (s *server) fetchDepotStatus(ctx context.Context, request *wire.GetDepotRequest) (client.DepotStatus, error) {
	return s.queryDepotOwner(ctx, request.DepotId, func(owner rpc.ControllerClient) (*wire.DepotReport, error) {
		ctx, cancel := newOwnerContext(ctx, ownerCallTimeout)
		defer cancel()
		return owner.GetDepot(ctx, request)
	})
}

func (s *server) queryDepotOwner(ctx context.Context, depotID string, fetchReport func(rpc.ControllerClient) (*wire.DepotReport, error)) (client.DepotStatus, error) {
	return retryAcrossOwners(ctx, s.directory, func(_ context.Context, d *directory) (client.DepotStatus, error) {
		owner, err := d.findOwner(depotID)
		if err != nil {
			return client.DepotStatus{}, err
		}
		entry := d.depots[depotID]
		report, err := fetchReport(owner)
		switch {
		case err != nil:
			return client.DepotStatus{}, fmt.Errorf("controller %s: %w", entry.Owner, err)
		case s.isCutOff(report.GetSummary()):
			return client.DepotStatus{}, errCutOff
		case report.GetSummary().GetEpoch() < entry.Epoch:
			return client.DepotStatus{}, fmt.Errorf("controller %s has not yet started epoch %d", entry.Owner, entry.Epoch)
		}
		return convertDepotReport(report, entry.Owner), nil
	})
}
