package store_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store"
	"github.com/veltra-depots/ampgrant/internal/store/archive"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

var recoverySeedCount = flag.Uint64("recovery-seeds", 1, "`count` of the random sequences of TestRecoveryKeepsAllBeforeItsPrintedTime")

// recoveryModel knows what both groups of a cluster have acknowledged.
type recoveryModel struct {
	*cluster
	random  *rand.Rand
	gateway *recordclient.Client
	// acknowledgedTimes has each rule and billing message by its id, except those whose loss an admin has confirmed.
	acknowledgedTimes map[string]time.Time
	// usedSequences has the id of the message that got each sequence.
	usedSequences map[uint64]string
	backupPaths   []string
}

func newRecoveryModel(t *testing.T, memberCount int, seed uint64) *recoveryModel {
	m := &recoveryModel{cluster: newCluster(t, memberCount), random: rand.New(rand.NewPCG(seed, 0)), acknowledgedTimes: map[string]time.Time{}, usedSequences: map[uint64]string{}}
	m.gateway = m.newRecordClient(pki.RoleGateway, "gateway-1")
	m.writeBothGroups()
	m.backupPaths = []string{m.takeBackup()}
	return m
}

func (m *recoveryModel) writeBothGroups() {
	billID, ruleID := fmt.Sprint("bill-", len(m.usedSequences)), fmt.Sprint("rule-", len(m.usedSequences))
	claimed := retryRecordCall(m.cluster, func() (recordclient.ClaimedQueue, error) { return m.gateway.Attach(m.t.Context(), "north-1") })
	result := retryRecordCall(m.cluster, func() (*wire.BillingResult, error) {
		return m.gateway.Append(m.t.Context(), claimed.Claim, &wire.BillingMessage{MessageId: billID, Digest: []byte(billID), Payload: []byte("{}")}, false)
	})
	require.NotContains(m.t, m.usedSequences, result.Sequence, "the sequence of %s", billID)
	m.usedSequences[result.Sequence], m.acknowledgedTimes[billID] = billID, time.Now()
	m.saveWrite(newCreateWrite(ruleID, "safety"))
	m.acknowledgedTimes[ruleID] = time.Now()
}

func (m *recoveryModel) listMembers() []*member {
	return slices.SortedFunc(maps.Values(m.members), func(a, b *member) int { return strings.Compare(a.name, b.name) })
}

// deposeRecordLeader stops that member with more uncommitted entries than its successor commits.
func (m *recoveryModel) deposeRecordLeader() {
	var leader *member
	m.waitUntil(func() bool {
		members, _ := m.api.ListMembers(m.t.Context())
		for _, listed := range members {
			if listed.Records.GetLeaderTerm() != 0 {
				leader = m.members[listed.Name]
			}
		}
		return leader != nil
	}, "a record leader")
	var clients []*recordclient.Client
	for index := range 8 {
		client := m.newRecordClient(pki.RoleGateway, fmt.Sprint("other-", index))
		retryRecordCall(m.cluster, func() (recordclient.ClaimedQueue, error) { return client.Attach(m.t.Context(), "south-1") })
		clients = append(clients, client)
	}
	followers := slices.DeleteFunc(m.listMembers(), func(other *member) bool { return other == leader })
	for _, follower := range followers {
		follower.stop()
	}
	var calls sync.WaitGroup
	for _, client := range clients {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(m.t.Context(), 10*pollInterval)
			defer cancel()
			_, _ = client.Attach(ctx, "south-1") // It has no majority.
		})
	}
	calls.Wait()
	leader.stop()
	for _, follower := range followers {
		m.startMember(follower)
	}
}

// damageDirectory returns what it has done.
func (m *recoveryModel) damageDirectory(path string) string {
	switch m.random.IntN(7) {
	case 0:
		require.NoError(m.t, os.RemoveAll(path))
		return "lost"
	case 1:
		require.NoError(m.t, os.RemoveAll(filepath.Join(path, "records")))
		return "without records"
	case 2:
		corruptRecordDatabases(m.t, path)
		return "with a corrupt database"
	}
	return "intact"
}

func corruptRecordDatabases(t testing.TB, dataDirectory string) {
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "records/*/db-*/MANIFEST-*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[20]++
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}

// recoverCluster takes an empty backupPath for an override. It checks the plan's verdict against the new cluster, and returns what that lacks.
func (m *recoveryModel) recoverCluster(targets []store.RecoveredMember, backupPath string, ignoresOldLogs bool) (recovery store.Recovery, lostIDs []string) {
	var directories []string
	for _, target := range targets {
		if _, err := os.Stat(target.DataDirectory); err == nil && !ignoresOldLogs {
			directories = append(directories, target.DataDirectory)
		}
	}
	var isComplete bool
	var sourceTime time.Time
	if backupPath == "" {
		plan, err := store.PlanOverride(directories)
		require.NoError(m.t, err)
		recovery, err = plan.Execute(targets)
		require.NoError(m.t, err)
		isComplete, sourceTime = plan.IsComplete, plan.SourceTime
	} else {
		plan, err := store.PlanRestore(backupPath, directories)
		require.NoError(m.t, err)
		defer plan.Close()
		recovery, err = plan.Execute(targets)
		require.NoError(m.t, err)
		isComplete, sourceTime = plan.IsProvenComplete, plan.SourceTime
	}
	for _, started := range m.members {
		m.startMember(started)
	}
	m.enableTokens(recovery)
	keptIDs := slices.AppendSeq(m.listBills(), maps.Keys(m.readVersions()))
	for id, acknowledgedTime := range m.acknowledgedTimes {
		if !slices.Contains(keptIDs, id) {
			require.False(m.t, isComplete, "%s is lost", id)
			require.False(m.t, acknowledgedTime.Before(sourceTime), "%s is lost, and was acknowledged %v before the printed time", id, sourceTime.Sub(acknowledgedTime))
			lostIDs = append(lostIDs, id)
		}
	}
	return recovery, lostIDs
}

func (m *recoveryModel) confirmRecovery(recovery store.Recovery, lostIDs []string) {
	m.saveWrite(&wire.Write{TokenId: getRecoveryTokenID(recovery), Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
	for _, id := range lostIDs {
		delete(m.acknowledgedTimes, id)
	}
}

func (m *recoveryModel) runRandomRound() {
	m.waitForRecordMembers()
	m.findLeader()
	m.writeBothGroups()
	if m.random.IntN(2) == 0 {
		m.backupPaths = append(m.backupPaths, m.takeBackup())
	}
	fault := m.random.IntN(3)
	switch fault {
	case 0:
		m.listMembers()[m.random.IntN(len(m.members))].stop()
	case 1:
		m.deposeRecordLeader()
	}
	m.writeBothGroups()
	targets, hasLog, damages := m.stopAllMembers(), false, []string(nil)
	for _, stopped := range m.listMembers() {
		damage := m.damageDirectory(stopped.dataDirectory)
		hasLog, damages = hasLog || damage != "lost", append(damages, damage)
	}
	backupIndex, action := m.random.IntN(len(m.backupPaths)), m.random.IntN(3)
	backupPath := m.backupPaths[backupIndex]
	if action == 0 && hasLog {
		backupPath = ""
	}
	m.t.Logf("fault %d, directories %q, action %d, backup %d", fault, damages, action, backupIndex)
	if recovery, lostIDs := m.recoverCluster(targets, backupPath, action == 1); m.random.IntN(2) == 0 {
		m.confirmRecovery(recovery, lostIDs)
	}
}

func TestRecoveryKeepsAllBeforeItsPrintedTime(t *testing.T) {
	for seed := range *recoverySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newRecoveryModel(t, 3, seed)
			for range 4 {
				m.runRandomRound()
			}
		})
	}
}

func TestUndoKeepsTheRecordsOfALaterGeneration(t *testing.T) {
	m := newRecoveryModel(t, 1, 0)
	laterBackupPath := m.takeBackup()
	m.confirmRecovery(m.recoverCluster(m.stopAllMembers(), laterBackupPath, true))
	m.writeBothGroups()

	_, lostIDs := m.recoverCluster(m.stopAllMembers(), m.backupPaths[0], true)

	require.ElementsMatch(t, []string{"rule-1"}, lostIDs)
}

func TestRepeatedRecoveryDatesTheLossOfTheFirst(t *testing.T) {
	for _, deletedName := range []string{"", "records"} {
		m := newRecoveryModel(t, 1, 0)
		m.writeBothGroups()
		targets := m.stopAllMembers()
		require.NoError(t, os.RemoveAll(filepath.Join(targets[0].DataDirectory, deletedName)))
		recovery, lostIDs := m.recoverCluster(targets, m.backupPaths[0], false)
		require.Contains(t, lostIDs, "bill-1")
		require.Equal(t, deletedName == "", recovery.MayLackWrites, "lost records hold back no limit")
		m.writeBothGroups()

		m.recoverCluster(m.stopAllMembers(), m.backupPaths[0], false)
		m.recoverCluster(m.stopAllMembers(), "", false)
	}
}

func TestRestoreReplaysTheRecordLogOfACorruptDatabase(t *testing.T) {
	m := newRecoveryModel(t, 1, 0)
	m.writeBothGroups()
	targets := m.stopAllMembers()
	corruptRecordDatabases(t, targets[0].DataDirectory)

	recovery, lostIDs := m.recoverCluster(targets, m.backupPaths[0], false)

	require.Empty(t, lostIDs)
	require.Len(t, recovery.Warnings, 1)
	require.Contains(t, recovery.Warnings[0], targets[0].DataDirectory)
}

func TestOverridePrefersCommittedRecordsToADeposedLeaders(t *testing.T) {
	m := newRecoveryModel(t, 3, 0)
	m.waitForRecordMembers()
	m.deposeRecordLeader()
	m.writeBothGroups()

	_, lostIDs := m.recoverCluster(m.stopAllMembers(), "", false)

	require.Empty(t, lostIDs)
}

func TestOverrideWithoutACopyOfTheRecordsWarnsAndReusesNoSequence(t *testing.T) {
	m := newRecoveryModel(t, 1, 0)
	targets := m.stopAllMembers()
	groupPaths, err := filepath.Glob(filepath.Join(targets[0].DataDirectory, "records/*"))
	require.NoError(t, err)
	// A member that waits for its first copy has an empty database and no log.
	require.NoError(t, os.RemoveAll(groupPaths[0]))
	database, err := pebble.Open(filepath.Join(groupPaths[0], "db-00000000000000000000"), &pebble.Options{})
	require.NoError(t, err)
	require.NoError(t, database.Close())

	recovery, lostIDs := m.recoverCluster(targets, "", false)

	require.Equal(t, []string{"bill-0"}, lostIDs)
	require.Contains(t, fmt.Sprint(recovery.Warnings), "no copy of the record store")
	m.writeBothGroups()
}

func TestOverrideDatesTheLossByAStaleReplicaOfTheRecords(t *testing.T) {
	m := newRecoveryModel(t, 3, 0)
	m.waitForRecordMembers()
	m.writeBothGroups()
	m.findLeader()
	m.stopAllMembers()
	stalePaths := map[*member]string{}
	for _, stopped := range m.members {
		stalePaths[stopped] = t.TempDir()
		require.NoError(t, os.CopyFS(stalePaths[stopped], os.DirFS(filepath.Join(stopped.dataDirectory, "records"))))
		m.startMember(stopped)
	}
	m.writeBothGroups()
	m.stopAllMembers()
	var directories []string
	for _, stopped := range m.members {
		require.NoError(t, os.RemoveAll(filepath.Join(stopped.dataDirectory, "records")))
		directories = append(directories, stopped.dataDirectory)
	}

	// The member that has created the group is among them, and was its only voter at first.
	for stale, stalePath := range stalePaths {
		recordsPath := filepath.Join(stale.dataDirectory, "records")
		require.NoError(t, os.Rename(stalePath, recordsPath))
		plan, err := store.PlanOverride(directories)
		require.NoError(t, err)
		require.False(t, plan.IsComplete)
		require.True(t, plan.MayLackOnlyRecords)
		require.False(t, plan.SourceTime.After(m.acknowledgedTimes["bill-2"]))
		require.NoError(t, os.RemoveAll(recordsPath))
	}
}

func TestUndoOfARecoveryKeepsItsRecordsOrNamesThem(t *testing.T) {
	m := newRecoveryModel(t, 1, 0)
	undone, _ := m.recoverCluster(m.stopAllMembers(), "", false)
	m.writeBothGroups()
	targets := m.stopAllMembers()
	directory := targets[0].DataDirectory
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "raft")))
	require.NoError(t, os.Rename(undone.ArchiveDirectories[0], filepath.Join(directory, "raft")))
	// A recovery of v0.5.0 has no provenance.
	released := t.TempDir()
	require.NoError(t, os.CopyFS(released, os.DirFS(directory)))
	require.NoError(t, os.Remove(filepath.Join(released, "records", undone.ClusterID+"-0", "provenance.json")))
	plan, err := store.PlanOverride([]string{released})
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(plan.RecordWarnings), undone.ClusterID)

	_, lostIDs := m.recoverCluster(targets, "", false)

	require.Equal(t, []string{"rule-1"}, lostIDs)
}

func TestRestoreOfANewerBackupReplacesTheRecordsOfAnOlderOne(t *testing.T) {
	for _, isUsed := range []bool{false, true} {
		m := newRecoveryModel(t, 1, 0)
		m.writeBothGroups()
		newerPath, targets := m.takeBackup(), m.stopAllMembers()
		require.NoError(t, os.RemoveAll(targets[0].DataDirectory))
		if isUsed {
			m.recoverCluster(targets, m.backupPaths[0], false)
			m.writeBothGroups()
			m.stopAllMembers()
		} else {
			restore(t, m.backupPaths[0], targets...)
		}

		recovery, lostIDs := m.recoverCluster(targets, newerPath, false)

		require.NotContains(t, lostIDs, "bill-1")
		require.Equal(t, isUsed, len(recovery.Warnings) > 0, recovery.Warnings)
	}
}

func TestRestoreTakesItsBackupsRecordsIfALaterGenerationHasNone(t *testing.T) {
	m := newRecoveryModel(t, 1, 0)
	m.confirmRecovery(m.recoverCluster(m.stopAllMembers(), "", false))
	targets := m.stopAllMembers()
	require.NoError(t, os.RemoveAll(filepath.Join(targets[0].DataDirectory, "records")))

	_, lostIDs := m.recoverCluster(targets, m.backupPaths[0], false)

	require.Empty(t, lostIDs)
}

func TestRestoredStateKeepsNoFactThatItsRecordsHave(t *testing.T) {
	const reason = "reason of a deleted rule"
	c := newCluster(t, 1)
	write := newCreateWrite("deleted", "safety")
	write.GetRules().Operations[0].Rule.Reason = reason
	backupPath := c.takeBackup()
	c.saveWrite(write)
	c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_Rules{Rules: &wire.RuleBatch{Operations: []*wire.RuleOperation{{Id: "deleted"}}}}})
	c.waitUntil(func() bool {
		content, err := os.ReadFile(c.takeBackup())
		require.NoError(t, err)
		backup, err := archive.OpenBackup(bytes.NewReader(content), int64(len(content)))
		require.NoError(t, err)
		encoded, err := backup.ReadState()
		return err == nil && !bytes.Contains(encoded, []byte(reason))
	}, "the transfer of the audit entries")
	targets := c.stopAllMembers()

	restore(t, backupPath, targets...)

	paths, err := filepath.Glob(filepath.Join(targets[0].DataDirectory, "raft/*/snapshot"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	snapshot, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.False(t, bytes.Contains(snapshot, []byte(reason)))
}
