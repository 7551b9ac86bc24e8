package state

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/audit"
	"github.com/veltra-depots/ampgrant/internal/store/core/caplog"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

// NeedsRecords reports whether read is about the audit trail, the cap history or the shortfalls.
func NeedsRecords(read *wire.Read) bool {
	switch read.Query.(type) {
	case *wire.Read_Audit, *wire.Read_CapHistory, *wire.Read_Shortfalls:
		return true
	}
	return false
}

// ReadWithRecords is Read for a query that NeedsRecords. records is a snapshot of facts.Collection from before the
// view was taken. The error is facts.ErrStale if it is too old, and otherwise one of records.
func (v *View) ReadWithRecords(records kv.Reader, isCanceled func() bool) (*wire.ReadResult, error) {
	v.linkDepots()
	s := v.state
	s.isCanceled = isCanceled
	caller, refusal := s.authenticate(v.read)
	if refusal != nil {
		return &wire.ReadResult{Refusal: refusal}, nil
	}
	result, err := s.readFacts(caller, v.read, records)
	if err != nil || isCanceled() {
		return nil, err
	}
	result.Revision, result.TopologyRevision = s.revision, s.fleet.TopologyRevision
	return result, nil
}

// readQueuedFacts answers from the state alone, which has all facts until the record store has confirmed some.
func (s *State) readQueuedFacts(caller *wire.Token, read *wire.Read) *wire.ReadResult {
	result, err := s.readFacts(caller, read, &kv.Memory{})
	if err != nil {
		return &wire.ReadResult{Refusal: refusals.Newf(wire.Refusal_CODE_CONFLICT, "query", "", "needs the record store: %v", err)}
	}
	return result
}

func (s *State) readFacts(caller *wire.Token, read *wire.Read, records kv.Reader) (*wire.ReadResult, error) {
	// The cluster version rises only once every node has been upgraded.
	if s.isReplaying(migrate.HistoryInState) {
		migrated := s.copyShallow()
		migrated.history.capLog = s.history.getCapLog().Clone()
		migrated.migrateFacts()
		s = migrated
	}
	reader := &caplog.Reader{Log: s.history.getCapLog(), Fleet: (*capFleet)(s), Records: records, Caller: caller, UnixMicros: s.rules.Clock.UnixMicros, IsCanceled: s.isCanceled}
	switch query := read.Query.(type) {
	case *wire.Read_CapHistory:
		return s.readCapHistory(reader, query.CapHistory)
	case *wire.Read_Shortfalls:
		return s.readShortfalls(reader, query.Shortfalls)
	}
	return s.readAudit(reader, read.GetAudit())
}

func (s *State) readAudit(reader *caplog.Reader, filter *wire.AuditFilter) (*wire.ReadResult, error) {
	// An export would otherwise skip every entry up to its old position without a word.
	if filter.GetAfterNumber() > s.history.getTrail().LatestNumber {
		return &wire.ReadResult{Refusal: refusals.Newf(wire.Refusal_CODE_CONFLICT, "after", filter.GetAfterNumber(),
			"is above the latest entry, %d; it is from another cluster, or from before a restore", s.history.getTrail().LatestNumber)}, nil
	}
	query := audit.Query{Filter: filter, PageSize: getPageSize(filter.GetLimit()), IsCanceled: s.isQueryCanceled}
	if permission := reader.NewAccessHistory(reader.Caller); reader.Caller.IsLimited() {
		query.IsDepotVisible, query.HasDenialInDoubt = permission.CouldAccessDepot, &permission.HasDenialInDoubt
		query.IsVisible = func(entry *wire.AuditEntry, rule *wire.Rule, chargerDepotID string) bool {
			switch scope := rule.Scope; {
			case scope.Charger != "":
				// An entry from before Version4 has no depot, so the charger's present one decides.
				if chargerDepotID == "" && !entry.HasUnknownCharger {
					chargerDepotID = s.rules.ResolveRule(rule).GetChargerDepotID()
				}
				return permission.CouldAccessDepot(entry, chargerDepotID)
			case scope.Depot != "":
				return permission.CouldAccessDepot(entry, scope.Depot)
			default:
				return scope.Fleet || fleet.HasLabels(scope.Labels, reader.Caller.Labels) || permission.CouldAccessLabels(entry, scope.Labels)
			}
		}
	}
	if depotID := filter.GetLabelsDepotId(); depotID != "" {
		selectLabelRules(&query, reader.NewAccessHistory(&wire.Token{DepotIds: []string{depotID}}))
	}
	result, err := s.history.getTrail().Read(query, reader.Records)
	if err == nil {
		result.HasSelectedLabels, err = filter.GetLabelsDepotId() != "", reader.GetError()
	}
	return result, err
}

// selectLabelRules narrows query to the rules without labels, and those whose labels the one depot of history had at their time.
func selectLabelRules(query *audit.Query, history *caplog.AccessHistory) {
	isVisible := query.IsVisible
	if isVisible == nil {
		query.IsDepotVisible, query.HasDenialInDoubt = func(*wire.AuditEntry, string) bool { return true }, new(bool)
	}
	query.IsVisible = func(entry *wire.AuditEntry, rule *wire.Rule, chargerDepotID string) bool {
		if isVisible != nil && !isVisible(entry, rule, chargerDepotID) {
			return false
		}
		history.HasDenialInDoubt = false
		isSelected := len(rule.Scope.Labels) == 0 || history.CouldAccessLabels(entry, rule.Scope.Labels)
		*query.HasDenialInDoubt = *query.HasDenialInDoubt || history.HasDenialInDoubt
		return isSelected
	}
}

func (s *State) readCapHistory(reader *caplog.Reader, filter *wire.CapHistoryFilter) (*wire.ReadResult, error) {
	answer, err := reader.ReadCaps(filter)
	if err != nil {
		return nil, err
	}
	if refusal := s.checkCapAnswer(reader.Caller, filter, &answer); refusal != nil {
		return &wire.ReadResult{Refusal: refusal}, nil
	}
	return &wire.ReadResult{CapHistory: &wire.CapHistoryResult{Records: answer.Records}}, nil
}

func (s *State) checkCapAnswer(caller *wire.Token, filter *wire.CapHistoryFilter, answer *caplog.Answer) *wire.Refusal {
	if filter.DepotId != "" && !answer.HasDepot {
		if refusal := s.checkDepotAccess(caller, filter.DepotId); refusal != nil {
			return refusal
		}
	}
	if answer.IsTooLarge {
		return refusals.Newf(wire.Refusal_CODE_INVALID, "from", "", "the history of this period exceeds %d bytes; choose a shorter period or one depot", caplog.MaxAnswerBytes)
	}
	if filter.RuleId == "" || answer.HasRule {
		return nil
	}
	rule := s.rules.Set.GetRule(filter.RuleId)
	switch isVisible := rule != nil && s.rules.CanSeeRule(caller, rule); {
	case isVisible && !rule.HasCapHistory():
		return refusals.Newf(wire.Refusal_CODE_INVALID, "id", rule.Id, "is an operator rule; only safety and utility rules have a history")
	case !isVisible && !answer.MayLackRules:
		return refusals.Newf(wire.Refusal_CODE_NOT_FOUND, "id", filter.RuleId, "no such rule, now or in the history")
	}
	return nil
}

func (s *State) readShortfalls(reader *caplog.Reader, filter *wire.ShortfallFilter) (*wire.ReadResult, error) {
	shortfalls, err := reader.ReadShortfalls(filter)
	result := &wire.ReadResult{Shortfalls: shortfalls}
	if filter.DepotId != "" && len(shortfalls) == 0 {
		result.Refusal = s.checkDepotAccess(reader.Caller, filter.DepotId)
	}
	return result, err
}
