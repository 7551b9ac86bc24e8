package document

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

const (
	stringTag = "!!str"
	nullTag   = "!!null"
	mergeTag  = "!!merge"
)

// decoder copies a tree of nodes into a Go value. The Go type drives the
// recursion, so an alias cycle cannot make it endless.
type decoder struct {
	// remainingValues bounds the expansion of aliases.
	remainingValues int
}

func (d *decoder) decodeValue(node *yaml.Node, target reflect.Value) error {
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
		return d.decodeList(node, target)
	case target.Kind() == reflect.Map:
		return d.decodeMap(node, target)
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
			return newKeyError(key, value, "unknown field; the fields here are %s", listNames(fields))
		case presentMask&(1<<index) == 0:
			presentMask |= 1 << index
			return invalid.PrefixField(key.Value, d.decodeField(value, &fields[index], target))
		case merged:
			return nil
		default:
			return newKeyError(key, value, "duplicate key")
		}
	})
	if err != nil {
		return err
	}
	for index := range fields {
		if fields[index].required && presentMask&(1<<index) == 0 {
			return invalid.PrefixField(fields[index].name, newError(node, "is required"))
		}
	}
	return nil
}

func (d *decoder) decodeField(node *yaml.Node, f *field, parent reflect.Value) error {
	if f.nullable && isNull(node) {
		return nil
	}
	if f.nonEmpty && node.Kind == yaml.ScalarNode && node.Value == "" {
		return newError(node, "must not be empty")
	}
	return d.decodeValue(node, parent.FieldByIndex(f.index))
}

func (d *decoder) decodeList(node *yaml.Node, target reflect.Value) error {
	if node.Kind != yaml.SequenceNode {
		return newError(node, "must be a list")
	}
	target.Set(reflect.MakeSlice(target.Type(), len(node.Content), len(node.Content)))
	for index, element := range node.Content {
		if err := d.decodeValue(element, target.Index(index)); err != nil {
			return invalid.PrefixElement("", index, err)
		}
	}
	return nil
}

func (d *decoder) decodeMap(node *yaml.Node, target reflect.Value) error {
	target.Set(reflect.MakeMap(target.Type()))
	return d.visitEntries(node, 0, func(key, value *yaml.Node, merged bool) error {
		name := reflect.ValueOf(key.Value)
		if target.MapIndex(name).IsValid() {
			if merged {
				return nil
			}
			return newKeyError(key, value, "duplicate key")
		}
		element := reflect.New(target.Type().Elem()).Elem()
		if err := d.decodeValue(value, element); err != nil {
			return invalid.PrefixField(key.Value, err)
		}
		target.SetMapIndex(name, element)
		return nil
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

func decodeScalar(node *yaml.Node, target reflect.Value) error {
	// literal is the text of a scalar that is not a string. Numbers are decimal
	// even with a leading zero, which YAML 1.1 would read as octal.
	literal := node.Value
	if node.Tag == stringTag {
		literal = ""
	}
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
	case target.CanInt():
		number, err := strconv.ParseInt(literal, 10, target.Type().Bits())
		if err != nil {
			return newError(node, "must be a %d-bit integer, without quotes", target.Type().Bits())
		}
		target.SetInt(number)
	case target.CanUint():
		number, err := strconv.ParseUint(literal, 10, target.Type().Bits())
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
	// RFC 3339 permits a space in place of the T.
	instant, err := time.Parse(time.RFC3339, strings.Replace(node.Value, " ", "T", 1))
	if err != nil {
		return newError(node, "must be an RFC 3339 time with an offset, such as 2027-03-01T22:00:00+01:00")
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
