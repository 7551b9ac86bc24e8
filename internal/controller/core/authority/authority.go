// Package authority is the only code that can create a grant. It implements the
// owner's side of the safety rules in docs/protocol.md for one depot.
//
// It takes evidence of what chargers have in force, and answers what may be
// granted. It knows no wire format, retransmission or timeout, so nothing that is
// done for speed can overdraw a circuit. Issue checks every grant once more and
// panics if it breaks a rule, in production too; the reconciler then stops the depot.
package authority

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/storeclock"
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
	// lostEpoch is the highest argument of ObserveLostEpoch.
	lostEpoch unit.Epoch
	// These four are as in a wire.Assignment, except after ObserveLostEpoch.
	generationRevision unit.Revision
	witnessedEpoch     unit.Epoch
	lostCaps           *wire.LostCaps
	editRevision       unit.Revision
	// isFromBackup is set if no owner had written to the depot between a restore and this authority.
	isFromBackup bool
	unknownSteps unknownStepState
	// horizonJumpSum is the clock's sum of jumps at the latest followJumps.
	horizonJumpSum time.Duration

	layout   *layout.Layout
	policy   *policy.Policy
	clock    *storeclock.Clock
	ledger   *ledger.Ledger
	chargers []Charger
	caps     capState
	horizons []horizon
	readings readingState
	writer   writer
	// site is nil unless the owner is a site node.
	site *siteState
}

// Epoch describes the start of an epoch or an edit within one.
type Epoch struct {
	// Update has an assignment.
	Update *wire.DepotUpdate
	Layout *layout.Layout
	// The caller keeps Policy and Clock current.
	Policy *policy.Policy
	Clock  *storeclock.Clock
	// BaseLoad is as for SetBaseLoad.
	BaseLoad layout.Counters
	// GetHold returns the longest time for which a lease of the charger keeps current reserved.
	GetHold func(config *layout.Charger) time.Duration
}

// New starts an epoch. now must have been read after the update was received. Each
// charger counts at its stored ceiling until it is fenced or its hold has passed (S8).
func New(config Config, now unit.Instant, start Epoch) *Authority {
	a := newAuthority(config, now, start)
	a.writer.lastNumber = start.Update.CommittedWriteNumber
	a.inheritBounds(start.Update)
	return a
}

func newAuthority(config Config, now unit.Instant, start Epoch) *Authority {
	assignment, count := start.Update.Assignment, len(start.Layout.Chargers)
	a := &Authority{
		config:             config,
		depotID:            start.Update.DepotId,
		epoch:              unit.Epoch(start.Update.Epoch),
		layoutRevision:     unit.Revision(max(assignment.EditRevision, start.Update.Epoch)),
		isUnconfirmed:      assignment.IsUnconfirmed,
		lostCaps:           assignment.LostCaps,
		editRevision:       unit.Revision(assignment.EditRevision),
		generationRevision: unit.Revision(assignment.GenerationRevision),
		witnessedEpoch:     unit.Epoch(assignment.WitnessedEpoch),
		isFromBackup:       assignment.AreSumCeilingsOutdated,
		layout:             start.Layout,
		policy:             start.Policy,
		clock:              start.Clock,
		ledger:             ledger.New(start.Layout, start.Clock, start.BaseLoad, start.Policy.WorstBaseLoad),
		chargers:           make([]Charger, count),
		readings:           readingState{end: unit.DistantPast},
		writer:             newWriter(count),
		site:               newSiteState(start),
	}
	for index := range a.chargers {
		c, config := &a.chargers[index], &a.layout.Chargers[index]
		*c = Charger{authority: a, index: index, config: config, account: a.ledger.GetAccount(index), epoch: unit.Epoch(a.layoutRevision), hold: start.GetHold(config)}
		c.inheritRecord(now, assignment.Records[config.RecordIndex], len(start.Update.Readings) > 0)
	}
	return a
}

// GetLayoutRevision returns the revision of the epoch's start or of its latest edit.
func (a *Authority) GetLayoutRevision() unit.Revision {
	return a.layoutRevision
}

// IsUnconfirmed reports whether all increases wait for the confirmation of a restore.
func (a *Authority) IsUnconfirmed() bool {
	return a.isUnconfirmed
}

// GetCharger returns the authority over one charger.
func (a *Authority) GetCharger(index int) *Charger {
	return &a.chargers[index]
}

// GetLedger returns the read-only view of the ledger.
func (a *Authority) GetLedger() *ledger.View {
	return &a.ledger.View
}

// IsAdvanceDue reports whether the clock lets Advance release anything.
func (a *Authority) IsAdvanceDue() bool {
	return a.ledger.IsAdvanceDue()
}

// Advance follows the changes of the policy and the clock. It returns the chargers whose exposure
// fell. Issue fails while it is due, because a grant below an
// expired limit would pass for a cut (S5).
func (a *Authority) Advance(now unit.Instant) (lowered []int) {
	a.caps.raised = append(a.caps.raised, a.ledger.FollowStepBack(now)...)
	lowered = a.ledger.Advance(now)
	for _, index := range lowered {
		a.chargers[index].followReleasedSteps()
	}
	a.caps.advancedAt = a.clock.GetConfirmedAt()
	a.updatePendingCaps(now)
	a.followJumps()
	return lowered
}
