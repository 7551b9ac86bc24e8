package verify

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// grantKey orders the grants of a charger.
type grantKey struct{ epoch, sequence uint64 }

func (k grantKey) compare(other grantKey) int {
	return cmp.Or(cmp.Compare(k.epoch, other.epoch), cmp.Compare(k.sequence, other.sequence))
}

func (k grantKey) String() string { return fmt.Sprintf("(epoch %d, sequence %d)", k.epoch, k.sequence) }

// origin says when and where an event of a charger was recorded.
type origin struct {
	time    int64
	file    int32 // an index of recording.files
	charger int32 // an index of depot.chargers
}

// grant is a grant that a controller sent. Like state it holds no pointer, so
// the garbage collector does not scan the bulk of a history.
type grant struct {
	origin
	key                     grantKey
	ruleVersion, bootID     uint64
	expiresAt, seenClock    int64
	limitAmps, fallbackAmps int32
	// acceptedKey is that of the last grant to an OCPP charger that the owner knew to be accepted.
	acceptedKey grantKey
	// firstStep and stepCount locate the grant's steps in its eventFile.
	firstStep, stepCount int32
	requiresIdle         bool
	forbidsIncrease      bool
}

// grantStep lowers a grant's limit and fallback to maxAmps at a reading of the charger's clock.
type grantStep struct {
	clock   int64
	maxAmps int32
}

// newGrant adds the steps of g to the file.
func (f *eventFile) newGrant(from origin, g *chargerpb.Grant) grant {
	firstStep := int32(len(f.steps))
	for _, step := range g.Steps {
		f.steps = append(f.steps, grantStep{step.Clock, step.MaxAmps})
	}
	acceptedKey := grantKey{g.Ocpp.GetAcceptedEpoch(), g.Ocpp.GetAcceptedSequence()}
	return grant{
		from, grantKey{g.Epoch, g.Sequence}, g.RuleVersion, g.BootId, g.ExpiresAt, g.SeenClock, g.LimitAmps, g.FallbackAmps,
		acceptedKey, firstStep, int32(len(g.Steps)), g.RequiresIdle, g.ForbidsIncrease,
	}
}

// statusID identifies a Status of one charger.
type statusID struct {
	bootID uint64
	clock  int64
}

func (g *grant) getEchoedStatus() statusID { return statusID{g.bootID, g.seenClock} }

// receipt is the arrival at a controller of a Status that released headroom.
type receipt struct {
	origin
	status statusID
}

// state is the state of a charger from its time until the charger's next state.
type state struct {
	origin
	key                          grantKey
	ruleVersion, bootID          uint64
	clock, expiresAt             int64
	driftPPM                     int32
	activeAmps, fallbackAmps     int32
	demandMinAmps, demandMaxAmps int32
	energyStep                   int32
	// minStatusClock is the lowest clock of a Status that reports this state. It can
	// exceed clock, because no two Status messages have the same one.
	minStatusClock int64
	// grantIndex locates the last grant applied in this boot in
	// chargerEvents.grants, or is noGrant.
	grantIndex                               int32
	isConnected, isImpaired, hasLeaseExpired bool
	hasExactStatusClock                      bool
	// slowAnswerMs is the time to answer a grant if that is the only impairment, and otherwise 0.
	slowAnswerMs int16
	hasSlowLink  bool
	// gatewayHash identifies the gateway of a connected OCPP charger, and is otherwise 0.
	gatewayHash uint32
}

const noGrant = -1

func newState(from origin, s *historypb.ChargerState) state {
	return state{
		origin: from, key: grantKey{s.Epoch, s.Sequence}, ruleVersion: s.RuleVersion, bootID: s.BootId,
		clock: s.Clock, expiresAt: s.ExpiresAt, driftPPM: s.ClockDriftPpm, activeAmps: s.ActiveAmps, fallbackAmps: s.FallbackAmps,
		demandMinAmps: s.DemandMinAmps, demandMaxAmps: s.DemandMaxAmps, energyStep: int32(s.SessionEnergyWh / energyStepWh),
		minStatusClock: max(s.Clock, s.PreviousStatusClock+1), hasExactStatusClock: s.PreviousStatusClock > 0,
		grantIndex: noGrant, isConnected: s.Connected, isImpaired: s.Impaired, hasLeaseExpired: s.LeaseExpired,
		slowAnswerMs: getSlowAnswerMs(s), hasSlowLink: s.RoundTripMs > 0,
		gatewayHash: hashAddress(s.OcppGateway),
	}
}

func (s *state) isReachable() bool { return s.isConnected && !s.isImpaired }

// convertClock returns the time at which the charger's clock reads clock.
func (s *state) convertClock(clock int64) int64 {
	const minRate = 1e-6 // A frozen clock would divide by zero.
	rate := max(1+float64(s.driftPPM)/1e6, minRate)
	return s.time + int64(min(float64(clock-s.clock)*float64(time.Microsecond)/rate, float64(never-s.time)))
}

// chargerEvents is the history of one charger.
type chargerEvents struct {
	charger *charger
	// grants is sorted by key, and states is in the order of recording.
	grants []grant
	states []state
	files  []*eventFile
}

// getSteps returns nil for a nil grant.
func (e *chargerEvents) getSteps(g *grant) []grantStep {
	if g == nil || g.stepCount == 0 {
		return nil
	}
	return e.files[g.file].steps[g.firstStep:][:g.stepCount]
}

// allowsAmps reports whether amps is grantedAmps, the limit or fallback of g, or what a step of g lowers that to.
func (e *chargerEvents) allowsAmps(g *grant, grantedAmps, amps int32) bool {
	return amps == grantedAmps || amps < grantedAmps && slices.ContainsFunc(e.getSteps(g), func(step grantStep) bool { return step.maxAmps == amps })
}

// findState returns the index of the state at now, or 0 if that precedes the first one.
func (e *chargerEvents) findState(now int64) int {
	return max(sort.Search(len(e.states), func(i int) bool { return e.states[i].time > now })-1, 0)
}

// listStates returns the states that the charger had during an interval.
func (e *chargerEvents) listStates(during interval) []state {
	return e.states[e.findState(during.start):min(e.findState(during.end)+1, len(e.states))]
}

// linkEvents sorts the grants and completes the grantIndex and minStatusClock of each state.
func (e *chargerEvents) linkEvents() {
	slices.SortFunc(e.grants, func(a, b grant) int { return cmp.Or(a.key.compare(b.key), cmp.Compare(a.time, b.time)) })
	if e.charger.ocpp != nil {
		e.linkOCPPEvents()
		return
	}
	for i := range e.states {
		current := &e.states[i]
		if i > 0 && !current.hasExactStatusClock && e.states[i-1].bootID == current.bootID && e.states[i-1].clock == current.clock {
			// Format version 1 allows only an estimate: one Status for each state.
			current.minStatusClock = e.states[i-1].minStatusClock + 1
		}
		if i > 0 && e.states[i-1].bootID == current.bootID && (e.states[i-1].key == current.key || current.key.sequence == 0) {
			current.grantIndex = e.findFencedGrant(&e.states[i-1], current)
		} else if current.key.sequence > 0 {
			current.grantIndex = e.findGrant(current)
		}
	}
}

// findFencedGrant returns the index of the grant that came into force together with the fence that current
// shows, or else that of previous. A fence replaces the key of a grant that is still in its apply delay (S11).
func (e *chargerEvents) findFencedGrant(previous, current *state) int32 {
	matchesState := func(g *grant) bool {
		return g != nil && g.bootID == current.bootID && g.expiresAt == current.expiresAt && g.ruleVersion == current.ruleVersion &&
			e.allowsAmps(g, g.limitAmps, current.activeAmps)
	}
	if previous.key == current.key || matchesState(e.getAppliedGrant(previous)) {
		return previous.grantIndex
	}
	for i := e.findFirstGrantAbove(previous.key); i < len(e.grants) && e.grants[i].key.compare(current.key) < 0; i++ {
		if matchesState(&e.grants[i]) {
			return int32(i)
		}
	}
	return previous.grantIndex
}

// findGrant returns the index of the first copy of the grant that s applied.
// Of copies with different expiries, it prefers the one that s shows.
func (e *chargerEvents) findGrant(s *state) int32 {
	found := noGrant
	first := sort.Search(len(e.grants), func(i int) bool { return e.grants[i].key.compare(s.key) >= 0 })
	for i := first; i < len(e.grants) && e.grants[i].key == s.key; i++ {
		if e.grants[i].bootID == s.bootID && e.grants[i].expiresAt == s.expiresAt {
			return int32(i)
		}
		if e.grants[i].bootID == s.bootID && found == noGrant {
			found = i
		}
	}
	return int32(found)
}

// getAppliedGrant returns the last grant that was applied up to s in its boot, or nil.
func (e *chargerEvents) getAppliedGrant(s *state) *grant {
	if s.grantIndex == noGrant {
		return nil
	}
	return &e.grants[s.grantIndex]
}

// findReportedState returns the state that status reported, or nil.
func (e *chargerEvents) findReportedState(status statusID) *state {
	if e.charger.ocpp != nil {
		return nil // Its Status has the gateway's clock.
	}
	index := sort.Search(len(e.states), func(i int) bool {
		return cmp.Or(cmp.Compare(e.states[i].bootID, status.bootID), cmp.Compare(e.states[i].minStatusClock, status.clock)) > 0
	}) - 1
	if index < 0 || e.states[index].bootID != status.bootID {
		return nil
	}
	return &e.states[index]
}

// findFirstGrantAbove returns the index of the first grant with a key above key.
func (e *chargerEvents) findFirstGrantAbove(key grantKey) int {
	return sort.Search(len(e.grants), func(i int) bool { return e.grants[i].key.compare(key) > 0 })
}
