package operator

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// The kinds of topology elements.
const (
	kindDepot   = "depot"
	kindCircuit = "circuit"
	kindCharger = "charger"
)

// topologyChange is the difference in one depot, circuit or charger.
type topologyChange struct {
	Action string `json:"action"`
	Kind   string `json:"kind"`
	// Depot is the new one, unless the element is removed.
	Depot  string `json:"depot"`
	ID     string `json:"id"`
	Detail string `json:"detail"`
	// Drains means that the charger is cut to 0 A before the change completes.
	Drains bool `json:"drains"`
	// oldDepot is empty for an added element.
	oldDepot string
}

// elementKey has a depot only for a circuit, because other ids are unique in the fleet.
type elementKey struct{ kind, depot, id string }

// element is a depot, circuit or charger with its defaults filled in.
type element struct {
	depot string
	// wiring are the attributes whose change drains a charger.
	wiring, settings []attribute
}

type attribute struct {
	name  string
	value any
}

// indexElements ignores nil.
func indexElements(depots ...*client.Depot) map[elementKey]element {
	elements := map[elementKey]element{}
	for _, depot := range depots {
		if depot == nil {
			continue
		}
		elements[elementKey{kind: kindDepot, id: depot.ID}] = element{depot: depot.ID, settings: []attribute{
			{"time_zone", cmp.Or(depot.TimeZone, "UTC")}, {"labels", quoteLabels(depot.Labels)}, {"reserve_standby", depot.ReserveStandby},
			{"voltage", formatVoltage(depot.Voltage)}, {"resume_id_tag", cmp.Or(depot.ResumeIDTag, "(none)")}, {"offline_percent", formatOfflineLimit(depot.OfflinePercent)},
			{"site_node", depot.HasSite},
		}}
		parents := map[string]string{}
		for _, circuit := range depot.Circuits {
			parents[circuit.ID] = circuit.Parent
			elements[elementKey{kindCircuit, depot.ID, circuit.ID}] = element{depot: depot.ID, settings: []attribute{
				{"parent", cmp.Or(circuit.Parent, "(none)")}, {"rating_amps", circuit.RatingAmps}, {"max_base_load_amps", circuit.MaxBaseLoadAmps},
				{"max_overload_percent", circuit.GetMaxOverloadPercent()}, {"offline_amps", formatOfflineLimit(circuit.OfflineAmps)},
				{"max_export_amps", circuit.MaxExportAmps}, {"meter_period_seconds", circuit.MeterPeriodSeconds}, {"max_overload_seconds", circuit.MaxOverloadSeconds},
			}}
		}
		for _, charger := range depot.Chargers {
			path := charger.Circuit
			for ancestor := parents[charger.Circuit]; ancestor != ""; ancestor = parents[ancestor] {
				path = ancestor + "/" + path
			}
			hardwareMaxAmps := int32(0)
			if charger.Protocol == topology.ProtocolOCPP {
				hardwareMaxAmps = charger.GetHardwareMaxAmps()
			}
			elements[elementKey{kind: kindCharger, id: charger.ID}] = element{
				depot: depot.ID,
				wiring: []attribute{
					{"circuit", depot.ID + "/" + path}, {"phases", fmt.Sprint(charger.GetPhaseMask().List())}, {"protocol", charger.GetProtocol()},
				},
				settings: []attribute{
					{"max_amps", charger.MaxAmps}, {"min_amps", charger.GetMinAmps()}, {"fallback_amps", charger.FallbackAmps},
					{"settle_seconds", charger.GetSettleSeconds()}, {"min_pause_seconds", charger.GetMinPauseSeconds()},
					{"min_increase_interval_seconds", charger.GetMinIncreaseIntervalSeconds()},
					{"planned", charger.Planned}, {"hardware_max_amps", hardwareMaxAmps}, {"ocpp", formatOCPPModel(charger.GetOCPPModel())},
				},
			}
		}
	}
	return elements
}

// formatVoltage distinguishes a stated 230 V, whose change needs a confirmation, from the default.
func formatVoltage(voltage *int32) string {
	if voltage == nil {
		return fmt.Sprint(topology.DefaultVoltage, " (default)")
	}
	return strconv.Itoa(int(*voltage))
}

func formatOfflineLimit(value *int32) string {
	if value == nil {
		return "(none)"
	}
	return strconv.Itoa(int(*value))
}

// formatOCPPModel lists the fields that differ from their defaults, by their names in a file.
func formatOCPPModel(model topology.OCPPModel) string {
	text, _ := json.Marshal(cmp.Or(model.OmitDefaults(), &topology.OCPPModel{})) // It has only strings, integers and booleans.
	return string(text)
}

// quoteLabels is formatLabels with an unambiguous result.
func quoteLabels(labels map[string]string) string {
	quoted := make(map[string]string, len(labels))
	for key, value := range labels {
		quoted[key] = strconv.Quote(value)
	}
	return "{" + formatLabels(quoted) + "}"
}

// diffTopology compares two valid fleets. The result is ordered by depot, then
// from depot to circuits to chargers, then by id.
func diffTopology(stored, requested *client.Fleet) []topologyChange {
	oldDepots, newDepots := indexDepots(stored), indexDepots(requested)
	allIDs := slices.AppendSeq(slices.Collect(maps.Keys(oldDepots)), maps.Keys(newDepots))
	slices.Sort(allIDs)
	ids := slices.DeleteFunc(slices.Compact(allIDs), func(id string) bool { return reflect.DeepEqual(oldDepots[id], newDepots[id]) })
	oldElements, newElements := make([]map[elementKey]element, len(ids)), make([]map[elementKey]element, len(ids))
	runInParallel(len(ids), func(index int) {
		oldElements[index], newElements[index] = indexElements(oldDepots[ids[index]]), indexElements(newDepots[ids[index]])
	})
	// A charger may have moved from one of these depots to another.
	departed, arrived := map[elementKey]element{}, map[elementKey]element{}
	for index := range ids {
		for key, old := range oldElements[index] {
			if _, stays := newElements[index][key]; !stays {
				departed[key] = old
			}
		}
	}
	for index := 0; index < len(ids) && len(departed) > 0; index++ {
		for key := range newElements[index] {
			if old, hasMoved := departed[key]; hasMoved {
				arrived[key] = old
			}
		}
	}
	changes := make([][]topologyChange, len(ids))
	runInParallel(len(ids), func(index int) { changes[index] = diffElements(oldElements[index], newElements[index], arrived) })
	return append([]topologyChange{}, slices.Concat(changes...)...)
}

// runInParallel calls run for each index below count, on all processors.
func runInParallel(count int, run func(index int)) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		workers.Go(func() error { run(index); return nil })
	}
	_ = workers.Wait() // No worker returns an error.
}

// diffElements compares the elements of one depot. movedChargers has the old form of each that has another depot now.
func diffElements(oldElements, newElements, movedChargers map[elementKey]element) (changes []topologyChange) {
	for key, old := range oldElements {
		_, stays := newElements[key]
		if _, hasMoved := movedChargers[key]; !stays && !hasMoved {
			changes = append(changes, topologyChange{
				Action: actionRemove, Kind: key.kind, Depot: old.depot, ID: key.id, Detail: formatAttributes(old), Drains: key.kind == kindCharger, oldDepot: old.depot,
			})
		}
	}
	for key, current := range newElements {
		old, isStored := oldElements[key]
		if !isStored {
			old, isStored = movedChargers[key]
		}
		change := topologyChange{Kind: key.kind, Depot: current.depot, ID: key.id, oldDepot: old.depot}
		switch {
		case !isStored:
			change.Action, change.Detail = actionAdd, formatAttributes(current)
		case !slices.Equal(old.wiring, current.wiring):
			change.Action, change.Detail, change.Drains = actionMove, formatDifferences(old, current), true
		case !slices.Equal(old.settings, current.settings):
			change.Action, change.Detail = actionChange, formatDifferences(old, current)
		default:
			continue
		}
		changes = append(changes, change)
	}
	kinds := []string{kindDepot, kindCircuit, kindCharger}
	slices.SortFunc(changes, func(a, b topologyChange) int {
		return cmp.Or(slices.Index(kinds, a.Kind)-slices.Index(kinds, b.Kind), cmp.Compare(a.ID, b.ID))
	})
	return changes
}

// unremarkableValues are defaults that the description of an added or removed element omits.
var unremarkableValues = map[string]any{
	"planned": false, "max_export_amps": int32(0), "meter_period_seconds": int32(0), "max_overload_seconds": int32(0),
	"voltage": formatVoltage(nil), "max_base_load_amps": int32(0), "max_overload_percent": int32(topology.DefaultMaxOverloadPercent),
	"protocol": topology.ProtocolNative, "settle_seconds": int32(0), "min_pause_seconds": int32(0),
	"hardware_max_amps": int32(0), "ocpp": "{}", "offline_percent": formatOfflineLimit(nil), "offline_amps": formatOfflineLimit(nil), "site_node": false,
}

func formatAttributes(e element) string {
	var texts []string
	for _, attribute := range slices.Concat(e.wiring, e.settings) {
		if attribute.value != unremarkableValues[attribute.name] {
			texts = append(texts, fmt.Sprintf("%s %v", attribute.name, attribute.value))
		}
	}
	return strings.Join(texts, ", ")
}

func formatDifferences(old, current element) string {
	var texts []string
	oldAttributes := slices.Concat(old.wiring, old.settings)
	for index, attribute := range slices.Concat(current.wiring, current.settings) {
		if attribute != oldAttributes[index] {
			texts = append(texts, fmt.Sprintf("%s %v -> %v", attribute.name, oldAttributes[index].value, attribute.value))
		}
	}
	return strings.Join(texts, ", ")
}

func countChargerChanges(changes []topologyChange, action string) int {
	count := 0
	for _, change := range changes {
		if change.Action == action && change.Kind == kindCharger {
			count++
		}
	}
	return count
}

func (r *report) addTopologyChanges(changes []topologyChange) {
	if len(changes) == 0 {
		r.addLine("No changes.")
		return
	}
	r.startTable("ACTION", "KIND", "DEPOT", "ID", "DRAINS", "DETAIL")
	for _, change := range changes {
		// The elements of a new depot only repeat the file, and may be thousands.
		if change.Action != actionAdd || change.Kind == kindDepot || !isDepotAdded(changes, change.Depot) {
			r.addRow(change.Action, change.Kind, change.Depot, change.ID, formatBool(change.Drains), change.Detail)
		}
	}
	r.addLine("Chargers: %d to add, %d to change, %d to move, %d to remove. Moved and removed chargers drain to 0 A first.",
		countChargerChanges(changes, actionAdd), countChargerChanges(changes, actionChange),
		countChargerChanges(changes, actionMove), countChargerChanges(changes, actionRemove))
}

// isDepotAdded requires the order of diffTopology, and a change in the depot.
func isDepotAdded(changes []topologyChange, depotID string) bool {
	index, _ := slices.BinarySearchFunc(changes, depotID, func(change topologyChange, id string) int { return cmp.Compare(change.Depot, id) })
	return changes[index].Kind == kindDepot && changes[index].Action == actionAdd
}
