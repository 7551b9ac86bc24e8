package store_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

type testSession struct {
	t      testing.TB
	client *storeclient.Client
	stream storeclient.SessionStream
	cancel context.CancelFunc
	// depots holds every DepotUpdate received so far.
	depots                       []*wire.DepotUpdate
	revision, confirmationNumber uint64
}

func startSession(t testing.TB, client *storeclient.Client, open *wire.SessionOpen) *testSession {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	stream, err := client.OpenSession(ctx)
	require.NoError(t, err)
	// Recv reports the error of a failed stream.
	_ = stream.Send(&wire.SessionRequest{Open: open})
	return &testSession{t: t, client: client, stream: stream, cancel: cancel}
}

// openSession retries until it has the complete update.
func (c *cluster) openSession(client *storeclient.Client, open *wire.SessionOpen) *testSession {
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(pollInterval) {
		session := startSession(c.t, client, open)
		update, err := session.stream.Recv()
		if err == nil {
			require.True(c.t, update.Complete)
			session.depots, session.revision = update.Depots, update.Revision
			return session
		}
		require.True(c.t, time.Now().Before(deadline), "open a session: %v", err)
	}
}

func (c *cluster) openNewSession(name string) *testSession {
	return c.openSession(c.newClient(pki.RoleController, name), &wire.SessionOpen{Name: name, Incarnation: 1})
}

// confirmEpochs sends request with a confirmation number, and receives until the answer.
func (s *testSession) confirmEpochs(request *wire.SessionRequest) {
	s.confirmationNumber++
	request.ConfirmationNumber = s.confirmationNumber
	require.NoError(s.t, s.stream.Send(request))
	for {
		update, err := s.stream.Recv()
		require.NoError(s.t, err)
		require.GreaterOrEqual(s.t, update.Revision, s.revision)
		s.depots, s.revision = append(s.depots, update.Depots...), update.Revision
		if update.ConfirmationNumber == s.confirmationNumber {
			return
		}
	}
}

// waitForUpdate keeps the session alive until it has a matching update, and
// forgets the updates up to that one.
func (s *testSession) waitForUpdate(isMatch func(*wire.DepotUpdate) bool) *wire.DepotUpdate {
	for ; ; time.Sleep(pollInterval) {
		s.confirmEpochs(&wire.SessionRequest{})
		if index := slices.IndexFunc(s.depots, isMatch); index >= 0 {
			match := s.depots[index]
			s.depots = s.depots[index+1:]
			return match
		}
	}
}

func isAssignment(update *wire.DepotUpdate) bool { return update.Assignment != nil }

func TestConfirmationFollowsEveryAcknowledgedWrite(t *testing.T) {
	c := newCluster(t, 1)
	session := c.openNewSession("controller-1")
	for _, id := range []string{"a", "b", "c", "d", "e"} {
		version := c.saveWrite(newCreateWrite(id, "safety"))
		session.confirmEpochs(&wire.SessionRequest{})
		assert.Equal(t, version, session.depots[len(session.depots)-1].Revision)
	}
}

func TestSessionResumesAtTheNextLeader(t *testing.T) {
	c := newCluster(t, 3)
	leader := c.findLeader()
	client := c.newClient(pki.RoleController, "controller-1")
	open := &wire.SessionOpen{Name: "controller-1", Incarnation: 1}
	session := c.openSession(client, open)
	epoch := session.depots[0].Epoch
	session.confirmEpochs(&wire.SessionRequest{Writes: []*wire.DepotWrite{{DepotId: "north", Epoch: epoch, Number: 3}}})
	session.waitForUpdate(func(update *wire.DepotUpdate) bool { return update.CommittedWriteNumber == 3 })

	defer leader.pauseProxy()()
	_, err := session.stream.Recv()
	require.Equal(t, codes.Canceled, status.Code(err))
	version := c.saveWrite(newCreateWrite("cut", "safety"))

	open.Revision = session.revision
	north := c.openSession(client, open).depots[0]
	assert.Equal(t, []uint64{epoch, version, 3}, []uint64{north.Epoch, north.Revision, north.CommittedWriteNumber})
	assert.Nil(t, north.Assignment)
	assert.Len(t, north.PutRules, 1)
}

func TestDepotsMoveToTheRemainingController(t *testing.T) {
	for name, leave := range map[string]func(*testSession){
		"silence":       func(*testSession) {},
		"broken stream": func(session *testSession) { session.cancel() },
		"drain":         func(session *testSession) { _ = session.stream.Send(&wire.SessionRequest{Drain: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			leaving, remaining := c.openNewSession("controller-1"), c.openNewSession("controller-2")
			leave(leaving)
			first, second := remaining.waitForUpdate(isAssignment), remaining.waitForUpdate(isAssignment)
			assert.ElementsMatch(t, []string{"north", "south"}, []string{first.DepotId, second.DepotId})

			// The deposed controller gets no confirmation before its revocations.
			_ = leaving.stream.Send(&wire.SessionRequest{ConfirmationNumber: 1})
			revokedCount := 0
			for update, err := leaving.stream.Recv(); err == nil; update, err = leaving.stream.Recv() {
				revokedCount += len(slices.DeleteFunc(update.Depots, func(depot *wire.DepotUpdate) bool { return !depot.Revoked }))
				if update.ConfirmationNumber != 0 {
					assert.Equal(t, 2, revokedCount)
					break
				}
			}
		})
	}
}

func TestControllerThatRegistersWhileDrainingTakesNoDepot(t *testing.T) {
	c := newCluster(t, 1)
	c.stopAllMembers()
	c.controllerTimeout = time.Hour // The sessions send no heartbeats.
	c.startMember(c.members["store-1"])
	c.openNewSession("controller-1")
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	stream, err := c.newClient(pki.RoleController, "controller-2").OpenSession(ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&wire.SessionRequest{Open: &wire.SessionOpen{Name: "controller-2", Incarnation: 1}, Drain: true}))
	isolated := &testSession{t: t, stream: stream}

	isolated.confirmEpochs(&wire.SessionRequest{Drain: true})

	require.Empty(t, isolated.depots)
	require.NoError(t, stream.Send(&wire.SessionRequest{}))
	isolated.waitForUpdate(isAssignment)
}

func TestSessionNeedsItsOwnUnusedName(t *testing.T) {
	c := newCluster(t, 1)
	c.stopAllMembers()
	c.controllerTimeout = time.Hour // The first session sends no heartbeats.
	c.startMember(c.members["store-1"])
	c.findLeader()
	client := c.newClient(pki.RoleController, "controller-1")
	_, err := startSession(t, client, &wire.SessionOpen{Name: "controller-2", Incarnation: 1}).stream.Recv()
	assert.Equal(t, codes.PermissionDenied, status.Code(err))

	first := c.openSession(client, &wire.SessionOpen{Name: "controller-1", Incarnation: 1})
	restarted := &wire.SessionOpen{Name: "controller-1", Incarnation: 2}
	_, err = startSession(t, client, restarted).stream.Recv()
	assert.Equal(t, codes.AlreadyExists, status.Code(err))

	first.cancel()
	assert.Greater(t, c.openSession(client, restarted).depots[0].Epoch, first.depots[0].Epoch)
}

func TestLeaderAppliesSchedules(t *testing.T) {
	c := newCluster(t, 1)
	session := c.openNewSession("controller-1")
	waitForRule := func(id string) {
		session.waitForUpdate(func(update *wire.DepotUpdate) bool { return len(update.PutRules) == 1 && update.PutRules[0].Id == id })
	}
	location, err := time.LoadLocation(newDepot("north").TimeZone)
	require.NoError(t, err)
	now := time.Now().In(location)
	daily := newCreateWrite("daily", "utility")
	daily.GetRules().Operations[0].Rule.Daily = &wire.DailyWindow{Start: now.Format("15:04"), End: now.Add(time.Hour).Format("15:04")}
	c.saveWrite(daily)
	waitForRule("daily")

	start := time.Now().Add(300 * time.Millisecond)
	later := newCreateWrite("later", "utility")
	later.GetRules().Operations[0].Rule.StartUnixMicros = new(start.UnixMicro())
	c.saveWrite(later)
	waitForRule("later")
	assert.False(t, time.Now().Before(start))
}
