package schema

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// listJSONFields returns the paths of a struct's fields, without those in lists.
func listJSONFields(structType reflect.Type) (paths []string) {
	for field := range structType.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if name == "" || name == "-" {
			continue
		}
		paths = append(paths, name)
		fieldType := field.Type
		if fieldType.Kind() == reflect.Pointer {
			fieldType = fieldType.Elem()
		}
		if fieldType.Kind() == reflect.Struct {
			for _, child := range listJSONFields(fieldType) {
				paths = append(paths, name+"."+child)
			}
		}
	}
	return paths
}

func assertCompleteTable[Document, Message any](t *testing.T, fields []field[Message], schema1Names string) {
	names := strings.Fields(schema1Names)
	for _, f := range fields {
		names = append(names, f.name)
		assert.LessOrEqual(t, f.since, Latest, f.name)
	}
	assert.Equal(t, slices.Sorted(slices.Values(listJSONFields(reflect.TypeFor[Document]()))), slices.Sorted(slices.Values(names)),
		"a new field needs a row in fields.go, or earlier clients erase it")
}

func TestEachFieldAfterSchema1HasARow(t *testing.T) {
	assertCompleteTable[rules.Rule](t, ruleFields, "tier scope scope.fleet scope.labels scope.depot scope.circuit scope.charger "+
		"max_amps max_percent charger_max_amps priority floor_amps start_time end_time daily daily.start daily.end")
	assertCompleteTable[topology.Depot](t, depotFields, "id time_zone labels reserve_standby circuits chargers")
	assertCompleteTable[topology.Circuit](t, circuitFields, "id parent rating_amps")
	assertCompleteTable[topology.Charger](t, chargerFields, "id circuit max_amps min_amps fallback_amps phases")
}

func TestOmittedFieldsAreCountedByName(t *testing.T) {
	newDepot := func(idTag string) []*wire.Depot {
		return []*wire.Depot{{Id: "north", Chargers: []*wire.Charger{
			{Id: "native"}, {Id: "a", Ocpp: &wire.OcppModel{ResumeIdTag: idTag}}, {Id: "b", Ocpp: &wire.OcppModel{ResumeIdTag: idTag}},
		}}}
	}
	for clientSchema, isKept := range map[uint32]bool{0: false, Schema1: true, Schema2: true, Schema3: false} {
		merger, requested := Merger{ClientSchema: clientSchema}, newDepot("")
		merger.MergeDepots(newDepot("FLEET"), requested)

		assert.Equal(t, isKept, merger.AffectsDepots(requested))
		assert.Equal(t, isKept, requested[0].EqualVT(newDepot("FLEET")[0]))
		if isKept {
			assert.Equal(t, []*wire.OmittedField{{Name: "ocpp.resume_id_tag", FirstSubject: "charger a", SubjectCount: 2, IsKept: true}}, merger.Omitted)
		} else {
			assert.Empty(t, merger.Omitted)
		}
	}
}

func TestChargerThatBecomesNativeKeepsNoFieldOfItsModel(t *testing.T) {
	merger, requested := Merger{ClientSchema: Schema2}, &wire.Depot{Id: "north", Chargers: []*wire.Charger{{Id: "a"}}}
	merger.MergeDepots([]*wire.Depot{{Id: "north", Chargers: []*wire.Charger{{Id: "a", Ocpp: &wire.OcppModel{ResumeIdTag: "FLEET"}}}}}, []*wire.Depot{requested})

	assert.Nil(t, requested.Chargers[0].Ocpp)
	assert.Empty(t, merger.Omitted)
}
