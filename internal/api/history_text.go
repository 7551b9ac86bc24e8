package api

import (
	"fmt"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// maxNamedCount keeps a sentence short. The interval's excess lists more.
const maxNamedCount = 5

var gapCauses = map[wire.CapGap_Cause]struct{ name, detail string }{
	wire.CapGap_CAUSE_NO_OWNER:           {"no_owner", "No controller observed the depot."},
	wire.CapGap_CAUSE_NO_STORE:           {"no_store_majority", "The depot's controller had no contact with a majority of the store."},
	wire.CapGap_CAUSE_UNREPORTED:         {"unreported", "The depot's controller has not reported on this time yet."},
	wire.CapGap_CAUSE_DISPLACED:          {"displaced", "More rules were exceeded at once than a controller reports."},
	wire.CapGap_CAUSE_RESTORED:           {"restored", "The store was restored from a state before this time."},
	wire.CapGap_CAUSE_UNCONFIRMED_LIMITS: {"unconfirmed_limits", "Only upper bounds of the chargers' limits were known, and those were above the cap."},
	wire.CapGap_CAUSE_NOT_RECORDED:       {"not_recorded", "The cluster kept no history before its upgrade."},
}

var displacedRecords = map[wire.CapRecordClass]string{
	wire.CapRecordClass_CAP_RECORD_CLASS_LASTING_PERIOD:  "rules",
	wire.CapRecordClass_CAP_RECORD_CLASS_DELETED_PERIOD:  "rules that were deleted within 15 minutes",
	wire.CapRecordClass_CAP_RECORD_CLASS_REPLACED_PERIOD: "rules that were replaced within 15 minutes",
	wire.CapRecordClass_CAP_RECORD_CLASS_LASTING_EXCESS:  "excesses",
	wire.CapRecordClass_CAP_RECORD_CLASS_BRIEF_EXCESS:    "excesses of less than a second",
	wire.CapRecordClass_CAP_RECORD_CLASS_RUN_EXCESS:      "excesses of merged versions",
	wire.CapRecordClass_CAP_RECORD_CLASS_GAP:             "gaps",
	wire.CapRecordClass_CAP_RECORD_CLASS_SPAN:            "removed depots, and depots with their former labels",
}

func convertCapInterval(interval caphistory.Interval) client.CapInterval {
	converted := client.CapInterval{
		Start: time.UnixMicro(interval.Start).UTC(), End: time.UnixMicro(interval.End).UTC(), Ongoing: interval.IsOngoing,
		State: client.CapEnforced, Depot: interval.DepotID, TimeZone: interval.TimeZone, Tier: client.Tier(interval.Gap.GetTier()),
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
	switch {
	case interval.Gap != nil:
		cause := gapCauses[interval.Gap.Cause]
		converted.State, converted.GapCause, converted.Detail = client.CapGap, cause.name, cause.detail
		if records, isDisplaced := displacedRecords[interval.Gap.DisplacedClass]; isDisplaced {
			converted.Detail = "The store no longer has this time's records of " + records + "."
		}
	case interval.Excess != nil:
		converted.State, converted.Excess = client.CapExceeded, convertCapExcess(interval.Excess)
		converted.Detail = describeExcess(converted.Excess)
	case period.BriefExcessCount > 0:
		brief := client.BriefExcesses{Count: period.BriefExcessCount, TotalMs: float64(period.BriefExcessMicros) / 1000, HighestAmps: period.BriefExcessAmps}
		converted.State, converted.BriefExcesses = client.CapBrieflyExceeded, &brief
		converted.Detail = fmt.Sprintf("Enforced, apart from excesses of less than a second: %d, of %.0f ms in all.", brief.Count, brief.TotalMs)
	}
	return converted
}

func convertCapExcess(excess *wire.CapExcess) *client.CapExcess {
	return &client.CapExcess{
		Circuit: excess.CircuitId, CapAmps: excess.CapAmps, Amps: excess.ExcessAmps, OmittedChargerCount: int(excess.OmittedChargerCount),
		BaseLoadAmps: excess.BaseLoadAmps, BaseLoadSource: excess.BaseLoadSource, Total: convertTotalExcess(excess.Total),
		Chargers: convertAll(excess.Chargers, func(charger *wire.ExcessCharger) client.ExcessCharger {
			return client.ExcessCharger{
				Charger: charger.Id, ExposureAmps: charger.ExposureAmps, ExcessAmps: charger.ExcessAmps,
				Unreachable: charger.IsUnreachable, Reason: client.BlockerReason(charger.Reason),
			}
		}),
	}
}

func describeCaps(period *wire.CapPeriod) string {
	rule, each := period.Rule, ""
	if rule.IsWide() {
		each = " in each depot"
	}
	switch {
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
		return client.ExcessDepot{Depot: depot.Id, HeldAmps: depot.HeldAmps, BudgetAmps: depot.BudgetAmps}
	})}
	if total.IsInWatts {
		converted.Unit = "W"
	}
	return converted
}

func describeExcess(excess *client.CapExcess) string {
	var text string
	switch total := excess.Total; {
	case total != nil:
		text = fmt.Sprintf("Up to %d %s against %d %s in all depots together.", total.Cap+total.Excess, total.Unit, total.Cap, total.Unit)
		text += formatNames(" Above budget: ", 0, convertAll(total.Depots, func(depot client.ExcessDepot) string {
			return fmt.Sprintf("%s (%d of %d A)", depot.Depot, depot.HeldAmps, depot.BudgetAmps)
		}))
	case excess.Circuit == "":
		text = fmt.Sprintf("Up to %d A in all above the chargers' cap of %d A.", excess.Amps, excess.CapAmps)
	default:
		text = fmt.Sprintf("Up to %d A against %d A on circuit %s.", excess.CapAmps+excess.Amps, excess.CapAmps, excess.Circuit)
	}
	return text + formatNames(" Not cut: ", excess.OmittedChargerCount, convertAll(excess.Chargers, func(charger client.ExcessCharger) string {
		if charger.Unreachable {
			return fmt.Sprintf("%s (%d A, unreachable)", charger.Charger, charger.ExposureAmps)
		}
		return fmt.Sprintf("%s (%d A)", charger.Charger, charger.ExposureAmps)
	}))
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
