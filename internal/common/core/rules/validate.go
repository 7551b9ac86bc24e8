package rules

import (
	"strings"
	"time"
	"unicode/utf8"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

const (
	// MaxPriority is the highest priority, and its negation is the lowest.
	MaxPriority = 100
	// MaxWatts is the highest cap in watts.
	MaxWatts = 2_000_000_000
	// MaxTotalAmps is the highest total_max_amps.
	MaxTotalAmps = 100_000_000
	// MaxReasonBytes is the size limit of a rule's reason.
	MaxReasonBytes = 1024
)

// Validate checks the rule by itself; the store checks that its scope exists.
// The error is an *invalid.Error and depends on the rule alone, so a replicated
// state machine may call it.
func (r *Rule) Validate() error {
	return invalid.Join(r.Tier.Validate(), r.Scope.validate(), r.validateEffects(), r.validateSchedule(), r.validateReason())
}

// Validate checks that the tier is one of the three.
func (t Tier) Validate() error {
	if t != TierSafety && t != TierUtility && t != TierOperator {
		return invalid.Errorf("tier", string(t), "must be safety, utility or operator")
	}
	return nil
}

func (s *Scope) validate() error {
	selectorCount := 0
	for _, isSet := range [...]bool{s.Fleet, len(s.Labels) > 0, s.Depot != "", s.Charger != ""} {
		if isSet {
			selectorCount++
		}
	}
	switch {
	case s.Circuit != "" && s.Depot == "":
		return invalid.Errorf("scope.circuit", s.Circuit, "needs scope.depot")
	case selectorCount != 1:
		return invalid.Errorf("scope", "", "must set exactly one of fleet, labels, depot and charger, but sets %d", selectorCount)
	case s.Circuit != "":
		return invalid.Join(topology.ValidateID("scope.depot", s.Depot), topology.ValidateID("scope.circuit", s.Circuit))
	case s.Depot != "":
		return topology.ValidateID("scope.depot", s.Depot)
	case s.Charger != "":
		return topology.ValidateChargerID("scope.charger", s.Charger)
	}
	return topology.ValidateLabels("scope.labels", s.Labels)
}

func (r *Rule) validateEffects() error {
	effects := [...]struct {
		field            string
		value            *int32
		minimum, maximum int32
		operatorOnly     bool
	}{
		{"max_amps", r.MaxAmps, 0, topology.MaxCircuitAmps, false},
		{"max_percent", r.MaxPercent, 0, 100, false},
		{"max_watts", r.MaxWatts, 0, MaxWatts, false},
		{"total_max_amps", r.TotalMaxAmps, 0, MaxTotalAmps, false},
		{"total_max_watts", r.TotalMaxWatts, 0, MaxWatts, false},
		{"charger_max_amps", r.ChargerMaxAmps, 0, topology.MaxChargerAmps, false},
		{"priority", r.Priority, -MaxPriority, MaxPriority, true},
		{"floor_amps", r.FloorAmps, 0, topology.MaxChargerAmps, true},
	}
	var errs invalid.List
	effectCount := 0
	for _, effect := range effects {
		if effect.value == nil {
			continue
		}
		effectCount++
		// An invalid tier has its own error.
		if effect.operatorOnly && (r.Tier == TierSafety || r.Tier == TierUtility) {
			errs.Add(invalid.Errorf(effect.field, *effect.value, "is allowed in the operator tier only"))
		}
		if ownField, isTotal := strings.CutPrefix(effect.field, "total_"); isTotal && (r.Scope.Depot != "" || r.Scope.Charger != "") {
			errs.Add(invalid.Errorf(effect.field, *effect.value, "needs a fleet or label scope; for a depot, circuit or charger, use %s", ownField))
		}
		errs.Add(invalid.CheckRange(effect.field, *effect.value, effect.minimum, effect.maximum))
	}
	if effectCount == 0 {
		return invalid.Errorf("max_amps", "",
			"a rule needs at least one of max_amps, max_percent, max_watts, total_max_amps, total_max_watts, charger_max_amps, priority and floor_amps")
	}
	return errs.Err()
}

func (r *Rule) validateSchedule() error {
	var errs invalid.List
	if r.Daily != nil {
		errs.Add(r.Daily.Validate())
	}
	if err := invalid.Join(validateYear("start_time", r.StartTime), validateYear("end_time", r.EndTime)); err != nil {
		errs.Add(err)
	} else if r.StartTime != nil && r.EndTime != nil && r.EndTime.UnixMicro() <= r.StartTime.UnixMicro() {
		// The store keeps microseconds.
		errs.Add(invalid.Errorf("end_time", formatTime(r.EndTime), "must be after start_time (%s)", formatTime(r.StartTime)))
	}
	return errs.Err()
}

func validateYear(field string, instant *time.Time) error {
	if instant != nil && (instant.UTC().Year() < 1970 || instant.UTC().Year() > 9999) {
		return invalid.Errorf(field, formatTime(instant), "must be in the years 1970 to 9999, in UTC")
	}
	return nil
}

func formatTime(instant *time.Time) string {
	return instant.UTC().Format(time.RFC3339Nano)
}

// Validate names the fields as in a rule, such as "daily.start".
func (w *DailyWindow) Validate() error {
	start, end := parseMinuteOfDay(w.Start), parseMinuteOfDay(w.End)
	var errs invalid.List
	if start == invalidMinute || start == MinutesPerDay {
		errs.Add(newTimeOfDayError("daily.start", w.Start, "23:59"))
	}
	if end == invalidMinute {
		errs.Add(newTimeOfDayError("daily.end", w.End, "24:00"))
	} else if start == end && len(w.Weekdays) == 0 {
		errs.Add(invalid.Errorf("daily.end", w.End, "must differ from daily.start; omit daily for a rule that is always active"))
	}
	const ambiguity = "is ambiguous without am or pm, because the window would exceed 12 h; give both times with am or pm, or both as \"HH:MM\""
	// The other reading of a time without am or pm is 12 h away. People mean the shorter window, as in "4-9pm".
	isLong := start != invalidMinute && end != invalidMinute && (end-start+MinutesPerDay)%MinutesPerDay > MinutesPerDay/2
	if isLong && lacksPeriod(w.Start, w.End) {
		errs.Add(invalid.Errorf("daily.start", w.Start, ambiguity))
	} else if isLong && lacksPeriod(w.End, w.Start) {
		errs.Add(invalid.Errorf("daily.end", w.End, ambiguity))
	}
	if w.Weekdays != nil && len(w.Weekdays) == 0 {
		errs.Add(invalid.Errorf("daily.weekdays", "", "must not be empty; omit it for every day"))
	}
	for index, text := range w.Weekdays {
		if parseWeekdays(text) == 0 {
			errs.AddElement("daily.weekdays", index, invalid.Errorf("", text, "must be a day from mon to sun, or a range such as mon-fri"))
		}
	}
	return errs.Err()
}

func newTimeOfDayError(field, text, latest string) error {
	if isAmbiguousNumber(text) {
		return invalid.Errorf(field, text, "is ambiguous, because some YAML tools rewrite a time as a count of minutes; write it as \"HH:MM\"")
	}
	return invalid.Errorf(field, text, "must be a time of day from 00:00 to %s, in whole minutes and without a time zone", latest)
}

func (r *Rule) validateReason() error {
	if len(r.Reason) > MaxReasonBytes {
		return invalid.Errorf("reason", r.Reason, "has %d bytes; the limit is %d", len(r.Reason), MaxReasonBytes)
	}
	if !utf8.ValidString(r.Reason) {
		return invalid.Errorf("reason", r.Reason, "must be UTF-8")
	}
	return nil
}
