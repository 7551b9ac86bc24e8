package schema

import "strings"

// schemasByKey has the schema of each key of the tables, without the keys of its parents.
var schemasByKey = func() map[string]uint32 {
	schemas := map[string]uint32{}
	addKeys(schemas, ruleFields)
	addKeys(schemas, depotFields)
	addKeys(schemas, circuitFields)
	addKeys(schemas, chargerFields)
	return schemas
}()

func addKeys[T any](schemas map[string]uint32, fields []field[T]) {
	for _, f := range fields {
		key := f.name[strings.LastIndex(f.name, ".")+1:]
		if earlier, exists := schemas[key]; !exists || f.since < earlier {
			schemas[key] = f.since
		}
	}
}

// Evidence finds the newest schema of which a request's body states a field, also with its
// default value. A struct that embeds it is a document.KeyObserver.
type Evidence struct {
	newestSchema uint32
}

// ObserveKey takes a key of the body.
func (e *Evidence) ObserveKey(key string) {
	e.newestSchema = max(e.newestSchema, schemasByKey[key])
}

// GetSchema returns at least Schema1.
func (e *Evidence) GetSchema() uint32 {
	return max(e.newestSchema, Schema1)
}
