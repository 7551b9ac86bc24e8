package simulation

import (
	"fmt"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// openEditBugs match the features and steps of the schedules in which a bug of docs/known-faults.md exceeds a cap.
// Each has a seed in open_seeds.txt, and leaves this list with its fix. -keep-going and -trace-events report them too.
var openEditBugs = []*regexp.Regexp{
	regexp.MustCompile(`lost high reading`),
	regexp.MustCompile(`lost fault`),
}

func isOpenEditBug(violation *Violation) bool {
	description := fmt.Sprintf("%+v %s", violation.Features, violation.Steps)
	return violation.Property == PropertyCaps && slices.ContainsFunc(openEditBugs, func(bug *regexp.Regexp) bool { return bug.MatchString(description) })
}

// TestEditSchedules runs each combination once by default.
func TestEditSchedules(t *testing.T) {
	count := *scheduleCount
	if count == defaultScheduleCount {
		count = uint64(len(editCases))
	}
	result := checkSchedules(t, count, testOptions[t.Name()])
	if result.scheduleCount < len(editCases) {
		return
	}
	for _, kind := range editKinds {
		require.Positive(t, result.ActionCounts[kind.name], kind.name)
	}
	require.NotContains(t, []int{result.EnforcedCapCount, result.SecuredCapCount, result.EnforcedTotalCount}, 0)
}
