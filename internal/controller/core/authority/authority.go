// Package authority is the only code that can create a grant. It implements the
// owner's side of the safety rules in docs/protocol.md for one depot.
//
// It takes evidence of what chargers have in force, and answers what may be
// granted. It knows no wire format, retransmission or timeout, so nothing that is
// done for speed can overdraw a circuit. Issue checks every grant once more and
// panics if it breaks a rule, in production too; the reconciler then stops the depot.
package authority

import (
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Config holds settings that affect speed, never safety.
type Config struct {
	// CeilingSlackAmps is added to a responsive charger's stored ceiling, so
	// that an increase within it waits for no write. A charger that is silent
	// after a takeover withholds that much more. See journal/ceilings.md.
	CeilingSlackAmps unit.Amps
	// WriteBehindDelay is how long a changed record may stay unwritten if no
	// increase waits for it.
	WriteBehindDelay time.Duration
}

// Authority serves one layout of one depot in one epoch. Chargers are layout indexes.
type Authority struct {
	config  Config
	depotID string
	epoch   unit.Epoch
	// layoutRevision is at least epoch. No earlier owner of any depot has used a higher epoch.
	layoutRevision unit.Revision
	// isUnconfirmed is set after a restore, whose ratings and rules may be out of date (S15).
	isUnconfirmed bool

	layout   *layout.Layout
	policy   *policy.Policy
	ledger   *ledger.Ledger
	chargers []chargerState
	clock    Clock
	caps     capTracker
	horizons []horizon
	metering metering
	writer   writer
}

type chargerState struct {
	// epoch is above the depot's for a charger that an edit brought in, because
	// the owner of its former depot may have had a higher one.
	epoch unit.Epoch
	// sequence is that of the latest grant.
	sequence unit.Sequence
	// isFenced is set once the charger has reported under epoch. Until then it
	// counts at its stored ceiling (S8).
	isFenced bool
	// isConfigured is set while an OCPP charger is known to hold the guard profile (O6).
	isConfigured bool
	// setupWriteNumber is that of the first write with isConfigured, until the store has it, and otherwise 0.
	setupWriteNumber uint64
	ocppState
	// hold is the longest time for which one lease keeps current reserved.
	hold    time.Duration
	binding binding
	// isOverdrawing is set once a meter has shown the charger above its exposure.
	isOverdrawing bool
	goal          Goal
}

// Epoch describes the start of an epoch or an edit within one.
type Epoch struct {
	// Update has an assignment.
	Update *wire.DepotUpdate
	// Revision is at least that of Update, which a wide rule does not raise.
	Revision unit.Revision
	Layout   *layout.Layout
	// Policy has the update's active rules. The caller keeps it current, and
	// calls HandleRuleChange after each change.
	Policy *policy.Policy
	// GetHold returns the longest time for which a lease of the charger keeps current reserved.
	GetHold func(config *layout.Charger) time.Duration
}

// New starts an epoch. now must have been read after the update was received. Each
// charger counts at its stored ceiling until it is fenced or its hold has passed (S8).
func New(config Config, now unit.Instant, start Epoch) *Authority {
	a := newAuthority(config, now, start)
	a.clock, a.writer.lastNumber = Clock{ConfirmedAt: unit.DistantPast}, start.Update.CommittedWriteNumber
	a.inheritEnforcement(now, start)
	return a
}

func newAuthority(config Config, now unit.Instant, start Epoch) *Authority {
	assignment, count := start.Update.Assignment, len(start.Layout.Chargers)
	a := &Authority{
		config:         config,
		depotID:        start.Update.DepotId,
		epoch:          unit.Epoch(start.Update.Epoch),
		layoutRevision: unit.Revision(max(assignment.EditRevision, start.Update.Epoch)),
		isUnconfirmed:  assignment.IsUnconfirmed,
		layout:         start.Layout,
		policy:         start.Policy,
		ledger:         ledger.New(start.Layout),
		chargers:       make([]chargerState, count),
		metering:       newMetering(len(start.Update.Readings) > 0),
		writer:         newWriter(count, unit.Revision(assignment.EnforcedRevision)),
	}
	for index := range a.chargers {
		config := &a.layout.Chargers[index]
		a.inheritRecord(now, index, assignment.Records[config.RecordIndex], start.GetHold(config))
	}
	return a
}

func (a *Authority) inheritRecord(now unit.Instant, index int, stored *wire.ChargerRecord, hold time.Duration) {
	inherited := decodeRecord(now, stored)
	a.chargers[index] = chargerState{
		epoch:        unit.Epoch(a.layoutRevision),
		hold:         hold,
		isConfigured: stored.IsConfigured,
		ocppState:    ocppState{memory: stored.OcppMemory},
		binding:      binding{stored.DeviceId, stored.RetiredDeviceIds, inherited.isBound},
		goal: Goal{
			TargetAmps: inherited.targetAmps, Demand: inherited.demand, IsResponsive: inherited.isResponsive, VehicleState: inherited.vehicle,
		},
	}
	a.writer.records[index] = recordState{written: inherited, usable: inherited.ceiling, highest: inherited.ceiling}

	reservation := ledger.Reservation{
		LimitAmps: inherited.limitAmps, FallbackAmps: inherited.fallbackAmps, HeldUntil: min(inherited.heldUntil, now.Add(hold)),
	}
	reservation.MayBeMetered, reservation.JumpSum = a.metering.hasInheritedReadings, -inherited.stepDelay
	if inherited.stepDelay == maxStepDelay {
		reservation.JumpSum = time.Duration(unit.DistantPast)
	}
	for _, step := range inherited.steps {
		// The predecessor's clock is unknown, so these steps never release current.
		reservation.Steps = append(reservation.Steps, ledger.HeldStep{Step: step, HeldUntil: unit.DistantFuture})
	}
	a.ledger.Reserve(index, reservation)
	if stored.IsOverdrawing {
		a.countOverdraw(index)
	}
	a.inheritSetup(index)
}

// GetLayoutRevision returns the revision of the epoch's start or of its latest edit.
func (a *Authority) GetLayoutRevision() unit.Revision {
	return a.layoutRevision
}

// IsUnconfirmed reports whether all increases wait for the confirmation of a restore.
func (a *Authority) IsUnconfirmed() bool {
	return a.isUnconfirmed
}

// GetEpoch returns the epoch of the charger's fence and grants.
func (a *Authority) GetEpoch(index int) unit.Epoch {
	return a.chargers[index].epoch
}

// IsFenced reports whether the charger accepts no grant of an earlier owner any more.
func (a *Authority) IsFenced(index int) bool {
	return a.chargers[index].isFenced
}

// GetExposure returns the highest current that the charger may draw.
func (a *Authority) GetExposure(index int) unit.Amps {
	return a.ledger.GetExposure(index)
}

// GetFallbackExposure returns the charger's exposure after all its leases end.
func (a *Authority) GetFallbackExposure(index int) unit.Amps {
	return a.ledger.GetFallbackExposure(index)
}

// GetStandingLimit returns the highest limit that the charger may have in force now.
func (a *Authority) GetStandingLimit(index int) unit.Amps {
	return a.ledger.GetStandingLimit(index, a.clock.passedTime)
}

// GetHoldEnd returns when the charger's exposure is its fallback exposure at the
// latest, or unit.DistantPast if it is already.
func (a *Authority) GetHoldEnd(index int) unit.Instant {
	return a.ledger.GetHoldEnd(index, a.ledger.GetFallbackExposure(index))
}

// GetSums returns the exposure on each circuit and phase. Callers only read it.
func (a *Authority) GetSums() layout.Counters {
	return a.ledger.Sums
}

// fail reports a broken safety rule.
func (a *Authority) fail(index int, format string, arguments ...any) {
	panic(fmt.Sprintf("charger %s: %s", a.layout.Chargers[index].ID, fmt.Sprintf(format, arguments...)))
}
