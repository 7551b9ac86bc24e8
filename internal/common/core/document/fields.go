package document

import (
	"fmt"
	"reflect"
	"strings"
	"sync"
	"time"
)

// maxFieldCount is the width of the bit mask that records which keys were seen.
const maxFieldCount = 64

var timeType = reflect.TypeFor[time.Time]()

// field is what the tags of a struct field say about its key.
type field struct {
	name       string
	index      []int
	required   bool
	nonEmpty   bool
	nullable   bool
	mayBePower bool
	rounding   Rounding
	// convertCase is nil unless the field is a keyword.
	convertCase func(string) string
}

var caseConverters = map[string]func(string) string{"lower": strings.ToLower, "upper": strings.ToUpper}

// fieldsByType caches getFields. It maps reflect.Type to []field.
var fieldsByType sync.Map

// getFields returns the tagged fields of a struct, those of embedded structs included.
func getFields(structType reflect.Type) []field {
	if cached, ok := fieldsByType.Load(structType); ok {
		return cached.([]field)
	}
	var fields []field
	for _, structField := range reflect.VisibleFields(structType) {
		name, options, _ := strings.Cut(structField.Tag.Get("json"), ",")
		if name == "" || name == "-" {
			continue
		}
		f := field{
			name:        name,
			index:       structField.Index,
			required:    options == "",
			nonEmpty:    structField.Tag.Get("minLength") == "1",
			nullable:    structField.Tag.Get("nullable") == "true",
			mayBePower:  structField.Tag.Get("power") == "true",
			convertCase: caseConverters[structField.Tag.Get("letterCase")],
			rounding:    Rounding(structField.Tag.Get("round")),
		}
		fields = append(fields, f)
	}
	if len(fields) > maxFieldCount {
		panic(fmt.Sprintf("document: type %v has %d fields; the limit is %d", structType, len(fields), maxFieldCount))
	}
	fieldsByType.Store(structType, fields)
	return fields
}

func listNames(fields []field) string {
	names := make([]string, len(fields))
	for index := range fields {
		names[index] = fields[index].name
	}
	return strings.Join(names, ", ")
}
