package migrate

// Behavior is a way in which an earlier release applied log entries, and this one does not. A member that replayed such
// an entry with the present behaviour would diverge from one that has it in its snapshot. The value is the last format
// version with the behaviour. Once the cluster has reached the present version, none of them applies.
type Behavior uint32

// AppliesTo reports whether a state of formatVersion has the behaviour.
func (b Behavior) AppliesTo(formatVersion uint32) bool {
	return formatVersion <= uint32(b)
}

// The behaviours that end with v0.1.0.
const (
	// NoWattsTotalsOrReadings refuses caps in watts, totals and readings, which its nodes would ignore.
	NoWattsTotalsOrReadings = Behavior(Version1)
	// NoKeyRevocation refuses to revoke or reinstate a key.
	NoKeyRevocation = Behavior(Version1)
	// AuditWithoutPreviousValues records neither the replaced rule nor the changes of a depot.
	AuditWithoutPreviousValues = Behavior(Version1)
	// NoCapHistory keeps no cap history.
	NoCapHistory = Behavior(Version1)
	// NoRetiredDevicesAfterRemoval forgets the retired devices of a removed charger.
	NoRetiredDevicesAfterRemoval = Behavior(Version1)
	// RetirementWithoutDevice retires a charger to which no device is bound.
	RetirementWithoutDevice = Behavior(Version1)
	// BalancingInIDOrder moves depots between controllers in id order.
	BalancingInIDOrder = Behavior(Version1)
	// NewEpochForEachEdit starts an epoch at each edit of a depot.
	NewEpochForEachEdit = Behavior(Version1)
	// SharedRuleLimits has one limit for the rules of all tiers, and deletes any number of ended rules in one entry.
	SharedRuleLimits = Behavior(Version1)
	// ActiveRulesInEachDepot sends an owner only active rules, and a fleet or label rule once for each depot.
	ActiveRulesInEachDepot = Behavior(Version1)
	// UncheckedTopologyWrites accepts a topology write of any size, and refuses one only if a safety rule loses its target.
	UncheckedTopologyWrites = Behavior(Version1)
)

// The behaviours that end with v0.2.0.
const (
	// UnconfirmedAssumptions needs no confirmation to loosen a physical assumption, and keeps no removed circuits and chargers.
	UnconfirmedAssumptions = Behavior(Version2)
	// TotalHistoryWithoutIntervals records the excess of a total without estimates, base loads and rises between divisions.
	TotalHistoryWithoutIntervals = Behavior(Version2)
	// BriefExcessOfLastVersion counts a brief excess for the last version of its rule only, and without the amount of a total.
	BriefExcessOfLastVersion = Behavior(Version2)
	// UnloweredForeignRecords leaves the copy of a draining charger as it was made, steps included.
	UnloweredForeignRecords = Behavior(Version2)
	// DepotIDDenotesOneSite assumes that a depot which loses all its chargers is the same site, and keeps their phases under a total.
	DepotIDDenotesOneSite = Behavior(Version2)
	// FirstDivision divides totals as the second release did, and trusts reports that an edit has outdated.
	FirstDivision = Behavior(Version2)
	// PermanentReadingSequence never accepts a lower sequence of a meter.
	PermanentReadingSequence = Behavior(Version2)
	// NoReadingsInRecovery refuses all readings of a token from before an unconfirmed restore.
	NoReadingsInRecovery = Behavior(Version2)
	// UnrecordedClockSteps records no step back of the clock.
	UnrecordedClockSteps = Behavior(Version2)
)

// The behaviours that end with v0.3.0.
const (
	// ChargerRulesWithoutDepot records no depot for the rule of a charger, and no move of a charger or circuit.
	ChargerRulesWithoutDepot = Behavior(Version3)
	// IncompleteGaps records no gap for totals, for a stall of the commits, and for the last moments of a drained depot, whose nights it drops.
	IncompleteGaps = Behavior(Version3)
	// UnclassifiedBriefExcesses treats a brief excess beside a gap, or after a rise of the load, like any other.
	UnclassifiedBriefExcesses = Behavior(Version3)
	// TotalExcessNamesLatestDepots replaces the depots of a total's excess even by those of a smaller one.
	TotalExcessNamesLatestDepots = Behavior(Version3)
	// NoRuleDisplacement does not let a higher tier take the id of a rule.
	NoRuleDisplacement = Behavior(Version3)
	// NoStepFreeCeilings stores no sum ceilings without steps.
	NoStepFreeCeilings = Behavior(Version3)
	// UnraisedForeignRecords ends the copy of a draining charger at 0 A, and lets it follow no rise at home.
	UnraisedForeignRecords = Behavior(Version3)
	// NoRemovedConfigs keeps neither the config nor the base load of a removed depot.
	NoRemovedConfigs = Behavior(Version3)
	// EditsKeepCeilings raises no ceiling for what an edited charger may still hold.
	EditsKeepCeilings = Behavior(Version3)
	// UncheckedTotalsAndHighReadings lets a topology write exceed the limit of totals, and drop a reading above the maximum base load.
	UncheckedTotalsAndHighReadings = Behavior(Version3)
	// RestoreIgnoresLostEdits does not assume that a change after a restore repeats a lost one, and releases no unused budgets.
	RestoreIgnoresLostEdits = Behavior(Version3)
	// UnrecordedRefusals records a refusal only if it has a call time, and marks no repeat of a topology write.
	UnrecordedRefusals = Behavior(Version3)
	// UnsummedClockJumps keeps no sum of the jumps of the clock.
	UnsummedClockJumps = Behavior(Version3)
	// NoTicketSeed has no seed for the salt of session tickets.
	NoTicketSeed = Behavior(Version3)
	// NoTokenReserves reserves no rules for limited tokens, and counts totals in every depot at each write.
	NoTokenReserves = Behavior(Version3)
	// SecondDivision divides totals as the third release did: without duplicates, time zones, renamed totals and worst-case base loads.
	SecondDivision = Behavior(Version3)
)

// The behaviours that end with v0.4.0.
const (
	// HistoryInState keeps the audit trail and the cap history in the state. Their records have no eras and exact bounds,
	// and lack the labels, depots and unknown loads of their own time.
	HistoryInState = Behavior(Version4)
	// NoPlanningItems refuses departures, vehicles, plan settings and tariffs.
	NoPlanningItems = Behavior(Version4)
	// NoTimersAfterRemoval forgets the pause and increase timers of a removed charger.
	NoTimersAfterRemoval = Behavior(Version4)
	// UnconfirmedRewiring needs no confirmation to rewire a charger, and accepts ambiguous ids.
	UnconfirmedRewiring = Behavior(Version4)
	// NoObservedMaximum does not keep a reading above the maximum base load as the maximum.
	NoObservedMaximum = Behavior(Version4)
	// MergingRestore merges what nodes report after a restore, and records no lineage and no node keys.
	MergingRestore = Behavior(Version4)
	// RefusedConditionalLateCopies exempts only safety cuts from the check for evicted idempotency keys.
	RefusedConditionalLateCopies = Behavior(Version4)
	// BalancingByWorkAtOnce moves all of an overloaded controller's excess depots with the entry that measures their work.
	BalancingByWorkAtOnce = Behavior(Version4)
)

// The behaviours of the control state that end with v0.5.0.
const (
	// UncheckedWitnesses relies on a witness of a restore even if a gateway has seen a later epoch.
	UncheckedWitnesses = Behavior(Version5)
	// UncheckedSignOns accepts a sign-on with a replaced group token other than the first, and with an ID token from before the person's revocation.
	UncheckedSignOns = Behavior(Version5)
	// UncheckedSiteBudgets ignores a site's withdrawal of its reports, clamps them to the rating alone, and takes a delegated fallback for a granted one.
	UncheckedSiteBudgets = Behavior(Version5)
	// ReachableOfflineSites divides totals as if a site in an outage could hear its budgets, and keeps nothing of an outdated report.
	ReachableOfflineSites = Behavior(Version5)
	// SpareCurrentForJoiningDepots gives the first budget of a depot spare current that other depots may still hold.
	SpareCurrentForJoiningDepots = Behavior(Version5)
	// UnroundedMinimums gives a depot a part of a vehicle's minimum, although another depot could start a vehicle with it.
	UnroundedMinimums = Behavior(Version5)
	// ClosuresForgetBudgets pauses vehicles under a total for the unconfirmed ceilings of a closed site.
	ClosuresForgetBudgets = Behavior(Version5)
	// JoinsExtendGaps lets the gap of a depot that joins a total start with an edit of that total up to 1 s earlier.
	JoinsExtendGaps = Behavior(Version5)
	// NoKeptAmps tells an owner nothing of a share that its budget has yet to reach, unless all minimums fit.
	NoKeptAmps = Behavior(Version5)
	// OutagesOmitUnlimitedLoads records an outage with the present offline limit, whatever the site cannot lower.
	OutagesOmitUnlimitedLoads = Behavior(Version5)
	// SimilarVehicleIDs accepts a new vehicle whose id has the key of another vehicle's.
	SimilarVehicleIDs = Behavior(Version5)
	// NoSessionsAfterRemoval forgets the open sessions of a removed OCPP charger.
	NoSessionsAfterRemoval = Behavior(Version5)
	// DroppedFuturePrices keeps only the last 1,000 dated prices before an upload's first, even if earlier ones have not ended.
	DroppedFuturePrices = Behavior(Version5)
	// UnpairedRenames compares a renamed circuit in only some of its fields, and recognizes a removed depot only by its ids.
	UnpairedRenames = Behavior(Version5)
	// RenamedCircuitsDrain drains even the responsive chargers below a circuit that gets another id, and keeps all its values and chargers.
	RenamedCircuitsDrain = Behavior(Version5)
	// MeteredEditsKeepReports keeps a depot's reports on totals after an edit that raises its base load only beside its readings.
	MeteredEditsKeepReports = Behavior(Version5)
	// EditsOmitHardwareMaximums leaves it to the owner to raise the ceilings of an OCPP charger without a setup.
	EditsOmitHardwareMaximums = Behavior(Version5)
	// UncontrolledLoadsFreezeBudgets raises no budget while the hardware maximums of other depots' uncontrolled chargers fill the total.
	UncontrolledLoadsFreezeBudgets = Behavior(Version5)
	// SetupsProveNoAnswer holds a restored depot for an OCPP charger whose ceilings are an estimate again after its setup.
	SetupsProveNoAnswer = Behavior(Version5)
	// EqualControllerShares knows neither ACTION_SET_SHARE nor idle_percents, so each controller has the same share of the depots.
	EqualControllerShares = Behavior(Version5)
	// EditsRepeatRules sends all rules and planning items of a depot again with each edit.
	EditsRepeatRules = Behavior(Version5)
	// UnselectiveHandOvers knows neither depot_ids nor successor_names in an ACTION_HAND_OVER.
	UnselectiveHandOvers = Behavior(Version5)
	// FactsDroppedAtOnce drops the oldest facts in the entry that overfills their queue, and knows neither dropped_facts nor defers_expiry.
	FactsDroppedAtOnce = Behavior(Version5)
	// UndatedProfileDoubts stores no profile_doubt_epoch when a delegation is closed.
	UndatedProfileDoubts = Behavior(Version5)
	// AheadCallTimesByArrival treats an evicted call time as ahead of the clock if it was so at its arrival.
	AheadCallTimesByArrival = Behavior(Version5)
	// AdditionsKeepVerification lets a held depot stay verified when a charger is added to it.
	AdditionsKeepVerification = Behavior(Version5)
	// ReadingsWithoutDeadlines saves a reading of any age, and orders a slow meter's readings as if they had no period.
	ReadingsWithoutDeadlines = Behavior(Version5)
	// WholeSecondRepeats repeats a slow meter's reading only at whole seconds, and so up to a second short of its period.
	WholeSecondRepeats = Behavior(Version5)
	// RoundedReadingPower takes the power of a reading from its rounded amperes.
	RoundedReadingPower = Behavior(Version5)
	// NoFormerTariffs keeps nothing of a replaced tariff, so its successor prices the energy that is reported late.
	NoFormerTariffs = Behavior(Version5)
	// RenamesLeavePlanningItems keeps the departures, vehicles, plan settings and tariff of a renamed depot under its old id.
	RenamesLeavePlanningItems = Behavior(Version5)
	// DistinctFormsOfACreation takes "If-None-Match: *" and the version 0 under one idempotency key for different requests.
	DistinctFormsOfACreation = Behavior(Version5)
)

// The behaviours of the record store that end with v0.5.0. They apply by the format version of a record entry.
const (
	// NoMissingEnds takes each ended session for complete, even if its gateway has had no report of that end.
	NoMissingEnds = Behavior(Version5)
	// NoChosenVersions does not keep the OCPP version that the CSMS has chosen for a charger.
	NoChosenVersions = Behavior(Version5)
	// NoStoredRefusals keeps no refused transaction in a billing queue.
	NoStoredRefusals = Behavior(Version5)
	// NoUnansweredMessageIDs does not keep the id under which the CSMS may have a billing message, so an error changes it.
	NoUnansweredMessageIDs = Behavior(Version5)
	// NoLateReports keeps no position of a former owner's reports, and so drops their events and their sessions without an id.
	NoLateReports = Behavior(Version5)
	// ChangeableEndedSessions lets a later reading reopen a session that has an id, or give an ended one another vehicle.
	ChangeableEndedSessions = Behavior(Version5)
	// UnnoticedEventLosses logs no gap for an owner that has failed in an outage of the record store, and no event when a risk passes to another vehicle.
	UnnoticedEventLosses = Behavior(Version5)
	// NoRuleEnds knows no RuleEnds, so a rule whose end_time passes has no event.
	NoRuleEnds = Behavior(Version5)
	// UnorderedRuleChanges keeps no position of the audit trail in the event log, so each stream merges the two in its own order.
	UnorderedRuleChanges = Behavior(Version5)
	// NoTotalEvents knows no TotalStates, so the enforcement of a total has no event.
	NoTotalEvents = Behavior(Version5)
	// NoRemovals knows no Removals, so the sessions and states of removed chargers and depots never end.
	NoRemovals = Behavior(Version5)
	// NoIdleRegisters counts unreported energy only by the registers at the starts of sessions.
	NoIdleRegisters = Behavior(Version5)
	// NoLateSessions stores no session ids, and drops a session that is older than those remembered, or whose charger has left a site's depot.
	NoLateSessions = Behavior(Version5)
	// UnmarkedGaps marks no session and no interval next to a time that a charger may not have reported.
	UnmarkedGaps = Behavior(Version5)
	// SharedEventBudget keeps the enforcement events of all tiers among the depots' other events.
	SharedEventBudget = Behavior(Version5)
	// UnorderedMoves lets a charger's first state in a new depot precede the end of those in its former one.
	UnorderedMoves = Behavior(Version5)
)
