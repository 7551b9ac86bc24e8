package document

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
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
	// observer may be nil.
	observer KeyObserver
}

// pathStep is the key of a mapping, or else the index of a list.
type pathStep struct {
	key   string
	index int
}

const (
	noIndex              = -1
	maxPreallocatedCount = 1 << 14
)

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
func (d *decoder) decodeChild(step pathStep, node *Node, target reflect.Value, rounding Rounding) error {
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

func (d *decoder) decodeValue(node *Node, target reflect.Value, rounding Rounding) error {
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

func (d *decoder) countValue(node *Node) error {
	if d.remainingValues -= 1 + (len(node.Key)+len(node.Value))/bytesPerCountedValue; d.remainingValues < 0 {
		return newError(node, "aliases add more than %d values to the document", maxAliasedValues)
	}
	return nil
}

func (d *decoder) decodeStruct(node *Node, target reflect.Value) error {
	fields := getFields(target.Type())
	var presentMask uint64
	err := d.visitEntries(node, 0, func(entry *Node, merged bool) error {
		index := slices.IndexFunc(fields, func(f field) bool { return f.name == entry.Key })
		switch {
		case index < 0:
			d.record(&d.errors, newKeyError(entry, "unknown field; the fields here are %s", listNames(fields)))
		case presentMask&(1<<index) == 0:
			presentMask |= 1 << index
			if d.observer != nil {
				d.observer.ObserveKey(fields[index].name)
			}
			return d.decodeField(entry, &fields[index], target)
		case !merged:
			d.record(&d.errors, newKeyError(entry, "duplicate key"))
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

func (d *decoder) decodeField(node *Node, f *field, parent reflect.Value) error {
	target := parent.FieldByIndex(f.index)
	switch {
	case node.Kind == kindNull && f.nullable:
		return nil
	case node.Kind == kindNull && f.required:
		d.record(&d.errors, invalid.PrefixField(f.name, newError(node, "needs a value")))
		return nil
	case node.Kind == kindNull:
		d.record(&d.errors, invalid.PrefixField(f.name, newError(node, "needs a value; to leave it unset, omit the key")))
		return nil
	case f.nonEmpty && node.isScalar() && node.Value == "":
		d.record(&d.errors, invalid.PrefixField(f.name, newError(node, "must not be empty")))
		return nil
	}
	if f.mayBePower {
		if watts, isPower, err := ParseWatts(node.Value); err != nil {
			d.record(&d.errors, invalid.PrefixField(f.name, newError(node, "%v", err)))
			return nil
		} else if isPower {
			parent.Addr().Interface().(PowerReceiver).SetWatts(f.name, watts)
			return nil
		}
	}
	err := d.decodeChild(pathStep{f.name, noIndex}, node, target, f.rounding)
	if f.convertCase != nil {
		target.SetString(f.convertCase(target.String()))
	}
	return err
}

func (d *decoder) decodeList(node *Node, target reflect.Value, rounding Rounding) error {
	if node.Kind != KindList {
		return newError(node, "must be a list")
	}
	// A long list of invalid elements ends after the first few, so it grows as it is decoded.
	target.Set(reflect.MakeSlice(target.Type(), 0, min(len(node.Children), maxPreallocatedCount)))
	for index := range node.Children {
		target.Grow(1)
		target.SetLen(index + 1)
		if err := d.decodeChild(pathStep{index: index}, &node.Children[index], target.Index(index), rounding); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) decodeMap(node *Node, target reflect.Value) error {
	target.Set(reflect.MakeMap(target.Type()))
	return d.visitEntries(node, 0, func(entry *Node, merged bool) error {
		name := reflect.ValueOf(entry.Key)
		if target.MapIndex(name).IsValid() {
			if !merged {
				d.record(&d.errors, newKeyError(entry, "duplicate key"))
			}
			return d.checkErrorCount()
		}
		element := reflect.New(target.Type().Elem()).Elem()
		err := d.decodeChild(pathStep{entry.Key, noIndex}, entry, element, RoundNever)
		target.SetMapIndex(name, element)
		return err
	})
}

// visitEntries visits a mapping's own entries, then those that it merges with "<<".
func (d *decoder) visitEntries(node *Node, depth int, visit func(entry *Node, merged bool) error) error {
	if node.Kind != KindMapping {
		return newError(node, "must be a mapping of keys to values")
	}
	if depth > MaxNesting {
		return newError(node, "merges are nested more than %d deep", MaxNesting)
	}
	var sources []*Node
	for index := range node.Children {
		entry := &node.Children[index]
		err := d.countValue(entry)
		switch {
		case err != nil:
		case entry.keyKind == keyCollection:
			err = newError(&Node{Line: entry.KeyLine}, "a key must be text")
		case entry.keyKind == keyText:
			err = visit(entry, depth > 0)
		case entry.Kind == KindList:
			d.remainingValues -= len(entry.Children)
			for sourceIndex := range entry.Children {
				sources = append(sources, &entry.Children[sourceIndex])
			}
		default:
			sources = append(sources, entry)
		}
		if err != nil {
			return err
		}
	}
	for _, source := range sources {
		if err := d.visitEntries(source, depth+1, visit); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) decodeInteger(node *Node, target reflect.Value, rounding Rounding) error {
	parse := ParseInteger
	if node.Kind == kindJSONLiteral {
		parse = parseJSONInteger
	}
	number, notice, err := parse(node.Value, target.Type().Bits(), rounding)
	if err != nil {
		return newError(node, "%v", err)
	}
	if notice != "" {
		d.record(&d.notices, newError(node, "%s", notice))
	}
	target.SetInt(number)
	return nil
}

func decodeScalar(node *Node, target reflect.Value) error {
	literal := node.Value
	switch {
	case target.Kind() == reflect.String:
		if node.Kind == kindNull {
			return newError(node, "needs a value; text such as null or ~ needs quotes")
		}
		if !node.isScalar() {
			return newError(node, "must be text")
		}
		target.SetString(node.Value)
	case target.Kind() == reflect.Bool:
		if !strings.EqualFold(literal, "true") && !strings.EqualFold(literal, "false") {
			return newError(node, "must be true or false")
		}
		target.SetBool(strings.EqualFold(literal, "true"))
	case target.CanFloat():
		number, err := strconv.ParseFloat(literal, 64)
		if err != nil || len(literal) > MaxScalarBytes || !decimalPattern.MatchString(literal) {
			return newError(node, "must be a decimal number, without a unit")
		}
		target.SetFloat(number)
	case target.CanUint():
		number, err := strconv.ParseUint(strings.TrimSuffix(literal, ".0"), 10, target.Type().Bits())
		if err != nil {
			return newError(node, "must be a non-negative integer")
		}
		target.SetUint(number)
	default:
		panic(fmt.Sprintf("document: cannot decode into type %v", target.Type()))
	}
	return nil
}

func decodeTime(node *Node, target reflect.Value) error {
	instant, err := ParseTime(node.Value)
	if err != nil {
		return newError(node, "%v", err)
	}
	target.Set(reflect.ValueOf(instant))
	return nil
}

func newError(node *Node, format string, arguments ...any) error {
	err := invalid.Errorf("", node.Value, format, arguments...)
	err.Line = int(node.Line)
	return err
}

func newKeyError(entry *Node, format string, arguments ...any) error {
	err := invalid.Errorf(entry.Key, entry.Value, format, arguments...)
	err.Line = int(entry.KeyLine)
	return err
}
