package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// After a restore or override the state may lack a derating, a safety rule or the
// revocation of a token. Until an admin confirms that it is current, owners raise
// nothing, and the tokens that it contained are restricted. Unless the recovered log is proven
// complete, the files restore_*.go hold back more.

const actionConfirmRecovery = "confirm_recovery"

// IsUnconfirmed is read-only.
func (s *State) IsUnconfirmed() bool {
	return s.recovery != nil
}

// IsUnusedRecovery reports whether no client has changed the state since its restore or override. It is read-only.
func (s *State) IsUnusedRecovery() bool {
	return s.recovery != nil && !s.recovery.IsUsed
}

func (s *State) recordRecoveryUse(entry *wire.Entry) {
	if s.IsUnusedRecovery() && len(entry.Writes)+len(entry.ControllerCommands) > 0 && !s.isReplaying(migrate.RestoreIgnoresLostEdits) {
		s.recovery = s.recovery.CloneVT()
		s.recovery.IsUsed = true
	}
}

// checkRecoveryAccess refuses the writes that an unconfirmed recovery does not allow.
func (s *State) checkRecoveryAccess(write *wire.Write, caller *wire.Token) *wire.Refusal {
	if s.recovery == nil {
		return nil
	}
	if id := write.GetRevokeTokenId(); id != "" && id == s.recovery.TokenId {
		return refuse(wire.Refusal_CODE_CONFLICT, "id", s.recovery.TokenId, "is the only token that can confirm the restore; confirm it first")
	}
	// saveReading lets such a token's reading raise the base load only.
	if reading := write.GetReading(); !s.recovery.Restricts(caller.Id) || reading != nil && !reading.IsStale && !s.isReplaying(migrate.NoReadingsInRecovery) {
		return nil
	}
	operations := write.GetRules().GetOperations()
	index := slices.IndexFunc(operations, func(operation *wire.RuleOperation) bool { return !s.isSafetyCut(caller, operation) })
	if len(operations) > 0 && index < 0 {
		return nil
	}
	refusal := refuse(wire.Refusal_CODE_FORBIDDEN, "token", caller.Id, "%s", s.recovery.ExplainRestriction())
	refusal.OperationIndex = uint32(max(index, 0))
	return refusal
}

// tightensSafety reports whether requested is a new safety rule, or differs from
// stored only by caps that are no higher. Either may be nil.
func tightensSafety(stored, requested *wire.Rule) bool {
	if !requested.IsSafety() {
		return false
	}
	if stored == nil {
		return true
	}
	rest := requested.CloneVT()
	storedCaps := listCapFields(stored)
	for index, field := range listCapFields(rest) {
		before, after := *storedCaps[index], *field
		if before != nil && (after == nil || *after > *before) {
			return false
		}
		*field = before
	}
	rest.Version, rest.Reason = stored.Version, stored.Reason
	return rest.EqualVT(stored)
}

func listCapFields(rule *wire.Rule) []**int32 {
	return []**int32{&rule.MaxAmps, &rule.MaxPercent, &rule.MaxWatts, &rule.TotalMaxAmps, &rule.TotalMaxWatts, &rule.ChargerMaxAmps}
}

// trustLaterToken exempts a token that is created now from the restrictions.
func (s *State) trustLaterToken(id string) {
	if s.recovery.Restricts(id) {
		s.recovery = s.recovery.CloneVT()
		s.recovery.LaterTokenIds = append(s.recovery.LaterTokenIds, id)
	}
}

func (s *State) confirmRecovery(write *wire.Write, caller *wire.Token) *wire.WriteResult {
	var refusal *wire.Refusal
	switch {
	case s.recovery == nil:
		refusal = refuse(wire.Refusal_CODE_CONFLICT, "", "", "no restore or override awaits a confirmation")
	case s.recovery.TokenId != "" && caller.Id != s.recovery.TokenId:
		refusal = refuse(wire.Refusal_CODE_FORBIDDEN, "token", caller.Id, "only token %s, which the restore printed, can confirm it", s.recovery.TokenId)
	}
	if refusal != nil || write.DryRun {
		return &wire.WriteResult{Refusal: refusal}
	}
	s.mergeLostEpochs(true)
	s.revision++
	if s.recovery.MayLackWrites {
		s.revokeUnusedNodeKeys(write)
	}
	s.recovery, s.lostEpochs = nil, lostEpochTable{}
	s.resumeDivision(func(depotID string) bool { return s.getHold(depotID) == nil })
	s.effects.DirectoryChanged = true
	for _, depot := range s.sortedDepots {
		s.startEpoch(depot, depot.owner)
	}
	s.recordAudit(write.TokenId, actionConfirmRecovery, "")
	return &wire.WriteResult{Version: s.revision}
}

// resumeDivision precedes the new epochs of the depots whose limits may rise from now on.
func (s *State) resumeDivision(isReleased func(depotID string) bool) {
	if len(s.totals.list) > 0 && !s.isReplaying(migrate.FirstDivision) {
		s.totals.scheduleDivision() // Budgets follow demand again.
	}
	if !s.isReplaying(migrate.RestoreIgnoresLostEdits) {
		s.withdrawUnusedBudgets(isReleased)
	}
}

// markHeldTotals precedes the migration of a restored state, which may forget reports, and the raising of its ceilings.
func (s *State) markHeldTotals() {
	for _, total := range s.totals.list {
		if s.isTotalHeld(total, isActiveBudget) {
			for _, budget := range total.budgets {
				budget.HeldInBackup = !budget.IsScheduled
			}
		}
	}
}

// unmarkHeldTotals precedes a division.
func (s *State) unmarkHeldTotals() {
	for _, total := range s.totals.list {
		if slices.ContainsFunc(total.budgets, (*wire.Budget).GetHeldInBackup) && s.isTotalHeld(total, isActiveBudget) {
			for _, budget := range total.budgets {
				budget.HeldInBackup = false
			}
		}
	}
}

func isActiveBudget(budget *wire.Budget) bool {
	return !budget.IsScheduled
}

// getEstimatedAmps returns what a charger counts for only until it answers or its lease ends.
func getEstimatedAmps(r *record, slot slotLoad) int32 {
	if !r.isEstimate {
		return 0
	}
	return getCeilingAmps(r, slot) - r.fallbackCeilingAmps
}

// withdrawUnusedBudgets lowers the active budgets of each exceeded total to what their depots are known to use. A budget from
// the backup may have gone to another depot since, so any increase must wait for that depot's cut (S16).
func (s *State) withdrawUnusedBudgets(isReleased func(depotID string) bool) {
	for _, total := range s.totals.list {
		if s.isTotalHeld(total, isActiveBudget) {
			continue
		}
		for _, budget := range total.budgets {
			depot := s.depots[budget.DepotId]
			if depot == nil {
				continue
			}
			usedAmps := max(depot.loads.baseLoadAmps, budget.MaxBaseLoadAmps) + depot.sumRecords(getUsedAmps)
			if !budget.IsScheduled && usedAmps < budget.Amps && isReleased(depot.id) {
				budget.Amps, budget.Version = usedAmps, s.revision
			}
		}
	}
}

// getUsedAmps returns the part of a budget from which no increase can follow, because the charger counts at it already.
func getUsedAmps(r *record, slot slotLoad) int32 {
	switch {
	case r.isEstimate:
		return r.fallbackCeilingAmps
	case r.isResponsive:
		return r.targetAmps
	}
	return getCeilingAmps(r, slot)
}
