package sheet

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

var quotedText = regexp.MustCompile(`"[^"]*"`)

// FindTitleLine returns the first line above the header that has text other than Excel's "sep=", or 0.
func (t *Table) FindTitleLine() int {
	line := 0
	for text := range strings.Lines(t.text) {
		if line++; line == t.HeaderLine {
			break
		}
		if text = strings.Trim(text, "\",;\t \n"); text != "" && text != "sep=" {
			return line
		}
	}
	return 0
}

// checkTitles refuses a data row above the header, as after sorting a sheet or joining two.
func (t *Table) checkTitles() error {
	line := 0
	for text := range strings.Lines(t.text) {
		if line++; line == t.HeaderLine {
			break
		}
		for _, delimiter := range delimiters {
			if t.isDataRow(text, delimiter) {
				return &invalid.Error{Line: line, Message: fmt.Sprintf(
					"this row is above the header in line %d, but looks like data; move the header above it, or delete it if it is a title", t.HeaderLine)}
			}
		}
	}
	return nil
}

// checkLineBreaks refuses a row whose quoted cell contains further rows, as between two ditto marks.
func (t *Table) checkLineBreaks(rowText string, line int) error {
	_, laterLines, _ := strings.Cut(strings.TrimLeft(rowText, "\n"), "\n")
	laterLine := line
	for text := range strings.Lines(laterLines) {
		if laterLine++; t.isDataRow(text, t.reader.Comma) {
			return &invalid.Error{Line: line, Message: fmt.Sprintf(
				`a quoted cell continues into line %d, which looks like a row of its own; remove a stray ", or the line break in the cell`, laterLine)}
		}
	}
	return nil
}

// checkDittoMarks refuses a cell that two bare quotes have made of the cells between them.
func (t *Table) checkDittoMarks(cells []string, line int) error {
	delimiter := string(t.reader.Comma)
	for _, cell := range cells {
		if !strings.Contains(cell, delimiter) {
			continue
		}
		cell = strings.Trim(strings.ReplaceAll(cell, "\n", delimiter), " ")
		if strings.HasPrefix(cell, delimiter) && strings.HasSuffix(cell, delimiter) {
			return &invalid.Error{Line: line, Message: `a quoted cell starts and ends with a separator, as between two ditto marks; replace each bare " with its text`}
		}
	}
	return nil
}

// isDataRow takes a line whose quotes need not be valid CSV.
func (t *Table) isDataRow(text string, delimiter rune) bool {
	separator := string(delimiter)
	if strings.Count(text, separator) < min(2, len(t.Header)-1) {
		return false
	}
	text = quotedText.ReplaceAllStringFunc(text, func(quoted string) string { return strings.ReplaceAll(quoted, separator, " ") })
	cells := strings.SplitN(text, separator, len(t.Header)+1)
	cells = cells[:min(len(cells), len(t.Header))]
	for index := range cells {
		cells[index] = strings.Trim(cells[index], "\" \t\n")
	}
	return t.format.IsDataRow(t.Header, cells)
}
