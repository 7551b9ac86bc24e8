package store_test

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

var auditEntryCount = flag.Int("audit-entries", 100_000, "the number of rule changes in BenchmarkAuditTrail")

func (c *cluster) readAudit(filter *wire.AuditFilter) (result *wire.ReadResult) {
	c.t.Helper()
	c.waitUntil(func() bool {
		result, _ = c.api.Read(c.t.Context(), &wire.Read{TokenId: "admin", Query: &wire.Read_Audit{Audit: filter}})
		return result != nil
	}, "an answer to the read")
	require.Nil(c.t, result.Refusal)
	return result
}

// readGauge returns the sum of the series with name whose labels, if any, have labelValue.
func (m *member) readGauge(t testing.TB, name, labelValue string) (sum float64) {
	families, err := m.registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, series := range family.Metric {
			if family.GetName() == "ampgrant_store_"+name && (len(series.Label) == 0 || series.Label[0].GetValue() == labelValue) {
				sum += series.Gauge.GetValue()
			}
		}
	}
	return sum
}

func (c *cluster) waitForEmptyFactQueues() {
	c.t.Helper()
	for _, member := range c.members {
		c.waitUntil(func() bool { return member.readGauge(c.t, "history_queue_fill_ratio", "") == 0 }, "empty queues in "+member.name)
	}
}

func TestWritesAndTheirAuditEntriesOutlastAnOutageOfTheRecordStore(t *testing.T) {
	c := newCluster(t, 3)
	c.waitForRecordMembers()
	c.waitForEmptyFactQueues()
	storedCount := c.readAudit(&wire.AuditFilter{}).LatestAuditNumber
	// Without their directories the members have no record group, and create none.
	hiddenDirectory := t.TempDir()
	moveRecords := func(isHidden bool) {
		c.stopAllMembers()
		for name, member := range c.members {
			source, target := filepath.Join(member.dataDirectory, "records"), filepath.Join(hiddenDirectory, name)
			if !isHidden {
				require.NoError(t, os.RemoveAll(source))
				source, target = target, source
			}
			require.NoError(t, os.Rename(source, target))
			c.startMember(member)
		}
	}

	moveRecords(true)
	version := c.saveWrite(newCreateWrite("cut", "safety"))
	followed := c.readAudit(&wire.AuditFilter{AfterNumber: &storedCount})
	require.Len(t, followed.AuditEntries, 1)
	assert.Equal(t, version, followed.AuditEntries[0].Version)
	_, err := c.api.Read(t.Context(), &wire.Read{TokenId: "admin", Query: &wire.Read_Audit{Audit: &wire.AuditFilter{}}})
	assert.Error(t, err, "a page that needs the stored entries")

	moveRecords(false)
	c.waitForEmptyFactQueues()
	all := c.readAudit(&wire.AuditFilter{})
	assert.Empty(t, all.AuditGaps)
	require.Len(t, all.AuditEntries, int(storedCount)+1)
	assert.Equal(t, version, all.AuditEntries[0].Version)
}

// BenchmarkAuditTrail saves the charger caps of the peak workload as fast as the record store takes their entries.
// It reports what the operators' budget holds, and how long queries take then.
func BenchmarkAuditTrail(b *testing.B) {
	const batchSize, peakChangesPerSecond = 1000, 5000
	c := newCluster(b, 1)
	member := c.members["store-1"]
	depots, operations := newChargerRules()
	c.saveWrite(newTopologyWrite(depots...))
	c.saveWrite(newCreateWrite("rare", "safety"))
	for b.Loop() {
		for range *auditEntryCount / batchSize {
			batch := &wire.RuleBatch{}
			first := rand.IntN(len(operations))
			for index := range batchSize {
				charger := operations[(first+index*59)%len(operations)]
				rule := &wire.Rule{Tier: "operator", Scope: charger.Rule.Scope, ChargerMaxAmps: new(6 + rand.Int32N(27))}
				batch.Operations = append(batch.Operations, &wire.RuleOperation{Id: "cap." + charger.Id, Rule: rule})
			}
			c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_Rules{Rules: batch}})
			for member.readGauge(b, "history_queue_fill_ratio", "") > 0.75 {
				time.Sleep(pollInterval)
			}
		}
		c.waitForEmptyFactQueues()
	}
	b.ReportMetric(float64(*auditEntryCount*b.N)/b.Elapsed().Seconds(), "entries/s")
	oldest := c.readAudit(&wire.AuditFilter{Tier: "operator", AfterNumber: new(uint64), Limit: 1})
	entryBytes := member.readGauge(b, "history_bytes", "audit_operator") / float64(oldest.LatestAuditNumber-oldest.AuditEntries[0].Number+1)
	b.ReportMetric(entryBytes, "B/entry")
	b.ReportMetric(member.readGauge(b, "history_limit_bytes", "audit_operator")/entryBytes/peakChangesPerSecond/60, "peak-minutes")
	var diskBytes int64
	_ = filepath.WalkDir(filepath.Join(member.dataDirectory, "records"), func(_ string, entry fs.DirEntry, err error) error {
		if info, _ := entry.Info(); err == nil && info != nil {
			diskBytes += info.Size()
		}
		return nil
	})
	b.ReportMetric(float64(diskBytes)/(1<<20), "disk-MiB")
	for name, filter := range map[string]*wire.AuditFilter{
		"latest": {}, "rare-rule": {RuleId: "rare"}, "busy-rule": {RuleId: "cap." + operations[0].Id}, "export": {AfterNumber: new(uint64), Limit: 10_000},
	} {
		start := time.Now()
		c.readAudit(filter)
		b.ReportMetric(time.Since(start).Seconds()*1e3, fmt.Sprint(name, "-ms"))
	}
}
