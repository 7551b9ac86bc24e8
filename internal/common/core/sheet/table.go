// Package sheet reads the rows of a spreadsheet that was saved as CSV, in any of Excel's encodings and
// delimiters. It skips titles, and refuses a file in which a row of data would be lost.
package sheet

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
	// MaxRowBytes bounds the memory of the CSV reader, which takes 40 bytes for each empty cell.
	// Blank lines count to the row after them, and a sheet has up to 1,048,576.
	MaxRowBytes = 2 << 20
)

var errLongRow = fmt.Errorf("a row has more than %d bytes; look for a quote that is not closed", MaxRowBytes)

var (
	// delimiters are those that Excel writes, depending on locale and file type.
	delimiters       = []rune{',', ';', '\t'}
	lineEnds         = strings.NewReplacer("\r\n", "\n", "\r", "\n")
	headerSeparators = regexp.MustCompile(`[\pZ\s._-]+`)
)

// Format describes one kind of sheet.
type Format struct {
	// NameColumn converts a cell of a possible header.
	NameColumn func(cell string) string
	IsHeader   func(names []string) bool
	// RequiredColumns ends the sentence "found no header row with ".
	RequiredColumns string
	// IsDataRow tells data from a title. cells are trimmed, and no more than header.
	IsDataRow func(header, cells []string) bool
}

// Table reads the rows below a header.
type Table struct {
	// Header has the results of Format.NameColumn, and HeaderCells the cells of the file.
	Header, HeaderCells []string
	HeaderLine          int

	format *Format
	text   string
	input  io.LimitedReader
	reader *csv.Reader
	// hasColumns is set if the first row that findHeader has read is text with several cells.
	hasColumns bool
}

// NormalizeName turns "Max. Amps " into "max_amps".
func NormalizeName(cell string) string {
	return strings.Trim(headerSeparators.ReplaceAllString(strings.ToLower(cell), "_"), "_")
}

func (f *Format) normalizeHeader(cells []string) []string {
	names := make([]string, len(cells))
	for index, cell := range cells {
		names[index] = f.NameColumn(cell)
	}
	return names
}

// Open finds the first row that is a header. The rows above it must be titles. The error is an *invalid.Error.
// The table is nil only if there is no header.
func Open(data []byte, format *Format) (*Table, error) {
	decoded, err := document.DecodeText(data)
	if err != nil {
		return nil, err
	}
	text := lineEnds.Replace(string(decoded))
	advice := "save the sheet as CSV UTF-8, separated by commas, semicolons or tabs"
	for _, delimiter := range delimiters {
		t := &Table{format: format, text: text, input: io.LimitedReader{R: strings.NewReader(text)}}
		t.reader = csv.NewReader(&t.input)
		t.reader.Comma, t.reader.FieldsPerRecord = delimiter, -1
		// With a tab as the delimiter, trimming would drop empty cells.
		t.reader.TrimLeadingSpace = delimiter != '\t'
		if t.findHeader() {
			return t, t.checkTitles()
		}
		if t.hasColumns {
			advice = "check the names of the columns"
		}
	}
	return nil, &invalid.Error{Line: 1, Message: "found no header row with " + format.RequiredColumns + "; " + advice}
}

// NewCellError returns an *invalid.Error for one cell.
func NewCellError(line int, column, cell, message string) error {
	err := invalid.Errorf(column, cell, "%s", message)
	err.Line = line
	return err
}

func (t *Table) findHeader() bool {
	for rowIndex := range maxTitleRowCount {
		cells, err := t.readCells()
		if errors.Is(err, io.EOF) || errors.Is(err, errLongRow) {
			return false
		}
		if err != nil { // A title may have quotes that are wrong for this delimiter.
			continue
		}
		if rowIndex == 0 {
			t.hasColumns = len(cells) > 1 && CheckText(strings.Join(cells, "")) == nil
		}
		t.Header, t.HeaderCells = t.format.normalizeHeader(cells), cells
		if t.format.IsHeader(t.Header) {
			t.HeaderLine, _ = t.reader.FieldPos(0)
			return true
		}
	}
	return false
}

// readCells is csv.Reader.Read within MaxRowBytes.
func (t *Table) readCells() ([]string, error) {
	t.input.N = MaxRowBytes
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

// ReadRow returns the next row's trimmed cells, or io.EOF. It skips empty rows, and
// a header that is repeated for each page or depot.
func (t *Table) ReadRow() (cells []string, line int, err error) {
	for {
		startOffset := t.reader.InputOffset()
		cells, err = t.readCells()
		if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, 0, &invalid.Error{Line: parseError.StartLine, Message: "syntax error: " + parseError.Err.Error()}
		}
		if err != nil {
			return nil, 0, err
		}
		if slices.Equal(cells, t.HeaderCells) {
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
