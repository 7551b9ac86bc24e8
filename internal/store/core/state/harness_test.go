package state_test

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/core/state/statetest"
)

type testingT interface {
	require.TestingT
	Helper()
}

// harness plays the leader, and follows the session of each controller.
type harness struct {
	t     testingT
	state *state.State
	now   time.Time
	// zones lists the time zones whose offsets each entry carries.
	zones       []string
	controllers map[string]*controllerView
	// handleEntry, if set, sees a copy of each entry before it is applied.
	handleEntry   func(*wire.Entry)
	handleEffects func(*state.Effects)
	// omitsRewiringConfirmation makes submitWrite send a topology write as it is.
	omitsRewiringConfirmation bool
	// records is the record store, and endedCounts has the ended excesses that each depot has reported.
	records     kv.Memory
	endedCounts map[string]uint64
	// formatVersion is that of each entry, or 0 for the highest.
	formatVersion uint32
}

// controllerView is what a controller knows from its session alone.
type controllerView struct {
	id          state.ControllerID
	isConnected bool
	revision    uint64
	depots      map[string]*depotView
	wide        *policy.WideRules
	// wideRuleIDs has every id that wide has ever had.
	wideRuleIDs map[string]bool
}

type depotView struct {
	epoch, revision, writeNumber uint64
	assignment                   *wire.Assignment
	// ownRules and ownScheduledRules come from the depot's updates. The other two add the wide rules.
	ownRules, ownScheduledRules map[string]*wire.Rule
	rules, scheduledRules       map[string]*wire.Rule
	items                       *planning.Depot
}

// newHarness creates a token for each role, with the role as its id.
func newHarness(t testingT) *harness {
	var tokens []*wire.Token
	for _, role := range token.Roles {
		tokens = append(tokens, newToken(role, role))
	}
	h := &harness{
		t: t, state: state.New(tokens), controllers: map[string]*controllerView{},
		now: time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC), zones: []string{"", "Europe/Berlin", "Asia/Kolkata"},
	}
	// A member that restarts from a snapshot which lacks a field would stop as diverged.
	if test, isTest := t.(*testing.T); isTest {
		test.Cleanup(func() {
			require.Equal(t, computeChecksum(t, h.state), computeChecksum(t, restoreCopy(t, h.state.TakeSnapshot())), "the snapshot does not restore whole")
		})
	}
	return h
}

// newFleetHarness has the depots north and south, owned by the controller a.
func newFleetHarness(t testingT) *harness {
	h := newHarness(t)
	h.connectController("a", 1)
	h.putDepots(newDepot("north", "n1", "n2"), newDepot("south", "s1"))
	return h
}

func newToken(id, role string) *wire.Token {
	return &wire.Token{Id: id, Role: role, SecretSha256: make([]byte, sha256.Size)}
}

// newDepot has the circuits root, left and right, and its chargers on left.
func newDepot(id string, chargerIDs ...string) *wire.Depot {
	depot := &wire.Depot{Id: id, Labels: map[string]string{"site": id}, Circuits: []*wire.Circuit{
		{Id: "root", RatingAmps: 2000}, {Id: "left", Parent: "root", RatingAmps: 2000}, {Id: "right", Parent: "root", RatingAmps: 2000},
	}}
	for _, chargerID := range chargerIDs {
		depot.Chargers = append(depot.Chargers,
			&wire.Charger{Id: chargerID, Circuit: "left", MaxAmps: 32, MinAmps: 6, FallbackAmps: 6, PhaseMask: 7})
	}
	return depot
}

func newRule(tier string, scope *wire.Scope) *wire.Rule {
	return &wire.Rule{Tier: tier, Scope: scope, MaxAmps: new(int32(100))}
}

func newBatch(tokenID string, operations ...*wire.RuleOperation) *wire.Write {
	return &wire.Write{TokenId: tokenID, Change: &wire.Write_Rules{Rules: &wire.RuleBatch{Operations: operations}}}
}

// newRuleWrite deletes the rule if rule is nil.
func newRuleWrite(tokenID, id string, rule *wire.Rule) *wire.Write {
	return newBatch(tokenID, &wire.RuleOperation{Id: id, Rule: rule})
}

func newTopologyWrite(deletedIDs []string, depots ...*wire.Depot) *wire.Write {
	return &wire.Write{TokenId: "admin", Change: &wire.Write_Topology{Topology: &wire.TopologyChange{PutDepots: depots, DeletedDepotIds: deletedIDs}}}
}

func newRetireWrite(chargerID string) *wire.Write {
	return &wire.Write{TokenId: "admin", Change: &wire.Write_RetireChargerId{RetireChargerId: chargerID}}
}

func newIsolateWrite(chargerID string) *wire.Write {
	return &wire.Write{TokenId: "admin", Change: &wire.Write_IsolateChargerId{IsolateChargerId: chargerID}}
}

func newTokenWrite(created *wire.Token) *wire.Write {
	return &wire.Write{TokenId: "admin", Change: &wire.Write_CreateToken{CreateToken: created}}
}

func (h *harness) applyEntry(entry *wire.Entry) *state.Effects {
	h.t.Helper()
	entry = entry.CloneVT()
	entry.FormatVersion, entry.UnixMicros = cmp.Or(h.formatVersion, state.FormatVersion), h.now.UnixMicro()
	// A test that sets h.now far back means a correction.
	if stepMicros := entry.UnixMicros - h.state.GetUnixMicros(); stepMicros < -time.Minute.Microseconds() && entry.ClockUpdate == nil {
		entry.ClockUpdate = &wire.ClockUpdate{StepMicros: stepMicros}
	}
	for _, zone := range h.zones {
		location, err := time.LoadLocation(zone)
		require.NoError(h.t, err)
		_, seconds := h.now.In(location).Zone()
		entry.ZoneOffsets = append(entry.ZoneOffsets, &wire.ZoneOffset{TimeZone: zone, UtcOffsetSeconds: int32(seconds)})
	}
	if h.handleEntry != nil {
		h.handleEntry(entry.CloneVT())
	}
	effects, err := h.state.Apply(entry)
	require.NoError(h.t, err)
	if h.handleEffects != nil {
		h.handleEffects(effects)
	}
	for _, view := range h.controllers {
		if update := effects.GetSessionUpdate(view.id); update != nil && view.isConnected {
			view.applyUpdate(h.t, update)
		}
		view.isConnected = view.isConnected && h.state.IsRegistered(view.id)
	}
	return effects
}

// applyUpdate also checks the contract of session.proto.
func (v *controllerView) applyUpdate(t testingT, update *wire.SessionUpdate) {
	t.Helper()
	require.GreaterOrEqual(t, update.Revision, v.revision)
	if update.Complete {
		maps.DeleteFunc(v.depots, func(id string, _ *depotView) bool {
			return !slices.ContainsFunc(update.Depots, func(depot *wire.DepotUpdate) bool { return depot.DepotId == id })
		})
	}
	for _, change := range update.Depots {
		change.DecodeRules()
		depot := v.depots[change.DepotId]
		if depot == nil || depot.epoch != change.Epoch {
			require.NotNil(t, change.Assignment, "a new epoch has an assignment")
			require.Greater(t, change.Epoch, v.revision, "S10: an epoch is assigned once")
			depot = &depotView{epoch: change.Epoch}
			v.depots[change.DepotId] = depot
		} else if change.Assignment != nil {
			require.Greater(t, change.Assignment.EditRevision, depot.getLayoutRevision(), "only an edit repeats the assignment")
		}
		if change.Assignment != nil {
			require.NotEqual(t, change.ReplaceRules, change.KeepsRules)
			require.False(t, change.KeepsRules && depot.assignment == nil, "a new epoch has no rules to keep")
			depot.assignment = change.Assignment.CloneVT()
		}
		if change.Revoked {
			delete(v.depots, change.DepotId)
			continue
		}
		if update.Complete { // A site may have missed both the creation and the deletion of a rule.
			change.DeletedRuleIds = slices.DeleteFunc(change.DeletedRuleIds, func(id string) bool { return cmp.Or(depot.ownRules[id], depot.ownScheduledRules[id]) == nil })
		}
		depot.applyUpdate(t, change)
	}
	v.wide = v.wide.ApplySession(update, func(*wire.DepotUpdate, *policy.WideRules) {})
	for _, wide := range update.WideUpdates {
		for _, rule := range wide.PutRules {
			v.wideRuleIDs[rule.Id] = true
		}
	}
	for _, depot := range v.depots {
		depot.addWideRules(t, v.wide, v.wideRuleIDs)
	}
	v.revision = update.Revision
}

func (d *depotView) getLayoutRevision() uint64 {
	return max(d.epoch, d.assignment.EditRevision)
}

func (d *depotView) applyUpdate(t testingT, change *wire.DepotUpdate) {
	require.GreaterOrEqual(t, change.Revision, max(d.revision, d.epoch))
	d.revision, d.writeNumber = change.Revision, max(d.writeNumber, change.CommittedWriteNumber)
	d.items = d.items.Apply(change.Planning)
	if change.ReplaceRules {
		d.ownRules, d.ownScheduledRules = map[string]*wire.Rule{}, map[string]*wire.Rule{}
	}
	if change.KeepsRules {
		depot := layout.New(change.Assignment.Depot, change.Assignment.Draining)
		isDropped := func(_ string, rule *wire.Rule) bool {
			_, hasCharger := depot.FindCharger(rule.Scope.Charger)
			_, hasCircuit := depot.FindCircuit(rule.Scope.Circuit)
			return rule.IsBudget() || rule.Scope.Charger != "" && !hasCharger || rule.Scope.Circuit != "" && !hasCircuit
		}
		maps.DeleteFunc(d.ownRules, isDropped)
		maps.DeleteFunc(d.ownScheduledRules, isDropped)
		for _, rule := range slices.Concat(change.PutRules, change.ScheduledRules) {
			require.Nil(t, cmp.Or(d.ownRules[rule.Id], d.ownScheduledRules[rule.Id]), "an edit repeats the rule %s", rule.Id)
		}
	}
	for _, rule := range change.PutRules {
		require.LessOrEqual(t, rule.Version, change.Revision)
		d.ownRules[rule.Id] = rule
		delete(d.ownScheduledRules, rule.Id)
	}
	for _, rule := range change.ScheduledRules {
		require.LessOrEqual(t, rule.Version, change.Revision)
		d.ownScheduledRules[rule.Id] = rule
		if !slices.ContainsFunc(change.PutRules, rule.EqualVT) {
			delete(d.ownRules, rule.Id)
		}
	}
	for _, id := range change.DeletedRuleIds {
		require.NotNil(t, cmp.Or(d.ownRules[id], d.ownScheduledRules[id]), "deleted rule %s is unknown", id)
		delete(d.ownRules, id)
		delete(d.ownScheduledRules, id)
	}
}

func (d *depotView) addWideRules(t testingT, wide *policy.WideRules, wideRuleIDs map[string]bool) {
	d.rules, d.scheduledRules = maps.Clone(d.ownRules), maps.Clone(d.ownScheduledRules)
	config := d.assignment.Depot
	if len(config.Circuits) == 0 {
		return
	}
	selection, active := wide.Select(config.Labels, config.TimeZone), policy.New(layout.New(&wire.Depot{}, nil), nil)
	active.SetWideRules(selection)
	addRule := func(rules map[string]*wire.Rule, rule *wire.Rule) {
		require.Nil(t, cmp.Or(d.rules[rule.Id], d.scheduledRules[rule.Id]), "rule %s has two scopes", rule.Id)
		rules[rule.Id] = rule
	}
	for _, rule := range active.ListRules() {
		addRule(d.rules, rule)
	}
	for id := range wideRuleIDs {
		if rule := selection.GetScheduledRule(id); rule != nil {
			addRule(d.scheduledRules, rule)
		}
	}
}

func (h *harness) applyCommand(action wire.ControllerCommand_Action, id state.ControllerID) {
	h.t.Helper()
	h.applyEntry(&wire.Entry{ControllerCommands: []*wire.ControllerCommand{{Action: action, Name: id.Name, Incarnation: id.Incarnation}}})
}

// connectController opens a session, which resumes if the incarnation is known.
func (h *harness) connectController(name string, incarnation uint64) *controllerView {
	h.t.Helper()
	id := state.ControllerID{Name: name, Incarnation: incarnation}
	view := h.controllers[name]
	if view == nil || view.id != id {
		view = &controllerView{id: id, depots: map[string]*depotView{}, wideRuleIDs: map[string]bool{}}
		h.controllers[name] = view
	}
	view.isConnected = false
	h.applyCommand(wire.ControllerCommand_ACTION_REGISTER, id)
	view.applyUpdate(h.t, h.state.BuildCompleteUpdate(&wire.SessionOpen{Name: name, Incarnation: incarnation, Revision: view.revision}))
	view.isConnected = true
	return view
}

// downgradeToVersion5 makes h a cluster whose upgrade is not finalized.
func (h *harness) downgradeToVersion5() {
	h.t.Helper()
	snapshot := decodeSnapshot(h.t, h.state.TakeSnapshot())
	snapshot.FormatVersion, h.formatVersion = state.Version5, state.Version5
	var err error
	h.state, err = state.Restore(snapshot)
	require.NoError(h.t, err)
}

func (h *harness) setTime(rfc3339 string) {
	h.t.Helper()
	now, err := time.Parse(time.RFC3339Nano, rfc3339)
	require.NoError(h.t, err)
	h.now = now
	h.applyEntry(&wire.Entry{})
}

func (h *harness) submitWrite(write *wire.Write) *wire.WriteResult {
	h.t.Helper()
	prepared, refusal := state.PrepareWrite(write.CloneVT())
	if refusal != nil {
		return &wire.WriteResult{Refusal: refusal}
	}
	if !h.omitsRewiringConfirmation {
		statetest.ConfirmRewiring(h.state, prepared.Write)
	}
	return h.applyEntry(&wire.Entry{Writes: []*wire.ClientWrite{prepared}}).Results[0]
}

func (h *harness) requireSaved(write *wire.Write) uint64 {
	h.t.Helper()
	result := h.submitWrite(write)
	require.Nil(h.t, result.Refusal)
	return result.Version
}

// requireRefused also checks that the write changed nothing.
func (h *harness) requireRefused(write *wire.Write, code wire.Refusal_Code, field string) *wire.Refusal {
	h.t.Helper()
	h.applyEntry(&wire.Entry{})
	before := decodeSnapshot(h.t, h.state.TakeSnapshot())
	refusal := h.submitWrite(write).Refusal
	require.Equal(h.t, code, refusal.GetCode(), "%v", refusal)
	require.Equal(h.t, field, refusal.Field)
	require.True(h.t, before.EqualVT(decodeSnapshot(h.t, h.state.TakeSnapshot())), "a refused write changed the state")
	return refusal
}

func (h *harness) putDepots(depots ...*wire.Depot) {
	h.t.Helper()
	h.requireSaved(newTopologyWrite(nil, depots...))
}

// getDepot returns the view of the connected controller that owns the depot, or nil.
func (h *harness) getDepot(id string) *depotView {
	for _, view := range h.controllers {
		if depot := view.depots[id]; depot != nil && view.isConnected {
			return depot
		}
	}
	return nil
}

func (d *depotView) listActiveIDs() (ids []string) {
	for _, charger := range d.assignment.Depot.Chargers {
		ids = append(ids, charger.Id)
	}
	return ids
}

func (d *depotView) listDrainingIDs() (ids []string) {
	for _, draining := range d.assignment.Draining {
		ids = append(ids, draining.Charger.Id)
	}
	return ids
}

func (d *depotView) listRuleIDs() []string {
	return slices.Sorted(maps.Keys(d.rules))
}

func (d *depotView) getRecord(chargerID string) *wire.ChargerRecord {
	return d.assignment.Records[slices.Index(append(d.listActiveIDs(), d.listDrainingIDs()...), chargerID)]
}

// writeCeilings writes as the depot's owner. An empty deviceID binds nothing.
func (h *harness) writeCeilings(depotID, chargerID string, limitAmps, fallbackAmps int32, deviceID string) (isCommitted bool) {
	h.t.Helper()
	depot := h.getDepot(depotID)
	number := depot.writeNumber + 1
	h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{DepotId: depotID, Epoch: depot.epoch, LayoutRevision: depot.getLayoutRevision(), Number: number, Records: []*wire.ChargerRecord{{
		Index: depot.getRecord(chargerID).Index, LimitCeilingAmps: limitAmps, FallbackCeilingAmps: fallbackAmps, DeviceId: []byte(deviceID),
	}}}}})
	return depot.writeNumber == number
}

func (h *harness) readRuleIDs(tokenID string, filter *wire.RuleFilter) (ids []string) {
	h.t.Helper()
	result := h.state.Read(&wire.Read{TokenId: tokenID, Query: &wire.Read_Rules{Rules: filter}}).Decode()
	require.Nil(h.t, result.Refusal)
	for _, rule := range result.Rules {
		ids = append(ids, rule.Id)
	}
	return ids
}

func decodeSnapshot(t testingT, snapshot *state.Snapshot) *wire.Snapshot {
	t.Helper()
	var data bytes.Buffer
	require.NoError(t, snapshot.Encode(&data))
	decoded := &wire.Snapshot{}
	require.NoError(t, decoded.UnmarshalVT(data.Bytes()))
	return decoded
}

// restoreCopy passes the state through its encoded form.
func restoreCopy(t testingT, snapshot *state.Snapshot) *state.State {
	t.Helper()
	var encoded bytes.Buffer
	require.NoError(t, snapshot.Encode(&encoded))
	restored, _, err := state.Decode(encoded.Bytes())
	require.NoError(t, err)
	return restored
}
