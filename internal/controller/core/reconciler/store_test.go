package reconciler_test

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/core/state/statetest"
)

// otherDepotID is that of a depot for which the fixture runs no reconciler.
const otherDepotID = "other"

// storeFixture is the store's state machine, with one depot and one controller.
type storeFixture struct {
	state   *state.State
	tokenID string
	ownerID state.ControllerID
	// depot is what the next putTopology saves.
	depot *wire.Depot
	wide  *policy.WideRules

	// The next entry or confirmation follows a change of storeClockError by a correction. sharedClockError is one that no clock shows.
	storeClockError, correctedError, sharedClockError time.Duration
	// commitDelay is how long before its commit an entry is dated.
	commitDelay time.Duration
	// unappliedDate, unless it is 0, is that of an entry on its way through the log.
	unappliedDate unit.StoreTime
	timeline      meter.Timeline
	// meterAmps has the reading that each working meter repeats, and savedAt the time of each circuit's latest.
	meterAmps map[string][]int32
	savedAt   map[string]unit.Instant
}

func newStoreFixture(ratingAmps int32) storeFixture {
	return storeFixture{
		state: state.New([]*wire.Token{{Id: "admin", Role: token.RoleAdmin}}), tokenID: "admin", ownerID: state.ControllerID{Name: "owner"},
		depot:     &wire.Depot{Id: "north", TimeZone: "UTC", Circuits: []*wire.Circuit{{Id: "main", RatingAmps: ratingAmps}}},
		meterAmps: map[string][]int32{}, savedAt: map[string]unit.Instant{},
	}
}

func (f *fixture) readStoreClock() unit.StoreTime {
	return unit.StoreTime(startTime.UnixMicro() + f.readClock()).Add(f.storeClockError + f.sharedClockError)
}

// takeClockReading returns that of a confirmation.
func (f *fixture) takeClockReading() *wire.ClockReading {
	f.correctClock()
	return f.state.ReadClock(int64(f.readStoreClock()) - f.state.GetClockState().GetStepSumMicros())
}

func (f *fixture) correctClock() {
	if step := f.storeClockError - f.correctedError; step != 0 {
		f.correctedError = f.storeClockError
		f.commit(&wire.Entry{ClockUpdate: &wire.ClockUpdate{StepMicros: step.Microseconds()}})
	}
}

// commit applies an entry, and gives the owner its update at once.
func (f *fixture) commit(entry *wire.Entry) *state.Effects {
	f.correctClock()
	entry.FormatVersion, entry.UnixMicros = state.FormatVersion, int64(f.readStoreClock().Add(-f.commitDelay))
	effects, err := f.state.Apply(entry)
	require.NoError(f.t, err)
	if update := effects.GetSessionUpdate(f.ownerID); update != nil && f.owner != nil {
		f.handleSessionUpdate(update)
	}
	return effects
}

func (f *fixture) handleSessionUpdate(update *wire.SessionUpdate) {
	f.wide = f.wide.ApplySession(update, func(change *wire.DepotUpdate, wide *policy.WideRules) {
		if change.DepotId == otherDepotID {
			return
		}
		var claim *wire.Claim
		if f.owner == nil || unit.Epoch(change.Epoch) != f.owner.GetEpoch() {
			f.owner = reconciler.New(f.config, f.now, change, wide)
		} else {
			claim = f.owner.GetClaim()
			f.owner.HandleUpdate(f.now, change, wide)
		}
		if f.owner.HandleReadings(f.now, f.timeline.DateReadings(change.Readings)); f.owner.GetClaim() != claim {
			f.attachDevices()
		}
	})
	f.owner.HandleUpdate(f.now, &wire.DepotUpdate{}, f.wide)
}

func (f *fixture) commitWrite(write *wire.Write) *wire.WriteResult {
	write.TokenId = cmp.Or(write.TokenId, f.tokenID)
	prepared, refusal := state.PrepareWrite(write.CloneVT())
	require.Nil(f.t, refusal, refusal.GetMessage())
	statetest.ConfirmRewiring(f.state, prepared.Write)
	return f.commit(&wire.Entry{Writes: []*wire.ClientWrite{prepared}}).Results[0]
}

func (f *fixture) saveWrite(write *wire.Write) (version uint64) {
	result := f.commitWrite(write)
	require.Nil(f.t, result.Refusal, result.Refusal.GetMessage())
	return result.Version
}

func (f *fixture) read(read *wire.Read) *wire.ReadResult {
	read.TokenId = f.tokenID
	return f.state.Read(read).Decode()
}

// putTopology saves f.depot, with a new label so that it is always an edit. Unless a circuit states
// max_overload_percent, readings free all of its base load, which tests the most of S17.
func (f *fixture) putTopology() {
	for _, circuit := range f.depot.Circuits {
		circuit.MaxOverloadPercent = cmp.Or(circuit.MaxOverloadPercent, new(int32(100)))
	}
	f.depot.Labels = map[string]string{"edit": strconv.FormatUint(f.state.GetRevision(), 10)}
	f.saveWrite(&wire.Write{Change: &wire.Write_Topology{Topology: &wire.TopologyChange{PutDepots: []*wire.Depot{f.depot}, AllowLoosening: true}}})
}

// takeOver starts a new epoch from the stored records.
func (f *fixture) takeOver() {
	if f.state.GetRevision() == 0 {
		f.putTopology()
	}
	f.owner, f.wide = nil, nil
	f.ownerID.Incarnation++
	command := &wire.ControllerCommand{Action: wire.ControllerCommand_ACTION_REGISTER, Name: f.ownerID.Name, Incarnation: f.ownerID.Incarnation}
	f.commit(&wire.Entry{ControllerCommands: []*wire.ControllerCommand{command}})
	f.handleSessionUpdate(f.state.BuildCompleteUpdate(&wire.SessionOpen{Name: command.Name, Incarnation: command.Incarnation}))
}

func (f *fixture) takeSnapshot() *wire.Snapshot {
	var data bytes.Buffer
	snapshot := &wire.Snapshot{}
	require.NoError(f.t, f.state.TakeSnapshot().Encode(&data))
	require.NoError(f.t, snapshot.UnmarshalVT(data.Bytes()))
	return snapshot
}

func (f *fixture) getRecord(index int) *wire.ChargerRecord {
	return f.takeSnapshot().Depots[0].Records[index]
}

// changeStoredDepot prepares what the next owner finds.
func (f *fixture) changeStoredDepot(change func(*wire.StoredDepot)) {
	snapshot := f.takeSnapshot()
	change(snapshot.Depots[0])
	var err error
	f.state, err = state.Restore(snapshot)
	require.NoError(f.t, err)
}

// restore starts a new generation from the present state. The meters keep their token.
func (f *fixture) restore() {
	f.tokenID = "recovery"
	require.NoError(f.t, f.state.StartGeneration(int64(f.readStoreClock()), &wire.Token{Id: f.tokenID, Role: token.RoleAdmin}))
	f.takeOver()
}

func (f *fixture) putCap(tier string, amps int32) *wire.Rule {
	return f.putRule(&wire.Rule{Id: "cap", Tier: tier, Scope: &wire.Scope{Depot: "north"}, MaxAmps: &amps})
}

func (f *fixture) putRule(rule *wire.Rule) *wire.Rule {
	if f.usesFleetRules && rule.Scope.Circuit+rule.Scope.Charger == "" {
		rule.Scope = &wire.Scope{Fleet: true}
	}
	rule.Version = f.saveRuleOperation(&wire.RuleOperation{Id: rule.Id, Rule: rule})
	return rule
}

func (f *fixture) deleteRule(id string) {
	f.saveRuleOperation(&wire.RuleOperation{Id: id})
}

func (f *fixture) saveRuleOperation(operation *wire.RuleOperation) (version uint64) {
	return f.saveWrite(&wire.Write{Change: &wire.Write_Rules{Rules: &wire.RuleBatch{Operations: []*wire.RuleOperation{operation}}}})
}

// saveReading ignores a refusal, as a meter does.
func (f *fixture) saveReading(circuitID string, amps ...int32) {
	f.meterAmps[circuitID], f.savedAt[circuitID] = amps, f.now
	f.commitWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_Reading{Reading: &wire.Reading{DepotId: "north", CircuitId: circuitID, Amps: amps}}})
}

func (f *fixture) repeatReadings() {
	for _, circuit := range f.depot.Circuits {
		if amps := f.meterAmps[circuit.Id]; amps != nil && f.now.Sub(f.savedAt[circuit.Id]) >= time.Second {
			f.saveReading(circuit.Id, amps...)
		}
	}
}

func (f *fixture) readHistory(ruleID string) []caphistory.Interval {
	filter := &wire.CapHistoryFilter{RuleId: ruleID, Until: int64(f.readStoreClock())}
	intervals, err := caphistory.BuildTimeline(filter, f.read(&wire.Read{Query: &wire.Read_CapHistory{CapHistory: filter}}).CapHistory.Records, filter.Until)
	require.NoError(f.t, err)
	return slices.DeleteFunc(intervals, func(interval caphistory.Interval) bool { return interval.Period == nil })
}
