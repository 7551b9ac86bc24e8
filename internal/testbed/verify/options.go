package verify

import (
	"fmt"
	"time"
)

const (
	// DefaultRecoveryTime is the default of Options.RecoveryTime.
	DefaultRecoveryTime = 5 * time.Second

	// convergenceLimit is the p99 that P4 promises.
	convergenceLimit = int64(time.Second)
	// leaseDuration is the time that P5 promises.
	leaseDuration = int64(30 * time.Second)
)

// Options select what the figures cover. Only RecoveryTime, Shard and IsRunning
// affect the check of a promise. The zero value suits the peak workload.
type Options struct {
	// LatencyPerDepot takes one convergence sample for each depot that a change
	// affects, and leaves safety writes to Figures.SafetyCutMs (flip).
	LatencyPerDepot bool
	// FaultWindow, if positive, limits Figures.ConvergenceMs to the changes
	// scheduled at most this long after a fault_start marker (failover).
	FaultWindow time.Duration
	// PlugDepotID, if set, limits Figures.PlugToLimitMs to this depot (hub).
	PlugDepotID string
	// MeasureRecovery computes Figures.RecoveryMs for the first fault (storm).
	MeasureRecovery bool
	// ListOutages fills Figures.Outages (chaos).
	ListOutages bool
	// MeasureOutages does so too, and limits Figures.ConvergenceMs, SafetyCutMs
	// and PlugToLimitMs to their worst second of any fault (outage).
	MeasureOutages bool
	// MeasureSchedule computes Figures.LateMs, and limits Figures.ConvergenceMs to the
	// instants at which saved rules start or end, with a sample for each depot (schedule).
	MeasureSchedule bool
	// StoreClockLag is how far the dates of CapHistory may be behind. A new leader continues the store's clock from the
	// last reading that it received, so each change of leader between zones loses half a round trip.
	StoreClockLag time.Duration
	// SeriesInterval, if positive, is the bucket width of Report.Series.
	SeriesInterval time.Duration
	// RecoveryTime is how long after a fault_end marker the network still counts
	// as unhealthy for P4. 0 means DefaultRecoveryTime.
	RecoveryTime time.Duration
	// ListCapExcesses fills Report.CapAccount.
	ListCapExcesses bool
	// CapHistory does so too, and compares the account with this export, by depot id (chaos).
	CapHistory map[string]CapHistory
	// UncontrolledDepotID names a depot whose OCPP chargers have all lost the trust that the topology gives them (chaos).
	UncontrolledDepotID string
	// Shard limits all checks but P2 to some of the depots.
	Shard Shard
	// IsRunning says that the files were copied from a cluster that was still
	// running. An unclosed file is otherwise that of a killed process, and complete.
	IsRunning bool
}

func (o Options) validate() error {
	if o.FaultWindow < 0 || o.RecoveryTime < 0 {
		return fmt.Errorf("fault window %s and recovery time %s must not be negative", o.FaultWindow, o.RecoveryTime)
	}
	if o.SeriesInterval != 0 && o.SeriesInterval < time.Millisecond {
		return fmt.Errorf("series interval is %s, expected 0 or at least 1ms", o.SeriesInterval)
	}
	return o.Shard.validate()
}

// Shard selects the depots whose index in the topology, modulo Count, is Index.
// The zero value selects all.
type Shard struct {
	Index int
	Count int
}

func (s Shard) containsDepot(depotIndex int) bool {
	return s.Count == 0 || depotIndex%s.Count == s.Index
}

func (s Shard) validate() error {
	if s != (Shard{}) && (s.Index < 0 || s.Index >= s.Count) {
		return fmt.Errorf("shard is %d/%d, expected INDEX/COUNT with 0 <= INDEX < COUNT", s.Index, s.Count)
	}
	return nil
}
