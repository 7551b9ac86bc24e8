package verify

// exemption is a reason for which a check does not judge an event. docs/history.md defines each.
type exemption int

const (
	exemptAfterCutoff exemption = iota
	exemptChargerWithoutState
	exemptRenewal
	exemptRaiseNearScheduledStart
	exemptStartWithoutNotice
	exemptDecreaseInShutdown
	exemptUnreadWrite
	exemptChangeInFault
	exemptChangeUnmeasured
	exemptChangeAtEnd
	exemptChangeUnderTotal
	exemptImpairedTarget
	exemptFailedGateway
	exemptFinalLimit
	exemptSlowCharger
	exemptUntrustedLease
	exemptFallback
	exemptStopUnreachable
	exemptStopWithoutGrant
	exemptStopOnArrival
	exemptStopUnderTotal
	exemptStopUndetermined
	exemptStopAfterRestore
	exemptStopUnderNewCap
	exemptStopAtEnd
	exemptExpiry
	exemptRestart
	exemptCapHistoryWindow
	exemptCapHistoryCause
	exemptionCount
)

var exemptionNames = [exemptionCount]string{
	exemptAfterCutoff:             "event_after_cutoff",
	exemptChargerWithoutState:     "charger_without_state",
	exemptRenewal:                 "renewal_after_unseen_decrease",
	exemptRaiseNearScheduledStart: "raise_near_scheduled_start",
	exemptStartWithoutNotice:      "start_without_notice",
	exemptDecreaseInShutdown:      "decrease_in_shutdown",
	exemptUnreadWrite:             "write_not_read_back",
	exemptChangeInFault:           "change_in_fault",
	exemptChangeUnmeasured:        "change_unmeasured",
	exemptChangeAtEnd:             "change_pending_at_end",
	exemptChangeUnderTotal:        "change_under_total",
	exemptImpairedTarget:          "target_of_impaired_charger",
	exemptFailedGateway:           "ocpp_charger_of_failed_gateway",
	exemptFinalLimit:              "final_limit_undetermined",
	exemptSlowCharger:             "slow_charger_undetermined",
	exemptUntrustedLease:          "lease_not_trusted",
	exemptFallback:                "fallback_for_unknown_demand",
	exemptStopUnreachable:         "stop_of_unreachable_charger",
	exemptStopWithoutGrant:        "stop_without_grant",
	exemptStopOnArrival:           "stop_on_arrival",
	exemptStopUnderTotal:          "stop_under_total",
	exemptStopUndetermined:        "stop_undetermined",
	exemptStopAfterRestore:        "stop_after_restore",
	exemptStopUnderNewCap:         "stop_under_new_cap_in_fault",
	exemptStopAtEnd:               "stop_at_end",
	exemptExpiry:                  "expiry_not_attributable",
	exemptRestart:                 "restart_after_unseen_stop",
	exemptCapHistoryWindow:        "cap_window_not_compared",
	exemptCapHistoryCause:         "recorded_excess_near_fault",
}

// countExemption counts one event if isExempt is set, and returns isExempt.
func (t *checkResults) countExemption(reason exemption, isExempt bool) bool {
	if isExempt {
		t.exemptCounts[reason]++
	}
	return isExempt
}
