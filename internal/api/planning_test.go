package api

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func newTestDeparture(id, chargerID string) client.Departure {
	return client.Departure{ID: id, Charger: chargerID, DepartureTime: time.Now().UTC().Truncate(time.Second).Add(time.Hour), EnergyWh: 60_000}
}

func TestDepartureIsSavedOnceListedAndAudited(t *testing.T) {
	f := newFixture(t)
	operator, ctx, departure := f.clients[token.RoleOperator], t.Context(), newTestDeparture("a", "n1")
	_, err := operator.PutDeparture(ctx, departure, client.WriteOptions{DryRun: true})
	require.NoError(t, err)
	first, err := operator.PutDeparture(ctx, departure, client.WriteOptions{IdempotencyKey: "key", IfVersion: new(uint64(0))})
	require.NoError(t, err)
	repeated, err := operator.PutDeparture(ctx, departure, client.WriteOptions{IdempotencyKey: "key", IfVersion: new(uint64(0))})
	require.NoError(t, err)
	assert.Equal(t, first.Version, repeated.Version)

	stored, err := f.clients[token.RoleViewer].GetDeparture(ctx, "a")
	require.NoError(t, err)
	departure.Depot, departure.Version = "north", first.Version
	assert.Equal(t, departure, *stored)

	departure.EnergyWh = 70_000
	batch := client.DepartureBatch{Put: []client.Departure{departure, newTestDeparture("b", "s1"), newTestDeparture("c", "n1")}, IfVersions: map[string]uint64{"a": 1}}
	_, err = operator.ApplyDepartureBatch(ctx, batch, client.WriteOptions{})
	requireStatus(t, http.StatusPreconditionFailed, err)
	batch.IfVersions["a"] = first.Version
	_, err = operator.ApplyDepartureBatch(ctx, batch, client.WriteOptions{})
	require.NoError(t, err)
	listed, err := operator.ListAllDepartures(ctx, client.DepartureFilter{Depot: "north", Limit: 1})
	require.NoError(t, err)
	assert.Equal(t, []string{"a", "c"}, convertAll(listed, func(departure client.Departure) string { return departure.ID }))

	_, err = operator.DeleteDeparture(ctx, "c", client.WriteOptions{})
	require.NoError(t, err)
	_, err = operator.GetDeparture(ctx, "c")
	requireStatus(t, http.StatusNotFound, err)
	page, err := f.admin.ListAuditEntries(ctx, client.AuditFilter{Tier: "operator"})
	require.NoError(t, err)
	assert.Equal(t, []string{"delete_departure c", "put_departure c", "put_departure b", "put_departure a", "put_departure a"},
		convertAll(page.Entries, func(entry client.AuditEntry) string { return entry.Action + " " + entry.Subject }))
	assert.Equal(t, []client.AuditChange{{Field: "energy_wh", Previous: []byte("60000"), New: []byte("70000")}}, page.Entries[3].Changes)
}

func TestPlanningWritesAreAnOperatorsAndStayInItsDepots(t *testing.T) {
	f := newFixture(t)
	ctx, limited := t.Context(), f.createClient(client.TokenSpec{ID: "limited", Role: token.RoleOperator, Depots: []string{"north"}})
	for _, role := range []string{token.RoleViewer, token.RoleMeter, token.RoleUtility, token.RoleSafety} {
		_, err := f.clients[role].PutDeparture(ctx, newTestDeparture("a", "n1"), client.WriteOptions{})
		requireStatus(t, http.StatusForbidden, err)
	}
	assert.Equal(t, wire.Priority_PRIORITY_OPERATOR, choosePriority(&wire.Token{Role: token.RoleAdmin}, &wire.Write{Change: &wire.Write_Planning{Planning: &wire.PlanningBatch{}}}))

	_, err := f.admin.ApplyDepartureBatch(ctx, client.DepartureBatch{Put: []client.Departure{newTestDeparture("own", "n1"), newTestDeparture("other", "s1")}}, client.WriteOptions{})
	require.NoError(t, err)
	_, err = limited.PutDeparture(ctx, newTestDeparture("other", "n1"), client.WriteOptions{})
	requireStatus(t, http.StatusForbidden, err)
	_, err = limited.PutDeparture(ctx, newTestDeparture("own", "s1"), client.WriteOptions{})
	assert.ErrorContains(t, err, "no such charger")
	_, err = limited.DeleteDeparture(ctx, "other", client.WriteOptions{})
	requireStatus(t, http.StatusNotFound, err)
	_, err = limited.GetDeparture(ctx, "other")
	requireStatus(t, http.StatusNotFound, err)
	_, err = limited.PutPlanSettings(ctx, client.PlanSettings{Depot: "south", Objective: "peak"}, client.WriteOptions{})
	requireStatus(t, http.StatusForbidden, err)
	_, err = limited.PutVehicle(ctx, client.Vehicle{ID: "van", Depot: "south"}, client.WriteOptions{})
	requireStatus(t, http.StatusForbidden, err)

	listed, err := limited.ListAllDepartures(ctx, client.DepartureFilter{})
	require.NoError(t, err)
	require.Len(t, listed, 1)
	page, err := limited.ListAuditEntries(ctx, client.AuditFilter{})
	require.NoError(t, err)
	require.Len(t, page.Entries, 1)
	assert.Equal(t, "own", page.Entries[0].Subject)
}

func TestTagsAreNeitherStoredNorShown(t *testing.T) {
	f := newFixture(t)
	const tag = "04A2B3C4"
	ctx, van := t.Context(), client.Vehicle{ID: "van-1", Depot: "north", Tags: []string{tag}}
	for _, options := range []client.WriteOptions{{DryRun: true}, {IdempotencyKey: "key"}, {IdempotencyKey: "key"}} {
		_, err := f.admin.PutVehicle(ctx, van, options)
		require.NoError(t, err)
	}
	_, err := f.admin.PutVehicle(ctx, client.Vehicle{ID: "van-2", Depot: "south", Tags: []string{"04a2b3c4"}}, client.WriteOptions{})
	requireStatus(t, http.StatusConflict, err)

	van.Tags, van.BatteryWh = nil, 80_000
	_, err = f.admin.PutVehicle(ctx, van, client.WriteOptions{})
	require.NoError(t, err)
	assert.Contains(t, f.send(token.RoleViewer, "GET /v1/vehicles", "").body, `"tag_count":1,"battery_wh":80000`)
	var snapshot bytes.Buffer
	f.store.mutex.Lock()
	require.NoError(t, f.store.state.TakeSnapshot().Encode(&snapshot))
	f.store.mutex.Unlock()
	for _, text := range []string{snapshot.String(), f.send(token.RoleAdmin, "GET /v1/audit", "").body, f.send(token.RoleAdmin, "GET /v1/vehicles/van-1", "").body} {
		assert.Contains(t, text, "van-1")
		assert.NotContains(t, text, tag)
		assert.NotContains(t, text, string(charger.HashVehicleID(tag)))
	}

	// One batch can move a tag to another vehicle.
	van.Tags = []string{}
	_, err = f.admin.ApplyVehicleBatch(ctx, client.VehicleBatch{Put: []client.Vehicle{{ID: "van-2", Depot: "south", Tags: []string{tag}}, van}}, client.WriteOptions{})
	require.NoError(t, err)
}

func TestTomorrowsPricesKeepTonights(t *testing.T) {
	f := newFixture(t)
	now := time.Now().UTC().Truncate(time.Hour)
	newPrice := func(startHour, endHour time.Duration, price float64) client.DatedPrice {
		return client.DatedPrice{StartTime: now.Add(startHour * time.Hour), EndTime: now.Add(endHour * time.Hour), PricePerKWh: price}
	}
	for _, prices := range [][]client.DatedPrice{{newPrice(-200, -199, 1), newPrice(0, 12, 0.28), newPrice(12, 48, 0.3)}, {newPrice(24, 36, -0.005)}} {
		_, err := f.clients[token.RoleOperator].PutTariff(t.Context(), client.Tariff{Depot: "north", Currency: "eur", Prices: prices}, client.WriteOptions{})
		require.NoError(t, err)
	}
	tariff, err := f.admin.GetTariff(t.Context(), "north")
	require.NoError(t, err)
	assert.Equal(t, "EUR", tariff.Currency)
	assert.Equal(t, []client.DatedPrice{newPrice(0, 12, 0.28), newPrice(12, 24, 0.3), newPrice(24, 36, -0.005)}, tariff.Prices)
}

func TestInvalidPlanningInputNamesItsField(t *testing.T) {
	f := newFixture(t)
	departureTime := fmt.Sprintf(`"departure_time": %q`, time.Now().Format(time.RFC3339))
	for _, test := range []struct{ route, body, field string }{
		{"PUT /v1/departures/a", `{"charger": "n1", "energy_wh": 60, ` + departureTime + `}`, "energy_wh"},
		{"PUT /v1/departures/a", `{"charger": "n1", ` + departureTime + `}`, "energy_wh"},
		{"PUT /v1/departures/a", `{"target_percent": 80, ` + departureTime + `}`, "vehicle"},
		{"PUT /v1/departures/a", `{"vehicle": "van", "target_percent": 80, ` + departureTime + `}`, "vehicle"},
		{"PUT /v1/departures/a", `{"charger": "n1", "target_percent": 80, "departure_time": "06:00"}`, "departure_time"},
		{"POST /v1/departures:batch", `{"put": [{"id": "a", "charger": "x", "target_percent": 80, ` + departureTime + `}]}`, "put[0].charger"},
		{"POST /v1/departures:batch", `{"delete": ["a"]}`, "delete[0]"},
		{"PUT /v1/vehicles/a", `{"depot": "north", "tags": [" "]}`, "tags[0]"},
		{"PUT /v1/depots/north/plan-settings", `{"default_departure": {"time": "25:00", "energy_wh": 60000}}`, "default_departure.time"},
		{"PUT /v1/depots/north/plan-settings", `{"objective": "speed"}`, "objective"},
		{"PUT /v1/depots/west/plan-settings", `{}`, "depot"},
		{"GET /v1/depots/north/tariff", "", "id"},
		{"PUT /v1/depots/north/tariff", `{"currency": "EUR", "price_per_kwh": 1e300}`, "price_per_kwh"},
		{"PUT /v1/depots/north/tariff", `{"currency": "EUR", "price_per_kwh": "NaN"}`, "price_per_kwh"},
		{"PUT /v1/depots/north/tariff", `{"currency": "EUR", "windows": [{"start": "22:00", "end": "x", "price_per_kwh": 1}]}`, "windows[0].end"},
	} {
		assert.Equal(t, test.field, f.send(token.RoleOperator, test.route, test.body).decodeProblem(t).Field, test.body)
	}
}

func TestUtilitySavesATariff(t *testing.T) {
	f := newFixture(t)
	tariff := client.Tariff{Depot: "north", Currency: "EUR", PricePerKWh: new(0.2)}
	for role, isAllowed := range map[string]bool{token.RoleUtility: true, token.RoleSafety: false, token.RoleMeter: false} {
		_, err := f.clients[role].PutTariff(t.Context(), tariff, client.WriteOptions{})
		assert.Equal(t, isAllowed, err == nil, role)
	}
}
