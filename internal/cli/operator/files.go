package operator

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"slices"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v4"
	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
)

func addFileFlag(command *cobra.Command, path *string) {
	command.Flags().StringVarP(path, "file", "f", "", "YAML or JSON `file`, or - for standard input")
	cobra.CheckErr(command.MarkFlagRequired("file"))
}

// parseFile passes the file at path, or standard input for "-", to parse.
func parseFile[T any](command *cobra.Command, path string, parse func([]byte) (*T, error)) (*T, error) {
	input := command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	// The extra byte lets parse detect and report an oversized file.
	content, err := io.ReadAll(io.LimitReader(input, document.MaxBytes+1))
	if err != nil {
		return nil, err
	}
	result, err := parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return result, nil
}

// printDocument prints a rule or topology file, as YAML unless --json is set. newDocument
// returns a file whose only field has the given items. YAML is encoded chunkLength items at
// a time, because the library needs 12 to 45 kB for each charger or rule of a document.
func printDocument[Item any](p *printer, items []Item, chunkLength int, newDocument func([]Item) any) error {
	if p.isJSON {
		return writeJSON(p.command.OutOrStdout(), newDocument(items))
	}
	chunks := slices.Collect(slices.Chunk(items, chunkLength))
	if len(chunks) == 0 {
		chunks = append(chunks, items)
	}
	parts := make([][]byte, len(chunks))
	var encoders errgroup.Group
	encoders.SetLimit(runtime.GOMAXPROCS(0))
	for index, chunk := range chunks {
		encoders.Go(func() (err error) {
			parts[index], err = encodeYAML(newDocument(chunk))
			if index > 0 {
				// The first line is the field's name.
				_, parts[index], _ = bytes.Cut(parts[index], []byte("\n"))
			}
			return err
		})
	}
	if err := encoders.Wait(); err != nil {
		return err
	}
	_, err := p.command.OutOrStdout().Write(slices.Concat(parts...))
	return err
}

// yamlSpecialPattern matches the characters that YAML refuses or reads as a line break unless they are escaped.
var yamlSpecialPattern = regexp.MustCompile(`[\x7f-\x{9f}\x{2028}\x{2029}\x{feff}\x{fffe}\x{ffff}]`)

func escapeRune(encoded []byte) []byte {
	return fmt.Appendf(nil, `\u%04x`, bytes.Runes(encoded)[0])
}

func encodeYAML(content any) ([]byte, error) {
	// The conversion through JSON applies the json tags and keeps the fields' order.
	encoded, err := json.Marshal(content)
	if err != nil {
		return nil, err
	}
	var root yaml.Node
	if err := yaml.Unmarshal(yamlSpecialPattern.ReplaceAllFunc(encoded, escapeRune), &root); err != nil {
		return nil, err
	}
	setYAMLStyle(&root)
	return yaml.Dump(&root, yaml.WithIndent(2), yaml.WithLineWidth(-1))
}

// setYAMLStyle removes unnecessary quotes, and selects block style only for
// nodes that contain a list of mappings, which it reports. Each rule, circuit and
// charger thus has one line.
func setYAMLStyle(node *yaml.Node) (isBlock bool) {
	for _, child := range node.Content {
		if setYAMLStyle(child) || (node.Kind == yaml.SequenceNode && child.Kind == yaml.MappingNode) {
			isBlock = true
		}
	}
	if isBlock || node.Kind == yaml.ScalarNode && !yamlSpecialPattern.MatchString(node.Value) {
		node.Style = 0
	}
	return isBlock
}
