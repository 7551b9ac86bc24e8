package document

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

const (
	stringTag = "!!str"
	nullTag   = "!!null"
	mergeTag  = "!!merge"
)

// decoder copies a tree of nodes into a Go value. The Go type drives the
// recursion, so an alias cycle cannot make it endless. After an error in a value it
// continues with the next one.
type decoder struct {
	// remainingValues bounds the expansion of aliases.
	remainingValues int
	// path leads to the current value.
	path    []pathStep
	errors  invalid.List
	notices invalid.List
}

// pathStep is the key of a mapping, or else the index of a list.
type pathStep struct {
	key   string
	index int
}

const noIndex = -1

// errTooManyErrors ends the decoding of a document that is wrong throughout.
var errTooManyErrors = errors.New("too many errors")

// record adds err, whose field is relative to the current value, to list.
func (d *decoder) record(list *invalid.List, err error) {
	if err == nil {
		return
	}
	for _, step := range slices.Backward(d.path) {
		if step.index == noIndex {
			err = invalid.PrefixField(step.key, err)
		} else {
			err = invalid.PrefixElement("", step.index, err)
		}
	}
	list.Add(err)
}

// decodeChild returns an error only if decoding cannot continue.
func (d *decoder) decodeChild(step pathStep, node *yaml.Node, target reflect.Value, rounding Rounding) error {
	d.path = append(d.path, step)
	err := d.decodeValue(node, target, rounding)
	isExhausted := d.remainingValues < 0
	if !isExhausted && !errors.Is(err, errTooManyErrors) {
		d.record(&d.errors, err)
	}
	d.path = d.path[:len(d.path)-1]
	if isExhausted {
		return err
	}
	return d.checkErrorCount()
}

func (d *decoder) checkErrorCount() error {
	if d.errors.IsTruncated() {
		return errTooManyErrors
	}
	return nil
}

func (d *decoder) decodeValue(node *yaml.Node, target reflect.Value, rounding Rounding) error {
	node = resolveAlias(node)
	if err := d.countValue(node); err != nil {
		return err
	}
	if target.Kind() == reflect.Pointer {
		target.Set(reflect.New(target.Type().Elem()))
		target = target.Elem()
	}
	switch {
	case target.Type() == timeType:
		return decodeTime(node, target)
	case target.Kind() == reflect.Struct:
		return d.decodeStruct(node, target)
	case target.Kind() == reflect.Slice:
		return d.decodeList(node, target, rounding)
	case target.Kind() == reflect.Map:
		return d.decodeMap(node, target)
	case target.CanInt():
		return d.decodeInteger(node, target, rounding)
	default:
		return decodeScalar(node, target)
	}
}

func (d *decoder) countValue(node *yaml.Node) error {
	if d.remainingValues--; d.remainingValues < 0 {
		return newError(node, "aliases add more than %d values to the document", maxAliasedValues)
	}
	return nil
}

func (d *decoder) decodeStruct(node *yaml.Node, target reflect.Value) error {
	fields := getFields(target.Type())
	var presentMask uint64
	err := d.visitEntries(node, 0, func(key, value *yaml.Node, merged bool) error {
		index := slices.IndexFunc(fields, func(f field) bool { return f.name == key.Value })
		switch {
		case index < 0:
			d.record(&d.errors, newKeyError(key, value, "unknown field; the fields here are %s", listNames(fields)))
		case presentMask&(1<<index) == 0:
			presentMask |= 1 << index
			return d.decodeField(value, &fields[index], target)
		case !merged:
			d.record(&d.errors, newKeyError(key, value, "duplicate key"))
		}
		return d.checkErrorCount()
	})
	if err != nil {
		return err
	}
	for index := range fields {
		if fields[index].required && presentMask&(1<<index) == 0 {
			d.record(&d.errors, invalid.PrefixField(fields[index].name, newError(node, "is required")))
		}
	}
	return nil
}

func (d *decoder) decodeField(node *yaml.Node, f *field, parent reflect.Value) error {
	if f.nullable && isNull(node) {
		return nil
	}
	if f.nonEmpty && node.Kind == yaml.ScalarNode && node.Value == "" {
		d.record(&d.errors, invalid.PrefixField(f.name, newError(node, "must not be empty")))
		return nil
	}
	return d.decodeChild(pathStep{f.name, noIndex}, node, parent.FieldByIndex(f.index), f.rounding)
}

func (d *decoder) decodeList(node *yaml.Node, target reflect.Value, rounding Rounding) error {
	if node.Kind != yaml.SequenceNode {
		return newError(node, "must be a list")
	}
	target.Set(reflect.MakeSlice(target.Type(), len(node.Content), len(node.Content)))
	for index, element := range node.Content {
		if err := d.decodeChild(pathStep{index: index}, element, target.Index(index), rounding); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) decodeMap(node *yaml.Node, target reflect.Value) error {
	target.Set(reflect.MakeMap(target.Type()))
	return d.visitEntries(node, 0, func(key, value *yaml.Node, merged bool) error {
		name := reflect.ValueOf(key.Value)
		if target.MapIndex(name).IsValid() {
			if !merged {
				d.record(&d.errors, newKeyError(key, value, "duplicate key"))
			}
			return d.checkErrorCount()
		}
		element := reflect.New(target.Type().Elem()).Elem()
		err := d.decodeChild(pathStep{key.Value, noIndex}, value, element, RoundNever)
		target.SetMapIndex(name, element)
		return err
	})
}

// visitEntries visits a mapping's own entries, then those that it merges with "<<".
func (d *decoder) visitEntries(node *yaml.Node, depth int, visit func(key, value *yaml.Node, merged bool) error) error {
	if node.Kind != yaml.MappingNode {
		return newError(node, "must be a mapping of keys to values")
	}
	if depth > MaxNesting {
		return newError(node, "merges are nested more than %d deep", MaxNesting)
	}
	var sources []*yaml.Node
	for index := 0; index < len(node.Content); index += 2 {
		key, value := resolveAlias(node.Content[index]), resolveAlias(node.Content[index+1])
		err := d.countValue(key)
		switch {
		case err != nil:
		case key.Kind != yaml.ScalarNode:
			err = newError(key, "a key must be text")
		case key.Tag != mergeTag:
			err = visit(key, value, depth > 0)
		case value.Kind == yaml.SequenceNode:
			d.remainingValues -= len(value.Content)
			sources = append(sources, value.Content...)
		default:
			sources = append(sources, value)
		}
		if err != nil {
			return err
		}
	}
	for _, source := range sources {
		if err := d.visitEntries(resolveAlias(source), depth+1, visit); err != nil {
			return err
		}
	}
	return nil
}

// getLiteral returns the text of a scalar that is not a string.
func getLiteral(node *yaml.Node) string {
	if node.Tag == stringTag {
		return ""
	}
	return node.Value
}

func (d *decoder) decodeInteger(node *yaml.Node, target reflect.Value, rounding Rounding) error {
	parse := parseJSONInteger
	// Only the YAML parser tags numbers.
	if node.Tag != "" {
		parse = ParseInteger
	}
	number, notice, err := parse(getLiteral(node), target.Type().Bits(), rounding)
	if err != nil {
		return newError(node, "%v", err)
	}
	if notice != "" {
		d.record(&d.notices, newError(node, "%s", notice))
	}
	target.SetInt(number)
	return nil
}

func decodeScalar(node *yaml.Node, target reflect.Value) error {
	literal := getLiteral(node)
	switch {
	case target.Kind() == reflect.String:
		if node.Kind != yaml.ScalarNode || isNull(node) {
			return newError(node, "must be text")
		}
		target.SetString(node.Value)
	case target.Kind() == reflect.Bool:
		if !strings.EqualFold(literal, "true") && !strings.EqualFold(literal, "false") {
			return newError(node, "must be true or false")
		}
		target.SetBool(strings.EqualFold(literal, "true"))
	case target.CanUint():
		number, err := strconv.ParseUint(strings.TrimSuffix(literal, ".0"), 10, target.Type().Bits())
		if err != nil {
			return newError(node, "must be a non-negative integer, without quotes")
		}
		target.SetUint(number)
	default:
		panic(fmt.Sprintf("document: cannot decode into type %v", target.Type()))
	}
	return nil
}

func decodeTime(node *yaml.Node, target reflect.Value) error {
	instant, err := ParseTime(node.Value)
	if err != nil {
		return newError(node, "%v", err)
	}
	target.Set(reflect.ValueOf(instant))
	return nil
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func isNull(node *yaml.Node) bool {
	return node.Tag == nullTag
}

func newError(node *yaml.Node, format string, arguments ...any) error {
	err := invalid.Errorf("", node.Value, format, arguments...)
	err.Line = node.Line
	return err
}

func newKeyError(key, value *yaml.Node, format string, arguments ...any) error {
	err := invalid.Errorf(key.Value, value.Value, format, arguments...)
	err.Line = key.Line
	return err
}
