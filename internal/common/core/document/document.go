// Package document decodes YAML and JSON into structs, more strictly than the
// general-purpose decoders do, because a misspelled or empty value must never
// turn into a current of 0 A or into a wider scope.
//
// Keys are the names in `json` tags and are case-sensitive. Unknown and
// duplicate keys are refused. A field without omitempty is required. A number
// or a boolean is never null, and a string tagged `minLength:"1"` is never null
// or empty. A string field takes any scalar as written, so the id 007 stays
// "007". An integer may be written 16.0, and may have a fraction if its field has a
// `round` tag. The error is an *invalid.Error that lists every fault with its path
// and line.
package document

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"go.yaml.in/yaml/v4"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

const (
	// MaxBytes is the size limit of a document.
	MaxBytes = 128 << 20
	// MaxNesting is the limit on nested JSON values and on chained YAML merges.
	MaxNesting = 16
	// maxAliasedValues is how many values YAML aliases may add to a document.
	maxAliasedValues = 1_000_000
	// maxPooledBytes keeps the trees of large documents out of jsonReaders.
	maxPooledBytes = 256 << 10
)

// Parse decodes a YAML or JSON file into the struct that target points to and
// then calls validate, also if some values could not be decoded. The file is UTF-8,
// or UTF-16 with a byte order mark. notices has a line for each rounded number.
func Parse(data []byte, target any, validate func() error) (notices []string, err error) {
	if len(data) > MaxBytes {
		return nil, invalid.Errorf("", "", "the document has %d bytes; the limit is %d", len(data), MaxBytes)
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, invalid.Errorf("", "", "the document is not UTF-8 or UTF-16: %v", err)
	}
	// JSON is not quite a subset of YAML: surrogate pair escapes differ.
	read := readYAML
	if jsontext.Value(text).IsValid(jsontext.AllowDuplicateNames(true)) {
		read = new(jsonReader).readDocument
	}
	root, err := read(text)
	if err != nil {
		return nil, err
	}
	return decodeTree(root, target, len(text), validate)
}

// ParseJSON is Parse for JSON, and only JSON.
func ParseJSON(data []byte, target any, validate func() error) (notices []string, err error) {
	reader := jsonReaders.Get().(*jsonReader)
	if len(data) <= maxPooledBytes {
		defer jsonReaders.Put(reader)
	}
	root, err := reader.readDocument(data)
	if err != nil {
		return nil, err
	}
	return decodeTree(root, target, len(data), validate)
}

// DecodeJSON is ParseJSON without validation and notices.
func DecodeJSON(data []byte, target any) error {
	_, err := ParseJSON(data, target, func() error { return nil })
	return err
}

func decodeTree(root *yaml.Node, target any, byteCount int, validate func() error) (notices []string, err error) {
	// Without aliases, a document has fewer values than bytes.
	d := decoder{remainingValues: byteCount + maxAliasedValues}
	switch err := d.decodeValue(root, reflect.ValueOf(target).Elem(), RoundNever); {
	case errors.Is(err, errTooManyErrors):
		return nil, d.errors.Err()
	case err != nil:
		return nil, err
	}
	decodeErr := d.errors.Err()
	if err := invalid.Join(decodeErr, locateErrors(root, validate(), decodeErr)); err != nil {
		return nil, err
	}
	if rounded := d.notices.Err(); rounded != nil {
		notices = strings.Split(rounded.Error(), "\n")
	}
	return notices, nil
}

// locateErrors gives the errors of validation their lines. It drops those about a
// value that could not be decoded, because validation saw a zero in its place.
func locateErrors(root *yaml.Node, validationErr, decodeErr error) error {
	if validationErr == nil {
		return nil
	}
	undecodedPaths := map[string]bool{}
	if first, ok := errors.AsType[*invalid.Error](decodeErr); ok {
		for _, each := range first.ListAll() {
			undecodedPaths[each.Field] = true
		}
	}
	return invalid.DeleteFunc(validationErr, func(each *invalid.Error) bool {
		each.Line = findLine(root, each.Field)
		for path := each.Field; path != ""; path = path[:max(0, strings.LastIndexAny(path, ".["))] {
			if undecodedPaths[path] {
				return true
			}
		}
		return false
	})
}

func readYAML(text []byte) (*yaml.Node, error) {
	stream := yaml.NewDecoder(bytes.NewReader(text))
	var root *yaml.Node
	for {
		var document yaml.Node
		err := stream.Decode(&document)
		switch {
		case errors.Is(err, io.EOF) && root != nil:
			return root, nil
		case errors.Is(err, io.EOF):
			return nil, &invalid.Error{Line: 1, Message: "the document is empty"}
		case err != nil:
			return nil, convertYAMLError(err, text)
		case isNull(document.Content[0]):
			continue
		case root != nil:
			return nil, &invalid.Error{Line: document.Line, Message: "a file holds one YAML document, and a second one starts here"}
		}
		root = document.Content[0]
	}
}

func convertYAMLError(err error, text []byte) error {
	loadError, ok := errors.AsType[*yaml.LoadError](err)
	if !ok {
		return &invalid.Error{Message: "syntax error: " + err.Error()}
	}
	syntaxError := &invalid.Error{Line: loadError.Mark.Line, Message: "syntax error: " + loadError.Message}
	if syntaxError.Line == 0 {
		// An encoding error has only a byte offset.
		syntaxError.Line = 1 + bytes.Count(text[:min(loadError.Mark.Index, len(text))], []byte{'\n'})
	}
	if start := loadError.ContextMark.Line; start != 0 && start != syntaxError.Line {
		syntaxError.Message += fmt.Sprintf(" (%s that starts on line %d)", loadError.ContextMsg, start)
	}
	// Quoting makes a tab or a no-break space visible.
	if line := getLine(text, syntaxError.Line); len(line) > 0 {
		syntaxError.Message += fmt.Sprintf("; the line starts with %.40q", line)
	}
	return syntaxError
}

// getLine returns the line with the 1-based number, without its terminator.
func getLine(text []byte, number int) []byte {
	for line := range bytes.Lines(text) {
		if number--; number == 0 {
			return bytes.TrimRight(line, "\r\n")
		}
	}
	return nil
}

// findLine returns the line of the value at path, or of its nearest ancestor
// that the document contains.
func findLine(node *yaml.Node, path string) int {
	for step := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '.' || r == '[' || r == ']' }) {
		child := findChild(resolveAlias(node), step)
		if child == nil {
			break
		}
		node = child
	}
	return node.Line
}

func findChild(node *yaml.Node, step string) *yaml.Node {
	if node.Kind == yaml.SequenceNode {
		if index, err := strconv.Atoi(step); err == nil && index >= 0 && index < len(node.Content) {
			return node.Content[index]
		}
		return nil
	}
	for index := 0; index < len(node.Content); index += 2 {
		if node.Content[index].Value == step {
			return node.Content[index+1]
		}
	}
	return nil
}
