package main

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/test/releases"
)

// This file makes and reads the records that version 5 has added: planning items, passwords, delegations, sessions, energy, events and billing messages.

const (
	// siteOutageDuration lets the store record that a site is silent.
	siteOutageDuration = 15 * time.Second
	recordedEventCount = 10
)

// newYard returns a depot with a site node, an offline limit and a meter.
func (g *region) newYard() object {
	ocpp := object{"protocol": "ocpp", "settle_seconds": 1, "ocpp": object{"trust": "leased"}}
	return object{
		"id": g.formatID("yard"), "time_zone": "Europe/Berlin", "site_node": true, "offline_percent": 80, "resume_id_tag": "resume",
		"circuits": []object{{"id": "main", "rating_amps": 200, "max_base_load_amps": 20, "max_overload_percent": 20, "meter_period_seconds": 10}},
		"chargers": []object{g.newCharger("yard-native", "main", nil), g.newCharger("yard-ocpp", "main", ocpp), g.newCharger("yard-planned", "main", object{"planned": true})},
	}
}

func (g *region) makeVersion5Changes() {
	g.savePlanningItems()
	g.chargeVehicles()
	g.addBillingMessages()
	// The second reading above the maximum base load makes it the observed maximum.
	for range 2 {
		g.callAPI(http.StatusOK, "meter", "PUT /v1/depots/"+g.formatID("yard")+"/circuits/main/base-load", object{"watts": []int{5000, 6000, 4000}, "power_factor_percent": 95})
		time.Sleep(time.Second)
	}
	// The simulators do not know this charger, so no device is bound to it.
	uninstalled := g.newCharger("uninstalled", "main", object{"protocol": "ocpp", "planned": true, "ocpp": object{"trust": "leased"}})
	g.saveWrite("admin", "PUT /v1/depots/"+g.formatID("future"), object{
		"id": g.formatID("future"), "circuits": []object{{"id": "main", "rating_amps": 63, "offline_amps": 40}}, "chargers": []object{uninstalled},
	})
	g.callAPI(http.StatusOK, "admin", "POST /v1/charger-passwords", object{"chargers": []string{g.formatID("uninstalled")}})
}

func (g *region) savePlanningItems() {
	yardID, tomorrow := g.formatID("yard"), time.Now().Add(24*time.Hour).Truncate(time.Hour)
	g.saveWrite("operator", "PUT /v1/vehicles/"+g.formatID("truck"), object{"depot": yardID, "tags": []string{g.formatID("tag")}, "battery_wh": 80_000, "max_amps": 16})
	g.saveWrite("operator", "POST /v1/departures:batch", object{"put": []object{
		{"id": g.formatID("early"), "vehicle": g.formatID("truck"), "departure_time": tomorrow, "target_percent": 90, "roster": "week"},
		{"id": g.formatID("late"), "charger": g.formatID("yard-ocpp"), "arrival_time": tomorrow, "departure_time": tomorrow.Add(8 * time.Hour), "energy_wh": 30_000},
		{"id": g.formatID("canceled"), "charger": g.formatID("van"), "departure_time": tomorrow, "energy_wh": 1000},
	}})
	g.saveWrite("operator", "DELETE /v1/departures/"+g.formatID("canceled"), nil)
	g.saveWrite("operator", "PUT /v1/depots/"+yardID+"/plan-settings", object{
		"default_departure": object{"time": "06:00", "weekdays": []string{"mon-fri"}, "energy_wh": 20_000}, "billing_start_day": 15,
	})
	g.saveWrite("utility", "PUT /v1/depots/"+yardID+"/tariff", object{
		"currency": "EUR", "price_per_kwh": 0.3, "windows": []object{{"start": "22:00", "end": "06:00", "price_per_kwh": 0.12}},
		"prices": []object{{"start_time": tomorrow, "end_time": tomorrow.Add(time.Hour), "price_per_kwh": -0.05}},
	})
}

// chargeVehicles leaves a finished session at each charger of the yard, and a fault that has ended.
func (g *region) chargeVehicles() {
	for _, patch := range []object{
		{"demand_max_amps": 16, "demand_min_amps": 6, "vehicle_id": g.formatID("tag"), "battery_wh": 80_000, "state_of_charge_percent": 20},
		{"demand_max_amps": 0, "demand_min_amps": 0},
		{"connector_fault": "GroundFailure"},
		{"connector_fault": ""},
	} {
		g.patchCharger(g.formatID("yard-native"), patch)
		delete(patch, "vehicle_id")
		g.patchCharger(g.formatID("yard-ocpp"), patch)
		time.Sleep(2 * settleDuration)
	}
}

// addBillingMessages writes to the outbox as a gateway, since dev has no CSMS.
func (g *region) addBillingMessages() {
	command := g.findNode("gateway-1").Command
	gateway := requireValue(node.Start(node.Options{CredentialsDirectory: command[slices.Index(command, "--credentials")+1], LogLevel: "error"}))
	defer gateway.Close()
	store := requireValue(storeclient.New(gateway, []string{g.findNode("store-1").Address}))
	defer store.Close()
	outbox, ctx := store.NewRecordClient(), context.Background()
	defer outbox.Close()
	for suffix, outcomes := range map[string][]wire.FinishBillingAttempt_Outcome{
		"pending":    {wire.FinishBillingAttempt_OUTCOME_FAILED},
		"rejected":   {wire.FinishBillingAttempt_OUTCOME_REJECTED},
		"retried":    {wire.FinishBillingAttempt_OUTCOME_REJECTED},
		"duplicated": {wire.FinishBillingAttempt_OUTCOME_NO_REPLY, wire.FinishBillingAttempt_OUTCOME_DELIVERED},
	} {
		var claimed recordclient.ClaimedQueue
		waitUntil(func() (err error) { claimed, err = outbox.Attach(ctx, g.formatID(suffix)); return err })
		message := &wire.BillingMessage{OcppVersion: "ocpp1.6", Action: "StopTransaction", MessageId: suffix, Digest: []byte(suffix), Payload: []byte(`{"idTag":"«tag»"}`)}
		sequence := requireValue(outbox.Append(ctx, claimed.Claim, message, false)).Sequence
		for _, outcome := range outcomes {
			requireValue(outbox.BeginAttempt(ctx, claimed.Claim, 0))
			requireValue(outbox.FinishAttempt(ctx, claimed.Claim, &wire.FinishBillingAttempt{Sequence: sequence, Outcome: outcome, ErrorDescription: "unknown meter"}))
		}
	}
	g.callAPI(http.StatusOK, "admin", "POST /v1/billing/changes", object{"action": "retry", "charger": g.formatID("retried")})
}

// readEventCursor returns the id of the message with which a stream starts.
func (r *recorder) readEventCursor() (cursor string) {
	request := requireValue(http.NewRequest(http.MethodGet, r.manifest.APIURL+"/v1/events", nil))
	request.Header.Set("Authorization", "Bearer "+r.bearers["admin"])
	response, err := http.DefaultClient.Do(request)
	requireSuccess(err)
	defer response.Body.Close()
	requireValue(fmt.Fscanf(response.Body, "id: %s", &cursor))
	return cursor
}

// killSites leaves their delegations open.
func (r *recorder) killSites() {
	for _, site := range r.manifest.Nodes {
		if site.Role == localcluster.RoleSite {
			r.signalNode(site.Name, syscall.SIGKILL)
		}
	}
	time.Sleep(siteOutageDuration)
}

func (e *exchangeRecorder) recordVersion5Records(isRestored bool) {
	period := fmt.Sprintf("from=%s&until=%s", e.startTime.Add(-time.Hour).UTC().Format(time.RFC3339), e.endTime.UTC().Format(time.RFC3339))
	paths := []string{"/v1/departures", "/v1/vehicles", "/v1/sessions?" + period, "/v1/billing", "/v1/billing/changes"}
	for _, state := range []string{"pending", "rejected", "possibly_duplicated"} {
		paths = append(paths, "/v1/billing/messages?state="+state)
	}
	for _, region := range []string{snapshotRegion, logRegion} {
		yard := "/v1/depots/" + region + "-yard"
		paths = append(paths, yard+"/plan-settings", yard+"/tariff", yard+"/energy?"+period, "/v1/depots/"+region+"-north/energy?"+period)
		e.recordHistory(yard)
	}
	for _, path := range paths {
		e.recordRead("admin", path)
	}
	// A charger with a password keeps it.
	chargerIDs := []string{snapshotRegion + "-uninstalled", logRegion + "-uninstalled"}
	e.recordResponse(releases.Request{Route: "POST /v1/charger-passwords", Bearer: e.bearers["admin"], Body: object{"chargers": chargerIDs}}, isVolatile)
	// After a restore, the cursor gets a gap.
	if !isRestored {
		for _, eventType := range []string{"vehicle", "rule.saved"} {
			route := "GET /v1/events?type=" + eventType + "&after=" + e.eventCursor
			e.recordResponse(releases.Request{Route: route, Bearer: e.bearers["admin"], EventCount: recordedEventCount}, func(key string) bool { return key == "cursor" || isVolatile(key) })
		}
	}
}
