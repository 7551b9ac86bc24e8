package topologycsv

import (
	"cmp"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// storedValues gives the elements of a sheet the stored values of the columns that it lacks. An
// electrician's wiring list has no column for the base load, and must not erase it.
type storedValues struct {
	header   []string
	depots   map[string]*topology.Depot
	circuits map[circuitKey]*topology.Circuit
	chargers map[string]*topology.Charger

	completeDepot   func(element, stored *topology.Depot)
	completeCircuit func(element, stored *topology.Circuit)
	completeCharger func(element, stored *topology.Charger)
	completeModel   func(element, stored *topology.OCPPModel)
}

type circuitKey struct {
	depotID, circuitID string
}

func newStoredValues(stored []topology.Depot, header []string) *storedValues {
	s := &storedValues{
		header: header, depots: map[string]*topology.Depot{}, circuits: map[circuitKey]*topology.Circuit{}, chargers: map[string]*topology.Charger{},
		completeDepot:   newFieldCopier[topology.Depot](header, depotColumn, ""),
		completeCircuit: newFieldCopier[topology.Circuit](header, circuitColumn, ""),
		completeCharger: newFieldCopier[topology.Charger](header, chargerColumn, ""),
		completeModel:   newFieldCopier[topology.OCPPModel](header, chargerColumn, ocppPrefix),
	}
	for _, depot := range stored {
		s.depots[depot.ID] = &depot
		for index, circuit := range depot.Circuits {
			s.circuits[circuitKey{depot.ID, circuit.ID}] = &depot.Circuits[index]
		}
		for index, charger := range depot.Chargers {
			s.chargers[charger.ID] = &depot.Chargers[index]
		}
	}
	return s
}

// newFieldCopier returns a function that copies those fields of T whose column belongs to owner and
// is not in header. A column's name is prefix and the field's JSON name. stored may be nil.
func newFieldCopier[T any](header []string, owner, prefix string) func(element, stored *T) {
	var indexes []int
	for field := range reflect.TypeFor[T]().Fields() {
		name, _, _ := strings.Cut(prefix+field.Tag.Get("json"), ",")
		if columns[name].owner == owner && !slices.Contains(header, name) {
			indexes = append(indexes, field.Index[0])
		}
	}
	return func(element, stored *T) {
		if stored == nil {
			return
		}
		for _, index := range indexes {
			reflect.ValueOf(element).Elem().Field(index).Set(reflect.ValueOf(stored).Elem().Field(index))
		}
	}
}

// addRequiredEntries precedes the decoding, which would report these two fields as missing.
func (s *storedValues) addRequiredEntries(depots map[string]*depotTree) {
	addAmps := func(element *document.Node, column string, amps int32) {
		if !slices.Contains(s.header, column) {
			addEntry(element, column, document.Node{Value: strconv.Itoa(int(amps)), Line: element.Line})
		}
	}
	for depotID, depot := range depots {
		for circuitID, index := range depot.circuitIndexes {
			if stored := s.circuits[circuitKey{depotID, circuitID}]; stored != nil {
				addAmps(&depot.circuits[index], "rating_amps", stored.RatingAmps)
			}
		}
		for index := range depot.chargers {
			if stored := s.chargers[depot.chargers[index].FindEntry("id").Value]; stored != nil {
				addAmps(&depot.chargers[index], "max_amps", stored.MaxAmps)
			}
		}
	}
}

func (s *storedValues) completeFleet(fleet *topology.Fleet) error {
	for depotIndex := range fleet.Depots {
		depot := &fleet.Depots[depotIndex]
		stored := s.depots[depot.ID]
		s.completeDepot(depot, stored)
		for index, circuit := range depot.Circuits {
			s.completeCircuit(&depot.Circuits[index], s.circuits[circuitKey{depot.ID, circuit.ID}])
		}
		for index, charger := range depot.Chargers {
			if storedCharger := s.chargers[charger.ID]; storedCharger != nil {
				s.completeCharger(&depot.Chargers[index], storedCharger)
				s.completeOCPPSettings(&depot.Chargers[index], storedCharger)
			}
		}
		if stored != nil && !slices.Contains(s.header, chargerColumn) {
			depot.Chargers = stored.Chargers
		}
	}
	// The conversion needs the stored voltage and model, and gives the max_amps on which the hardware's maximum depends.
	if err := fleet.ConvertWatts(); err != nil || slices.Contains(s.header, "hardware_max_amps") || !slices.Contains(s.header, chargerColumn) {
		return err
	}
	for _, depot := range fleet.Depots {
		for index, charger := range depot.Chargers {
			if stored := s.chargers[charger.ID]; stored != nil {
				completeHardwareMax(&depot.Chargers[index], stored)
			}
		}
	}
	return nil
}

func isOCPPInBoth(charger, stored *topology.Charger) bool {
	return charger.Protocol == topology.ProtocolOCPP && stored.Protocol == topology.ProtocolOCPP
}

func (s *storedValues) completeOCPPSettings(charger, stored *topology.Charger) {
	if isOCPPInBoth(charger, stored) && stored.OCPP != nil {
		charger.OCPP = cmp.Or(charger.OCPP, &topology.OCPPModel{})
		s.completeModel(charger.OCPP, stored.OCPP)
		if charger.OCPP.Unit != topology.UnitWatts && !slices.Contains(s.header, ocppPrefix+"output") {
			charger.OCPP.Output = ""
		}
	}
}

func completeHardwareMax(charger, stored *topology.Charger) {
	switch {
	case !isOCPPInBoth(charger, stored):
		charger.HardwareMaxAmps = 0
	case charger.MaxAmps < stored.MaxAmps:
		// The default would follow max_amps down, although the hardware is the same.
		charger.HardwareMaxAmps = stored.GetHardwareMaxAmps()
	}
}
