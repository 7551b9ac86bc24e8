package replica

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
)

const (
	waitTimeout  = 60 * time.Second
	pollInterval = 2 * time.Millisecond
)

// listMachine is a state machine that lists every proposal.
type listMachine struct {
	mutex  sync.Mutex
	values []string
}

func (m *listMachine) Apply(proposals [][]byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, data := range proposals {
		m.values = append(m.values, string(data))
	}
	return nil
}

func (m *listMachine) Snapshot() func(io.Writer) error {
	values := m.getValues()
	return func(writer io.Writer) error { return json.NewEncoder(writer).Encode(values) }
}

func (m *listMachine) Restore(reader io.Reader) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.values = nil
	return json.NewDecoder(reader).Decode(&m.values)
}

func (m *listMachine) getValues() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clip(m.values)
}

// testCluster runs replicas in this process, with real sockets and disks.
type testCluster struct {
	t            testing.TB
	authority    *pkitest.Authority
	members      []*testMember
	configure    func(*Config)
	wrapListener func(net.Listener) net.Listener
	acknowledged []string
	writeCount   int
}

type testMember struct {
	name             string
	dataDirectory    string
	runtimeDirectory string
	// listener outlives restarts, so that no other test can take the port.
	listener *net.TCPListener
	// leadership points to a new value after each call of Config.OnLeadership.
	leadership atomic.Pointer[Leadership]

	// The other fields are nil while the member is stopped.
	replica *Replica
	machine *listMachine
	drain   context.CancelFunc
	result  chan error
}

// sharedListener lets a server accept until Close without closing the socket.
type sharedListener struct{ *net.TCPListener }

func (l sharedListener) Close() error { return l.SetDeadline(time.Unix(1, 0)) }

func (l sharedListener) Accept() (net.Conn, error) {
	connection, err := l.TCPListener.Accept()
	if err != nil {
		return nil, net.ErrClosed
	}
	return connection, nil
}

func startCluster(t testing.TB, memberCount int, configure func(*Config)) *testCluster {
	c := newTestCluster(t, memberCount, configure)
	c.start(c.members...)
	c.waitUntilHealthy()
	return c
}

func newTestCluster(t testing.TB, memberCount int, configure func(*Config)) *testCluster {
	c := &testCluster{t: t, authority: pkitest.New(t), configure: configure}
	c.wrapListener = func(listener net.Listener) net.Listener { return listener }
	for range memberCount {
		c.createMember()
	}
	for _, member := range c.members {
		require.NoError(t, Bootstrap(member.dataDirectory, member.name, "cluster-1", c.getAddresses(), newSerializer([]byte("[]"))))
	}
	return c
}

func (c *testCluster) createMember() *testMember {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(c.t, err)
	root := c.t.TempDir()
	member := &testMember{
		name:             fmt.Sprintf("store-%d", len(c.members)+1),
		dataDirectory:    filepath.Join(root, "data"),
		runtimeDirectory: filepath.Join(root, "run"),
		listener:         listener,
	}
	c.members = append(c.members, member)
	c.t.Cleanup(func() {
		c.kill(member)
		listener.Close()
	})
	return member
}

func (m *testMember) getAddress() string {
	return m.listener.Addr().String()
}

func (c *testCluster) getAddresses() map[string]string {
	addresses := map[string]string{}
	for _, member := range c.members {
		addresses[member.name] = member.getAddress()
	}
	return addresses
}

func (c *testCluster) buildConfig(member *testMember) Config {
	config := Config{
		Node:             nodetest.New(c.t, c.authority, pki.RoleStore, member.name),
		DataDirectory:    member.dataDirectory,
		RuntimeDirectory: member.runtimeDirectory,
		StateMachine:     member.machine,
	}
	if _, isBenchmark := c.t.(*testing.B); isBenchmark {
		config.Node.Logger = slog.New(slog.DiscardHandler)
	}
	if c.configure != nil {
		c.configure(&config)
	}
	return config
}

func (m *testMember) observeLeadership(config *Config) {
	m.leadership.Store(&Leadership{})
	onLeadership := config.OnLeadership
	config.OnLeadership = func(leadership Leadership) {
		if onLeadership != nil {
			onLeadership(leadership)
		}
		m.leadership.Store(&leadership)
	}
}

func (c *testCluster) start(members ...*testMember) {
	for _, member := range members {
		member.machine = &listMachine{}
		config := c.buildConfig(member)
		member.observeLeadership(&config)
		replica, err := Open(config)
		require.NoError(c.t, err)
		server := config.Node.NewGRPCServer(pki.RoleStore, pki.RoleAPI)
		replica.Register(server)
		require.NoError(c.t, member.listener.SetDeadline(time.Time{}))
		ctx, cancel := context.WithCancel(context.Background())
		result := make(chan error, 1)
		member.replica, member.drain, member.result = replica, cancel, result
		go func() {
			var serving sync.WaitGroup
			serving.Go(func() { _ = server.Serve(c.wrapListener(sharedListener{member.listener})) })
			err := replica.Run(ctx)
			server.Stop()
			serving.Wait()
			result <- err
		}()
	}
}

// kill stops members without a leadership transfer.
func (c *testCluster) kill(members ...*testMember) {
	for _, member := range members {
		if member.replica != nil {
			member.replica.stop(nil)
		}
	}
	for _, member := range members {
		if member.replica != nil {
			require.NoError(c.t, member.waitForExit())
		}
	}
}

func (m *testMember) waitForExit() error {
	err := <-m.result
	m.drain()
	m.replica, m.machine, m.drain, m.result = nil, nil, nil, nil
	return err
}

// cutPower stops members and deletes their marks.
func (c *testCluster) cutPower(members ...*testMember) {
	c.kill(members...)
	for _, member := range members {
		require.NoError(c.t, os.RemoveAll(member.runtimeDirectory))
	}
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			for _, member := range c.getRunning() {
				c.t.Logf("%+v", member.replica.GetStatus())
			}
			c.t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func (c *testCluster) getRunning() []*testMember {
	return slices.DeleteFunc(slices.Clone(c.members), func(m *testMember) bool { return m.replica == nil })
}

func (c *testCluster) findLeader() *testMember {
	for _, member := range c.getRunning() {
		if member.leadership.Load().IsLeader {
			return member
		}
	}
	return nil
}

func (c *testCluster) waitForLeader() (leader *testMember, followers []*testMember) {
	c.t.Helper()
	c.waitUntil("a leader is elected", func() bool {
		leader = c.findLeader()
		return leader != nil
	})
	return leader, slices.DeleteFunc(c.getRunning(), func(m *testMember) bool { return m == leader })
}

// waitUntilHealthy waits until every running member votes and has every acknowledged write.
func (c *testCluster) waitUntilHealthy() {
	c.t.Helper()
	c.waitForLeader()
	for _, member := range c.getRunning() {
		c.waitUntil(member.name+" is ready and has all acknowledged writes", func() bool {
			values := member.machine.getValues()
			return member.replica.CheckReady() == nil &&
				!slices.ContainsFunc(c.acknowledged, func(value string) bool { return !slices.Contains(values, value) })
		})
	}
}

// write commits count values, retrying each whose outcome is unknown.
func (c *testCluster) write(count int) {
	c.t.Helper()
	for range count {
		c.writeCount++
		value := fmt.Sprintf("value-%d", c.writeCount)
		c.waitUntil(value+" is committed", func() bool {
			leader := c.findLeader()
			return leader != nil && leader.commit(value)
		})
		c.acknowledged = append(c.acknowledged, value)
	}
}

func (m *testMember) commit(value string) bool {
	leadership := m.leadership.Load()
	if m.replica.Propose(m.replica.GetStatus().Term, []byte(value), Routine) != nil {
		return false
	}
	for !slices.Contains(m.machine.getValues(), value) {
		if m.leadership.Load() != leadership {
			return false
		}
		time.Sleep(pollInterval / 10)
	}
	return true
}

// getRaftID returns the ID under which member votes, as far as it knows.
func (m *testMember) getRaftID() uint64 {
	for _, status := range m.replica.GetStatus().Members {
		if status.Name == m.name {
			return status.RaftID
		}
	}
	return 0
}

func newSerializer(snapshot []byte) func(io.Writer) error {
	return func(output io.Writer) error {
		_, err := output.Write(snapshot)
		return err
	}
}
