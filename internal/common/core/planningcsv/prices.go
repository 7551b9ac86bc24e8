package planningcsv

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strings"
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
)

var priceColumns = columnSet{startColumn: {"start_time", "from", "time"}, endColumn: {"end_time", "to", "until"}, priceColumn: nil, dateColumn: nil}

var priceFormat = &sheet.Format{
	NameColumn: func(cell string) string {
		if priceUnitPattern.MatchString(sheet.NormalizeName(cell)) {
			return priceColumn
		}
		return priceColumns.nameColumn(cell)
	},
	RequiredColumns: "the columns start and price_per_kwh",
	IsHeader: func(names []string) bool {
		return slices.Contains(names, startColumn) && slices.Contains(names, priceColumn)
	},
	IsDataRow: func(header, cells []string) bool {
		_, timeErr := rules.ParseTypedTime(findCell(header, cells, startColumn), time.Time{})
		_, _, priceErr := splitQuantity(findCell(header, cells, priceColumn))
		return timeErr == nil && priceErr == nil
	},
}

// priceUnitPattern matches a normalized column name or a unit. Its groups are the currency and the energy.
var priceUnitPattern = regexp.MustCompile(`(?:^|[_(\[])(?:([a-z]{3}|ct|cents?|p|[€£$])_?)?(?:/_?|per_)([km]wh)[)\]]?$`)

var (
	currencySigns = map[string]string{"€": "EUR", "£": "GBP"}
	// minorUnits are hundredths of a currency.
	minorUnits = []string{"ct", "cent", "cents", "p"}
)

// PriceSheet has dated prices in time order.
type PriceSheet struct {
	Prices []planning.DatedPrice
	// Currency is empty unless the header names it.
	Currency string
	Notices  []string
}

// ParsePrices reads local times in location. Without the column end, a price lasts until the next one, and the last as long as the one before.
func ParsePrices(data []byte, now time.Time, location *time.Location) (*PriceSheet, error) {
	r, err := openReader(data, priceFormat, "")
	if err != nil {
		return nil, err
	}
	headerCell := r.table.HeaderCells[slices.Index(r.table.Header, priceColumn)]
	groups := priceUnitPattern.FindStringSubmatch(sheet.NormalizeName(headerCell))
	if groups == nil {
		return nil, sheet.NewCellError(r.table.HeaderLine, "column", headerCell, "needs its unit, as in price_per_kwh or Price (EUR/MWh)")
	}
	parser := priceParser{sheet: &PriceSheet{}, now: now, location: location, factor: 1000 / whPerUnit[groups[2]]}
	if slices.Contains(minorUnits, groups[1]) {
		parser.factor /= 100
	} else if groups[1] != "$" {
		parser.sheet.Currency = cmp.Or(currencySigns[groups[1]], strings.ToUpper(groups[1]))
	}
	if err := r.visitRows(parser.addRow); err != nil {
		return nil, err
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
	// factor converts to the currency for each kWh.
	factor    float64
	date      string
	hasNotice bool
}

func (p *priceParser) addRow(r row) {
	previous := &planning.DatedPrice{}
	if count := len(p.sheet.Prices); count > 0 {
		previous = &p.sheet.Prices[count-1]
	}
	p.date = cmp.Or(midnightSuffix.ReplaceAllString(r.getCell(dateColumn), ""), p.date)
	for _, column := range [...]string{startColumn, priceColumn} {
		if r.getCell(column) == "" {
			r.addError(column, "is required")
		}
	}
	price := planning.DatedPrice{PricePerKWh: parseCell(r, priceColumn, p.parsePrice)}
	price.StartTime = parseCell(r, startColumn, func(cell, _ string) (time.Time, error) {
		if typed, err := rules.ParseTypedTime(cell, p.now); err == nil && !typed.HasDate() {
			if p.date == "" {
				return time.Time{}, errors.New("needs a date; for a daily price, use a window")
			}
			cell = p.date + " " + cell
		}
		return p.parseTime(r, cell, previous.StartTime)
	})
	price.EndTime = parseCell(r, endColumn, func(cell, _ string) (time.Time, error) { return p.parseTime(r, cell, price.StartTime) })
	if previous.EndTime.IsZero() {
		previous.EndTime = price.StartTime
	} else if !price.StartTime.IsZero() && price.StartTime.Before(previous.EndTime) {
		r.addError(startColumn, "is before the end of the previous row")
	}
	p.sheet.Prices = append(p.sheet.Prices, price)
}

// parseTime returns an instant later than after, which tells the two passes of a repeated hour apart.
func (p *priceParser) parseTime(r row, text string, after time.Time) (time.Time, error) {
	typed, err := rules.ParseTypedTime(text, p.now)
	if err != nil {
		return time.Time{}, err
	}
	if typed.Notice != "" && !p.hasNotice {
		p.hasNotice = true
		r.notices.Add(sheet.NewCellError(r.line, "time", text, typed.Notice))
	}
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
	return instant, nil
}

var currencySignRemover = strings.NewReplacer("€", "", "£", "", "$", "")

func (p *priceParser) parsePrice(cell, _ string) (float64, error) {
	number, unit, err := splitQuantity(currencySignRemover.Replace(cell))
	if err != nil || unit != "" && !strings.EqualFold(unit, p.sheet.Currency) {
		return 0, errors.New("must be a number, in the unit of the header")
	}
	return parseNumber(number, p.factor, -planning.MaxPrice, planning.MaxPrice)
}
