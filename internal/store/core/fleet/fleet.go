// Package fleet is the part of the store's state that describes the sites: depots, their layouts and charger records,
// device bindings, and the controllers that own them. It plans topology edits on copies, so that they can be refused.
// It is deterministic, and imports no other part of the state.
package fleet

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// Fleet holds all depots and their owners.
type Fleet struct {
	Host Host
	// ClusterVersion is the format version by which entries are applied.
	ClusterVersion   uint32
	TopologyRevision uint64

	Depots map[string]*Depot
	// SortedDepots holds the values of Depots in id order.
	SortedDepots []*Depot
	Chargers     ChargerTable
	labels       labelIndex
	// RemovedBindings keeps, by charger id, the retired devices of removed chargers.
	RemovedBindings map[string]*wire.DeviceBinding
	Removed         RemovedElements

	Controllers map[string]*Controller
	// DepotWork holds the average of each depot's wire.DepotWork, unless that is 0.
	DepotWork map[string]uint32
}

// Host is what a Fleet needs of the state that contains it.
type Host interface {
	GetRevision() uint64
	GetUnixMicros() int64
	// IsUnconfirmed reports whether a restore awaits its confirmation.
	IsUnconfirmed() bool
	HasTotals() bool

	// QueueChargerMove follows a change of the depot that counts the charger.
	QueueChargerMove(chargerID string)
	// LowerDuplicateAmps follows the release of a foreign slot of depot.
	LowerDuplicateAmps(depot *Depot, freedAmps int32, revision uint64)
	// RenewSiteBudgets follows a change of the slots of depot.
	RenewSiteBudgets(depot *Depot)
	// ForgetEditedReports follows an edit after which depot may draw up to addedAmps more than it has reported.
	ForgetEditedReports(depot *Depot, addedAmps int32)
}

// New returns a Fleet without depots or a Host.
func New(clusterVersion uint32) Fleet {
	return Fleet{
		ClusterVersion:  clusterVersion,
		Depots:          map[string]*Depot{},
		Chargers:        newChargerTable(),
		RemovedBindings: map[string]*wire.DeviceBinding{},
		Controllers:     map[string]*Controller{},
	}
}

// IsReplaying reports whether ClusterVersion is that of a release with behavior. That is so while its log is
// replayed, and until the cluster version rises after an upgrade.
func (f *Fleet) IsReplaying(behavior migrate.Behavior) bool {
	return behavior.AppliesTo(f.ClusterVersion)
}
