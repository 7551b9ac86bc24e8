package eventlog

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// ReadRuleEndPosition returns that of the tier's latest RuleEnds.
func ReadRuleEndPosition(store kv.Reader, tier string) (*wire.RuleEndPosition, error) {
	position := &wire.RuleEndPosition{}
	_, err := kv.ReadMessage(store, []byte(ruleEndPrefix+tier), position)
	return position, err
}

// ApplyRuleEnds logs the events of ends, and saves its position. unixMicros is the time of the entry.
func ApplyRuleEnds(store kv.Writer, retention Retention, unixMicros int64, ends *wire.RuleEnds) error {
	a, err := newApplication(store, 0, &wire.EventReport{UnixMicros: unixMicros}) // No behaviour of these events depends on the format version.
	if err != nil {
		return err
	}
	for _, event := range ends.Events {
		a.report.DepotId, a.report.Labels = event.DepotId, event.Labels
		if err := a.appendEvent(event.CloneVT()); err != nil {
			return err
		}
	}
	if _, err := kv.WriteMessage(store, []byte(ruleEndPrefix+ends.Tier), ends.Position); err != nil {
		return err
	}
	return a.saveLogs(&retention)
}
