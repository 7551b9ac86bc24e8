package topology_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// listFields returns the JSON names of a struct's fields. Those of a nested object have its name as a prefix.
func listFields(structType reflect.Type) (names []string) {
	for field := range structType.Fields() {
		if !field.IsExported() {
			continue
		}
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if field.Type.Kind() != reflect.Pointer || field.Type.Elem().Kind() != reflect.Struct {
			names = append(names, name)
			continue
		}
		for _, nested := range listFields(field.Type.Elem()) {
			names = append(names, name+"."+nested)
		}
	}
	return names
}

// checkDecisions requires that each field of T is either exempt, with a reason, or has decisions. A
// decision is two JSON values, with "!" between them if that change is a loosening, and otherwise ">".
func checkDecisions[T any](t *testing.T, base string, compare func(before, after *T) []topology.Loosening, decisions map[string][]string, exemptions map[string]string) {
	assert.ElementsMatch(t, listFields(reflect.TypeFor[T]()), slices.AppendSeq(slices.Collect(maps.Keys(decisions)), maps.Keys(exemptions)),
		"decide in assumptions.go which changes of a new field are less safe")
	newElement := func(field, value string) *T {
		for _, name := range slices.Backward(strings.Split(field, ".")) {
			value = fmt.Sprintf("{%q: %s}", name, value)
		}
		element := new(T)
		require.NoError(t, json.Unmarshal([]byte(base), element))
		require.NoError(t, json.Unmarshal([]byte(value), element))
		return element
	}
	for field, list := range decisions {
		for _, decision := range list {
			parts := strings.Fields(decision)
			loosenings := compare(newElement(field, parts[0]), newElement(field, parts[2]))
			if parts[1] == ">" {
				assert.Empty(t, loosenings, "%s: %s", field, decision)
			} else if assert.Len(t, loosenings, 1, "%s: %s", field, decision) {
				assert.Contains(t, loosenings[0].String(), field)
			}
		}
	}
}

func TestEachFieldOfADepotHasADecision(t *testing.T) {
	checkDecisions(t, `{}`, topology.CompareDepots, map[string][]string{
		"voltage":   {"277 ! null", "120 ! null", "230 ! 400", "400 > 230", "480 ! null", "230 ! 120", "230 ! 277", "null > 120", "null > 277", "230 ! null", "400 > 400"},
		"time_zone": {`"Europe/Berlin" ! null`, `"Europe/Berlin" > "UTC"`, `"UTC" > null`, `null > "Europe/Berlin"`},
	}, map[string]string{
		"id":              "the store compares a depot with each new one that gets its chargers",
		"labels":          "the store checks the rules that select them",
		"resume_id_tag":   "it changes no limit",
		"offline_percent": "CompareOfflineLimits decides, because it needs the circuits",
		"site_node":       "it needs an offline limit, which bounds what a site node grants in an outage",
		"reserve_standby": "it only orders the allocation",
		"circuits":        "the store compares each, and checks removed ones",
		"chargers":        "the store compares each, and removed ones drain",
	})
}

func TestEachFieldOfACircuitHasADecision(t *testing.T) {
	compare := func(before, after *topology.Circuit) []topology.Loosening {
		return topology.CompareCircuits("north", before, after)
	}
	checkDecisions(t, `{}`, compare, map[string][]string{
		"rating_amps":          {"250 ! 251", "250 > 200"},
		"max_base_load_amps":   {"150 ! null", "150 ! 149", "150 > 200"},
		"max_overload_percent": {"10 ! null", "null ! 31", "0 ! 1", "null > 30", "null > 0", "100 > null"},
		"max_overload_seconds": {"null ! 30", "30 ! 315", "315 > null"},
		"max_export_amps":      {"null ! 1", "10 ! 11", "10 > null"},
		"meter_period_seconds": {"null ! 15", "15 ! 60", "60 > null"},
	}, map[string]string{
		"id":           "the store finds the successor of a renamed circuit",
		"offline_amps": "CompareOfflineLimits decides, because it needs the ancestors",
		"parent":       "the store checks that the load still counts on the former parent",
	})
}

func TestEachFieldOfAChargerHasADecision(t *testing.T) {
	checkDecisions(t, `{"protocol": "ocpp", "max_amps": 32, "ocpp": {"unit": "W", "output": "dc"}}`, topology.CompareChargers, map[string][]string{
		"max_amps":                      {"32 ! 16", "16 > 32"},
		"planned":                       {"null ! true", "true > null"},
		"hardware_max_amps":             {"100 ! null", "100 ! 99", "null > 100"},
		"min_amps":                      {"12 ! null", "6 > 12"},
		"phases":                        {"null ! [1,2]", "[2] ! null", "[1] > [2]"},
		"protocol":                      {`"ocpp" ! ""`, `"" > "ocpp"`},
		"settle_seconds":                {"30 ! null", "null ! 0", "5 > null"},
		"min_pause_seconds":             {"300 ! null", "0 > null"},
		"min_increase_interval_seconds": {"60 ! null", "0 > null"},
		"ocpp.trust":                    {`null ! "acknowledged"`, `"acknowledged" ! "leased"`, `"leased" > null`},
		"ocpp.firmware_version":         {`"1.0" ! null`, `"1.0" ! "1.1"`, `null > "1.0"`},
		"ocpp.lease_seconds":            {"3600 ! null", "null > 3600"},
		"ocpp.reply_timeout_seconds":    {"120 ! null", "30 > null"},
		"ocpp.unit":                     {`"W" ! ""`, `"A" > "W"`},
		"ocpp.output":                   {`"ac" ! "dc"`, `"" ! "dc"`, `"dc" > "ac"`, `"" > "ac"`},
		"ocpp.efficiency_percent":       {"80 ! null", "95 > null"},
		"ocpp.connectors":               {"2 ! null", "1 > 2"},
		"ocpp.limit_mode":               {`null ! "station"`, `null ! "transaction_default"`, `"transaction_default" ! null`, `"station" > null`},
	}, map[string]string{
		"id":            "another id is another charger",
		"circuit":       "the store checks that the new circuit is not above the former one",
		"fallback_amps": "it counts against every rating",

		"ocpp.resume_id_tag":             "it changes no limit",
		"ocpp.keeps_transaction_at_zero": "it only orders the allocation",
	})
}

func TestNewDepotNeedsAConfirmationForALineVoltageOnly(t *testing.T) {
	for _, voltage := range []int32{100, 110, 120, 127, 220, 230, 240, 277, 347} {
		assert.Empty(t, topology.CompareDepots(nil, &topology.Depot{Voltage: &voltage}), voltage)
	}
	for _, voltage := range []int32{200, 208, 380, 400, 415, 440, 460, 480, 575, 600, 690} {
		assert.Len(t, topology.CompareDepots(nil, &topology.Depot{Voltage: &voltage}), 1, voltage)
	}
}
