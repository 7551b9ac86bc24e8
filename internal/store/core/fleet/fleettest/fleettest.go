// Package fleettest builds a fleet.Fleet for tests, without the rest of the store's state.
package fleettest

import (
	"fmt"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/maputil"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// Host is a fleet.Host without totals or a restore.
type Host struct {
	UnixMicros int64
	// MovedChargerIDs has the arguments of QueueChargerMove.
	MovedChargerIDs []string
}

// GetRevision returns 1.
func (*Host) GetRevision() uint64 { return 1 }

// GetUnixMicros returns UnixMicros.
func (h *Host) GetUnixMicros() int64 { return h.UnixMicros }

// IsUnconfirmed returns false.
func (*Host) IsUnconfirmed() bool { return false }

// HasTotals returns false.
func (*Host) HasTotals() bool { return false }

// QueueChargerMove appends to MovedChargerIDs.
func (h *Host) QueueChargerMove(chargerID string) {
	h.MovedChargerIDs = append(h.MovedChargerIDs, chargerID)
}

// LowerDuplicateAmps does nothing.
func (*Host) LowerDuplicateAmps(*fleet.Depot, int32, uint64) {}

// RenewSiteBudgets does nothing.
func (*Host) RenewSiteBudgets(*fleet.Depot) {}

// ForgetEditedReports does nothing.
func (*Host) ForgetEditedReports(*fleet.Depot, int32) {}

// NewConfig returns a depot with the label region, a circuit "main" of 100 A, and chargers of 32 A named id-0, id-1 and so on.
func NewConfig(id, region string, chargerCount int) *wire.Depot {
	config := &wire.Depot{Id: id, TimeZone: "UTC", Labels: map[string]string{"region": region}, Circuits: []*wire.Circuit{{Id: "main", RatingAmps: 100}}}
	for index := range chargerCount {
		config.Chargers = append(config.Chargers, &wire.Charger{
			Id: fmt.Sprintf("%s-%d", id, index), Circuit: "main", MaxAmps: 32, PhaseMask: uint32(topology.AllPhases),
		})
	}
	return config
}

// NewFleet returns a fleet of the given depots, with a Host.
func NewFleet(configs ...*wire.Depot) *fleet.Fleet {
	built := fleet.New(migrate.Version6)
	built.Host = &Host{}
	for _, config := range configs {
		layout := (&fleet.Depot{ID: config.Id}).DecodeLayout()
		layout.SetConfig(config)
		built.ConfigureDepot(layout.Depot, config, nil)
		built.FillSlots(fleet.DepotRebuild{Layout: layout}, nil)
	}
	built.TopologyRevision, built.SortedDepots = 1, maputil.GetSortedValues(built.Depots)
	return &built
}
