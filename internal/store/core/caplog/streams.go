package caplog

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
)

const (
	// Retention is the age at which the records of caps are deleted.
	Retention = 400 * 24 * time.Hour
	// NightRetention is that of shortfalls.
	NightRetention = 90 * 24 * time.Hour
)

// Short names of the classes of records.
const (
	lastingPeriod  = wire.CapRecordClass_CAP_RECORD_CLASS_LASTING_PERIOD
	deletedPeriod  = wire.CapRecordClass_CAP_RECORD_CLASS_DELETED_PERIOD
	replacedPeriod = wire.CapRecordClass_CAP_RECORD_CLASS_REPLACED_PERIOD
	lastingExcess  = wire.CapRecordClass_CAP_RECORD_CLASS_LASTING_EXCESS
	briefExcess    = wire.CapRecordClass_CAP_RECORD_CLASS_BRIEF_EXCESS
	runExcess      = wire.CapRecordClass_CAP_RECORD_CLASS_RUN_EXCESS
	frequentExcess = wire.CapRecordClass_CAP_RECORD_CLASS_FREQUENT_EXCESS
	gapClass       = wire.CapRecordClass_CAP_RECORD_CLASS_GAP
	spanClass      = wire.CapRecordClass_CAP_RECORD_CLASS_SPAN
	nightClass     = wire.CapRecordClass_CAP_RECORD_CLASS_NIGHT
)

// classConfig has sizes in MiB. A queue holds more than the log of format version 4 did, so a migration drops nothing.
type classConfig struct {
	class                 wire.CapRecordClass
	queueMiB, reservedMiB int
}

// tierClasses share a tier's budget, and give up their records in this order.
var tierClasses = [...]classConfig{
	{deletedPeriod, 8, 16}, {replacedPeriod, 16, 144}, {frequentExcess, 8, 16}, {briefExcess, 16, 144},
	{lastingPeriod, 24, 96}, {runExcess, 4, 32}, {lastingExcess, 16, 64},
}

// sharedClasses have no tier. Each has a budget of its own.
var sharedClasses = [...]classConfig{{gapClass, 16, 128}, {spanClass, 8, 64}, {nightClass, 16, 256}}

type stream struct {
	facts.Stream
	class    wire.CapRecordClass
	isSafety bool
}

// streams has the shared classes, then those of the safety tier, then those of the utility tier.
var streams [len(sharedClasses) + 2*len(tierClasses)]stream

// firstStreamID is above those of the audit trail.
const firstStreamID = 16

// A merge reads other streams, so an initializer of streams would depend on itself.
func init() {
	list := streams[:0]
	addStreams := func(configs []classConfig, isSafety bool) {
		for _, config := range configs {
			added := stream{class: config.class, isSafety: isSafety, Stream: facts.Stream{
				ID: firstStreamID + 2*byte(config.class), QueueBytes: config.queueMiB << 20, ReservedBytes: uint64(config.reservedMiB) << 20, Summarize: summarizeRecord,
			}}
			if isSafety {
				added.ID++
			}
			added.Merge = added.selectMerge()
			list = append(list, added)
		}
	}
	addStreams(sharedClasses[:], false)
	addStreams(tierClasses[:], true)
	addStreams(tierClasses[:], false)
}

// findStream returns an index in streams.
func findStream(class wire.CapRecordClass, isSafety bool) int {
	for index := range streams {
		if streams[index].class == class && streams[index].isSafety == isSafety {
			return index
		}
	}
	panic("no stream has records of the class " + class.String() + " in the tier " + wire.GetCapTier(isSafety))
}

// ListBudgets returns a budget for each tier and for each shared class.
func ListBudgets() []facts.Budget {
	newBudget := func(name string, retention time.Duration, isSafety bool, configs ...classConfig) facts.Budget {
		budget := facts.Budget{Name: name, Retention: retention}
		for _, config := range configs {
			budget.Streams = append(budget.Streams, &streams[findStream(config.class, isSafety)].Stream)
		}
		return budget
	}
	return []facts.Budget{
		newBudget("caps_safety", Retention, true, tierClasses[:]...), newBudget("caps_utility", Retention, false, tierClasses[:]...),
		newBudget("gaps", Retention, false, sharedClasses[0]), newBudget("depot_labels", Retention, false, sharedClasses[1]),
		newBudget("shortfalls", NightRetention, false, sharedClasses[2]),
	}
}

// summarizeRecord starts an excess or a gap early, since a timeline may extend it back to the start of its rule.
func summarizeRecord(data []byte) facts.Summary {
	record, marginMicros := facts.MustDecode(data, &wire.CapRecord{}), caphistory.MaxConfirmationInterval.Microseconds()
	switch {
	case record.Period != nil:
		return facts.Summary{Start: record.Period.Start, End: record.Period.End, Terms: [2][]byte{[]byte(record.Period.Rule.Id)}}
	case record.Excess != nil:
		ruleID, _ := wire.ParseBudgetID(record.Excess.RuleId)
		return facts.Summary{Start: record.Excess.Start - marginMicros, End: record.Excess.End, Terms: [2][]byte{[]byte(ruleID)}}
	case record.Gap != nil:
		return facts.Summary{Start: record.Gap.Start - marginMicros, End: record.Gap.End}
	case record.Span != nil:
		return facts.Summary{Start: record.Span.Start, End: record.Span.End}
	}
	return facts.Summary{Start: record.AppendedAt, End: record.AppendedAt, Terms: [2][]byte{[]byte(record.Night.Date)}}
}
