package state_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

var (
	modelDepotIDs   = []string{"d0", "d1", "d2"}
	modelChargerIDs = []string{"c0", "c1", "c2", "c3"}
)

// model applies random commands. Beside the harness's state it keeps a replica
// that is rebuilt from snapshots, and the location of every charger with current.
type model struct {
	*harness
	replica *state.State
	// snapshot was taken when the state encoded as expectedSnapshot.
	snapshot         *state.Snapshot
	expectedSnapshot *wire.Snapshot
	locations        map[string]chargerLocation
	// adminTokenID, if set, replaces the token of topology writes.
	adminTokenID string
}

type chargerLocation struct {
	depotID    string
	circuitIDs []string
	phaseMask  uint32
}

func drawFrom[T any](t *rapid.T, label string, values ...T) T {
	return rapid.SampledFrom(values).Draw(t, label)
}

func TestRandomHistories(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{harness: newHarness(t), locations: map[string]chargerLocation{}}
		m.restoreReplica(t)
		m.handleEntry = func(entry *wire.Entry) {
			expected, err := m.replica.Apply(entry)
			require.NoError(t, err)
			// Another hash would stop every increase in the cluster.
			m.handleEffects = func(effects *state.Effects) { require.Equal(t, expected.ExtendHash(0, 0), effects.ExtendHash(0, 0)) }
		}
		m.connectController("a", 1)
		m.changeTopology(t)
		t.Repeat(map[string]func(*rapid.T){
			"topology": m.changeTopology, "rules": m.changeRules, "ceilings": m.changeCeilings, "controller": m.changeController,
			"time": m.changeTime, "retire or isolate": m.retireOrIsolate, "snapshot": m.restoreReplica, "": m.checkInvariants,
		})
	})
}

func (m *model) changeTopology(t *rapid.T) {
	var depots []*wire.Depot
	var deletedIDs []string
	for _, id := range modelDepotIDs {
		if drawFrom(t, "exists", true, true, true, false) {
			depot := newDepot(id)
			depot.TimeZone, depot.Labels["site"] = drawFrom(t, "zone", m.zones...), drawFrom(t, "site", "east", "west")
			depot.Circuits[1].Parent = drawFrom(t, "parent", "root", "root", "right")
			depots = append(depots, depot)
		} else if m.state.Read(&wire.Read{TokenId: "admin", Query: &wire.Read_Topology{Topology: &wire.TopologyFilter{DepotIds: []string{id}}}}).Decode().Refusal == nil {
			deletedIDs = append(deletedIDs, id)
		}
	}
	for _, charger := range newDepot("", modelChargerIDs...).Chargers {
		if index := rapid.IntRange(0, len(depots)).Draw(t, "depot"); index < len(depots) {
			charger.Circuit, charger.PhaseMask = drawFrom(t, "circuit", "left", "right"), drawFrom[uint32](t, "phases", 7, 7, 1)
			depots[index].Chargers = append(depots[index].Chargers, charger)
		}
	}
	write := allowLoosening(newTopologyWrite(deletedIDs, depots...))
	write.TokenId = cmp.Or(m.adminTokenID, write.TokenId)
	m.requireSaved(write)
}

func (m *model) changeRules(t *rapid.T) {
	var operations []*wire.RuleOperation
	for _, id := range rapid.SliceOfNDistinct(rapid.SampledFrom([]string{"r0", "r1", "r2", "r3"}), 1, 3, rapid.ID).Draw(t, "ids") {
		operations = append(operations, &wire.RuleOperation{Id: id, Rule: m.drawRule(t)})
	}
	write := newBatch("utility", operations...)
	write.IdempotencyKey = drawFrom(t, "key", "", "", "key")
	m.submitWrite(write)
}

// drawRule returns nil for a deletion.
func (m *model) drawRule(t *rapid.T) *wire.Rule {
	depotID := drawFrom(t, "depot", modelDepotIDs...)
	rule := newRule("utility", drawFrom(t, "scope", fleetScope, &wire.Scope{Labels: map[string]string{"site": "east"}},
		&wire.Scope{Depot: depotID}, &wire.Scope{Depot: depotID, Circuit: "left"}, &wire.Scope{Charger: drawFrom(t, "charger", modelChargerIDs...)}))
	switch drawFrom(t, "kind", "plain", "daily", "interval", "delete") {
	case "daily":
		rule.Daily = &wire.DailyWindow{Start: drawFrom(t, "start", "13:00", "22:00"), End: drawFrom(t, "end", "06:00", "18:30")}
	case "interval":
		rule.StartUnixMicros, rule.EndUnixMicros = new(m.now.Add(time.Hour).UnixMicro()), new(m.now.Add(7*time.Hour).UnixMicro())
	case "delete":
		rule = nil
	}
	return rule
}

func (m *model) changeCeilings(t *rapid.T) {
	depotID := drawFrom(t, "depot", modelDepotIDs...)
	depot := m.getDepot(depotID)
	if depot == nil || len(depot.assignment.Records) == 0 {
		t.Skip("no connected owner or no charger")
	}
	chargerID := drawFrom(t, "charger", append(depot.listActiveIDs(), depot.listDrainingIDs()...)...)
	amps := drawFrom[int32](t, "amps", 6, 0)
	if amps == 0 {
		delete(m.locations, chargerID)
	} else if slices.Contains(depot.listActiveIDs(), chargerID) {
		m.locations[chargerID] = getLocations(depot.assignment)[chargerID]
	}
	require.True(t, m.writeCeilings(depotID, chargerID, amps, amps, ""))
}

func (m *model) changeController(t *rapid.T) {
	id := state.ControllerID{Name: drawFrom(t, "name", "a", "b"), Incarnation: 1}
	view := m.controllers[id.Name]
	if view != nil {
		id = view.id
	}
	switch drawFrom(t, "action", "resume", "resume", "restart", "disconnect", "drain", "expire") {
	case "resume":
		m.connectController(id.Name, id.Incarnation)
	case "restart":
		m.connectController(id.Name, id.Incarnation+1)
	case "disconnect":
		if view != nil {
			view.isConnected = false
		}
	case "drain":
		m.applyCommand(wire.ControllerCommand_ACTION_DRAIN, id)
	case "expire":
		m.applyCommand(wire.ControllerCommand_ACTION_EXPIRE, id)
	}
}

func (m *model) changeTime(t *rapid.T) {
	m.now = m.now.Add(drawFrom(t, "step", 30*time.Minute, time.Hour, 5*time.Hour, -3*time.Hour, 100*24*time.Hour))
	m.applyEntry(&wire.Entry{})
}

func (m *model) retireOrIsolate(t *rapid.T) {
	chargerID := drawFrom(t, "charger", modelChargerIDs...)
	if rapid.Bool().Draw(t, "retire") {
		m.submitWrite(newRetireWrite(chargerID))
	} else if m.submitWrite(newIsolateWrite(chargerID)).Refusal == nil {
		delete(m.locations, chargerID)
	}
}

func (m *model) restoreReplica(t *rapid.T) {
	m.snapshot = m.state.TakeSnapshot()
	m.expectedSnapshot = decodeSnapshot(t, m.snapshot)
	m.replica = restoreCopy(t, m.snapshot)
}

func getLocations(assignment *wire.Assignment) map[string]chargerLocation {
	locations := map[string]chargerLocation{}
	for _, charger := range assignment.Depot.Chargers {
		var path []string
		for id := charger.Circuit; id != ""; {
			path = append(path, id)
			id = assignment.Depot.Circuits[slices.IndexFunc(assignment.Depot.Circuits, func(c *wire.Circuit) bool { return c.Id == id })].Parent
		}
		locations[charger.Id] = chargerLocation{assignment.Depot.Id, path, charger.PhaseMask}
	}
	for _, draining := range assignment.Draining {
		locations[draining.Charger.Id] = chargerLocation{assignment.Depot.Id, draining.CircuitIds, draining.Charger.PhaseMask}
	}
	return locations
}

func (m *model) checkInvariants(t *rapid.T) {
	require.True(t, m.expectedSnapshot.EqualVT(decodeSnapshot(t, m.snapshot)), "later entries changed a snapshot")
	require.True(t, decodeSnapshot(t, restoreCopy(t, m.replica.TakeSnapshot()).TakeSnapshot()).EqualVT(decodeSnapshot(t, m.replica.TakeSnapshot())))
	require.Equal(t, computeChecksum(t, m.state), computeChecksum(t, m.replica), "the restored replica has diverged")
	require.True(t, m.state.BuildDirectory(true).EqualVT(m.replica.BuildDirectory(true)))

	actualLocations := map[string]chargerLocation{}
	var foreignIDs []string
	for _, controller := range m.state.ListControllers() {
		open := &wire.SessionOpen{Name: controller.Name, Incarnation: controller.Incarnation}
		complete := m.state.BuildCompleteUpdate(open)
		require.True(t, complete.EqualVT(m.replica.BuildCompleteUpdate(open)), "the restored replica diverged")
		for _, depot := range complete.Depots {
			for chargerID, location := range getLocations(depot.Assignment) {
				if strings.Contains(chargerID, "@") {
					foreignIDs = append(foreignIDs, chargerID)
					continue
				}
				require.NotContains(t, actualLocations, chargerID, "a charger counts in two depots")
				actualLocations[chargerID] = location
			}
			if view := m.controllers[controller.Name]; view.isConnected {
				require.Len(t, view.depots, len(complete.Depots))
				actual := view.depots[depot.DepotId]
				require.Equal(t, []uint64{depot.Epoch, depot.Revision}, []uint64{actual.epoch, actual.revision})
				activeIDs, scheduledIDs := m.listExpectedRuleIDs(t, depot.Assignment)
				require.Equal(t, activeIDs, actual.listRuleIDs())
				require.Equal(t, scheduledIDs, slices.Sorted(maps.Keys(actual.scheduledRules)))
			}
		}
	}
	if len(m.state.ListControllers()) > 0 {
		m.checkLocations(t, actualLocations, foreignIDs)
	}
}

func (m *model) checkLocations(t *rapid.T, actualLocations map[string]chargerLocation, foreignIDs []string) {
	const message = "S13: a charger with current must count where it was"
	for chargerID, expected := range m.locations {
		actual := actualLocations[chargerID]
		require.Equal(t, expected.depotID, actual.depotID, message)
		require.Equal(t, expected.phaseMask, expected.phaseMask&actual.phaseMask, message)
		require.Subset(t, actual.circuitIDs, expected.circuitIDs, message)
	}
	drainingIDs := m.state.Read(&wire.Read{TokenId: "admin", Query: &wire.Read_Topology{}}).Decode().DrainingChargerIds
	for _, id := range foreignIDs {
		chargerID, homeID, _ := strings.Cut(id, "@")
		require.Contains(t, drainingIDs, chargerID, "a foreign slot outlived its drain")
		require.Equal(t, homeID, actualLocations[chargerID].depotID)
	}
}

// listExpectedRuleIDs resolves scopes and schedules independently of the state.
func (m *model) listExpectedRuleIDs(t *rapid.T, assignment *wire.Assignment) (activeIDs, scheduledIDs []string) {
	depot := assignment.Depot
	location, err := time.LoadLocation(depot.TimeZone)
	require.NoError(t, err)
	localTime := m.now.In(location).Format("15:04")
	for _, rule := range m.state.Read(&wire.Read{TokenId: "admin", Query: &wire.Read_Rules{}}).Decode().Rules {
		_, hasCharger := getLocations(assignment)[rule.Scope.Charger]
		isInScope := rule.Scope.Fleet || rule.Scope.Depot == depot.Id || hasCharger || rule.Scope.Labels != nil && depot.Labels["site"] == "east"
		isActive := rule.StartUnixMicros == nil || *rule.StartUnixMicros <= m.now.UnixMicro() && m.now.UnixMicro() < *rule.EndUnixMicros
		if daily := rule.Daily; daily != nil {
			isActive = (daily.Start <= localTime) != (daily.End <= localTime) != (daily.End < daily.Start)
		}
		switch {
		case !isInScope || len(depot.Circuits) == 0:
		case isActive:
			activeIDs = append(activeIDs, rule.Id)
		case rule.Daily != nil || m.now.UnixMicro() < *rule.StartUnixMicros:
			scheduledIDs = append(scheduledIDs, rule.Id)
		}
	}
	return activeIDs, scheduledIDs
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	_, err := state.New(nil).Apply(&wire.Entry{FormatVersion: state.FormatVersion + 1})
	require.ErrorContains(t, err, fmt.Sprint("format version ", state.FormatVersion+1))
	_, err = state.Restore(&wire.Snapshot{})
	require.ErrorContains(t, err, "format version 0")
}
