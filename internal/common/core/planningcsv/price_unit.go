package planningcsv

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/currency"
)

// priceUnit is what the header says about a price.
type priceUnit struct {
	// code is that of ISO 4217, or empty.
	code string
	// sign is "€", "£" or "$", of which some stand for several currencies, or empty.
	sign string
	// isMinor is set for hundredths of the currency.
	isMinor bool
	// energy is "kwh" or "mwh".
	energy string
	// isUncertain is set if the header has further words that may belong to the unit.
	isUncertain bool
}

var (
	// priceHeaderPattern has groups for the text before the unit of energy, and for that unit.
	priceHeaderPattern = regexp.MustCompile(`(?i)^(.*)(?:/|per)[\pZ\s._-]*([km]wh)[\pZ\s._)\]-]*$`)
	priceNames         = strings.Fields("price prices cost costs rate rates tariff preis prix prijs pris")
	neutralPriceWords  = strings.Fields("in net gross netto brutto incl inc excl ex including excluding with without vat tax all total unit energy electricity spot day ahead")
	currencySigns      = map[string]string{"€": "€", "euro": "€", "euros": "€", "£": "£", "pound": "£", "pounds": "£", "$": "$", "dollar": "$", "dollars": "$", "kr": ""}
	currencyCodes      = map[string]string{"€": "EUR", "£": "GBP"}
	// minorUnits maps the hundredths of a currency to its sign, if they tell that.
	minorUnits = map[string]string{
		"c": "", "¢": "", "ct": "", "cts": "", "cent": "", "cents": "", "öre": "", "øre": "", "ore": "", "rappen": "",
		"eurocent": "€", "eurocents": "€", "p": "£", "pence": "£", "gbx": "£",
	}
)

// parsePriceUnit reads a header cell backwards from its unit of energy, and refuses an unknown word in the position of the currency.
func parsePriceUnit(cell string) (priceUnit, error) {
	groups := priceHeaderPattern.FindStringSubmatch(strings.TrimSpace(cell))
	if groups == nil {
		return priceUnit{}, errors.New("needs its unit, as in price_per_kwh or Price (EUR/MWh)")
	}
	// GBp is the markets' name for pence.
	text, unit := strings.ToLower(strings.ReplaceAll(groups[1], "GBp", "pence")), priceUnit{energy: strings.ToLower(groups[2])}
	words, bracketIndex := headerWord.FindAllString(text, -1), strings.LastIndexAny(text, "([")
	// words[firstInBracket:] share a bracket with the unit of energy.
	firstInBracket := len(words)
	if bracketIndex >= 0 && !strings.ContainsAny(text[bracketIndex:], ")]") {
		firstInBracket = len(headerWord.FindAllString(text[:bracketIndex], -1))
	}
	isInName, unitWordCount := false, 0
	for index, word := range slices.Backward(words) {
		switch isUnitComplete := unitWordCount > 0 && (isInName || index < firstInBracket && firstInBracket < len(words)); {
		case slices.Contains(neutralPriceWords, word):
		case slices.Contains(priceNames, word):
			isInName = true
		case !isUnitComplete && unit.addWord(word, !isInName):
			unitWordCount++
			unit.isUncertain = unit.isUncertain || unitWordCount > 1 || isInName
		case isInName || unitWordCount > 0 && index < firstInBracket:
			unit.isUncertain = true
			return unit, nil
		default:
			return unit, fmt.Errorf("has the unknown unit %q; write a currency or its cents, as in Price (EUR/MWh) or Price (ct/kWh)", word)
		}
	}
	return unit, nil
}

// addWord reports whether word is a currency or its hundredth, and agrees with the earlier words.
func (u *priceUnit) addWord(word string, allowsMinorUnit bool) bool {
	if sign, isMinor := minorUnits[word]; isMinor {
		if !allowsMinorUnit || u.isMinor {
			return false
		}
		u.isMinor, u.sign = true, cmp.Or(u.sign, sign)
		return true
	}
	if sign, isSign := currencySigns[word]; isSign && u.sign == "" {
		u.sign, u.code = sign, cmp.Or(u.code, currencyCodes[sign])
		return true
	}
	if _, err := currency.ParseISO(word); err != nil || u.code != "" {
		return false
	}
	u.code = strings.ToUpper(word)
	return true
}

func (u priceUnit) String() string {
	name := cmp.Or(u.code, u.sign, "the tariff's currency")
	if u.isMinor {
		name = "hundredths of " + name
	}
	return name + " per " + strings.ToUpper(u.energy[:1]) + "Wh"
}

// getFactor converts a price to the currency for each kWh.
func (u priceUnit) getFactor() float64 {
	factor := 1000 / whPerUnit[u.energy]
	if u.isMinor {
		factor /= 100
	}
	return factor
}

// cellSignPattern has groups for the text before a currency sign, the sign, and the text after it.
var cellSignPattern = regexp.MustCompile(`^([-−+]?|.*\d)\pZ*([€£$])\pZ*(.*)$`)

// splitPrice returns the number of a cell, and the currency sign that it has or implies.
func (u priceUnit) splitPrice(cell string) (number, sign string, err error) {
	if groups := cellSignPattern.FindStringSubmatch(cell); groups != nil && !u.isMinor && (groups[3] == "" || !endsWithDigit.MatchString(groups[1])) {
		cell, sign = groups[1]+groups[3], groups[2]
	}
	number, unit, err := splitQuantity(cell)
	if minorSign, isMinor := minorUnits[unit]; isMinor && u.isMinor {
		return number, minorSign, nil
	}
	if err != nil || unit != "" && (u.isMinor || !strings.EqualFold(unit, u.code)) {
		return "", "", errors.New("must be a number, in the unit of the header")
	}
	return number, sign, nil
}

// hasCurrencySign reports whether the currency with the ISO 4217 code is written with sign.
func hasCurrencySign(code, sign string) bool {
	unit, err := currency.ParseISO(code)
	return err == nil && strings.Contains(fmt.Sprint(currency.NarrowSymbol(unit)), sign)
}
