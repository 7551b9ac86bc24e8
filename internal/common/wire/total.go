package wire

import (
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// budgetSuffix has a character that no rule id may have.
const budgetSuffix = "/budget"

// IsTotal reports whether the rule exists and caps a sum over depots.
func (r *Rule) IsTotal() bool {
	return r != nil && (r.TotalMaxAmps != nil || r.TotalMaxWatts != nil)
}

// IsBudget reports whether the rule is a depot's budget of a total.
func (r *Rule) IsBudget() bool {
	return strings.HasSuffix(r.Id, budgetSuffix)
}

// GetBudgetID returns the id under which owners get their budgets of a rule's total.
func GetBudgetID(totalID string) string {
	return totalID + budgetSuffix
}

// ParseBudgetID is the inverse of GetBudgetID. It returns any other id unchanged.
func ParseBudgetID(id string) (ruleID string, isBudget bool) {
	return strings.CutSuffix(id, budgetSuffix)
}

// BuildRule returns the ordinary cap as which the depot's owner gets a budget of total.
func (b *Budget) BuildRule(total *Rule) *Rule {
	// A cut that only serves another depot must not take the safety lane, or pause
	// a vehicle to be in force sooner (P8).
	tier := string(rules.TierOperator)
	if b.IsEnforcing {
		tier = total.Tier
	}
	return &Rule{
		Id: GetBudgetID(total.Id), Version: b.Version, Tier: tier, Scope: &Scope{Depot: b.DepotId}, MaxAmps: new(b.Amps),
		StartUnixMicros: total.StartUnixMicros, EndUnixMicros: total.EndUnixMicros, Daily: total.Daily,
		FitsMinimums: b.FitsMinimums, AvailableAmps: b.AvailableAmps, UndeferredAmps: b.UndeferredAmps, KeptAmps: b.KeptAmps,
	}
}

// SubtractDuplicates returns the part of the budget's Amps or HeldAmps that counts against the total.
func (b *Budget) SubtractDuplicates(amps int32) int32 {
	return max(amps-b.DuplicateAmps, 0)
}

// IsReported is false until the owner has said what the depot holds under the budget.
// Of a start that is too far ahead for the chargers to be told, it can say nothing.
func (b *Budget) IsReported() bool {
	return b.ReportedVersion != 0 && b.HeldFromUnixMicros != rules.Never
}

// HasCurrentReport is IsReported, except for an unproven report, and from a budget's start until its owner has reported on that. A jump
// of the clock may have started it before the chargers' steps, which only the owner can tell.
func (b *Budget) HasCurrentReport() bool {
	return b.IsReported() && !b.IsUnproven && (b.IsScheduled || b.HeldFromUnixMicros == 0)
}

// AddVehicle accounts for a vehicle that charges from startAmps on, in all but the sums.
func (d *DepotDemand) AddVehicle(startAmps int32, sessionEnergyWh int64) {
	energyStep := sessionEnergyWh / charger.EnergyStepWh
	if d.HighestStartAmps == 0 {
		d.LowestStartAmps, d.LowestEnergyStep = startAmps, energyStep
	}
	d.LowestStartAmps, d.HighestStartAmps = min(d.LowestStartAmps, startAmps), max(d.HighestStartAmps, startAmps)
	d.LowestEnergyStep = min(d.LowestEnergyStep, energyStep)
}

// admissionMaskBits is the width of the mask in each of an AdmissionOrder's vehicles.
const admissionMaskBits = 3

// AddVehicle appends a vehicle that is admitted after the others. phaseMask selects entries of FixedAmps.
func (o *AdmissionOrder) AddVehicle(startAmps int32, phaseMask uint32) {
	o.Vehicles = append(o.Vehicles, uint32(startAmps)<<admissionMaskBits|phaseMask)
}

// SumAdmittedAmps returns the lowest budget that admits the same vehicles as budgetAmps. The allocator skips a vehicle that does not fit.
func (o *AdmissionOrder) SumAdmittedAmps(budgetAmps int32) int32 {
	var sums [admissionMaskBits]int64
	for phase, amps := range o.FixedAmps[:min(len(o.FixedAmps), len(sums))] {
		sums[phase] = int64(amps)
	}
	usedAmps := min(slices.Max(sums[:]), int64(budgetAmps))
	for _, vehicle := range o.Vehicles {
		raised, highestAmps := sums, usedAmps
		for phase := range raised {
			if vehicle>>phase&1 != 0 {
				raised[phase] += int64(vehicle >> admissionMaskBits)
				highestAmps = max(highestAmps, raised[phase])
			}
		}
		if highestAmps <= int64(budgetAmps) {
			sums, usedAmps = raised, highestAmps
		}
	}
	return int32(usedAmps)
}
