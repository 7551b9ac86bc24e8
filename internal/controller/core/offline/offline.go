// Package offline divides a depot's offline limits into shares, which become its chargers' fallbacks.
//
// The plugged vehicles come first, most urgent first. What they leave goes to expected arrivals, and then to
// the other idle chargers. A charger writes its fallback to flash, so the shares follow that ideal division
// lazily: one rises only if that matters and its Budget allows it, and falls only to make room.
//
// The package decides nothing that safety depends on. The authority grants a higher fallback
// only once the lower ones that make room for it are acknowledged (S19).
package offline

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Config holds the settings, which never affect safety.
type Config struct {
	// RaiseDelay is how long a vehicle must have been due a higher share before it gets one.
	RaiseDelay time.Duration
}

// Role says how a charger takes part in the division.
type Role uint8

const (
	// Excluded is for a charger with a static fallback, or one that cannot be told of a share. No capacity includes its current.
	Excluded Role = iota
	// Plugged has a vehicle.
	Plugged
	// Idle needs standby current to hold a share, because a fallback is at most its limit (S3).
	Idle
)

// Member describes one charger.
type Member struct {
	Role Role
	// IsVacant is set for every charger at which a vehicle may arrive, also an excluded one.
	IsVacant bool
	// A share is 0 A, or from MinAmps to MaxAmps.
	MinAmps, MaxAmps unit.Amps
	// NeededAmps is served before any share of a later member exceeds its own.
	NeededAmps unit.Amps
	// BaseAmps is the standby current that an idle charger has without a share.
	BaseAmps unit.Amps
	Priority int32
	// Rank is a plan's order from 1, or 0. Vehicles without one come first, by EnergyWh.
	Rank     int
	EnergyWh int64
	// ArrivesAt is 0 unless a vehicle is expected at an idle charger.
	ArrivesAt unit.StoreTime
	// LacksSteps is set for firmware whose fallback must fit every level.
	LacksSteps bool
	Budget     Budget
}

// Level has the shares for now, or from the start of a scheduled cap on. No share exceeds that of the level before.
type Level struct {
	// Capacity is what the members may hold together, by counter.
	Capacity layout.Counters
	// ChargerCaps is nil, or bounds each share.
	ChargerCaps []unit.Amps
	Shares      []unit.Amps

	ideal []unit.Amps
	// dueAmps is 0, or the lowest ideal since that rose above the share at dueSince.
	dueAmps  []unit.Amps
	dueSince []unit.Instant
}

// NewLevel returns a level with shares of 0 A and without capacity.
func NewLevel(depot *layout.Layout) *Level {
	count := len(depot.Chargers)
	return &Level{
		Capacity: depot.NewCounters(), Shares: make([]unit.Amps, count),
		ideal: make([]unit.Amps, count), dueAmps: make([]unit.Amps, count), dueSince: make([]unit.Instant, count),
	}
}

// Divider divides for one layout. It is not safe for concurrent use.
type Divider struct {
	// Members is indexed by charger. The caller keeps it current.
	Members []Member

	config    Config
	layout    *layout.Layout
	allocator *allocator.Allocator

	// The rest is scratch space.
	limits            policy.Limits
	demands           []allocator.Demand
	fixed, upperAmps  []unit.Amps
	idle              []int
	isRaised          []bool
	free, standbyFree layout.Counters
}

// NewDivider returns a divider in which all chargers are excluded.
func NewDivider(config Config, depot *layout.Layout) *Divider {
	count := len(depot.Chargers)
	return &Divider{
		Members: make([]Member, count), config: config, layout: depot, allocator: allocator.New(depot),
		limits:  policy.Limits{Chargers: make([]policy.Charger, count)},
		demands: make([]allocator.Demand, count), fixed: make([]unit.Amps, count), upperAmps: make([]unit.Amps, count),
		isRaised: make([]bool, count), free: depot.NewCounters(), standbyFree: depot.NewCounters(),
	}
}

// subtractShares sets free to what the members' shares leave of capacity.
func (d *Divider) subtractShares(free, capacity layout.Counters, shares []unit.Amps) {
	copy(free, capacity)
	for index := range d.Members {
		if d.Members[index].Role != Excluded {
			free.Add(&d.layout.Chargers[index], -shares[index])
		}
	}
}

// getLowest returns the least of values on the charger's circuits and phases.
func (d *Divider) getLowest(values layout.Counters, index int) unit.Amps {
	amps := unit.Unlimited
	for _, counter := range d.layout.Chargers[index].Counters {
		amps = min(amps, values[counter])
	}
	return amps
}
