package store_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

const (
	testTimeout  = 30 * time.Second
	pollInterval = 10 * time.Millisecond
)

// cluster runs store members in the test's process.
type cluster struct {
	t         testing.TB
	authority *pkitest.Authority
	members   map[string]*member
	api       *storeclient.Client
	// These apply to the members that start from now on.
	checksumInterval, controllerTimeout time.Duration
}

// member is reached through a proxy, whose address survives its restarts.
type member struct {
	name, dataDirectory, runtimeDirectory string
	proxy                                 net.Listener
	stop                                  func()
	registry                              *prometheus.Registry
	credentials                           *pki.Credentials
	// These are added to the machine's wall clock and boot clock.
	wallErrorMicros, suspendedMicros atomic.Int64
	// usedBytes lowers the free space that the record store measures.
	usedBytes atomic.Uint64
	// sourceIP tells the member's connections from those of other nodes.
	sourceIP net.IP

	mutex   sync.Mutex
	backend string
	// The proxy closes the connections from blockedSource.
	connections   map[net.Conn]bool
	blockedSource net.IP
	// resumed is open while the proxy forwards nothing, as for a paused process.
	resumed chan struct{}
}

// newCluster has the depots north and south. Its tests do not run in parallel: under the race
// detector, whose shadow memory they share, many clusters stall each other; see journal/ci-duration.md.
func newCluster(t testing.TB, memberCount int) *cluster {
	c := &cluster{t: t, authority: pkitest.New(t), members: map[string]*member{}, checksumInterval: time.Second, controllerTimeout: time.Second}
	for number := range memberCount {
		c.addMember(fmt.Sprintf("store-%d", number+1))
	}
	genesis := store.Genesis{ClusterID: "test", Members: c.getAddresses(), Tokens: []*wire.Token{
		{Id: "admin", Role: "admin", SecretSha256: make([]byte, sha256.Size)},
	}}
	for _, member := range c.members {
		require.NoError(t, store.Bootstrap(member.dataDirectory, member.name, genesis))
		c.startMember(member)
	}
	c.api = c.newClient(pki.RoleAPI, "api-1")
	c.saveWrite(newTopologyWrite(newDepot("north"), newDepot("south")))
	return c
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

func (c *cluster) addMember(name string) *member {
	added := &member{
		name: name, dataDirectory: c.t.TempDir(), runtimeDirectory: c.t.TempDir(),
		proxy: listenOnLoopback(c.t), resumed: make(chan struct{}),
		sourceIP: net.IPv4(127, 0, 0, byte(2+len(c.members))), connections: map[net.Conn]bool{},
	}
	close(added.resumed)
	c.members[name] = added
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	goroutines.Go(func() {
		for connection, err := added.proxy.Accept(); err == nil; connection, err = added.proxy.Accept() {
			goroutines.Go(func() { added.forwardConnection(ctx, connection) })
		}
	})
	c.t.Cleanup(func() {
		cancel()
		added.proxy.Close()
		goroutines.Wait()
	})
	return added
}

func (m *member) forwardConnection(ctx context.Context, client net.Conn) {
	defer client.Close()
	m.mutex.Lock()
	address, isBlocked := m.backend, m.isBlockedLocked(client)
	m.connections[client] = true
	m.mutex.Unlock()
	defer func() { m.mutex.Lock(); delete(m.connections, client); m.mutex.Unlock() }()
	if isBlocked {
		return
	}
	backend, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer backend.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var copies sync.WaitGroup
	for source, destination := range map[net.Conn]net.Conn{client: backend, backend: client} {
		copies.Go(func() {
			defer cancel()
			_, _ = io.Copy(&freezableWriter{ctx, m, destination}, source)
		})
	}
	<-ctx.Done()
	client.Close()
	backend.Close()
	copies.Wait()
}

type freezableWriter struct {
	ctx    context.Context
	member *member
	output io.Writer
}

func (w *freezableWriter) Write(data []byte) (int, error) {
	w.member.mutex.Lock()
	resumed := w.member.resumed
	w.member.mutex.Unlock()
	select {
	case <-resumed:
		return w.output.Write(data)
	case <-w.ctx.Done():
		return 0, w.ctx.Err()
	}
}

// pauseProxy stalls all connections to the member without closing them.
func (m *member) pauseProxy() (resume func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	resumed := make(chan struct{})
	m.resumed = resumed
	return func() { close(resumed) }
}

func (m *member) setBackend(address string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.backend = address
}

func (c *cluster) getAddresses() map[string]string {
	addresses := map[string]string{}
	for name, member := range c.members {
		addresses[name] = member.proxy.Addr().String()
	}
	return addresses
}

func (c *cluster) configureMember(started *member) store.Config {
	config := store.Config{
		Node: nodetest.New(c.t, c.authority, pki.RoleStore, started.name), Listener: listenOnLoopback(c.t),
		DataDirectory: started.dataDirectory, RuntimeDirectory: started.runtimeDirectory, Peers: c.getAddresses(),
		ControllerTimeout: c.controllerTimeout, ChecksumInterval: c.checksumInterval, ReadClocks: started.readClocks,
		RecordFileSystem: memberFileSystem{vfs.Default, started},
	}
	config.Node.SetSourceIP(started.sourceIP)
	started.setBackend(config.Listener.Addr().String())
	started.registry, started.credentials = config.Node.Registry, config.Node.Credentials
	return config
}

func (c *cluster) startMember(started *member) {
	config := c.configureMember(started)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- store.Run(ctx, config) }()
	started.stop = sync.OnceFunc(func() {
		cancel()
		assert.NoError(c.t, <-done)
		started.setBackend("")
	})
	c.t.Cleanup(started.stop)
}

func (c *cluster) newClient(role pki.Role, name string) *storeclient.Client {
	// One address is enough: the client learns the others.
	client, err := storeclient.New(nodetest.New(c.t, c.authority, role, name), []string{c.getAddresses()["store-1"]})
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	return client
}

func (c *cluster) waitUntil(condition func() bool, description string) {
	c.t.Helper()
	require.Eventually(c.t, condition, testTimeout, pollInterval, description)
}

// findLeader waits until all members are reachable voters, and one is the leader.
func (c *cluster) findLeader() (leader *member) {
	c.waitUntil(func() bool {
		members, _ := c.api.ListMembers(c.t.Context())
		leader = nil
		for _, listed := range members {
			if !listed.Reachable || listed.UnavailableReason != "" {
				return false
			}
			if listed.Leader {
				leader = c.members[listed.Name]
			}
		}
		return leader != nil
	}, "a healthy cluster")
	return leader
}

// handOverToSecondMember needs a cluster in which only store-1 and store-2 run.
func (c *cluster) handOverToSecondMember() {
	c.waitUntil(func() bool {
		members, _ := c.api.ListMembers(c.t.Context())
		if len(members) > 0 && members[0].Leader {
			c.members["store-1"].stop()
			c.startMember(c.members["store-1"])
		}
		return len(members) > 0 && members[1].Leader
	}, "the leadership of store-2")
}

// saveWrite retries with an idempotency key, since a busy host may cause elections.
func (c *cluster) saveWrite(write *wire.Write) uint64 {
	c.t.Helper()
	write.IdempotencyKey = time.Now().String()
	var result *wire.WriteResult
	c.waitUntil(func() bool {
		result, _ = c.api.Write(c.t.Context(), write)
		return result != nil
	}, "an answer to the write")
	require.Nil(c.t, result.Refusal)
	return result.Version
}

func (c *cluster) readVersions() map[string]uint64 {
	c.t.Helper()
	var result *wire.ReadResult
	c.waitUntil(func() bool {
		result, _ = c.api.Read(c.t.Context(), &wire.Read{TokenId: "admin", Query: &wire.Read_Rules{Rules: &wire.RuleFilter{Limit: 10_000}}})
		return result != nil
	}, "an answer to the read")
	require.False(c.t, result.Truncated)
	versions := map[string]uint64{}
	for _, rule := range result.Rules {
		versions[rule.Id] = rule.Version
	}
	return versions
}

func newDepot(id string) *wire.Depot {
	return &wire.Depot{
		Id: id, TimeZone: "Asia/Kolkata", Circuits: []*wire.Circuit{{Id: "root", RatingAmps: 100}},
		Chargers: []*wire.Charger{{Id: id + "-1", Circuit: "root", MaxAmps: 32, MinAmps: 6, PhaseMask: 7}},
	}
}

func newTopologyWrite(depots ...*wire.Depot) *wire.Write {
	return &wire.Write{TokenId: "admin", Change: &wire.Write_Topology{Topology: &wire.TopologyChange{PutDepots: depots}}}
}

// newCreateWrite is refused if it is applied a second time.
func newCreateWrite(id, tier string) *wire.Write {
	return &wire.Write{TokenId: "admin", Change: &wire.Write_Rules{Rules: &wire.RuleBatch{Operations: []*wire.RuleOperation{{
		Id: id, IfVersion: new(uint64(0)), Rule: &wire.Rule{Tier: tier, Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(50))},
	}}}}}
}
