package store_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

// These tests cover the code that joins the two Raft groups, which no simulation runs.

const (
	ampleFreeBytes = 1 << 40
	// With lowFreeBytes the record store refuses new records, and with stoppingFreeBytes it stops.
	lowFreeBytes, stoppingFreeBytes = 800 << 20, 200 << 20
	// degradationTimeout covers several elections in both groups, and the record store's restart delay.
	degradationTimeout = 2 * time.Minute
)

// memberFileSystem has the free space that the test sets.
type memberFileSystem struct {
	vfs.FS
	member *member
}

func (f memberFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: ampleFreeBytes - f.member.usedBytes.Load(), TotalBytes: ampleFreeBytes}, nil
}

func (m *member) setFreeBytes(freeBytes int64) (restore func()) {
	m.usedBytes.Store(uint64(ampleFreeBytes - freeBytes))
	return func() { m.usedBytes.Store(0) }
}

// cutLink closes the connections between a and b, and refuses new ones.
func cutLink(a, b *member) (restore func()) {
	a.setBlockedSource(b.sourceIP)
	b.setBlockedSource(a.sourceIP)
	return func() { a.setBlockedSource(nil); b.setBlockedSource(nil) }
}

func (m *member) setBlockedSource(source net.IP) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.blockedSource = source
	for connection := range m.connections {
		if m.isBlockedLocked(connection) {
			connection.Close()
		}
	}
}

func (m *member) isBlockedLocked(connection net.Conn) bool {
	return connection.RemoteAddr().(*net.TCPAddr).IP.Equal(m.blockedSource)
}

// jointChecker calls everything that needs both groups. It fails the test at a wrong answer, and returns the error of a failed call.
type jointChecker struct {
	*cluster
	gateway, admin *recordclient.Client
	cursor         *wire.LogCursor
	// archivedRecords has the proposals of the record log that ReadLog has returned.
	archivedRecords strings.Builder
	// billIDs has the acknowledged billing messages.
	billIDs []string
}

func newJointChecker(t *testing.T) *jointChecker {
	c := newCluster(t, 3)
	j := &jointChecker{cluster: c, gateway: c.newRecordClient(pki.RoleGateway, "gateway-1"), admin: c.newRecordClient(pki.RoleAPI, "api-2")}
	j.waitForHealth()
	j.waitForSuccess("the first read of the log", j.readLog)
	return j
}

func (j *jointChecker) waitForSuccess(description string, call func() error) {
	j.t.Helper()
	for deadline := time.Now().Add(degradationTimeout); ; time.Sleep(5 * pollInterval) {
		err := call()
		if err == nil {
			return
		}
		require.True(j.t, time.Now().Before(deadline), "%s: %v", description, err)
	}
}

// waitForHealth returns the leaders of both groups, once all members are ready in both.
func (j *jointChecker) waitForHealth() (controlLeader, recordLeader *member) {
	j.t.Helper()
	j.waitForSuccess("a healthy cluster", func() error {
		members, err := j.api.ListMembers(j.t.Context())
		controlLeader, recordLeader = nil, nil
		for _, listed := range members {
			if !listed.Reachable || !listed.Voter || listed.UnavailableReason != "" || listed.Records.GetUnavailableReason() != "" {
				return fmt.Errorf("member %v is not ready", listed)
			}
			if listed.Leader {
				controlLeader = j.members[listed.Name]
			}
			if store.GetRecordStatus(j.members[listed.Name].registry).LeaderTerm != 0 {
				recordLeader = j.members[listed.Name]
			}
		}
		if err == nil && (controlLeader == nil || recordLeader == nil) {
			return fmt.Errorf("a group has no leader among %v", members)
		}
		return err
	})
	return controlLeader, recordLeader
}

// arrangeLeaders returns the control leader, then the record leader if that is another member, and then the others.
func (j *jointChecker) arrangeLeaders(areEqual bool) (ordered []*member) {
	j.t.Helper()
	j.waitForSuccess("the arrangement of the leaders", func() error {
		controlLeader, recordLeader := j.waitForHealth()
		if ordered = slices.Compact([]*member{controlLeader, recordLeader}); (len(ordered) == 1) == areEqual {
			return nil
		}
		// With low disks on the others, only the control leader can take over.
		if areEqual {
			for _, other := range j.members {
				if other != controlLeader && other != recordLeader {
					defer other.setFreeBytes(lowFreeBytes)()
				}
			}
			defer recordLeader.setFreeBytes(lowFreeBytes)()
			time.Sleep(time.Second)
		}
		store.HandOverRecords(j.t.Context(), recordLeader.registry)
		return fmt.Errorf("%s leads the control state, and %s the record store", controlLeader.name, recordLeader.name)
	})
	for _, other := range j.members {
		if !slices.Contains(ordered, other) {
			ordered = append(ordered, other)
		}
	}
	return ordered
}

func (j *jointChecker) appendBill() error {
	id := fmt.Sprintf("bill-%d.", len(j.billIDs))
	claimed, err := j.gateway.Attach(j.t.Context(), "north-1")
	if err == nil {
		_, err = j.gateway.Append(j.t.Context(), claimed.Claim, &wire.BillingMessage{MessageId: id, Digest: []byte(id), Payload: []byte("{}")}, false)
	}
	if err == nil {
		j.billIDs = append(j.billIDs, id)
	}
	return err
}

func (j *jointChecker) queryBills() error {
	page, err := j.admin.QueryBilling(j.t.Context(), &wire.BillingQuery{Kind: wire.BillingQuery_KIND_PENDING, Limit: 1000, Caller: adminCaller})
	require.NotErrorIs(j.t, err, recordclient.ErrDenied)
	if err == nil {
		require.GreaterOrEqual(j.t, len(page.Messages), len(j.billIDs))
	}
	return err
}

func (j *jointChecker) exportAudit() error {
	result, err := j.api.Read(j.t.Context(), &wire.Read{TokenId: "admin", Query: &wire.Read_Audit{Audit: &wire.AuditFilter{AfterNumber: new(uint64), Limit: 1000}}})
	if err == nil {
		require.Empty(j.t, result.AuditGaps)
		require.Len(j.t, result.AuditEntries, int(result.LatestAuditNumber))
	}
	return err
}

// readLog succeeds if the archiver would report no lag.
func (j *jointChecker) readLog() error {
	batch, err := j.api.ReadLog(j.t.Context(), adminCaller, j.cursor)
	if err != nil {
		return err
	}
	if j.cursor != nil {
		require.Equal(j.t, j.cursor.Indexes[1], batch.Ranges[1].AfterIndex, "the record log has no gap")
	}
	next := &wire.LogCursor{ClusterId: batch.ClusterId}
	for _, logRange := range batch.Ranges {
		next.Indexes = append(next.Indexes, logRange.AfterIndex+uint64(len(logRange.Entries)))
	}
	if j.cursor != nil || !batch.LacksRecords {
		j.cursor = next
	}
	for _, entry := range batch.Ranges[1].Entries {
		j.archivedRecords.Write(entry.Proposal)
	}
	if batch.IsTruncated || batch.LacksRecords {
		return fmt.Errorf("is_truncated is %t, and lacks_records is %t", batch.IsTruncated, batch.LacksRecords)
	}
	for _, id := range j.billIDs {
		require.True(j.t, strings.Contains(j.archivedRecords.String(), id), "a complete batch follows %s, which no batch had", id)
	}
	return nil
}

func (j *jointChecker) saveBackup() error {
	return j.api.Backup(j.t.Context(), adminCaller, io.Discard)
}

// requireAllCallsToSucceed checks each answer on the way, so also those before a handover.
func (j *jointChecker) requireAllCallsToSucceed(situation string) {
	j.t.Helper()
	j.t.Log(situation)
	j.saveWrite(newCreateWrite(fmt.Sprint("cut-", len(j.billIDs)), "safety"))
	j.waitForSuccess("a billing message while "+situation, j.appendBill)
	j.waitForSuccess("the log while "+situation, j.readLog)
	j.waitForSuccess("a billing query while "+situation, j.queryBills)
	j.waitForSuccess("an export while "+situation, j.exportAudit)
	j.waitForSuccess("a backup while "+situation, j.saveBackup)
}

func (j *jointChecker) waitForRecordProblem(affected *member, expected string) {
	j.t.Helper()
	j.waitForSuccess("the problem of "+affected.name, func() error {
		if reason := store.GetRecordStatus(affected.registry).UnavailableReason; !strings.Contains(reason, expected) {
			return fmt.Errorf("the record store's problem is %q, expected %q", reason, expected)
		}
		return nil
	})
}

// degradations lists the faults of one member. other is the next one of arrangeLeaders, so that each link is cut once.
var degradations = map[string]func(j *jointChecker, affected, other *member) (restore func()){
	"a low disk": func(j *jointChecker, affected, _ *member) func() {
		restore := affected.setFreeBytes(lowFreeBytes)
		j.waitForRecordProblem(affected, "to add data")
		return restore
	},
	"a stopped record replica": func(j *jointChecker, affected, _ *member) func() {
		restore := affected.setFreeBytes(stoppingFreeBytes)
		j.waitForRecordProblem(affected, "to start")
		return restore
	},
	"a cut link": func(_ *jointChecker, affected, other *member) func() {
		restore := cutLink(affected, other)
		time.Sleep(time.Second) // No status changes if neither of the two leads.
		return restore
	},
	"a stopped process": func(j *jointChecker, affected, _ *member) func() {
		affected.stop()
		return func() { j.startMember(affected) }
	},
}

func TestEveryCallSucceedsWithOneDegradedMember(t *testing.T) {
	for name, degrade := range degradations {
		t.Run(name, func(t *testing.T) {
			j := newJointChecker(t)
			for _, role := range []struct {
				name            string
				areLeadersEqual bool
				index           int
			}{
				{"the leader of both groups", true, 0}, {"a follower of that leader", true, 1},
				{"the control leader", false, 0}, {"the record leader", false, 1}, {"the follower of both leaders", false, 2},
			} {
				ordered := j.arrangeLeaders(role.areLeadersEqual)
				restore := degrade(j, ordered[role.index], ordered[(role.index+1)%len(ordered)])
				j.requireAllCallsToSucceed(role.name + " has " + name)
				restore()
			}
		})
	}
}

func TestNoCallPassesOverARecordStoreWithoutAMajority(t *testing.T) {
	j := newJointChecker(t)
	j.requireAllCallsToSucceed("all members are healthy")
	j.waitForEmptyFactQueues()
	directory, _ := j.startArchiver()
	ordered := j.arrangeLeaders(true)
	restores := []func(){degradations["a stopped record replica"](j, ordered[0], nil)}
	j.waitForSuccess("a billing message", j.appendBill)
	restores = append(restores, degradations["a stopped record replica"](j, ordered[1], nil))

	outageTime := time.Now()
	time.Sleep(time.Second) // It exceeds the error of the store's clock.
	j.waitForArchive(directory, j.saveWrite(newCreateWrite("during-the-outage", "safety")))
	assert.WithinRange(t, planRestore(t, directory).SourceTime, outageTime.Add(-time.Hour), outageTime.Add(time.Second/2), "the time from which a restore may lack writes")
	assert.Error(t, j.readLog())
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	assert.Error(t, j.api.Backup(ctx, adminCaller, io.Discard))
	_ = j.exportAudit() // It may succeed only with every entry.

	for _, restore := range restores {
		restore()
	}
	j.requireAllCallsToSucceed("the majority has returned")
}

func TestRemovalIsNotReportedBeforeTheRecordGroupHasFollowed(t *testing.T) {
	j := newJointChecker(t)
	added := j.addMember("store-4")
	restoreSpace := added.setFreeBytes(stoppingFreeBytes)
	j.waitForSuccess("the addition", func() error {
		return j.api.AddMember(t.Context(), adminCaller, added.name, added.proxy.Addr().String())
	})
	j.startMember(added)
	findListed := func(name string) *wire.Member {
		var members []*wire.Member
		j.waitForSuccess("the list of members", func() (err error) { members, err = j.api.ListMembers(t.Context()); return err })
		if index := slices.IndexFunc(members, func(listed *wire.Member) bool { return listed.Name == name }); index >= 0 {
			return members[index]
		}
		return nil
	}
	j.waitForSuccess("the addition to both groups", func() error {
		if listed := findListed(added.name); !listed.GetVoter() || !store.IsRecordMember(j.members["store-1"].registry, added.name) {
			return fmt.Errorf("member %v has no vote, or is not in the record group", listed)
		}
		return nil
	})
	// The control group now has a majority without store-1, but the record group waits for the new member's vote.
	added.stop()
	j.waitForSuccess("the removal from the control group", func() error {
		err := j.api.RemoveMember(t.Context(), adminCaller, "store-1")
		if require.Error(t, err); findListed("store-1").GetState() == "removed" {
			return nil
		}
		return err
	})
	require.Error(t, j.api.RemoveMember(t.Context(), adminCaller, "store-1"))

	restoreSpace()
	j.startMember(added)
	j.waitForSuccess("the end of the removal", func() error {
		if listed := findListed("store-1"); listed != nil {
			return fmt.Errorf("member %v is still listed", listed)
		}
		return nil
	})
	j.members["store-1"].stop()
	j.waitForSuccess("a billing message", j.appendBill)
}
