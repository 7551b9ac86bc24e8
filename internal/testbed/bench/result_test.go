package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
)

func TestValidityErrorNamesTheFirstViolationOfEachCheck(t *testing.T) {
	result := Result{Workload: "storm", Report: verify.Report{ViolationCount: 3, Violations: []verify.Violation{
		{Promise: "P1", Check: "ratings", Message: "41 A"},
		{Promise: "P1", Check: "ratings", Message: "42 A"},
		{Promise: "P4", Check: "p99", Message: "1200 ms"},
	}}}
	require.EqualError(t, result.CheckValidity(), `violation_count is 3, expected 0
first violation of P1 ratings at 00:00:00.000000: 41 A
first violation of P4 p99 at 00:00:00.000000: 1200 ms`)
}

func TestRunCountsOnlyIfAllOfItsLoadWasVerified(t *testing.T) {
	result := Result{Workload: "storm", Report: verify.Report{SkippedEventCount: 7}}
	require.NoError(t, result.CheckValidity(), "a running cluster records events after the load")
	result.IsLoadCutOff = true
	require.ErrorContains(t, result.CheckValidity(), "7 events skipped")
}
