package wire

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
)

// An early update is the part of an update that must not wait for bulk data (S21). It is an
// excerpt: the update itself still follows in its order. See journal/early-updates.md.

// putRulesField is the number of DepotUpdate.put_rules.
const putRulesField = 7

// BuildEarlyUpdate returns the update's header with its readings, its committed write, its lowest safety caps, the first start of its scheduled caps, and its new labels.
func (u *DepotUpdate) BuildEarlyUpdate() *DepotUpdate {
	early := &DepotUpdate{
		DepotId: u.DepotId, Epoch: u.Epoch, Revision: u.Revision, Readings: u.Readings, CommittedWriteNumber: u.CommittedWriteNumber,
		PutRules: selectLowestCaps(slices.Concat(decodeSafetyPuts(u.EncodedRules), u.PutRules)), FirstCapStartUnixMicros: u.FirstCapStartUnixMicros, EditedDepot: u.EditedDepot,
	}
	if depot := u.Assignment.GetDepot(); depot != nil {
		early.EditedDepot = &Depot{Labels: depot.Labels, TimeZone: depot.TimeZone}
	}
	for _, rule := range u.ScheduledRules {
		if start := rule.GetStartUnixMicros(); rule.isCap() && rule.hasSingleStart() {
			early.FirstCapStartUnixMicros = min(cmp.Or(early.FirstCapStartUnixMicros, start), start)
		}
	}
	return early
}

// MustPrecedeConfirmation reports whether the result of BuildEarlyUpdate has anything that its owner needs before an early confirmation.
func (u *DepotUpdate) MustPrecedeConfirmation() bool {
	return u.MayCauseCut() || u.CommittedWriteNumber != 0 || u.FirstCapStartUnixMicros != 0
}

func (r *Rule) hasSingleStart() bool {
	return r.Daily == nil && r.GetStartUnixMicros() > 0
}

// MayCauseCut reports whether the result of BuildEarlyUpdate has a cap, a reading, or labels that a later cap may select.
func (u *DepotUpdate) MayCauseCut() bool {
	return len(u.PutRules)+len(u.Readings) > 0 || u.EditedDepot != nil
}

// BuildEarlyUpdate returns the update with only its safety caps, or nil if it has none.
func (u *WideRuleUpdate) BuildEarlyUpdate() *WideRuleUpdate {
	var caps []*Rule
	for _, rule := range u.PutRules {
		if rule.isSafetyCap() {
			caps = append(caps, rule.copyCaps())
		}
	}
	if caps == nil {
		return nil
	}
	return &WideRuleUpdate{Revision: u.Revision, PutRules: caps, UtcOffsetSeconds: u.UtcOffsetSeconds, Clock: u.Clock, LeadMicros: u.LeadMicros, LagMicros: u.LagMicros}
}

func (r *Rule) getCapFields() [4]*int32 {
	return [...]*int32{r.MaxAmps, r.MaxPercent, r.MaxWatts, r.ChargerMaxAmps}
}

func (r *Rule) isCap() bool {
	return r.getCapFields() != [4]*int32{}
}

func (r *Rule) isSafetyCap() bool {
	return r.IsSafety() && r.isCap()
}

func (r *Rule) copyCaps() *Rule {
	return &Rule{
		Id: r.Id, Tier: r.Tier, Scope: r.Scope, MaxAmps: r.MaxAmps, MaxPercent: r.MaxPercent, MaxWatts: r.MaxWatts, ChargerMaxAmps: r.ChargerMaxAmps,
		StartUnixMicros: r.StartUnixMicros, EndUnixMicros: r.EndUnixMicros, Daily: r.Daily,
	}
}

// selectLowestCaps keeps the safety rules that set the lowest value of any field in their scope and daily window, now or
// once the lower ones have ended. So its result grows with the depot's size, and not with the number of its rules.
func selectLowestCaps(list []*Rule) (selected []*Rule) {
	type capKey struct {
		circuitID, chargerID, window string
		fieldIndex                   int
	}
	if list = slices.DeleteFunc(list, func(rule *Rule) bool { return !rule.isSafetyCap() }); len(list) == 0 {
		return nil
	}
	lastingFirst := slices.Clone(list)
	slices.SortStableFunc(lastingFirst, func(a, b *Rule) int { return cmp.Compare(b.getEndMicros(), a.getEndMicros()) })
	lowest, selectionCounts := map[capKey]*Rule{}, map[*Rule]int{}
	for _, rule := range lastingFirst {
		for index, value := range rule.getCapFields() {
			key := capKey{rule.Scope.GetCircuit(), rule.Scope.GetCharger(), rule.Daily.formatWindow(), index}
			previous := lowest[key]
			if value == nil || previous != nil && *previous.getCapFields()[index] <= *value {
				continue
			}
			if previous != nil && previous.getEndMicros() == rule.getEndMicros() {
				selectionCounts[previous]--
			}
			lowest[key] = rule
			selectionCounts[rule]++
		}
	}
	for _, rule := range list {
		if selectionCounts[rule] > 0 {
			selected = append(selected, rule.copyCaps())
		}
	}
	return selected
}

func (r *Rule) getEndMicros() int64 {
	if r.EndUnixMicros == nil {
		return rules.Never
	}
	return *r.EndUnixMicros
}

func (w *DailyWindow) formatWindow() string {
	return w.GetStart() + w.GetEnd() + strings.Join(w.GetWeekdays(), "")
}

// decodeSafetyPuts takes DepotUpdate.EncodedRules, and decodes only the put rules that contain the name of the safety tier.
func decodeSafetyPuts(encoded []byte) (decoded []*Rule) {
	tier := []byte(rules.TierSafety)
	if !bytes.Contains(encoded, tier) {
		return nil
	}
	for len(encoded) > 0 {
		number, _, tagBytes := protowire.ConsumeTag(encoded)
		content, contentBytes := protowire.ConsumeBytes(encoded[max(tagBytes, 0):])
		if tagBytes < 0 || contentBytes < 0 {
			break // DecodeRules reports it.
		}
		if encoded = encoded[tagBytes+contentBytes:]; number != putRulesField || !bytes.Contains(content, tier) {
			continue
		}
		if rule := new(Rule); rule.UnmarshalVT(content) == nil {
			decoded = append(decoded, rule)
		}
	}
	return decoded
}

// MayBeOvertaken reports whether the update is routine, so that later readings, committed writes and confirmations may precede it (S21).
// To its owner it then looks like a write that is slow to commit. That excludes an edit, a start or end by the store's clock, a total, and
// a daily cap. No lease may be renewed past a cap's start without a step, and the early update has only the starts of other caps.
func (u *DepotUpdate) MayBeOvertaken() bool {
	if u.DeferredNumber != 0 {
		return u.IsRoutine
	}
	return !u.Revoked && u.Assignment == nil && !u.ReplaceRules && u.Clock == nil && len(u.EncodedRules) == 0 &&
		!concernsTotal(u.PutRules, u.DeletedRuleIds) && !concernsTotal(u.ScheduledRules, nil) &&
		!slices.ContainsFunc(u.ScheduledRules, func(rule *Rule) bool { return rule.isCap() && !rule.hasSingleStart() })
}

// MayBeOvertaken is as for a DepotUpdate, but false for each scheduled cap. A rule that starts or pauses is put again with its earlier version.
func (u *WideRuleUpdate) MayBeOvertaken() bool {
	isPutAgain := func(rule *Rule) bool { return rule.Version != u.Revision }
	isScheduledCap := func(rule *Rule) bool { return rule.isCap() && (rule.StartUnixMicros != nil || rule.Daily != nil) }
	return !u.ReplaceRules && !slices.ContainsFunc(u.PutRules, isPutAgain) && !slices.ContainsFunc(u.PutRules, isScheduledCap) &&
		!concernsTotal(u.PutRules, u.DeletedRuleIds)
}

// MayBeOvertaken reports whether all parts of the update may be.
func (u *SessionUpdate) MayBeOvertaken() bool {
	return !u.Complete &&
		!slices.ContainsFunc(u.Depots, func(depot *DepotUpdate) bool { return !depot.MayBeOvertaken() }) &&
		!slices.ContainsFunc(u.WideUpdates, func(wide *WideRuleUpdate) bool { return !wide.MayBeOvertaken() })
}

func concernsTotal(put []*Rule, deletedIDs []string) bool {
	return slices.ContainsFunc(put, func(rule *Rule) bool { return rule.IsTotal() || rule.IsBudget() }) ||
		slices.ContainsFunc(deletedIDs, func(id string) bool { _, isBudget := ParseBudgetID(id); return isBudget })
}
