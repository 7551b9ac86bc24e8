package topologycsv

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/sheet"
)

// The columns that identify what a row describes.
const (
	depotColumn   = "depot"
	circuitColumn = "circuit"
	chargerColumn = "charger"
)

// ocppPrefix starts the columns of the fields in a charger's "ocpp".
const ocppPrefix = "ocpp_"

// column is one field of the topology.
type column struct {
	// owner is the identifying column of the element that has the field. It is
	// empty for a column that is ignored.
	owner   string
	convert func(cell string) (document.Node, error)
}

var columns = map[string]column{
	depotColumn:       {depotColumn, convertID},
	"time_zone":       {depotColumn, convertText},
	"labels":          {depotColumn, convertLabels},
	"reserve_standby": {depotColumn, convertBoolean},
	"site_node":       {depotColumn, convertBoolean},
	"voltage":         {depotColumn, newNumberConverter("V")},
	"resume_id_tag":   {depotColumn, convertID},
	"offline_percent": {depotColumn, newNumberConverter("%")},

	circuitColumn:          {circuitColumn, convertID},
	"parent":               {circuitColumn, convertID},
	"rating_amps":          {circuitColumn, newNumberConverter("A")},
	"max_base_load_amps":   {circuitColumn, newNumberConverter("A")},
	"max_overload_percent": {circuitColumn, newNumberConverter("%")},
	"max_overload_seconds": {circuitColumn, newNumberConverter("s")},
	"max_export_amps":      {circuitColumn, newNumberConverter("A")},
	"meter_period_seconds": {circuitColumn, newNumberConverter("s")},
	"offline_amps":         {circuitColumn, newNumberConverter("A")},

	chargerColumn:                   {chargerColumn, convertID},
	"max_amps":                      {chargerColumn, newNumberConverter("A")},
	"min_amps":                      {chargerColumn, newNumberConverter("A")},
	"fallback_amps":                 {chargerColumn, newNumberConverter("A")},
	"hardware_max_amps":             {chargerColumn, newNumberConverter("A")},
	"phases":                        {chargerColumn, convertPhases},
	"planned":                       {chargerColumn, convertBoolean},
	"protocol":                      {chargerColumn, convertText},
	"settle_seconds":                {chargerColumn, newNumberConverter("s")},
	"min_pause_seconds":             {chargerColumn, newNumberConverter("s")},
	"min_increase_interval_seconds": {chargerColumn, newNumberConverter("s")},

	ocppPrefix + "trust":                 {chargerColumn, convertText},
	ocppPrefix + "lease_seconds":         {chargerColumn, newNumberConverter("s")},
	ocppPrefix + "reply_timeout_seconds": {chargerColumn, newNumberConverter("s")},
	ocppPrefix + "unit":                  {chargerColumn, convertText},
	ocppPrefix + "output":                {chargerColumn, convertText},
	ocppPrefix + "efficiency_percent":    {chargerColumn, newNumberConverter("%")},
	ocppPrefix + "connectors":            {chargerColumn, newNumberConverter("")},
	ocppPrefix + "limit_mode":            {chargerColumn, convertText},
	ocppPrefix + "firmware_version":      {chargerColumn, convertText},
	ocppPrefix + "resume_id_tag":         {chargerColumn, convertID},

	ocppPrefix + "keeps_transaction_at_zero": {chargerColumn, convertBoolean},

	"notes": {}, "note": {}, "comment": {}, "comments": {}, "remark": {}, "remarks": {}, "description": {},
}

var (
	phaseList        = regexp.MustCompile(`^L?[1-3]([\pZ,;/+&-]*L?[1-3]){0,2}$`)
	phaseRange       = regexp.MustCompile(`^L?(1\D*-\D*3|3\D*-\D*1)$`)
	phaseCountChoice = regexp.MustCompile(`^(1\pZ*/\pZ*3|3\pZ*/\pZ*1)$`)
	// furtherLabel matches the value in "region=east zone=1", "region= zone=1" and "region=east|zone=1".
	furtherLabel = regexp.MustCompile(`[\pZ\s|]\S+[\pZ\s]*=`)
)

func convertText(cell string) (document.Node, error) {
	return document.Node{Value: cell}, sheet.CheckText(cell)
}

func convertID(cell string) (document.Node, error) {
	return document.Node{Value: cell}, sheet.CheckID(cell)
}

// A spreadsheet saves a boolean in the language of its user.
var (
	trueWords  = strings.Fields("true yes wahr vrai vero waar verdadero verdadeiro sant sand sann tosi prawda pravda")
	falseWords = strings.Fields("false no falsch faux falso onwaar falskt falsk usann epätosi fałsz nepravda")
)

func convertBoolean(cell string) (document.Node, error) {
	switch word := strings.ToLower(cell); {
	case word == "1" || slices.Contains(trueWords, word):
		return document.Node{Value: "true"}, nil
	case word == "0" || slices.Contains(falseWords, word):
		return document.Node{Value: "false"}, nil
	}
	return document.Node{}, errors.New("must be true or false")
}

// newNumberConverter accepts a decimal comma, and unit after the number.
func newNumberConverter(unit string) func(string) (document.Node, error) {
	return func(cell string) (document.Node, error) {
		number, err := sheet.NormalizeNumber(strings.TrimSpace(strings.TrimSuffix(cell, unit)))
		if err != nil {
			return document.Node{}, err
		}
		return convertText(number)
	}
}

// convertPhases refuses a bare digit. In a wiring list, 3 usually means three-phase,
// and to read it as L3 would leave the load on L1 and L2 uncounted.
func convertPhases(cell string) (document.Node, error) {
	text := strings.ToUpper(cell)
	switch {
	case len(text) == 1 && phaseList.MatchString(text):
		return document.Node{}, errors.New("is ambiguous, because it may be a phase or a number of phases; write L1, L2, L3 or a list such as L1 L2 L3")
	case phaseRange.MatchString(text):
		return document.Node{}, errors.New("is ambiguous, because it may be two phases or a range; write L1 L3 or L1 L2 L3")
	case phaseCountChoice.MatchString(text):
		return document.Node{}, errors.New("is ambiguous, because it may be two phases or mean one or three phases; write L1 L3 or L1 L2 L3")
	case !phaseList.MatchString(text):
		return document.Node{}, errors.New("must list phases, such as L2 or L1 L2 L3")
	}
	list := document.Node{Kind: document.KindList}
	for _, character := range text {
		if unicode.IsDigit(character) {
			list.Children = append(list.Children, document.Node{Value: string(character)})
		}
	}
	return list, nil
}

// convertLabels reads "region=east; zone=1". Commas and line breaks separate too.
func convertLabels(cell string) (document.Node, error) {
	if _, err := convertText(cell); err != nil {
		return document.Node{}, err
	}
	labels := document.Node{Kind: document.KindMapping}
	pairs := strings.FieldsFunc(cell, func(character rune) bool { return strings.ContainsRune(";,\n", character) })
	for _, pair := range slices.DeleteFunc(pairs, func(pair string) bool { return strings.TrimSpace(pair) == "" }) {
		key, value, isPair := strings.Cut(pair, "=")
		if !isPair {
			return document.Node{}, errors.New("must be KEY=VALUE pairs, separated by semicolons")
		}
		if furtherLabel.MatchString(value) {
			return document.Node{}, errors.New("is ambiguous, because a value has a space or bar and then an equals sign; separate labels by semicolons")
		}
		labels.Children = append(labels.Children, document.Node{Key: strings.TrimSpace(key), Value: strings.TrimSpace(value)})
	}
	return labels, nil
}
