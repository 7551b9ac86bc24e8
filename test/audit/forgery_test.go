package main

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func editEvents(edit func(*event)) func(*testing.T, []*event) []*event {
	return func(_ *testing.T, events []*event) []*event {
		for _, e := range events {
			edit(e)
		}
		return events
	}
}

func removeEvents(isRemoved func(*event) bool) func(*testing.T, []*event) []*event {
	return func(_ *testing.T, events []*event) []*event { return slices.DeleteFunc(events, isRemoved) }
}

// listSuccesses returns the successful exchanges of one kind, in the order of their responses.
func listSuccesses(t *testing.T, events []*event, kind string) (successes []*exchange) {
	requests := map[int64]*event{}
	for _, e := range events {
		if e.Request != nil {
			requests[e.Attempt] = e
		} else if sent := requests[e.Attempt]; e.Response != nil && e.Response.isSuccess() && sent.Request.Kind == kind {
			successes = append(successes, &exchange{request: sent.Request, response: e.Response, sendTime: sent.Time, receiveTime: e.Time})
		}
	}
	require.NotEmpty(t, successes, kind)
	return successes
}

// editLastResponse edits the last successful exchange of a kind that is not the repeat of a saved write.
func editLastResponse(kind string, edit func(*exchange)) func(*testing.T, []*event) []*event {
	return func(t *testing.T, events []*event) []*event {
		var last *exchange
		isSaved := map[string]bool{}
		for _, x := range listSuccesses(t, events, kind) {
			if x.IdempotencyKey == "" || !isSaved[x.IdempotencyKey] {
				last, isSaved[x.IdempotencyKey] = x, true
			}
		}
		edit(last)
		return events
	}
}

// returnStaleRead makes one read return what an earlier read of the rule returned, after a third saw it change.
func returnStaleRead(t *testing.T, events []*event) []*event {
	readsByRule := map[string][]*exchange{}
	for _, x := range listSuccesses(t, events, kindRuleRead) {
		reads := readsByRule[x.RuleID]
		if count := len(reads); count >= 2 && reads[count-1].receiveTime < x.sendTime && reads[count-2].response.Rule.Version < reads[count-1].response.Rule.Version {
			x.response.Rule = reads[count-2].response.Rule
			break
		}
		readsByRule[x.RuleID] = append(reads, x)
	}
	return events
}

func applyRepeatsAgain(t *testing.T, events []*event) []*event {
	isSaved := map[string]bool{}
	for _, x := range listSuccesses(t, events, kindRuleWrite) {
		if isSaved[x.IdempotencyKey] {
			x.response.Version++
		}
		isSaved[x.IdempotencyKey] = true
	}
	return events
}

func refuseSavedWrites(t *testing.T, events []*event) []*event {
	writes := listSuccesses(t, events, kindRuleWrite)
	for _, x := range writes {
		if x.IdempotencyKey == writes[0].IdempotencyKey {
			*x.response = response{Code: http.StatusServiceUnavailable}
		}
	}
	return events
}

// extendOutage claims that a majority of the stores was down during the healthy phase.
func extendOutage(_ *testing.T, events []*event) []*event {
	index := slices.IndexFunc(events, func(e *event) bool { return e.Marker == markerHealthy })
	events = slices.Insert(events, index, &event{Time: events[index].Time, Marker: markerMajorityLost})
	return append(events, &event{Time: events[len(events)-1].Time, Marker: markerMajorityRestored})
}

func delayResponsesInOutage(t *testing.T, events []*event) []*event {
	events = extendOutage(t, events)
	for _, e := range events {
		if e.Response != nil || e.Marker == markerMajorityRestored {
			e.Time += maxRefusalTime
		}
	}
	return events
}

// insertSilence ends the healthy phase with a silence just over maxSilence.
func insertSilence(_ *testing.T, events []*event) []*event {
	index := slices.IndexFunc(events, func(e *event) bool { return e.Marker == markerEnd })
	return slices.Insert(events, index, &event{Time: events[index].Time, Silence: maxSilence + 1})
}

func dropGrantsWhileHealthy(_ *testing.T, events []*event) []*event {
	index := slices.IndexFunc(events, func(e *event) bool { return e.Marker == markerHealthy })
	return append(events[:index], slices.DeleteFunc(events[index:], func(e *event) bool { return e.Grant != nil })...)
}

// copyEventsToSpare replaces the frames of each spare with those of its original.
func copyEventsToSpare(_ *testing.T, events []*event) (forged []*event) {
	for _, e := range events {
		if e.Device.IsSpare {
			continue
		}
		forged = append(forged, e)
		if e.Device.Charger != "" {
			duplicate := *e
			duplicate.Device.IsSpare = true
			forged = append(forged, &duplicate)
		}
	}
	return forged
}
