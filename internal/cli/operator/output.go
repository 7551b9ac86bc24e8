package operator

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

// printer writes a command's result as text or as JSON.
type printer struct {
	command *cobra.Command
	isJSON  bool
}

// bindOfflineCommand adds --json to command, and makes it call run.
func (p *printer) bindOfflineCommand(command *cobra.Command, run runFunc) *cobra.Command {
	p.command = command
	command.Flags().BoolVar(&p.isJSON, "json", false, "print JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := run(command.Context(), arguments); err != nil {
			return &exitError{code: classifyError(err), cause: err}
		}
		return nil
	}
	return command
}

// printResult prints result with --json, and otherwise what render produces.
func (p *printer) printResult(result any, render func(*report)) error {
	if p.isJSON {
		return writeJSON(p.command.OutOrStdout(), result)
	}
	r := new(report)
	render(r)
	r.endTable()
	_, err := p.command.OutOrStdout().Write(r.text.Bytes())
	return err
}

// printMessage is printResult for a text of one line.
func (p *printer) printMessage(result any, format string, arguments ...any) error {
	return p.printResult(result, func(r *report) { r.addLine(format, arguments...) })
}

func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// report is a sequence of lines and tables, with all values escaped.
type report struct {
	text  bytes.Buffer
	table *tabwriter.Writer
}

func (r *report) addLine(format string, arguments ...any) {
	if r.endTable() {
		r.text.WriteByte('\n')
	}
	fmt.Fprintln(&r.text, EscapeText(fmt.Sprintf(format, arguments...)))
}

// startTable starts a table whose first row is cells.
func (r *report) startTable(cells ...any) {
	if r.endTable(); r.text.Len() > 0 {
		r.text.WriteByte('\n')
	}
	r.table = tabwriter.NewWriter(&r.text, 0, 0, 2, ' ', 0)
	r.addRow(cells...)
}

func (r *report) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = cmp.Or(EscapeText(fmt.Sprint(cell)), "-")
	}
	fmt.Fprintln(r.table, strings.Join(texts, "\t"))
}

// endTable reports whether a table was open.
func (r *report) endTable() bool {
	if r.table == nil {
		return false
	}
	r.table.Flush()
	r.table = nil
	return true
}

// EscapeText replaces each character that is not graphic with its Go escape
// sequence, so that text cannot control a terminal or break a table.
func EscapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if strconv.IsGraphic(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

func formatLabels(labels map[string]string) string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, key+"="+labels[key])
	}
	return strings.Join(pairs, ",")
}

func formatAmps(amps int32) string {
	return fmt.Sprintf("%d A", amps)
}

func formatBool(value bool) string {
	if value {
		return "yes"
	}
	return "no"
}
