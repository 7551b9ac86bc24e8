package main

import (
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/veltra-depots/ampgrant/test/releases"
)

const (
	// settleDuration covers the failure detectors, the balancing and an owner's reports.
	settleDuration = 4 * time.Second
	// maxPeriodicInterval is that of the leader's checksums and of an idle depot's cap reports.
	maxPeriodicInterval = time.Minute
)

// Each region gets the same changes: the first before the snapshot, and the second in the log after it.
const snapshotRegion, logRegion = "a", "b"

func (r *recorder) runScenario() {
	r.startTime = time.Now()
	first, second := r.newRegion(snapshotRegion), r.newRegion(logRegion)
	depots := []object{first.north, first.south, first.closing, second.north, second.south, second.closing}
	if r.version >= 5 {
		depots = append(depots, first.newYard(), second.newYard())
	}
	defer r.startDev(object{"depots": depots})()

	first.makeChanges()
	// The snapshot gets an unconfirmed restore, and the log its confirmation.
	r.saveBackup()
	r.signalNode("store-1", syscall.SIGKILL)
	r.bearers["recovery"] = requireValue(releases.RunRestoreCommand(r.binary, r.directory, releases.BackupFile))
	r.startNode("store-1")
	time.Sleep(3 * settleDuration)
	r.forceSnapshot(first)
	if r.version >= 2 {
		r.saveWrite("recovery", "POST /v1/cluster/confirm", nil)
	}
	r.changeNodes()
	if r.version >= 5 {
		defer r.startArchiver()()
		r.eventCursor = r.readEventCursor()
	}
	second.makeChanges()
	r.endTime = time.Now()
	// The night's shortfalls would otherwise grow whenever the data is opened in that night.
	for _, charger := range slices.Concat(first.north["chargers"].([]object), second.north["chargers"].([]object)) {
		r.patchCharger(charger["id"].(string), object{"demand_max_amps": 0, "demand_min_amps": 0})
	}
	time.Sleep(maxPeriodicInterval + settleDuration)
	if r.version >= 2 {
		second.reportReading("meter", 2)
	}

	// Without controllers, no entry follows the backup.
	r.signalNode("controller-1", syscall.SIGKILL)
	r.signalNode("controller-2", syscall.SIGKILL)
	if r.version >= 5 {
		r.killSites()
	}
	time.Sleep(settleDuration)
	r.saveBackup()
}

// forceSnapshot fills the log with batches that are refused, and so leave the state small.
func (r *recorder) forceSnapshot(g *region) {
	listSnapshots := func() []string {
		return requireValue(filepath.Glob(filepath.Join(r.directory, releases.StoreDirectory, "raft", "*", "snapshot")))
	}
	tokenID := "admin"
	if r.version >= 2 {
		tokenID = "recovery"
		r.createToken(tokenID, object{"id": "after-restore", "role": "safety"})
		// The restore has dropped the step ceilings and the excess of the total.
		r.saveWrite(tokenID, "PUT /v1/rules/"+g.formatID("soon"), object{
			"tier": "safety", "scope": object{"depot": g.formatID("north")}, "max_amps": 60,
			"start_time": time.Now().Add(time.Hour), "end_time": time.Now().Add(2 * time.Hour),
		})
		r.saveWrite(tokenID, "PUT /v1/rules/"+g.formatID("total"), object{"tier": "utility", "scope": object{"labels": object{"region": g.name}}, "total_max_amps": 55})
		time.Sleep(settleDuration)
		g.reportReading(tokenID, 2)
	}
	batch := g.newLargeBatch("refused", 900)
	batch["if_versions"] = object{g.formatID("refused-0"): 1}
	for first := listSnapshots()[0]; slices.Contains(listSnapshots(), first); {
		r.callAPI(http.StatusPreconditionFailed, tokenID, "POST /v1/rules:batch", batch)
	}
}

// changeNodes makes controllers hand over, drain, expire, register, resume and balance.
func (r *recorder) changeNodes() {
	// The balancing takes several steps only if it moves over 1,000 chargers.
	fleet := r.callAPI(http.StatusOK, "admin", "GET /v1/topology", nil)
	r.callAPI(http.StatusOK, "admin", "PUT /v1/topology", object{"depots": slices.Concat(fleet["depots"].([]any), newLargeDepots())})
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		r.signalNode("controller-2", signal)
		time.Sleep(settleDuration)
		if r.version >= 2 {
			r.callAPI(http.StatusNoContent, "admin", "DELETE /v1/cluster/nodes/controller-2", nil)
		}
		r.startNode("controller-2")
		time.Sleep(settleDuration)
	}
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		r.signalNode("gateway-1", signal)
		r.signalNode("gateway-2", signal)
		time.Sleep(settleDuration)
	}
	for _, depot := range newLargeDepots() {
		route := fmt.Sprint("DELETE /v1/depots/", depot.(object)["id"], r.getLooseningQuery())
		requireStatus(http.StatusPreconditionFailed, r.manifest.APIURL, releases.Request{Route: route, Bearer: r.bearers["admin"], Header: http.Header{"If-Match": {`"1"`}}})
		r.callAPI(http.StatusOK, "admin", route, nil)
	}
}

func newLargeDepots() (depots []any) {
	for depotIndex := range 6 {
		var chargers []object
		for index := range 1_001 {
			chargers = append(chargers, object{"id": fmt.Sprint(depotIndex, "-", index), "circuit": "main", "max_amps": 16})
		}
		depots = append(depots, object{"id": fmt.Sprint("large-", depotIndex), "circuits": []object{{"id": "main", "rating_amps": 100}}, "chargers": chargers})
	}
	return depots
}

func (r *recorder) getLooseningQuery() string {
	if r.version < 2 {
		return ""
	}
	return "?allow_loosening=true"
}

// getRewiringQuery continues getLooseningQuery.
func (g *region) getRewiringQuery(chargerSuffix string) string {
	if g.version < 5 {
		return ""
	}
	return "&confirm_rewired=" + g.formatID(chargerSuffix)
}

func (r *recorder) createToken(creatorID string, spec object) {
	r.bearers[spec["id"].(string)] = r.callAPI(http.StatusOK, creatorID, "POST /v1/tokens", spec)["token"].(string)
}

// region is three depots, whose ids and those of their chargers, rules and tokens start with its name.
type region struct {
	*recorder
	name                  string
	north, south, closing object
}

func (g *region) formatID(suffix string) string {
	return g.name + "-" + suffix
}

func (g *region) newCharger(suffix, circuitID string, fields object) object {
	charger := object{"id": g.formatID(suffix), "circuit": circuitID, "max_amps": 32, "fallback_amps": 6}
	maps.Copy(charger, fields)
	return charger
}

// selectNightZone returns a time zone in which shortfalls are counted now.
func selectNightZone() string {
	if hour := time.Now().UTC().Hour(); hour >= 10 && hour < 22 {
		return "Asia/Tokyo"
	}
	return "America/Sao_Paulo"
}

func (r *recorder) newRegion(name string) *region {
	g := &region{recorder: r, name: name}
	transformer := object{"id": "main", "rating_amps": 200}
	g.north = object{
		"id": g.formatID("north"), "time_zone": selectNightZone(), "labels": object{"region": name, "size": "large"}, "reserve_standby": true,
		"circuits": []object{transformer, {"id": "left", "parent": "main", "rating_amps": 63}, {"id": "right", "parent": "main", "rating_amps": 125}},
		"chargers": []object{
			g.newCharger("removed", "left", nil), g.newCharger("isolated", "left", nil), g.newCharger("moved", "left", nil),
			g.newCharger("retired", "right", nil), g.newCharger("retiring", "right", nil), g.newCharger("faulty", "right", nil),
			g.newCharger("repaired", "right", nil), g.newCharger("van", "right", object{"phases": []int{2}, "min_amps": 8, "fallback_amps": 8}),
		},
	}
	southChargers := []object{g.newCharger("silent", "main", nil), g.newCharger("bus", "main", object{"max_amps": 80}), g.newCharger("revoked", "main", nil)}
	g.south = object{"id": g.formatID("south"), "time_zone": "America/Sao_Paulo", "labels": object{"region": name}, "circuits": []object{{"id": "main", "rating_amps": 160}}}
	g.closing = object{
		"id": g.formatID("closing"), "circuits": []object{{"id": "main", "rating_amps": 40}},
		"chargers": []object{g.newCharger("stranded", "main", nil), g.newCharger("scrapped", "main", nil)},
	}
	if r.version >= 2 {
		transformer["max_base_load_amps"] = 50
		// A later release asks for a confirmation of this voltage, but must still load it.
		g.south["voltage"] = 400
		southChargers = append(southChargers,
			g.newCharger("ocpp", "main", object{"protocol": "ocpp", "settle_seconds": 1, "ocpp": object{"trust": "leased"}}),
			g.newCharger("dc", "main", object{
				"protocol": "ocpp", "hardware_max_amps": 40, "settle_seconds": 2, "min_pause_seconds": 600, "min_increase_interval_seconds": 1,
				"ocpp": object{"trust": "acknowledged", "unit": "W", "efficiency_percent": 90, "connectors": 1, "limit_mode": "station", "lease_seconds": 60, "reply_timeout_seconds": 20},
			}))
	}
	g.south["chargers"] = southChargers
	return g
}

func (g *region) makeChanges() {
	for _, depot := range []object{g.north, g.south, g.closing} {
		for index, charger := range depot["chargers"].([]object) {
			g.patchCharger(charger["id"].(string), object{"demand_max_amps": 32, "demand_min_amps": 6, "session_energy_wh": 2000 * index})
		}
	}
	g.changeTokens()
	g.changeRules()
	if g.version >= 2 {
		g.changeVersion2Rules()
		g.patchCharger(g.formatID("faulty"), object{"measured_amps": 60})
		g.patchCharger(g.formatID("repaired"), object{"measured_amps": 60})
	}
	time.Sleep(3 * settleDuration)
	for _, suffix := range []string{"removed", "isolated", "moved", "retiring", "silent", "stranded"} {
		g.patchCharger(g.formatID(suffix), object{"uplink_loss": 1, "downlink_loss": 1})
	}
	g.exceedCaps()
	g.changeTopology()
	if g.version >= 3 {
		g.makeVersion3Changes()
	}
	if g.version >= 5 {
		g.makeVersion5Changes()
	}
	if g.version >= 2 {
		g.changeKeys()
		g.patchCharger(g.formatID("repaired"), object{"measured_amps": 0})
		time.Sleep(settleDuration)
		g.saveWrite("admin", "POST /v1/chargers/"+g.formatID("repaired")+"/reset", nil)
		g.reportReading("meter", 1)
	}
}

func (g *region) changeTokens() {
	g.createToken("admin", object{"id": g.formatID("by-depot"), "role": "operator", "depots": []string{g.formatID("north")}})
	g.createToken("admin", object{"id": g.formatID("by-label"), "role": "utility", "labels": object{"region": g.name}})
	g.createToken("admin", object{"id": g.formatID("revoked"), "role": "safety"})
	g.saveWrite("admin", "DELETE /v1/tokens/"+g.formatID("revoked"), nil)
	if g.version >= 2 {
		g.createToken("admin", object{"id": g.formatID("expiring"), "role": "viewer", "expires_at": "2099-01-01T00:00:00Z"})
		g.createToken("admin", object{"id": g.formatID("expired"), "role": "meter", "expires_at": time.Now().Add(settleDuration)})
	}
}

func (g *region) putRule(suffix, tier string, scope, fields object) {
	rule := object{"tier": tier, "scope": scope}
	maps.Copy(rule, fields)
	g.saveWrite(tier, "PUT /v1/rules/"+g.formatID(suffix), rule)
}

// newLargeBatch returns rules of about 1 KiB each.
func (g *region) newLargeBatch(prefix string, ruleCount int) object {
	var rules []object
	for index := range ruleCount {
		rule := object{"id": g.formatID(fmt.Sprint(prefix, "-", index)), "tier": "operator", "scope": object{"charger": g.formatID("bus")}, "priority": index % 7}
		if g.version >= 2 {
			rule["reason"] = strings.Repeat("x", 1024)
		}
		rules = append(rules, rule)
	}
	return object{"put": rules}
}

func (g *region) changeRules() {
	north, labels := object{"depot": g.formatID("north")}, object{"labels": object{"region": g.name}}
	g.putRule("fleet", "safety", object{"fleet": true}, object{"charger_max_amps": 70})
	g.putRule("percent", "utility", labels, object{"max_percent": 95})
	g.putRule("panel", "safety", object{"depot": g.formatID("north"), "circuit": "right"}, object{"max_amps": 120})
	g.putRule("priority", "operator", object{"charger": g.formatID("van")}, object{"priority": 10, "floor_amps": 12, "max_amps": 20})
	g.putRule("daily", "operator", north, object{"priority": -1, "daily": object{"start": "22:00", "end": "06:30"}})
	g.putRule("future", "utility", north, object{"max_amps": 90, "start_time": "2099-01-01T00:00:00Z", "end_time": "2099-02-01T00:00:00Z"})
	if g.version >= 3 {
		// A new rule that has already ended is refused.
		g.putRule("ended", "safety", north, object{"max_amps": 0})
	}
	g.putRule("ended", "safety", north, object{"max_amps": 0, "end_time": "2020-01-01T00:00:00Z"})
	g.putRule("brief", "utility", north, object{"max_amps": 110, "start_time": time.Now().Add(settleDuration), "end_time": time.Now().Add(2 * settleDuration)})
	for amps := range 40 {
		g.putRule("volatile", "utility", north, object{"max_amps": 150 + amps})
	}
	g.putRule("deleted", "safety", north, object{"max_amps": 100})
	g.saveWrite("admin", "DELETE /v1/rules/"+g.formatID("deleted"), nil)
	g.saveWrite(g.formatID("by-depot"), "PUT /v1/rules/"+g.formatID("local"), object{"tier": "operator", "scope": north, "charger_max_amps": 30})
	g.saveWrite("operator", "POST /v1/rules:batch", g.newLargeBatch("bulk", 260))
	g.saveWrite("operator", "POST /v1/rules:batch", object{
		"put":    []object{{"id": g.formatID("new"), "tier": "operator", "scope": north, "priority": 1}},
		"delete": []string{g.formatID("bulk-1")}, "if_versions": object{g.formatID("new"): 0},
	})

	// A repeated write and the refused ones enter the log too.
	requireStatus(http.StatusOK, g.manifest.APIURL, g.keyedWrites[len(g.keyedWrites)-1])
	g.callAPI(http.StatusForbidden, "operator", "DELETE /v1/rules/"+g.formatID("panel"), nil)
	g.callAPI(http.StatusUnprocessableEntity, "safety", "PUT /v1/rules/lost", object{"tier": "safety", "scope": object{"depot": "absent"}, "max_amps": 1})
	requireStatus(http.StatusPreconditionFailed, g.manifest.APIURL, releases.Request{
		Route: "DELETE /v1/rules/" + g.formatID("panel"), Bearer: g.bearers["safety"], Header: http.Header{"If-Match": {`"1"`}},
	})
}

func (g *region) changeVersion2Rules() {
	labels := object{"labels": object{"region": g.name}}
	g.putRule("watts", "utility", object{"depot": g.formatID("south")}, object{"max_watts": 180_000, "reason": "contract «7», \"firm\""})
	g.putRule("total", "utility", labels, object{"total_max_amps": 320})
	g.putRule("total-watts", "safety", labels, object{"total_max_watts": 400_000})
	g.putRule("future-total", "utility", labels, object{"total_max_amps": 200, "start_time": "2099-01-01T00:00:00Z"})
	g.putRule("weekdays", "operator", labels, object{"floor_amps": 7, "daily": object{"start": "06:00", "end": "09:00", "weekdays": []string{"mon", "sat"}}})
	if g.version == 2 {
		// 1 January 2099 is a Thursday. A later release refuses such a schedule, but must still load it.
		g.putRule("never", "utility", labels, object{
			"max_amps": 10, "start_time": "2099-01-01T00:00:00Z", "end_time": "2099-01-02T00:00:00Z", "daily": object{"start": "06:00", "end": "09:00", "weekdays": []string{"mon"}},
		})
	}
	requireStatus(http.StatusPreconditionFailed, g.manifest.APIURL, releases.Request{
		Route: "DELETE /v1/rules/" + g.formatID("watts"), Bearer: g.bearers["utility"], Header: http.Header{"If-None-Match": {"*"}, "If-Match": {`"1", "2"`}},
	})
}

// exceedCaps leaves an excess that has ended and one that lasts, both by a silent charger.
func (g *region) exceedCaps() {
	g.putRule("blocked", "safety", object{"charger": g.formatID("silent")}, object{"max_amps": 0})
	g.putRule("curtailment", "utility", object{"depot": g.formatID("south")}, object{"max_amps": 3})
	if g.version >= 2 {
		g.putRule("total", "utility", object{"labels": object{"region": g.name}}, object{"total_max_amps": 60})
	}
	time.Sleep(settleDuration)
	g.saveWrite("utility", "DELETE /v1/rules/"+g.formatID("curtailment"), nil)
	if g.version >= 2 {
		g.putRule("total", "utility", object{"labels": object{"region": g.name}}, object{"total_max_amps": 330})
	}
}

func (g *region) changeTopology() {
	for _, suffix := range []string{"retired", "retiring", "scrapped"} {
		g.saveWrite("admin", "POST /v1/chargers/"+g.formatID(suffix)+"/retire", nil)
	}
	time.Sleep(settleDuration)
	requireStatus(http.StatusOK, g.manifest.SimulatorURLs[0], releases.Request{Route: "POST /v1/chargers/" + g.formatID("retired") + "/replace", Bearer: g.bearers["admin"]})
	query := g.getLooseningQuery()
	if g.version >= 2 {
		// A later release asks for a confirmation of this edit, but must still replay it.
		g.south["chargers"].([]object)[4]["hardware_max_amps"] = 32
		route := "PATCH /v1/topology"
		if g.version >= 3 {
			route += query
		}
		g.saveWrite("admin", route, object{"depots": []object{g.south}})
		g.callAPI(http.StatusConflict, "admin", "DELETE /v1/depots/"+g.formatID("south"), nil)
	}
	g.north["chargers"] = g.north["chargers"].([]object)[3:]
	g.north["circuits"].([]object)[1]["id"] = "renamed"
	g.south["chargers"] = append(g.south["chargers"].([]object), g.newCharger("moved", "main", nil))
	g.saveWrite("admin", "PUT /v1/depots/"+g.formatID("north")+query, g.north)
	g.saveWrite("admin", "PUT /v1/depots/"+g.formatID("south")+query, g.south)
	g.saveWrite("admin", "DELETE /v1/depots/"+g.formatID("closing")+query, nil)
	g.saveWrite("admin", "POST /v1/chargers/"+g.formatID("isolated")+"/isolate", nil)
}

// makeVersion3Changes saves writes that a later release applies in another way, but must still replay.
func (g *region) makeVersion3Changes() {
	maps.Copy(g.south["chargers"].([]object)[3], object{"settle_seconds": 5, "ocpp": object{"trust": "acknowledged"}})
	g.south["chargers"].([]object)[4]["phases"] = []int{1}
	g.saveWrite("admin", "PUT /v1/depots/"+g.formatID("south")+g.getLooseningQuery()+g.getRewiringQuery("dc"), g.south)
	// A removed depot is still draining.
	g.putRule("fleet-total", "safety", object{"fleet": true}, object{"total_max_amps": 5000})
	g.putRule("fleet-cap", "safety", object{"fleet": true}, object{"max_amps": 190})
}

func (g *region) changeKeys() {
	device := g.callAPI(http.StatusOK, "admin", "GET /v1/devices?charger="+g.formatID("revoked"), nil)["devices"].([]any)[0].(object)
	g.saveWrite("admin", fmt.Sprint("PUT /v1/revoked-keys/", device["key_id"]), nil)
	g.saveWrite("admin", "PUT /v1/revoked-keys/"+strings.Repeat(g.name, 64), nil)
	g.saveWrite("admin", "DELETE /v1/revoked-keys/"+strings.Repeat(g.name, 64), nil)
}

func (g *region) reportReading(tokenID string, sequence int) {
	g.callAPI(http.StatusOK, tokenID, "PUT /v1/depots/"+g.formatID("north")+"/circuits/main/base-load", object{"amps": []int{10, 20, 30}, "sequence": sequence})
}
