package api

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// maxNamedCount keeps a sentence short. The interval's excess lists more.
const maxNamedCount = 5

var gapCauses = map[wire.CapGap_Cause]struct{ name, detail string }{
	wire.CapGap_CAUSE_NO_OWNER:           {"no_owner", "No controller observed the depot."},
	wire.CapGap_CAUSE_NO_STORE:           {"no_store_majority", "A controller had no contact with a majority of the store, or that majority saved nothing."},
	wire.CapGap_CAUSE_UNREPORTED:         {"unreported", "The depot's controller did not report on this time, or did so too late."},
	wire.CapGap_CAUSE_DISPLACED:          {"displaced", "More rules were exceeded at once than a controller reports."},
	wire.CapGap_CAUSE_RESTORED:           {"restored", "The store was restored from a state before this time, or that restore still held the depot."},
	wire.CapGap_CAUSE_UNCONFIRMED_LIMITS: {"unconfirmed_limits", "The chargers' limits were not confirmed, and what was known of them did not show that the cap held."},
	wire.CapGap_CAUSE_NOT_RECORDED:       {"not_recorded", "The cluster kept no history before its upgrade."},
}

var displacedRecords = map[wire.CapRecordClass]string{
	wire.CapRecordClass_CAP_RECORD_CLASS_LASTING_PERIOD:  "rules",
	wire.CapRecordClass_CAP_RECORD_CLASS_DELETED_PERIOD:  "rules that were deleted within 15 minutes",
	wire.CapRecordClass_CAP_RECORD_CLASS_REPLACED_PERIOD: "rules that were replaced within 15 minutes",
	wire.CapRecordClass_CAP_RECORD_CLASS_LASTING_EXCESS:  "excesses",
	wire.CapRecordClass_CAP_RECORD_CLASS_BRIEF_EXCESS:    "excesses of less than a second",
	wire.CapRecordClass_CAP_RECORD_CLASS_FREQUENT_EXCESS: "frequent excesses of less than a second",
	wire.CapRecordClass_CAP_RECORD_CLASS_RUN_EXCESS:      "excesses of merged versions",
	wire.CapRecordClass_CAP_RECORD_CLASS_GAP:             "gaps",
	wire.CapRecordClass_CAP_RECORD_CLASS_SPAN:            "removed depots, and depots with their former labels",
}

func getCapState(interval *caphistory.Interval) client.CapState {
	switch {
	case interval.Gap != nil:
		return client.CapGap
	case interval.Excess != nil:
		return client.CapExceeded
	case interval.Period.BriefExcessCount > 0 || interval.LacksBriefExcesses:
		return client.CapBrieflyExceeded
	}
	return client.CapEnforced
}

func convertCapInterval(interval caphistory.Interval) client.CapInterval {
	converted := client.CapInterval{
		Start: time.UnixMicro(interval.Start).UTC(), End: time.UnixMicro(interval.End).UTC(), Ongoing: interval.IsOngoing, Clipped: interval.IsClipped,
		State: getCapState(&interval), Depot: interval.DepotID, TimeZone: interval.TimeZone, Tier: client.Tier(interval.Gap.GetTier()),
	}
	period := interval.Period
	if period != nil {
		converted.Rule, converted.Version, converted.Tier = period.Rule.Id, period.LastVersion, client.Tier(period.Rule.Tier)
		converted.Definition, converted.Cap = new(period.Rule.Decode()), describeCaps(period)
		if period.IsRun() {
			converted.Merged = &client.MergedVersions{
				FirstVersion: period.FirstVersion, Count: period.VersionCount, LowestAmps: period.LowestAmps, HighestAmps: period.HighestAmps,
			}
		}
	}
	switch converted.State {
	case client.CapEnforced:
	case client.CapGap:
		cause := gapCauses[interval.Gap.Cause]
		converted.GapCause, converted.Detail = cause.name, cause.detail
		if records, isDisplaced := displacedRecords[interval.Gap.DisplacedClass]; isDisplaced {
			converted.Detail = "The store no longer has this time's records of " + records + "."
		}
	case client.CapExceeded:
		converted.Excess = convertCapExcess(interval.Excess, period.Rule)
		converted.Detail = describeExcess(converted.Excess)
	case client.CapBrieflyExceeded:
		brief := client.BriefExcesses{
			Count: period.BriefExcessCount, TotalMs: float64(period.BriefExcessMicros) / 1000, HighestAmps: period.BriefExcessAmps, HighestWatts: period.BriefExcessWatts,
		}
		converted.BriefExcesses = &brief
		converted.Detail = fmt.Sprintf("Enforced, apart from excesses of less than a second: %d, of %.0f ms in all.", brief.Count, brief.TotalMs)
		if interval.LacksBriefExcesses {
			converted.Detail = "Enforced, apart from any excesses of less than a second, whose records the store no longer has."
		}
	}
	return converted
}

func convertCapExcess(excess *wire.CapExcess, rule *wire.Rule) *client.CapExcess {
	converted := &client.CapExcess{
		Circuit: excess.CircuitId, CapAmps: excess.CapAmps, Amps: excess.ExcessAmps, OmittedChargerCount: int(excess.OmittedChargerCount),
		BaseLoadAmps: excess.BaseLoadAmps, BaseLoadSource: excess.BaseLoadSource, UnconfirmedAmps: excess.UnconfirmedAmps, Total: convertTotalExcess(excess.Total),
		Chargers: convertAll(excess.Chargers, func(charger *wire.ExcessCharger) client.ExcessCharger {
			return client.ExcessCharger{
				Charger: charger.Id, ExposureAmps: charger.ExposureAmps, ExcessAmps: charger.ExcessAmps,
				Unreachable: charger.IsUnreachable, Reason: client.BlockerReason(charger.Reason),
			}
		}),
	}
	// The rule may have a lower cap in amperes too, on the sum or on each charger.
	isSumCap := excess.CircuitId != "" || rule.Scope.Charger != ""
	if wattsPerAmp := rules.GetWattsPerAmp(excess.Voltage); wattsPerAmp > 0 && isSumCap && rule.MaxWatts != nil && *rule.MaxWatts/wattsPerAmp == excess.CapAmps {
		converted.CapWatts = int64(*rule.MaxWatts)
		converted.Watts = int64(excess.CapAmps+excess.ExcessAmps)*int64(wattsPerAmp) - converted.CapWatts
	}
	return converted
}

func describeCaps(period *wire.CapPeriod) string {
	rule, each := period.Rule, ""
	if rule.IsWide() {
		each = " in each depot"
	}
	switch {
	case period.IsRun() && period.VersionCount == 0:
		return "no longer on record"
	case period.IsRun() && period.LowestAmps != nil:
		return fmt.Sprintf("%d to %d A%s (%d versions)", *period.LowestAmps, *period.HighestAmps, each, period.VersionCount)
	case period.IsRun():
		return fmt.Sprintf("varied (%d versions)", period.VersionCount)
	}
	var texts []string
	addCap := func(value *int32, unit string) {
		if value != nil {
			texts = append(texts, fmt.Sprint(*value, unit))
		}
	}
	addCap(rule.MaxAmps, " A"+each)
	addCap(rule.MaxWatts, " W"+each)
	addCap(rule.MaxPercent, "% of the rating"+each)
	addCap(rule.TotalMaxAmps, " A in total")
	addCap(rule.TotalMaxWatts, " W in total")
	addCap(rule.ChargerMaxAmps, " A for each charger")
	return strings.Join(texts, ", ")
}

func convertTotalExcess(total *wire.TotalExcess) *client.TotalExcess {
	if total == nil {
		return nil
	}
	converted := &client.TotalExcess{Unit: "A", Cap: total.Cap, Excess: total.Excess, Depots: convertAll(total.Depots, func(depot *wire.ExcessDepot) client.ExcessDepot {
		return client.ExcessDepot{Depot: depot.Id, HeldAmps: depot.HeldAmps, BudgetAmps: depot.BudgetAmps, BaseLoadAmps: depot.BaseLoadAmps}
	})}
	if total.IsInWatts {
		converted.Unit = "W"
	}
	return converted
}

func describeExcessDepot(depot client.ExcessDepot) string {
	amount := fmt.Sprintf("%d of %d A", depot.HeldAmps, depot.BudgetAmps)
	if depot.BaseLoadAmps > 0 {
		amount += fmt.Sprintf(", with a base load of up to %d A", depot.BaseLoadAmps)
	}
	return fmt.Sprintf("%s (%s)", depot.Depot, amount)
}

func describeExcess(excess *client.CapExcess) string {
	capValue, amount, unit := excess.GetSize()
	text := fmt.Sprintf("Up to %d %s against %d %s", capValue+amount, unit, capValue, unit)
	switch total := excess.Total; {
	case total != nil && total.Excess == 0:
		text = fmt.Sprintf("More than %d %s in all depots together, including some that this token may not see.", capValue, unit)
		text += cmp.Or(formatNames(" Above budget: ", 0, convertAll(total.Depots, describeExcessDepot)), " None of its depots is on record as above its budget.")
	case total != nil:
		text += " in all depots together."
		text += formatNames(" Above budget: ", 0, convertAll(total.Depots, describeExcessDepot))
	case excess.Circuit != "":
		text += " on circuit " + excess.Circuit + "."
	case excess.Watts != 0:
		text += " on the charger."
	default:
		text = fmt.Sprintf("Up to %d A in all above the chargers' cap of %d A.", excess.Amps, excess.CapAmps)
	}
	if excess.UnconfirmedAmps > 0 {
		text += fmt.Sprintf(" Of that, %d A is an upper bound that chargers have not confirmed.", excess.UnconfirmedAmps)
	}
	return text + describeBaseLoadPart(excess) + formatNames(" Not cut: ", excess.OmittedChargerCount, convertAll(excess.Chargers, describeExcessCharger))
}

func describeBaseLoadPart(excess *client.CapExcess) string {
	origin := "assumed"
	if excess.BaseLoadSource == "reading" {
		origin = "measured"
	}
	switch {
	case excess.BaseLoadAmps == 0:
		return ""
	case excess.BaseLoadAmps > excess.CapAmps:
		return fmt.Sprintf(" The %s base load of %d A alone is above the cap.", origin, excess.BaseLoadAmps)
	}
	return fmt.Sprintf(" That includes the %s base load of %d A.", origin, excess.BaseLoadAmps)
}

func describeExcessCharger(charger client.ExcessCharger) string {
	if charger.Reason == "" && !charger.Unreachable {
		return fmt.Sprintf("%s (%d A)", charger.Charger, charger.ExposureAmps)
	}
	return fmt.Sprintf("%s (%d A, %s)", charger.Charger, charger.ExposureAmps, cmp.Or(charger.Reason, client.BlockerUnreachable))
}

// formatNames returns a sentence with the first names, or "" if there are none.
func formatNames(prefix string, omittedCount int, names []string) string {
	if len(names) == 0 {
		return ""
	}
	shown := names[:min(len(names), maxNamedCount)]
	if omittedCount += len(names) - len(shown); omittedCount > 0 {
		shown = append(shown, fmt.Sprintf("%d more", omittedCount))
	}
	return prefix + strings.Join(shown, ", ") + "."
}

// describeSummary has a sentence for each finding, the most severe first.
func describeSummary(summary *client.CapSummary) []string {
	sentences := []string{"No cap is on record as active in this period."}
	if summary.RuleCount > 0 {
		sentences[0] = "Active: " + describeExtent(formatCount(summary.RuleCount, "rule"), summary.Active) + "."
	}
	for _, finding := range []struct {
		extent       client.CapExtent
		noun, format string
	}{
		{summary.LastingExcesses, "time", "Exceeded for a second or more: %s."},
		{summary.States[client.CapGap], "gap", "Not known: %s."},
		{summary.Unrecorded, "gap", "Records are missing, so rules or excesses may be missing too: %s."},
		{summary.BriefExcesses, "time", "Exceeded for less than a second, as most new caps are until the chargers confirm: %s."},
		{summary.States[client.CapBrieflyExceeded], "interval", "With further excesses of less than a second, which were only counted: %s."},
	} {
		if finding.extent.Count > 0 {
			sentences = append(sentences, fmt.Sprintf(finding.format, describeExtent(formatCount(finding.extent.Count, finding.noun), finding.extent)))
		}
	}
	if summary.RuleCount > 0 && summary.States[client.CapEnforced] == summary.Active && summary.Unrecorded.Count == 0 {
		sentences = append(sentences, "Enforced for all of that time.")
	}
	return sentences
}

func describeExtent(subject string, extent client.CapExtent) string {
	if extent.DepotCount > 0 {
		subject += " in " + formatCount(extent.DepotCount, "depot")
	}
	return subject + ", covering " + formatSeconds(extent.Seconds)
}

func formatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprint(count, " ", noun)
}

// formatSeconds never rounds a short time to 0.
func formatSeconds(seconds float64) string {
	duration, precision := time.Duration(seconds*float64(time.Second)), time.Millisecond
	if duration >= time.Minute {
		precision = time.Second
	}
	return max(duration.Round(precision), precision).String()
}
