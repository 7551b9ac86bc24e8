package topologycsv

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

const (
	// maxTitleRowCount bounds the search for the header.
	maxTitleRowCount = 100
	// maxRowBytes bounds the memory of the CSV reader, which takes 40 bytes for each empty cell.
	// Blank lines count to the row after them, and a sheet has up to 1,048,576.
	maxRowBytes = 2 << 20
)

var errLongRow = fmt.Errorf("a row has more than %d bytes; look for a quote that is not closed", maxRowBytes)

var (
	// delimiters are those that Excel writes, depending on locale and file type.
	delimiters       = []rune{',', ';', '\t'}
	lineEnds         = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	headerUnit       = regexp.MustCompile(`[(\[](a|v|s|%)[)\]]$`)
	headerSeparators = regexp.MustCompile(`[\pZ\s._-]+`)
)

// table reads the rows below a header.
type table struct {
	text   string
	input  io.LimitedReader
	reader *csv.Reader
	// header has the normalized column names, and headerCells those in the file.
	header, headerCells []string
	headerLine          int
}

// openTable finds the first row that names the depot and circuit columns. The rows
// above it must be titles.
func openTable(data []byte) (*table, error) {
	decoded, err := document.DecodeText(data)
	if err != nil {
		return nil, err
	}
	text := lineEnds.Replace(string(decoded))
	for _, delimiter := range delimiters {
		t := &table{text: text, input: io.LimitedReader{R: strings.NewReader(text)}}
		t.reader = csv.NewReader(&t.input)
		t.reader.Comma, t.reader.FieldsPerRecord = delimiter, -1
		// With a tab as the delimiter, trimming would drop empty cells.
		t.reader.TrimLeadingSpace = delimiter != '\t'
		if t.findHeader() {
			return t, t.checkTitles()
		}
	}
	return nil, &invalid.Error{Line: 1, Message: "found no header row with the columns depot and circuit; " +
		"save the sheet as CSV UTF-8, separated by commas, semicolons or tabs"}
}

func (t *table) findHeader() bool {
	for range maxTitleRowCount {
		cells, err := t.readCells()
		if errors.Is(err, io.EOF) || errors.Is(err, errLongRow) {
			return false
		}
		if err != nil { // A title may have quotes that are wrong for this delimiter.
			continue
		}
		t.header, t.headerCells = normalizeHeader(cells), cells
		if slices.Contains(t.header, depotColumn) && slices.Contains(t.header, circuitColumn) {
			t.headerLine, _ = t.reader.FieldPos(0)
			return true
		}
	}
	return false
}

// readCells is csv.Reader.Read within maxRowBytes.
func (t *table) readCells() ([]string, error) {
	t.input.N = maxRowBytes
	cells, err := t.reader.Read()
	if t.input.N > 0 {
		return cells, err
	}
	parseError, ok := errors.AsType[*csv.ParseError](err)
	if !ok {
		parseError = &csv.ParseError{}
	}
	if len(cells) > 0 {
		parseError.StartLine, _ = t.reader.FieldPos(0)
	}
	parseError.Err = errLongRow
	return nil, parseError
}

// normalizeHeader turns "Max. Amps (A)" into "max_amps".
func normalizeHeader(cells []string) []string {
	names := make([]string, len(cells))
	for index, cell := range cells {
		name := headerUnit.ReplaceAllString(strings.ToLower(strings.TrimSpace(cell)), "")
		names[index] = strings.Trim(headerSeparators.ReplaceAllString(name, "_"), "_")
	}
	return names
}

// readRow returns the next row's trimmed cells, or io.EOF. It skips empty rows, and
// a header that is repeated for each page or depot.
func (t *table) readRow() (cells []string, line int, err error) {
	for {
		startOffset := t.reader.InputOffset()
		cells, err = t.readCells()
		if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, 0, &invalid.Error{Line: parseError.StartLine, Message: "syntax error: " + parseError.Err.Error()}
		}
		if err != nil {
			return nil, 0, err
		}
		if slices.Equal(cells, t.headerCells) {
			continue
		}
		line, _ = t.reader.FieldPos(0)
		if err := t.checkLineBreaks(t.text[startOffset:t.reader.InputOffset()], line); err != nil {
			return nil, 0, err
		}
		if err := t.checkDittoMarks(cells, line); err != nil {
			return nil, 0, err
		}
		for index := range cells {
			cells[index] = strings.TrimSpace(cells[index])
		}
		if slices.ContainsFunc(cells, func(cell string) bool { return cell != "" }) {
			return cells, line, nil
		}
	}
}
