package fleet

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// ConfigView is a config, indexed for the checks of a change. It is nil for an absent depot.
type ConfigView struct {
	Config  *wire.Depot
	Summary *ConfigSummary
	paths   map[string][]string
	// Circuits has the root under "" too, which is the circuit of a depot's scope.
	Circuits map[string]*wire.Circuit
}

// NewConfigView returns nil for a nil config.
func NewConfigView(config *wire.Depot, paths map[string][]string) *ConfigView {
	if config == nil {
		return nil
	}
	view := &ConfigView{Config: config, Summary: SummarizeConfig(config), paths: paths, Circuits: map[string]*wire.Circuit{}}
	for _, circuit := range config.Circuits {
		view.Circuits[circuit.Id] = circuit
		if circuit.Parent == "" {
			view.Circuits[""] = circuit
		}
	}
	return view
}

// GetNewView indexes the new config at its first call.
func (e *DepotEdit) GetNewView() *ConfigView {
	if e.newView == nil {
		e.newView = NewConfigView(e.NewConfig, e.Layout.CircuitPaths)
	}
	return e.newView
}

// getCircuit returns nil if the depot or the circuit is absent.
func (v *ConfigView) getCircuit(id string) *wire.Circuit {
	if v == nil {
		return nil
	}
	return v.Circuits[id]
}

// CoversCircuit reports whether a scope that selects the depot includes the circuit's chargers.
func (v *ConfigView) CoversCircuit(scope *wire.Scope, circuitID string) bool {
	return scope.Circuit == "" || slices.Contains(v.paths[circuitID], scope.Circuit)
}

// Move stands for all chargers that an edit takes from one circuit to another, or
// to other ancestors.
type Move struct {
	OldCircuitID, NewCircuitID string
	Destination                *DepotEdit
}
