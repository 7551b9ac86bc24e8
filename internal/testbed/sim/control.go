package sim

import (
	"context"
	"crypto/subtle"
	"fmt"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

const (
	maxBatchBytes = 8 << 20
	// addedChargerMaxAmps is the demand that churn gives the vehicles of a
	// charger that is not in the topology file.
	addedChargerMaxAmps = 32
)

// ChargerList is the body of the reply to GET /v1/chargers.
type ChargerList struct {
	Chargers []ChargerView `json:"chargers"`
}

// Batch is the body of POST /v1/chargers:batch.
type Batch struct {
	Chargers []BatchItem `json:"chargers"`
}

// BatchItem is a patch of one charger.
type BatchItem struct {
	ID string `json:"id"`
	ChargerPatch
}

type batchResult struct {
	PatchedCount int `json:"patched_count"`
}

type chargerRequest struct {
	ID string `path:"id"`
}

type patchRequest struct {
	ID   string `path:"id"`
	Body ChargerPatch
}

type rebootRequest struct {
	ID   string `path:"id"`
	Body *struct {
		DowntimeMs *float64 `json:"downtime_ms,omitempty" minimum:"0" maximum:"3600000"`
	}
}

type withBody[T any] struct {
	Body T
}

// controlAPI implements the operations. Package huma validates the requests and
// writes errors as RFC 9457 problem documents.
type controlAPI struct {
	fleet *fleet
}

func newControlHandler(fleet *fleet) http.Handler {
	mux := http.NewServeMux()
	api := humago.New(mux, huma.Config{
		OpenAPI:       &huma.OpenAPI{OpenAPI: "3.1.0", Info: &huma.Info{Title: "ampgrant simulator", Version: "1"}},
		Formats:       huma.DefaultFormats,
		DefaultFormat: "application/json",
	})
	expectedAuthorization := []byte("Bearer " + fleet.config.AdminToken)
	api.UseMiddleware(func(ctx huma.Context, next func(huma.Context)) {
		if subtle.ConstantTimeCompare([]byte(ctx.Header("Authorization")), expectedAuthorization) != 1 {
			ctx.SetHeader("WWW-Authenticate", "Bearer")
			_ = huma.WriteErr(api, ctx, http.StatusUnauthorized, "header Authorization does not hold the admin token")
			return
		}
		next(ctx)
	})

	control := controlAPI{fleet}
	huma.Get(api, "/v1/traffic", control.getTraffic)
	huma.Get(api, "/v1/chargers", control.listChargers)
	huma.Post(api, "/v1/chargers:batch", control.patchChargers, func(o *huma.Operation) { o.MaxBodyBytes = maxBatchBytes })
	huma.Get(api, "/v1/chargers/{id}", control.getCharger)
	huma.Put(api, "/v1/chargers/{id}", control.addCharger)
	huma.Patch(api, "/v1/chargers/{id}", control.patchCharger)
	huma.Delete(api, "/v1/chargers/{id}", control.removeCharger)
	huma.Post(api, "/v1/chargers/{id}/reboot", control.rebootCharger)
	huma.Post(api, "/v1/chargers/{id}/replace", control.replaceCharger)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Every body is JSON, also when "curl -d" labels it as a form.
		r.Header.Set("Content-Type", "application/json")
		mux.ServeHTTP(w, r)
	})
}

func newUnknownChargerError(location, id string) error {
	message := fmt.Sprintf("charger %q does not run in this simulator", id)
	return huma.Error404NotFound(message, &huma.ErrorDetail{Location: location, Value: id, Message: message})
}

// changeCharger runs change on a device and returns its state afterwards.
func (c controlAPI) changeCharger(id string, change func(simulatedCharger)) (*withBody[ChargerView], error) {
	d := c.fleet.getDevice(id)
	if d == nil {
		return nil, newUnknownChargerError("path.id", id)
	}
	change(d)
	return &withBody[ChargerView]{d.getView()}, nil
}

type listRequest struct {
	IsDisconnected bool `query:"disconnected"`
	Limit          int  `query:"limit" minimum:"0"`
}

func (c controlAPI) listChargers(_ context.Context, request *listRequest) (*withBody[ChargerList], error) {
	views := []ChargerView{}
	for _, d := range c.fleet.listDevices() {
		if view := d.getView(); !request.IsDisconnected || !view.Connected {
			if views = append(views, view); len(views) == request.Limit {
				break
			}
		}
	}
	return &withBody[ChargerList]{ChargerList{views}}, nil
}

func (c controlAPI) getCharger(_ context.Context, request *chargerRequest) (*withBody[ChargerView], error) {
	return c.changeCharger(request.ID, func(simulatedCharger) {})
}

func (c controlAPI) patchCharger(_ context.Context, request *patchRequest) (*withBody[ChargerView], error) {
	return c.changeCharger(request.ID, func(d simulatedCharger) { d.applyPatch(&request.Body) })
}

// patchChargers changes nothing if an id is unknown.
func (c controlAPI) patchChargers(_ context.Context, request *withBody[Batch]) (*withBody[batchResult], error) {
	items := request.Body.Chargers
	devices := make([]simulatedCharger, len(items))
	for index, item := range items {
		if devices[index] = c.fleet.getDevice(item.ID); devices[index] == nil {
			return nil, newUnknownChargerError(fmt.Sprintf("body.chargers[%d].id", index), item.ID)
		}
	}
	for index, d := range devices {
		d.applyPatch(&items[index].ChargerPatch)
	}
	return &withBody[batchResult]{batchResult{len(devices)}}, nil
}

func (c controlAPI) rebootCharger(_ context.Context, request *rebootRequest) (*withBody[ChargerView], error) {
	var downtime time.Duration
	if request.Body != nil {
		patchDuration(&downtime, request.Body.DowntimeMs)
	}
	return c.changeCharger(request.ID, func(d simulatedCharger) { d.reboot(downtime) })
}

func (c controlAPI) replaceCharger(_ context.Context, request *chargerRequest) (*withBody[ChargerView], error) {
	return c.changeCharger(request.ID, simulatedCharger.replace)
}

func (c controlAPI) addCharger(_ context.Context, request *chargerRequest) (*withBody[ChargerView], error) {
	if err := topology.ValidateChargerID("id", request.ID); err != nil {
		return nil, huma.Error422UnprocessableEntity(err.Error())
	}
	d, err := c.fleet.addDevice(topology.Charger{ID: request.ID, MaxAmps: addedChargerMaxAmps})
	if err != nil {
		return nil, huma.Error409Conflict(err.Error())
	}
	return &withBody[ChargerView]{d.getView()}, nil
}

func (c controlAPI) removeCharger(_ context.Context, request *chargerRequest) (*struct{}, error) {
	if !c.fleet.removeDevice(request.ID) {
		return nil, newUnknownChargerError("path.id", request.ID)
	}
	return &struct{}{}, nil
}
