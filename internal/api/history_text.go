package api

import (
	"fmt"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// maxNamedChargerCount keeps a sentence short. The interval's excess lists more.
const maxNamedChargerCount = 5

var gapCauses = map[wire.CapGap_Cause]struct{ name, detail string }{
	wire.CapGap_CAUSE_NO_OWNER:     {"no_owner", "No controller observed the depot."},
	wire.CapGap_CAUSE_NO_STORE:     {"no_store_majority", "The depot's controller had no contact with a majority of the store."},
	wire.CapGap_CAUSE_UNREPORTED:   {"unreported", "The depot's controller has not reported on this time yet."},
	wire.CapGap_CAUSE_DISPLACED:    {"displaced", "More rules were exceeded at once than a controller reports."},
	wire.CapGap_CAUSE_RESTORED:     {"restored", "The store was restored from a state before this time."},
	wire.CapGap_CAUSE_NOT_RECORDED: {"not_recorded", "The cluster kept no history before its upgrade."},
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
		converted.State, converted.Excess, converted.Detail = client.CapExceeded, convertCapExcess(interval.Excess), describeExcess(interval.Excess)
	case period.BriefExcessCount > 0:
		brief := client.BriefExcesses{Count: period.BriefExcessCount, TotalMs: float64(period.BriefExcessMicros) / 1000, HighestAmps: period.BriefExcessAmps}
		converted.State, converted.BriefExcesses = client.CapBrieflyExceeded, &brief
		converted.Detail = fmt.Sprintf("Enforced, apart from excesses of less than a second: %d, of up to %d A and %.0f ms in all.", brief.Count, brief.HighestAmps, brief.TotalMs)
	}
	return converted
}

func convertCapExcess(excess *wire.CapExcess) *client.CapExcess {
	return &client.CapExcess{
		Circuit: excess.CircuitId, CapAmps: excess.CapAmps, Amps: excess.ExcessAmps, OmittedChargerCount: int(excess.OmittedChargerCount),
		Chargers: convertAll(excess.Chargers, func(charger *wire.ExcessCharger) client.ExcessCharger {
			return client.ExcessCharger{Charger: charger.Id, ExposureAmps: charger.ExposureAmps, ExcessAmps: charger.ExcessAmps, Unreachable: charger.IsUnreachable}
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

func describeExcess(excess *wire.CapExcess) string {
	text := fmt.Sprintf("Up to %d A against %d A on circuit %s.", excess.CapAmps+excess.ExcessAmps, excess.CapAmps, excess.CircuitId)
	if excess.CircuitId == "" {
		text = fmt.Sprintf("Up to %d A in all above the chargers' cap of %d A.", excess.ExcessAmps, excess.CapAmps)
	}
	var names []string
	for _, charger := range excess.Chargers[:min(len(excess.Chargers), maxNamedChargerCount)] {
		state := ""
		if charger.IsUnreachable {
			state = ", unreachable"
		}
		names = append(names, fmt.Sprintf("%s (%d A%s)", charger.Id, charger.ExposureAmps, state))
	}
	if len(names) == 0 {
		return text
	}
	if count := len(excess.Chargers) - len(names) + int(excess.OmittedChargerCount); count > 0 {
		names = append(names, fmt.Sprintf("%d more", count))
	}
	return text + " Not cut: " + strings.Join(names, ", ") + "."
}
