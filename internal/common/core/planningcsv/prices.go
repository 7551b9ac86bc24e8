package planningcsv

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/sheet"
)

const (
	startColumn = "start"
	endColumn   = "end"
	priceColumn = "price"
	// intervalColumn has a start and an end in each cell. It is ignored in a sheet that has startColumn.
	intervalColumn = "interval"
)

var priceColumns = columnSet{
	startColumn: {"start_time", "from", "time"}, endColumn: {"end_time", "to", "until"}, priceColumn: nil, dateColumn: nil,
	intervalColumn: {"period", "delivery_period", "mtu"},
}

// newPriceFormat describes a sheet whose prices have their start in timeColumn, and which ignores ignoredColumn.
func newPriceFormat(timeColumn, ignoredColumn string) *sheet.Format {
	return &sheet.Format{
		NameColumn: func(cell string) string {
			if priceUnitPattern.MatchString(sheet.NormalizeName(cell)) {
				return priceColumn
			}
			if column := priceColumns.nameColumn(cell); column != ignoredColumn {
				return column
			}
			return ""
		},
		RequiredColumns: "the columns start and price_per_kwh",
		IsHeader: func(names []string) bool {
			return slices.Contains(names, timeColumn) && slices.Contains(names, priceColumn)
		},
		IsDataRow: func(header, cells []string) bool {
			start, _ := splitInterval(findCell(header, cells, timeColumn))
			_, timeErr := rules.ParseTypedTime(start, time.Time{})
			_, _, priceErr := splitQuantity(findCell(header, cells, priceColumn))
			return timeErr == nil && priceErr == nil
		},
	}
}

// priceUnitPattern matches a normalized column name that ends with the unit of a price.
var priceUnitPattern = regexp.MustCompile(`(?:^|[_(\[])(?:(?:[a-z]{3}|ct|cents?|p|pence|[€£$])_?)?(?:/_?|per_)[km]wh[)\]]?$`)

// PriceSheet has dated prices in time order.
type PriceSheet struct {
	Prices []planning.DatedPrice
	// Currency is empty unless the header names it.
	Currency string
	Notices  []string
	// signLines has the first line with each currency sign.
	signLines map[string]int
}

// CheckCurrency refuses a sheet with a currency sign that does not belong to the ISO 4217 code.
func (s *PriceSheet) CheckCurrency(code string) error {
	var errs invalid.List
	for _, sign := range slices.Sorted(maps.Keys(s.signLines)) {
		if !hasCurrencySign(code, sign) {
			errs.Add(&invalid.Error{Line: s.signLines[sign], Message: fmt.Sprintf("has a price in %s, but the currency is %s", sign, code)})
		}
	}
	return errs.Err()
}

// ParsePrices reads local times in depotLocation. Without the column end, a price lasts until the next one, and the last as long as the one before.
func ParsePrices(data []byte, now time.Time, depotLocation *time.Location) (*PriceSheet, error) {
	parser, r, err := newPriceParser(data, now, depotLocation)
	if err != nil {
		return nil, err
	}
	if err := r.visitRows([]string{startColumn, intervalColumn}, parser.addRow); err != nil {
		return nil, err
	}
	if len(parser.sheet.Prices) == 0 {
		return nil, &invalid.Error{Line: r.table.HeaderLine, Message: "there is no price below the header"}
	}
	prices := parser.sheet.Prices
	if last := &prices[len(prices)-1]; last.EndTime.IsZero() && len(prices) == 1 {
		return nil, &invalid.Error{Line: r.table.HeaderLine, Message: "a single price needs the column end"}
	} else if last.EndTime.IsZero() {
		last.EndTime = last.StartTime.Add(prices[len(prices)-2].EndTime.Sub(prices[len(prices)-2].StartTime))
	}
	parser.sheet.Notices = listNotices(&r.notices)
	return parser.sheet, nil
}

type priceParser struct {
	sheet    *PriceSheet
	now      time.Time
	location *time.Location
	unit     priceUnit
	// date is that of the previous row. A merged cell has its value in its first row only.
	date string
	// startColumn is the column that has the start of each price.
	startColumn string
}

func newPriceParser(data []byte, now time.Time, depotLocation *time.Location) (*priceParser, *reader, error) {
	p := &priceParser{sheet: &PriceSheet{signLines: map[string]int{}}, now: now, startColumn: startColumn}
	// A title may start with "Period", so any header with a start comes first.
	table, err := sheet.Open(data, newPriceFormat(startColumn, intervalColumn))
	if table == nil {
		p.startColumn = intervalColumn
		table, err = sheet.Open(data, newPriceFormat(intervalColumn, endColumn))
	}
	if err != nil {
		return nil, nil, err
	}
	r, err := newReader(table)
	if err != nil {
		return nil, nil, err
	}
	if p.location, err = r.timeFormat.findLocation(depotLocation, now); err != nil {
		return nil, nil, &invalid.Error{Line: table.HeaderLine, Message: err.Error()}
	}
	headerCell := table.HeaderCells[slices.Index(table.Header, priceColumn)]
	if p.unit, err = parsePriceUnit(headerCell); err != nil {
		return nil, nil, r.newHeaderError(headerCell, err.Error())
	}
	if p.sheet.Currency = p.unit.code; p.unit.sign != "" {
		p.sheet.signLines[p.unit.sign] = table.HeaderLine
	}
	if p.unit.isUncertain {
		r.notices.Add(r.newHeaderError(headerCell, "is read in "+p.unit.String()))
	}
	return p, r, nil
}

// intervalPattern has groups for a start and an end. Only between two times of day may the dash lack spaces.
var intervalPattern = regexp.MustCompile(`^(?:(.+)\pZ[-–]\pZ(.+)|(\d\d?:\d\d)[-–](\d\d?:\d\d))$`)

// splitInterval returns cell as the start if it is no interval.
func splitInterval(cell string) (start, end string) {
	if groups := intervalPattern.FindStringSubmatch(cell); groups != nil {
		return groups[1] + groups[3], groups[2] + groups[4]
	}
	return cell, ""
}

func (p *priceParser) addRow(r row) {
	previous := &planning.DatedPrice{}
	if count := len(p.sheet.Prices); count > 0 {
		previous = &p.sheet.Prices[count-1]
	}
	p.date = cmp.Or(midnightSuffix.ReplaceAllString(r.getCell(dateColumn), ""), p.date)
	startText, endText, endTextColumn := r.getCell(p.startColumn), r.getCell(endColumn), endColumn
	if !slices.Contains(r.table.Header, endColumn) {
		if p.startColumn == intervalColumn {
			startText = datedRangePattern.ReplaceAllString(startText, "$1 - $2")
		}
		startText, endText = splitInterval(startText)
		endTextColumn = p.startColumn
	}
	if startText == "" {
		r.addError(p.startColumn, "is required")
		return
	}
	var price planning.DatedPrice
	isSkippedTime, err := p.parseStart(r, startText, previous.StartTime, &price)
	switch hasPrice := r.getCell(priceColumn) != ""; {
	case err != nil:
		r.addError(p.startColumn, err.Error())
		return
	case !hasPrice && isSkippedTime:
		r.notices.Add(&invalid.Error{Line: r.line, Message: "skipped, because it has no price and the clocks go forward over its start"})
		return
	case !hasPrice:
		r.addError(priceColumn, "is required")
	}
	price.PricePerKWh = parseCell(r, priceColumn, func(cell, _ string) (float64, error) { return p.parsePrice(r, cell) })
	if endText != "" {
		if price.EndTime, err = p.parseTime(r, r.timeFormat.applyPeriod(endTextColumn, endText), price.StartTime); err != nil {
			r.addError(endTextColumn, err.Error())
		}
	}
	if endText == "" && endOfDayPattern.MatchString(startText) && p.omitsFirstInterval(price.StartTime) {
		r.addError(p.startColumn, "ends a day whose first time is not 00:00, so the times may be the ends of their prices; list each start, from 00:00, or add the column end")
	}
	if previous.EndTime.IsZero() || p.isClockChangeAt(price.StartTime, previous.EndTime) {
		previous.EndTime = price.StartTime
	} else if price.StartTime.Before(previous.EndTime) {
		r.addError(p.startColumn, "is before the end of the previous row")
	}
	p.sheet.Prices = append(p.sheet.Prices, price)
}

// endOfDayPattern matches a cell that ends with the hour 24.
var endOfDayPattern = regexp.MustCompile(`(?:^|[\pZT])24(?:[:.]00){0,2}$`)

// omitsFirstInterval reports whether the sheet begins one interval after a midnight. nextStart follows its latest price.
func (p *priceParser) omitsFirstInterval(nextStart time.Time) bool {
	prices := p.sheet.Prices
	if len(prices) == 0 {
		return false
	}
	hour, minute, _ := prices[0].StartTime.Add(prices[len(prices)-1].StartTime.Sub(nextStart)).In(p.location).Clock()
	return hour == 0 && minute == 0
}

// isClockChangeAt reports whether the clocks go back at start from the reading that they have at end.
// So the first of two rows from 02:00 to 03:00 ends at the start of the second.
func (p *priceParser) isClockChangeAt(start, end time.Time) bool {
	_, earlierOffsetSeconds := start.Add(-time.Second).In(p.location).Zone()
	_, offsetSeconds := start.In(p.location).Zone()
	return earlierOffsetSeconds > offsetSeconds && end.Sub(start) == time.Duration(earlierOffsetSeconds-offsetSeconds)*time.Second
}

// parseStart sets the start of price. isSkippedTime is set if text does not exist, because the clocks go forward.
func (p *priceParser) parseStart(r row, text string, after time.Time, price *planning.DatedPrice) (isSkippedTime bool, err error) {
	text, unusedDate := r.timeFormat.applyPeriod(p.startColumn, text), r.getCell(dateColumn)
	typed, err := r.timeFormat.parseTime(text, p.now)
	if err == nil && !typed.HasDate() {
		if p.date == "" {
			return false, errors.New("needs a date; for a daily price, use a window")
		}
		text, unusedDate = p.date+" "+text, ""
	}
	if price.StartTime, err = p.parseTime(r, text, after); err != nil {
		return false, err
	}
	localStart := price.StartTime.In(p.location)
	r.addNoticeOnce(dateColumn, unusedDate, r.timeFormat.describeUnusedDate(unusedDate, localStart, p.now))
	return typed.IsSkipped(localStart), nil
}

// parseTime returns an instant later than after, which tells the two passes of a repeated hour apart.
func (p *priceParser) parseTime(r row, text string, after time.Time) (time.Time, error) {
	typed, err := r.timeFormat.parseTime(text, p.now)
	if err != nil {
		return time.Time{}, err
	}
	r.addNoticeOnce("time", text, typed.Notice)
	instant := typed.Resolve(p.now, p.location)
	if !typed.HasDate() {
		instant = typed.Resolve(after, p.location)
		// The first pass of a repeated time is not after after, but the second may be.
		if repeated := rules.FindRepeatedInstant(typed.ResolveBefore(instant, p.now, p.location)); repeated.After(after) {
			instant = repeated
		}
	}
	if !instant.After(after) && typed.NeedsZone() {
		instant = rules.FindRepeatedInstant(instant)
	}
	if !instant.After(after) {
		return time.Time{}, errors.New("must be after " + after.In(p.location).Format("2006-01-02 15:04 MST") + "; sort the rows by time")
	}
	r.addNoticeOnce("time", text, r.timeFormat.describeSeason(typed, instant.In(p.location)))
	return instant, nil
}

func (p *priceParser) parsePrice(r row, cell string) (float64, error) {
	number, sign, err := p.unit.splitPrice(cell)
	if err != nil {
		return 0, err
	}
	if sign != "" {
		p.sheet.signLines[sign] = cmp.Or(p.sheet.signLines[sign], r.line)
	}
	return parseNumber(number, p.unit.getFactor(), -planning.MaxPrice, planning.MaxPrice)
}
