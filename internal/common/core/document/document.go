// Package document decodes YAML and JSON into structs, more strictly than the
// general-purpose decoders do, because a misspelled or empty value must never
// turn into a current of 0 A or into a wider scope.
//
// Keys are the names in `json` tags and are case-sensitive. Unknown and
// duplicate keys are refused. A field without omitempty is required. No value
// is null, except that of a string tagged `nullable:"true"`, which is then empty. A string tagged
// `minLength:"1"` is never empty. A string field takes any scalar as written, so the id 007 stays
// "007"; only one tagged `letterCase:"lower"` or "upper" is converted. A number or a boolean may have
// quotes. An integer may be written 16.0, and may have a fraction if its field has a
// `round` tag, or be a power for a PowerReceiver. The error is an *invalid.Error that lists every fault with its path
// and line.
package document

import (
	"errors"
	"math"
	"reflect"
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
	// MaxRequestChildCount is twice the operations of the largest batch. A list of millions would take a gigabyte before it is refused.
	MaxRequestChildCount = 200_000
	// maxAliasedValues is how many values YAML aliases may add to a document.
	maxAliasedValues = 1_000_000
	// bytesPerCountedValue makes a long text count as several values, since each alias of it is scanned.
	bytesPerCountedValue = 2 << 10
	// maxPooledBytes keeps the trees of large documents out of jsonReaders.
	maxPooledBytes = 256 << 10
)

// KeyObserver is a target that is told each key that the document gives to a struct field, at any depth.
// The decoded value does not show a key that has its zero value.
type KeyObserver interface {
	ObserveKey(key string)
}

// Parse decodes a YAML or JSON file into the struct that target points to and
// then calls validate, also if some values could not be decoded. The file is UTF-8,
// or UTF-16 with a byte order mark. notices has a line for each rounded number.
func Parse(data []byte, target any, validate func() error) (notices []string, err error) {
	text, err := DecodeText(data)
	if err != nil {
		return nil, err
	}
	// JSON is not quite a subset of YAML: surrogate pair escapes differ.
	if isJSON(text) {
		return parseJSON(text, target, math.MaxInt, validate)
	}
	if err := checkJSONComment(text); err != nil {
		return nil, err
	}
	notices, err = parseYAML(text, target, validate)
	return notices, explainWhitespace(text, err)
}

func parseYAML(text []byte, target any, validate func() error) (notices []string, err error) {
	source, err := readYAML(text)
	if err != nil {
		return nil, err
	}
	converter := yamlConverter{anchoredChildren: map[*yaml.Node][]Node{}}
	root := converter.convertNode(source)
	return decodeTree(&root, target, converter.nodeCount+maxAliasedValues, validate)
}

// DecodeText checks the size of a file, and returns it as UTF-8 without a byte order mark.
func DecodeText(data []byte) ([]byte, error) {
	if len(data) > MaxBytes {
		return nil, invalid.Errorf("", "", "the document has %d bytes; the limit is %d", len(data), MaxBytes)
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return nil, invalid.Errorf("", "", "the document is not UTF-8 or UTF-16: %v", err)
	}
	return text, nil
}

func isJSON(text []byte) bool {
	return jsontext.Value(text).IsValid(jsontext.AllowDuplicateNames(true))
}

// ParseJSON is Parse for a request's JSON, and only JSON. It stops at a collection with more than MaxRequestChildCount values.
func ParseJSON(data []byte, target any, validate func() error) (notices []string, err error) {
	return parseJSON(data, target, MaxRequestChildCount, validate)
}

func parseJSON(data []byte, target any, maxChildCount int, validate func() error) (notices []string, err error) {
	reader := jsonReaders.Get().(*jsonReader)
	if len(data) <= maxPooledBytes {
		defer jsonReaders.Put(reader)
	}
	root, err := reader.readDocument(data, maxChildCount)
	if err != nil {
		return nil, err
	}
	return ParseTree(root, target, validate)
}

// ParseTree is Parse for a tree without aliases, which the reader of any format may have built.
func ParseTree(root *Node, target any, validate func() error) (notices []string, err error) {
	return decodeTree(root, target, math.MaxInt, validate)
}

// DecodeJSON is ParseJSON without validation and notices.
func DecodeJSON(data []byte, target any) error {
	_, err := ParseJSON(data, target, func() error { return nil })
	return err
}

func decodeTree(root *Node, target any, maxValueCount int, validate func() error) (notices []string, err error) {
	d := decoder{remainingValues: maxValueCount}
	d.observer, _ = target.(KeyObserver)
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
func locateErrors(root *Node, validationErr, decodeErr error) error {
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
