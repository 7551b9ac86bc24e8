package simulation

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// PropertyHistory is that the cap history has no exceeded cap as enforced, and omits none.
const PropertyHistory Property = "history"

const (
	// maxRuleDelay is how late an owner may learn of a rule without a gap in the history:
	// the store's tick, the latency and the longest interval between confirmations.
	maxRuleDelay = 2 * time.Second
	// maxReportAge is the latest time, which no owner need have reported yet.
	maxReportAge       = 5 * time.Second
	excessSamplePeriod = 200 * time.Millisecond
)

// excessLog has instants at which the devices exceeded a safety or utility cap.
type excessLog struct {
	// nextSampleAt has the caps that are exceeded now.
	nextSampleAt map[*capacity]time.Duration
	samples      []excessSample
}

type excessSample struct {
	rule       *wire.Rule
	depotID    string
	unixMicros int64
	excessAmps int32
}

// observeExcess runs for each cap after every event.
func (o *oracle) observeExcess(c *capacity, exposureAmps int32) {
	log := &o.excesses
	if exposureAmps <= c.savedAmps || !c.rule.HasCapHistory() || c.isScheduled() && !c.isActive {
		if len(log.nextSampleAt) > 0 {
			delete(log.nextSampleAt, c)
		}
		return
	}
	if log.nextSampleAt == nil {
		log.nextSampleAt = map[*capacity]time.Duration{}
	}
	if sampleAt, isExceeded := log.nextSampleAt[c]; !isExceeded {
		log.nextSampleAt[c] = o.now + maxRuleDelay
	} else if o.now >= sampleAt {
		depotID := c.depotID
		if c.slot != nil {
			depotID = c.slot.depotID
		}
		log.nextSampleAt[c] = o.now + excessSamplePeriod
		// A removed depot has no rules, though its wires remain.
		read := &wire.Read{TokenId: o.store.tokenID, Query: &wire.Read_Topology{Topology: &wire.TopologyFilter{DepotIds: []string{depotID}}}}
		if o.store.state.Read(read).Decode().Refusal == nil {
			log.samples = append(log.samples, excessSample{c.rule, depotID, o.store.readWallClock(), exposureAmps - c.savedAmps})
		}
	}
}

// checkHistory ends a schedule. A clock that was set gives two instants the same time.
func (o *oracle) checkHistory() {
	if o.store.hasClockJumped || len(o.excesses.samples) == 0 {
		return
	}
	filter := &wire.CapHistoryFilter{Until: o.store.readWallClock()}
	result := o.store.state.Read(&wire.Read{TokenId: o.store.tokenID, Query: &wire.Read_CapHistory{CapHistory: filter}}).Decode()
	intervals, err := caphistory.BuildTimeline(filter, result.CapHistory.Records, filter.Until)
	if err != nil {
		panic(err)
	}
	for _, interval := range intervals {
		o.logf(label("history"), "%v to %v: %s in %s, excess {%v}, gap {%v}",
			o.store.getTime(interval.Start), o.store.getTime(interval.End), interval.Period.GetRule().GetId(), interval.DepotID, interval.Excess, interval.Gap)
	}
	for _, sample := range o.excesses.samples {
		if filter.Until-sample.unixMicros > maxReportAge.Microseconds() {
			o.checkExcessSample(sample, intervals)
		}
	}
}

func (o *oracle) checkExcessSample(sample excessSample, intervals []caphistory.Interval) {
	state := "nothing"
	for _, interval := range intervals {
		isOfSample := interval.Period == nil || interval.Period.Rule.Id == sample.rule.Id && interval.DepotID == sample.depotID
		// An owner whose clock stands still dates an excess's end by its latest confirmation, which may end a gap.
		if isEnforced := interval.Excess == nil && interval.Gap == nil; !isEnforced && o.statistics.ActionCounts["freeze controller clock"] > 0 {
			interval.End += caphistory.MaxConfirmationInterval.Microseconds()
		}
		switch {
		case !isOfSample || sample.unixMicros < interval.Start || sample.unixMicros >= interval.End:
		case interval.Gap != nil:
			return
		case interval.Excess == nil:
			state = "it as enforced"
		case interval.Excess.ExcessAmps < sample.excessAmps && interval.Excess.Total == nil:
			state = "a smaller excess"
		default:
			o.statistics.RecordedExcessCount++
			return
		}
	}
	o.reportViolation(PropertyHistory, "rule %s version %d was exceeded by %d A in %s at %v, but the history has %s",
		sample.rule.Id, sample.rule.Version, sample.excessAmps, sample.depotID, o.store.getTime(sample.unixMicros), state)
}
