package records

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/outbox"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

const (
	testTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
	// testCheckpointLogBytes is so small that a member which misses a moment of load must copy the database.
	testCheckpointLogBytes = 128 << 10
)

// cluster runs members of the record store in the test's process. It stands in for the control group.
type cluster struct {
	t         *testing.T
	authority *pkitest.Authority
	members   []*member

	mutex         sync.Mutex
	clusterID     string
	group         *wire.RecordGroup
	controlLeader *member
	controlTerm   uint64

	isMigratingBilling atomic.Bool
}

// member implements Control.
type member struct {
	auditNumber atomic.Uint64
	Member
	cluster          *cluster
	runtimeDirectory string
	store            atomic.Pointer[Store]
	stop             func()
	freeBytes        atomic.Uint64
	// failsWrites makes the database's files unwritable.
	failsWrites atomic.Bool
	// isControlLearner lists the member as one that runs, and catches up with the control state.
	isControlLearner atomic.Bool
	// frozenClocks, if set, replaces the machine's.
	frozenClocks atomic.Pointer[replica.HostClocks]
}

func newStoppedCluster(t *testing.T, memberCount int) *cluster {
	c := &cluster{t: t, authority: pkitest.New(t), clusterID: "test", controlTerm: 1}
	for index := range memberCount {
		added := &member{cluster: c, runtimeDirectory: t.TempDir(), Member: Member{
			Name: fmt.Sprintf("store-%d", index+1), Address: nodetest.ReserveAddress(t).String(), DataDirectory: t.TempDir(),
		}}
		added.freeBytes.Store(1 << 40)
		c.members = append(c.members, added)
	}
	c.controlLeader = c.members[0]
	return c
}

func newCluster(t *testing.T, memberCount int) *cluster {
	c := newStoppedCluster(t, memberCount)
	c.startAll()
	return c
}

func (c *cluster) startAll() {
	for _, m := range c.members {
		m.start()
	}
	c.waitUntilReady()
}

func (m *member) GetStatus() replica.Status {
	c := m.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	status := replica.Status{Name: m.Name, ClusterID: c.clusterID, Leader: c.controlLeader.Name}
	for _, other := range c.members {
		listed := replica.MemberStatus{Name: other.Name, Address: other.Address, State: "unreachable"}
		if listed.Healthy = other.store.Load() != nil; listed.Healthy {
			listed.State = "follower"
		}
		if other.isControlLearner.Load() {
			listed.State, listed.Healthy = "learner", false
		}
		status.Members = append(status.Members, listed)
	}
	return status
}

func (*member) IsRemoved(depotID, chargerID string, _ uint64, _ int64) bool {
	return depotID == "removed" || chargerID == "removed"
}

func (*member) ListRuleEnds(string, *wire.RuleEndPosition) *wire.RuleEnds { return nil }

func (m *member) GetLatestAuditNumber() uint64 { return m.auditNumber.Load() }

func (*member) ListTotalStates() []*wire.DepotEvent { return nil }

func (*member) GetClusterVersion() uint32 { return wire.Version }

func (*member) GetRetentionUnixMicros() int64 { return time.Now().UnixMicro() }

func (m *member) GetRecordGroup() (group *wire.RecordGroup, leaderTerm uint64) {
	c := m.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.controlLeader == m {
		leaderTerm = c.controlTerm
	}
	return c.group, leaderTerm
}

func (m *member) CommitGroupChange(_ context.Context, leaderTerm uint64, change *wire.RecordGroupChange) error {
	c := m.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if leaderTerm == c.controlTerm && c.group.EqualVT(change.Previous) {
		c.group = change.Next
	}
	return nil
}

func (*member) AuthorizeAdmin(context.Context, *wire.Caller) error {
	return nil
}

// LocateCharger takes the part of chargerID before a hyphen for its depot.
func (*member) GetTariffs(string) (*planning.Depot, string) {
	return nil, ""
}

func (m *member) LocateCharger(chargerID, depotID string) (isInDepot, isElsewhere bool) {
	prefix, _, hasDepot := strings.Cut(chargerID, "-")
	return hasDepot && prefix == depotID, hasDepot && prefix != depotID
}

func (m *member) GetPosition() (revision uint64, unixMicros int64) {
	return 100, time.Now().UnixMicro()
}

func (m *member) HasMigratedBilling() bool {
	return !m.cluster.isMigratingBilling.Load()
}

func (m *member) getGroupPath() string {
	group, _ := m.GetRecordGroup()
	return buildGroupPath(m.DataDirectory, group.GetId())
}

// memberFileSystem has the free space that the test sets.
type memberFileSystem struct {
	vfs.FS
	member *member
}

func (f memberFileSystem) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.member.freeBytes.Load(), TotalBytes: 1 << 41}, nil
}

func (m *member) start() {
	t := m.cluster.t
	listener, err := net.Listen("tcp", m.Address)
	require.NoError(t, err)
	localNode := nodetest.New(t, m.cluster.authority, pki.RoleStore, m.Name)
	failing := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if m.failsWrites.Load() && operation.Kind == errorfs.OpCreate && filepath.Ext(operation.Path) == ".sst" {
			return errorfs.ErrInjected
		}
		return nil
	}))
	store := New(Config{
		Node: localNode, Control: m, DataDirectory: m.DataDirectory, RuntimeDirectory: m.runtimeDirectory,
		CheckpointLogBytes: testCheckpointLogBytes, FileSystem: memberFileSystem{failing, m},
		ReadClocks: func() replica.HostClocks { return *cmp.Or(m.frozenClocks.Load(), new(replica.ReadHostClocks())) },
	})
	server := localNode.NewGRPCServer(pki.RoleStore, pki.RoleGateway, pki.RoleAPI, pki.RoleController)
	store.Register(server)
	m.store.Store(store)
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	goroutines.Go(func() { assert.NoError(t, server.Serve(listener)) })
	goroutines.Go(func() { store.Run(ctx) })
	// The connections end first, so a leader hands nothing over and its clients get no last replies, as in a crash.
	m.stop = sync.OnceFunc(func() {
		m.store.Store(nil)
		server.Stop()
		cancel()
		goroutines.Wait()
	})
	t.Cleanup(m.stop)
}

func (m *member) getRecordStatus() *wire.RecordMemberStatus {
	if store := m.store.Load(); store != nil {
		return store.GetStatus()
	}
	return &wire.RecordMemberStatus{UnavailableReason: "the process is stopped"}
}

func (c *cluster) waitUntil(condition func() bool, description string) {
	c.t.Helper()
	require.Eventually(c.t, condition, testTimeout, pollInterval, description)
}

func (c *cluster) waitUntilReady() {
	c.t.Helper()
	c.waitUntil(func() bool {
		return c.findLeader() != nil && !slices.ContainsFunc(c.members, func(m *member) bool { return m.getRecordStatus().UnavailableReason != "" })
	}, "all members are ready")
}

// findLeader returns nil if there is none.
func (c *cluster) findLeader() (leader *member) {
	var highestTerm uint64
	for _, m := range c.members {
		if term := m.getRecordStatus().LeaderTerm; term > highestTerm {
			leader, highestTerm = m, term
		}
	}
	return leader
}

func (c *cluster) waitForLeader() (leader *member) {
	c.waitUntil(func() bool { leader = c.findLeader(); return leader != nil }, "a leader")
	return leader
}

func (c *cluster) findFollower() *member {
	leader := c.waitForLeader()
	return c.members[slices.IndexFunc(c.members, func(m *member) bool { return m != leader })]
}

func (c *cluster) newClient(role pki.Role) *recordclient.Client {
	client := recordclient.New(nodetest.New(c.t, c.authority, role, string(role)+"-1"), func() string {
		if leader := c.findLeader(); leader != nil {
			return leader.Address
		}
		return ""
	})
	c.t.Cleanup(client.Close)
	return client
}

// retryCall repeats call while the record store is unavailable.
func retryCall[T any](ctx context.Context, call func() (T, error)) (T, error) {
	for deadline := time.Now().Add(testTimeout); ; {
		if result, err := call(); !errors.Is(err, recordclient.ErrUnavailable) || ctx.Err() != nil || time.Now().After(deadline) {
			return result, err
		}
	}
}

// load appends numbered messages for several chargers, each after the acknowledgement of the last.
type load struct {
	cluster  *cluster
	counts   [8]atomic.Int64
	stopping atomic.Bool
	writers  sync.WaitGroup
}

func (c *cluster) startLoad() *load {
	l, gateway, ctx := &load{cluster: c}, c.newClient(pki.RoleGateway), c.t.Context()
	c.t.Cleanup(l.stop)
	for index := range l.counts {
		l.writers.Go(func() {
			claimed, err := retryCall(ctx, func() (recordclient.ClaimedQueue, error) { return gateway.Attach(ctx, strconv.Itoa(index)) })
			for err == nil && !l.stopping.Load() {
				id := strconv.FormatInt(l.counts[index].Load(), 10)
				message := &wire.BillingMessage{MessageId: id, Digest: []byte(id), Payload: bytes.Repeat([]byte(rand.Text()), 20)}
				if _, err = retryCall(ctx, func() (*wire.BillingResult, error) { return gateway.Append(ctx, claimed.Claim, message, false) }); err == nil {
					l.counts[index].Add(1)
				}
				time.Sleep(2 * time.Millisecond)
			}
			if ctx.Err() == nil {
				assert.NoError(c.t, err)
			}
		})
	}
	return l
}

func (l *load) stop() {
	l.stopping.Store(true)
	l.writers.Wait()
}

// waitForAppends waits until each charger has appended count more messages.
func (l *load) waitForAppends(count int64) {
	l.cluster.t.Helper()
	var expected [len(l.counts)]int64
	for index := range expected {
		expected[index] = l.counts[index].Load() + count
	}
	for index := range expected {
		l.cluster.waitUntil(func() bool { return l.counts[index].Load() >= expected[index] }, "progress of the load")
	}
}

// verify ends the load. Every acknowledged message must be pending exactly once and in order, in identical replicas.
func (l *load) verify(c *cluster) {
	l.stop()
	t, api := c.t, c.newClient(pki.RoleAPI)
	counts := map[string]int64{}
	for page := (&wire.BillingPage{HasMore: true}); page.HasMore; {
		query := &wire.BillingQuery{Kind: wire.BillingQuery_KIND_PENDING, Limit: outbox.MaxPageCount, AfterChargerId: page.LastChargerId, AfterSequence: page.LastSequence}
		var err error
		page, err = retryCall(t.Context(), func() (*wire.BillingPage, error) { return api.QueryBilling(t.Context(), query) })
		require.NoError(t, err)
		for _, message := range page.Messages {
			require.Equal(t, strconv.FormatInt(counts[message.ChargerId], 10), message.MessageId, "charger %s", message.ChargerId)
			counts[message.ChargerId]++
		}
	}
	for index := range l.counts {
		assert.Equal(t, l.counts[index].Load(), counts[strconv.Itoa(index)], "charger %d", index)
	}
	c.waitUntilReady()
	expected := c.members[0].export()
	for _, m := range c.members[1:] {
		assert.True(t, bytes.Equal(expected, m.export()), "%s differs from %s", m.Name, c.members[0].Name)
	}
}

func (m *member) export() []byte {
	var output bytes.Buffer
	t := m.cluster.t
	_, err := retryCall(t.Context(), func() (*wire.RecordPosition, error) { return m.store.Load().Export(t.Context(), &output) })
	require.NoError(t, err)
	return output.Bytes()
}

// hasCopiedDatabase reports whether the member's database came from another's.
func (m *member) hasCopiedDatabase() bool {
	_, err := os.Stat(buildDatabasePath(m.getGroupPath(), 0))
	return errors.Is(err, os.ErrNotExist)
}
