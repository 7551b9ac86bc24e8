package planningcsv

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

var timeColumns = []string{dateColumn, departureColumn, arrivalColumn, startColumn, endColumn, intervalColumn}

// timeFormat is what the suffixes of a header say about the sheet's times.
type timeFormat struct {
	// zone is nil if no column names one.
	zone *timeZone
	// cellsWithoutZone has the header cells of the times that take zone from another column.
	cellsWithoutZone []string
	// dateOrder is "dmy", "mdy", "ymd" or empty.
	dateOrder string
	// periods has "am" or "pm" for a column that names one.
	periods map[string]string
}

// timeZone has no location for the local time of the depot, which abbreviations then may name.
type timeZone struct {
	location      *time.Location
	abbreviations []string
}

const datePartPattern = `(dd?|tt?|m{1,4}|yy(?:yy)?|jj(?:jj)?)`

// These match parts of a suffix, which is in lowercase except for zoneNamePattern.
var (
	zoneNamePattern = regexp.MustCompile(`\b[A-Z][a-z]+/[A-Z][a-z][A-Za-z_/-]+`)
	// offsetPattern has groups for the sign, the hours and the minutes.
	offsetPattern       = regexp.MustCompile(`(?:\b(?:utc|gmt) ?|\B)([-+−]) ?(0?\d|1[0-4])(?::?([0-5]\d))?\b`)
	dateFormatPattern   = regexp.MustCompile(`\b` + datePartPattern + `[-./ ]` + datePartPattern + `[-./ ]` + datePartPattern)
	clockFormatPattern  = regexp.MustCompile(`t?hh?[:.]?mm(:ss)?|\b(12|24)[- ]?(hours?|hrs?|h)\b|\bam ?/ ?pm\b`)
	abbreviationPattern = regexp.MustCompile(`^([a-z]{1,4}t|msk)$`)
)

var (
	neutralTimeWords  = strings.Fields("time date day and + & at clock format zone iso 8601 rfc 3339 uhr eta etd inclusive exclusive")
	localTimeWords    = strings.Fields("local lt depot site ortszeit")
	dateLetterMapper  = strings.NewReplacer("t", "d", "j", "y")
	abbreviationNames = map[string]string{"mez": "cet", "mesz": "cest"}
)

// addColumn reads the suffix of a column's header cell, and refuses any word that it does not know.
func (f *timeFormat) addColumn(column, cell string) error {
	_, suffix := splitColumnName(cell)
	if index := strings.IndexAny(cell, "(["); index >= 0 {
		// Normalizing would drop the sign of an offset.
		suffix = cell[index:]
	}
	zone, suffix := cutZone(suffix)
	suffix, err := f.cutDateFormat(suffix)
	if err != nil {
		return err
	}
	for _, word := range headerWord.FindAllString(clockFormatPattern.ReplaceAllString(suffix, " "), -1) {
		switch word = cmp.Or(abbreviationNames[word], word); {
		case slices.Contains(neutralWords, word) || slices.Contains(neutralTimeWords, word):
		case (word == "am" || word == "pm") && column != dateColumn && f.periods[column] == "":
			f.periods[column] = word
		case slices.Contains(localTimeWords, word):
			zone = cmp.Or(zone, &timeZone{})
		case (word == "utc" || word == "gmt" || word == "z") && zone == nil:
			zone = &timeZone{location: time.UTC}
		case abbreviationPattern.MatchString(word) && (zone == nil || zone.location == nil):
			zone = cmp.Or(zone, &timeZone{})
			zone.abbreviations = append(zone.abbreviations, strings.ToUpper(word))
		default:
			return fmt.Errorf("has the unknown suffix %q; remove it, or write a time zone such as UTC, UTC-5 or Europe/Berlin", word)
		}
	}
	return f.addZone(column, cell, zone)
}

// cutZone removes the name or the offset of a time zone, and returns the rest in lowercase. zone is nil if there is none.
func cutZone(suffix string) (zone *timeZone, rest string) {
	if name := zoneNamePattern.FindString(suffix); name != "" {
		// Other text, such as Date/Time, is left to be read word by word.
		if location, err := topology.LoadLocation(name); err == nil {
			return &timeZone{location: location}, strings.ToLower(strings.Replace(suffix, name, " ", 1))
		}
	}
	suffix = strings.ToLower(suffix)
	groups := offsetPattern.FindStringSubmatch(suffix)
	if groups == nil {
		return nil, suffix
	}
	// The groups have only digits, or are empty.
	hours, _ := strconv.Atoi(groups[2])
	minutes, _ := strconv.Atoi(groups[3])
	sign, offsetSeconds := "+", hours*3600+minutes*60
	if groups[1] != "+" {
		sign, offsetSeconds = "-", -offsetSeconds
	}
	location := time.FixedZone(fmt.Sprintf("UTC%s%02d:%02d", sign, hours, minutes), offsetSeconds)
	return &timeZone{location: location}, strings.Replace(suffix, groups[0], " ", 1)
}

// cutDateFormat removes a format such as dd/mm/yyyy from suffix, and records its order.
func (f *timeFormat) cutDateFormat(suffix string) (rest string, err error) {
	groups := dateFormatPattern.FindStringSubmatch(suffix)
	if groups == nil {
		return suffix, nil
	}
	order := dateLetterMapper.Replace(groups[1][:1] + groups[2][:1] + groups[3][:1])
	switch {
	case !slices.Contains([]string{"dmy", "mdy", "ymd"}, order):
		return "", fmt.Errorf("has the unknown date format %q", groups[0])
	case len(groups[1]) == len("yyyy"):
		// Such a date is not ambiguous, and a spreadsheet may have saved it in another format.
	case cmp.Or(f.dateOrder, order) != order:
		return "", errors.New("names another date format than an earlier column; use one format for the sheet")
	default:
		f.dateOrder = order
	}
	return strings.Replace(suffix, groups[0], " ", 1), nil
}

func (f *timeFormat) addZone(column, cell string, zone *timeZone) error {
	switch {
	case zone == nil && column == dateColumn:
	case zone == nil:
		f.cellsWithoutZone = append(f.cellsWithoutZone, cell)
	case f.zone == nil:
		f.zone = zone
	case (f.zone.location == nil) != (zone.location == nil) || f.zone.location.String() != zone.location.String():
		return errors.New("names another time zone than an earlier column; use one zone for the sheet, or write the UTC offset in each cell")
	default:
		f.zone.abbreviations = append(f.zone.abbreviations, zone.abbreviations...)
	}
	return nil
}

// findLocation returns the location of a time without an offset. An abbreviation is not unique, so it must be one of depotLocation.
func (f *timeFormat) findLocation(depotLocation *time.Location, now time.Time) (*time.Location, error) {
	if f.zone == nil {
		return depotLocation, nil
	}
	for _, abbreviation := range f.zone.abbreviations {
		if !slices.ContainsFunc([]time.Month{time.January, time.July}, func(month time.Month) bool {
			return hasAbbreviation(time.Date(now.Year(), month, 1, 0, 0, 0, 0, depotLocation), abbreviation)
		}) {
			return nil, fmt.Errorf("the header's %s is not a time zone of the depot, which is in %s; write a zone such as UTC, UTC-5 or Europe/Berlin", abbreviation, depotLocation)
		}
	}
	return cmp.Or(f.zone.location, depotLocation), nil
}

// hasAbbreviation also accepts ET for EST and EDT.
func hasAbbreviation(instant time.Time, abbreviation string) bool {
	name, _ := instant.Zone()
	return name == abbreviation || name[:1]+"ST" == name && name[:1]+"T" == abbreviation || name[:1]+"DT" == name && name[:1]+"T" == abbreviation
}

// describeSeason returns a notice if the header has only the abbreviation of the other season than instant's, and otherwise "".
func (f *timeFormat) describeSeason(typed rules.TypedTime, instant time.Time) string {
	if f.zone == nil || len(f.zone.abbreviations) == 0 || !typed.NeedsZone() ||
		slices.ContainsFunc(f.zone.abbreviations, func(abbreviation string) bool { return hasAbbreviation(instant, abbreviation) }) {
		return ""
	}
	return "read as local time, which is " + instant.Format("MST") + " and not the header's " + f.zone.abbreviations[0]
}

var (
	// shortDatePattern has groups for a weekday, and for the numbers of a date that does not start with a full year.
	shortDatePattern = regexp.MustCompile(`^(\pL+\.?,? )?(\d\d?)[-./] ?(\d\d?)[-./] ?(\d{4}|\d\d?)`)
	// datedRangePattern has groups for a date with a time, and for a second time. RFC 3339 would take that for an offset.
	datedRangePattern = regexp.MustCompile(`^(.*\d\pZ+\d\d?:\d\d)[-–](\d\d?:\d\d)$`)
	endsWithDigit     = regexp.MustCompile(`\d$`)
	// midnightSuffix is what a spreadsheet adds to a date in a cell with a date and time format.
	midnightSuffix = regexp.MustCompile(`(?i)[T ](0?0:00(:00)?|12:00(:00)?\pZ*AM)$`)
)

// applyPeriod adds the AM or PM of column's header to a cell that has none.
func (f *timeFormat) applyPeriod(column, cell string) string {
	if period := f.periods[column]; period != "" && endsWithDigit.MatchString(cell) {
		return cell + " " + period
	}
	return cell
}

// parseTime is rules.ParseTypedTime with the header's order of day, month and year.
func (f *timeFormat) parseTime(text string, now time.Time) (rules.TypedTime, error) {
	if groups := shortDatePattern.FindStringSubmatch(text); groups != nil && f.dateOrder != "" {
		getPart := func(letter string) string { return groups[2+strings.Index(f.dateOrder, letter)] }
		if year := getPart("y"); len(getPart("d")) <= len("dd") {
			if len(year) == len("yy") {
				year = "20" + year
			}
			text = groups[1] + year + "-" + getPart("m") + "-" + getPart("d") + text[len(groups[0]):]
		}
	}
	if datedRangePattern.MatchString(text) {
		return rules.TypedTime{}, errors.New("may be a range of times; write one time, or an offset as in 2027-03-01T06:00-07:00")
	}
	return rules.ParseTypedTime(text, now)
}

// describeUnusedDate returns a notice unless dateCell is empty or has the day of instant, whose cell had a date of its own.
func (f *timeFormat) describeUnusedDate(dateCell string, instant, now time.Time) string {
	if dateCell == "" {
		return ""
	}
	typed, err := f.parseTime(midnightSuffix.ReplaceAllString(dateCell, "")+" 12:00", now)
	if err == nil && typed.Resolve(now, instant.Location()).Format(time.DateOnly) == instant.Format(time.DateOnly) {
		return ""
	}
	return "is ignored, because the row's time has the date " + instant.Format(time.DateOnly)
}
