package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

func TestMain(m *testing.M) {
	runMemberIfChild()
	os.Exit(m.Run())
}

func generateWorkload(t *testing.T) *workload.Workload {
	trace, err := workload.Generate(workload.Config{Name: workload.Peak, Seed: 1, Scale: 0.01, ChangesPerSecond: 100, Duration: 2 * time.Second})
	require.NoError(t, err)
	return trace
}

func TestTargetsAreWrittenOnlyWhenTheyChange(t *testing.T) {
	for _, isRulesOnly := range []bool{false, true} {
		_, changes, err := planChanges(generateWorkload(t), isRulesOnly)
		require.NoError(t, err)
		countByEffect := map[bool]int{}
		for _, change := range changes {
			hasTargets := strings.HasPrefix(change.operations[len(change.operations)-1].key, targetsPrefix)
			assert.Equal(t, change.affectsCharger && !isRulesOnly, hasTargets)
			countByEffect[change.affectsCharger]++
		}
		assert.Len(t, countByEffect, 2)
	}
}

func TestEveryRuleChangeIsDelivered(t *testing.T) {
	trace, directory := generateWorkload(t), t.TempDir()
	require.NoError(t, trace.WriteTrace(directory))
	expectedCount := 0
	for event, err := range trace.Events {
		require.NoError(t, err)
		if event.Put != nil {
			expectedCount++
		}
	}
	for _, batchSize := range []int{1, 100} {
		t.Run(fmt.Sprint("batch_size_", batchSize), func(t *testing.T) {
			t.Parallel()
			actual, err := runBenchmark(t.Context(), options{
				TraceDirectory: directory, ParentDirectory: t.TempDir(), BatchSize: batchSize, CompactionInterval: 100 * time.Millisecond,
			})
			require.NoError(t, err)
			assert.Zero(t, actual.FailedWriteCount, actual.FirstError)
			assert.Equal(t, expectedCount, actual.AllDeliveryMs.Count)
			assert.Less(t, actual.DeliveryMs.Count, expectedCount)
			assert.Positive(t, actual.DeliveryMs.P50)
			assert.Positive(t, actual.CompactionCount)
			assert.Positive(t, actual.ServerCPUCores)
		})
	}
}
