package chaos

import (
	"fmt"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
)

// What a fault must leave intact, beyond the promises that the verifier checks.
const (
	expectRecovery        = "recovers_by_itself"
	expectNoCrash         = "no_crash"
	expectCleanExit       = "clean_exit_on_sigterm"
	expectNoFailedWrite   = "no_failed_write"
	expectNoLeaseExpiry   = "no_lease_expiry"
	expectNoFalseExpiry   = "no_healthy_controller_expires"
	expectNoLimitChange   = "no_limit_change"
	expectSlowConvergence = "slow_chargers_converge"
	expectRefusal         = "writes_refused_within_5s"
	expectConvergence     = "converges_within_1s"
	expectSafetyCuts      = "safety_cuts_within_1s"
	expectQuirksWithinCap = "untrusted_chargers_within_cap"
	expectQuirksCharge    = "untrusted_chargers_charge"
	expectOfflineStatus   = "status_names_the_outage"
	expectSiteHandback    = "depot_moves_with_its_site"
	expectFallback        = "fallbacks_within_30s"
)

type expectationLog struct {
	mutex    sync.Mutex
	counts   map[string]verify.Counts
	failures []string
}

// countCheck records a check, which has failed unless err is nil.
func (l *expectationLog) countCheck(expectation string, fault *FaultRecord, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	counts := l.counts[expectation]
	counts.CheckedCount++
	if err != nil {
		counts.ViolationCount++
		l.failures = append(l.failures, fmt.Sprintf("fault %d, %s: %s: %v", fault.Number, fault.Kind, expectation, err))
	}
	l.counts[expectation] = counts
}

// maxConvergenceMs is the p99 that P7 promises.
const maxConvergenceMs = 1000

// checkSingleFailures checks P7. outages has one entry for each fault.
func checkSingleFailures(faults []*FaultRecord, outages []verify.Outage, log *expectationLog) {
	for index, fault := range faults {
		if !fault.kind.isSingleFailure {
			continue
		}
		var err error
		if worst := outages[index].ConvergenceMs; worst.P99 > maxConvergenceMs {
			err = fmt.Errorf("the p99 of the %d changes in the worst second is %.0f ms, above %d ms", worst.Count, worst.P99, maxConvergenceMs)
		}
		log.countCheck(expectConvergence, fault, err)
	}
}

// maxSafetyCutMs is the bound of P6.
const maxSafetyCutMs = 1000

// checkSafetyCuts is checkSingleFailures for P6.
func checkSafetyCuts(faults []*FaultRecord, outages []verify.Outage, log *expectationLog) {
	for index, fault := range faults {
		if !fault.kind.keepsSafetyCuts {
			continue
		}
		var err error
		if worst := outages[index].SafetyCutMs; worst.Max > maxSafetyCutMs {
			err = fmt.Errorf("a safety cut took %.0f ms, above %d ms", worst.Max, maxSafetyCutMs)
		}
		log.countCheck(expectSafetyCuts, fault, err)
	}
}

// chargerChanges counts the unexpected events at chargers during one fault.
type chargerChanges struct {
	count   int
	example string
}

func (c *chargerChanges) add(event *historypb.Event) {
	if c.count++; c.count == 1 {
		at := time.Unix(0, event.UnixNanos).UTC().Format("15:04:05.000")
		c.example = fmt.Sprintf("%s to %d A at %s", event.ChargerId, event.ChargerState.ActiveAmps, at)
	}
}

func (c *chargerChanges) getError(description string) error {
	if c.count == 0 {
		return nil
	}
	return fmt.Errorf("%d %s, for example %s", c.count, description, c.example)
}

// chargerChecker attributes each lease expiry, and each limit change in an idle
// depot, to the latest fault that started before it.
type chargerChecker struct {
	faults []*FaultRecord
	// idleAmps holds the active limit of each charger of the idle depots.
	idleAmps map[string]int32
	// expiries and limitChanges are indexed like faults.
	expiries, limitChanges []chargerChanges
}

func checkChargerHistory(directory string, idleDepots []topology.Depot, faults []*FaultRecord, log *expectationLog) error {
	checker := &chargerChecker{
		faults:       faults,
		idleAmps:     make(map[string]int32),
		expiries:     make([]chargerChanges, len(faults)),
		limitChanges: make([]chargerChanges, len(faults)),
	}
	for _, depot := range idleDepots {
		for _, charger := range depot.Chargers {
			checker.idleAmps[charger.ID] = 0
		}
	}
	err := history.ReadChargerStates(directory, checker.observeState)
	for index, fault := range faults {
		if !fault.kind.isOutage {
			log.countCheck(expectNoLeaseExpiry, fault, checker.expiries[index].getError("leases of healthy chargers expired"))
		}
		if fault.kind.keepsLimits {
			log.countCheck(expectNoLimitChange, fault, checker.limitChanges[index].getError("limits changed in idle depots"))
		}
	}
	return err
}

func (c *chargerChecker) observeState(event *historypb.Event) {
	previousAmps, isIdle := c.idleAmps[event.ChargerId]
	if isIdle {
		c.idleAmps[event.ChargerId] = event.ChargerState.ActiveAmps
	}
	hasIdleLimitChanged := isIdle && previousAmps != event.ChargerState.ActiveAmps
	if !hasIdleLimitChanged && !event.ChargerState.LeaseExpired {
		return
	}
	index := len(c.faults) - 1
	for index >= 0 && c.faults[index].Start.UnixNano() > event.UnixNanos {
		index--
	}
	if index < 0 {
		return
	}
	if hasIdleLimitChanged {
		c.limitChanges[index].add(event)
	}
	if event.ChargerState.LeaseExpired && !c.faults[index].faultyChargers[event.ChargerId] {
		c.expiries[index].add(event)
	}
}
