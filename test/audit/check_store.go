package main

import (
	"maps"
	"net/http"
	"reflect"
	"slices"
	"sort"
	"strings"
	"time"
)

// ruleState is a rule's value from one write to the next. The versions of the
// acknowledged writes give their order, so no search for a linearization is needed.
type ruleState struct {
	version  uint64
	sendTime time.Duration
	// value is nil while the rule does not exist.
	value *rule
}

// getVisibleVersion returns the version that a read shows, or 0 if the rule does not exist.
func (s ruleState) getVisibleVersion() uint64 {
	if s.value == nil {
		return 0
	}
	return s.version
}

// ruleStates holds each rule's states in version order.
type ruleStates map[string][]ruleState

// listFrom returns the state of a rule at revision, followed by all later ones.
func (s ruleStates) listFrom(id string, revision uint64) []ruleState {
	states := s[id]
	index := sort.Search(len(states), func(i int) bool { return states[i].version > revision })
	if index == 0 {
		return append([]ruleState{{}}, states...)
	}
	return states[index-1:]
}

// hasStateDuring reports whether a state that x may have observed satisfies the predicate.
func (s ruleStates) hasStateDuring(x *exchange, id string, predicate func(ruleState) bool) bool {
	for _, state := range s.listFrom(id, x.floor) {
		if state.sendTime > x.receiveTime {
			return false
		}
		if predicate(state) {
			return true
		}
	}
	return false
}

// listChanges returns each rule that a saved write changed, with nil for a delete.
func (w *write) listChanges() map[string]*rule {
	changes := map[string]*rule{}
	if w.Batch != nil {
		for _, value := range w.Batch.Put {
			value.Version = w.version
			changes[value.ID] = &value
		}
		for _, id := range w.Batch.Delete {
			changes[id] = nil
		}
	}
	return changes
}

func (h *history) checkStore() {
	states := h.replayWrites()
	for _, attempt := range slices.Sorted(maps.Keys(h.exchanges)) {
		x := h.exchanges[attempt]
		h.checkResponseCode(x)
		switch {
		case x.isConditionFailure():
			h.checkConditionFailure(states, x)
		case x.Kind == kindRuleRead && (x.response.isSuccess() || x.response.Code == http.StatusNotFound):
			isPossible := states.hasStateDuring(x, x.RuleID, func(s ruleState) bool { return reflect.DeepEqual(s.value, x.response.Rule) })
			h.require(isPossible, checkRead, x.receiveTime, "GET %s returned %+v after version %d was seen", x.Path, x.response.Rule, x.floor)
		case x.Kind == kindRuleList && x.response.isSuccess():
			h.checkList(states, x)
		}
	}
	h.checkAuditEntries()
}

// replayWrites applies the saved writes in version order, and checks their order and conditions.
func (h *history) replayWrites() ruleStates {
	states := ruleStates{}
	previous := &write{}
	for _, w := range h.savedWrites {
		h.require(w.version > w.floor && w.version > previous.version, checkWriteOrder, w.sendTime,
			"%s got version %d; version %d was seen before it was sent, and the previous write has %d", w.IdempotencyKey, w.version, w.floor, previous.version)
		previous = w
		for id, value := range w.listChanges() {
			if expected, ok := w.Batch.IfVersions[id]; ok {
				actual := states.listFrom(id, w.version)[0].getVisibleVersion()
				h.require(actual == expected, checkCondition, w.sendTime, "%s required version %d of %s, and replaced version %d", w.IdempotencyKey, expected, id, actual)
			}
			states[id] = append(states[id], ruleState{w.version, w.sendTime, value})
		}
	}
	return states
}

func (h *history) checkConditionFailure(states ruleStates, x *exchange) {
	isPossible := false
	for id, expected := range x.Batch.IfVersions {
		isPossible = isPossible || states.hasStateDuring(x, id, func(s ruleState) bool { return s.getVisibleVersion() != expected })
	}
	h.require(isPossible, checkCondition, x.receiveTime, "%s got %d although the versions were %v", x.IdempotencyKey, x.response.Code, x.Batch.IfVersions)
}

// checkList requires the exact state at the list's revision, which also shows that batches are atomic.
func (h *history) checkList(states ruleStates, x *exchange) {
	revision := x.response.Revision
	expected, actual := map[string]rule{}, map[string]rule{}
	for id := range states {
		if value := states.listFrom(id, revision)[0].value; value != nil {
			expected[id] = *value
		}
	}
	for _, value := range x.response.Rules {
		actual[value.ID] = value
	}
	h.require(revision >= x.floor && reflect.DeepEqual(expected, actual), checkRead, x.receiveTime,
		"the list at revision %d, requested after version %d was seen, is stale or differs from the acknowledged writes", revision, x.floor)
}

// checkAuditEntries compares the audit trail with the acknowledged rule changes. That finds a write
// that was lost, applied twice or applied despite a 503, even if no read saw it.
func (h *history) checkAuditEntries() {
	type change struct {
		version uint64
		ruleID  string
	}
	listTimes := map[change]time.Duration{}
	for _, x := range h.exchanges {
		for _, entry := range x.response.Entries {
			if strings.Contains(entry.Action, "rule") {
				listTimes[change{entry.Version, entry.Subject}] = x.receiveTime
			}
		}
	}
	for _, w := range h.savedWrites {
		for id := range w.listChanges() {
			_, isListed := listTimes[change{w.version, id}]
			h.require(isListed, checkAuditTrail, w.sendTime, "version %d of %s was acknowledged and has no audit entry", w.version, id)
			delete(listTimes, change{w.version, id})
		}
	}
	for unexpected, listTime := range listTimes {
		h.require(false, checkAtMostOnce, listTime, "version %d of %s has an audit entry, and no request got that version", unexpected.version, unexpected.ruleID)
	}
}
