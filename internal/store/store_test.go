package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/internal/store"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

func TestWritesApplyExactlyOnceAcrossLeaderChanges(t *testing.T) {
	c := newCluster(t, 3)
	var mutex sync.Mutex
	savedVersions, notSavedIDs := map[string]uint64{}, []string{}
	var savedCount atomic.Int64
	ctx, stopWriters := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriters()
	for writer := range 8 {
		writers.Go(func() {
			for number := 0; number < 1200 && ctx.Err() == nil; number++ {
				id := fmt.Sprintf("rule-%d-%d", writer, number)
				result, err := c.api.Write(t.Context(), newCreateWrite(id, []string{"safety", "utility"}[writer%2]))
				mutex.Lock()
				if err == nil {
					assert.Nil(t, result.Refusal, "a retry was applied again")
					savedVersions[id] = result.Version
					savedCount.Add(1)
				} else if !errors.Is(err, storeclient.ErrOutcomeUnknown) {
					notSavedIDs = append(notSavedIDs, id)
				}
				mutex.Unlock()
				time.Sleep(pollInterval)
			}
		})
	}
	waitForProgress := func() {
		expected := savedCount.Load() + 40
		c.waitUntil(func() bool { return savedCount.Load() >= expected }, "further saved writes")
	}
	for range 2 {
		resume := c.findLeader().pauseProxy()
		waitForProgress()
		resume()
		leader := c.findLeader()
		leader.stop()
		waitForProgress()
		c.startMember(leader)
	}
	stopWriters()
	writers.Wait()

	actual := c.readVersions()
	assert.Subset(t, actual, savedVersions)
	for _, id := range notSavedIDs {
		assert.NotContains(t, actual, id)
	}
}

func TestWriteWithoutMajorityIsNotSaved(t *testing.T) {
	c := newCluster(t, 3)
	c.findLeader()
	c.members["store-2"].stop()
	c.members["store-3"].stop()
	c.waitUntil(func() bool {
		members, _ := c.api.ListMembers(t.Context())
		return len(members) == 3 && !slices.ContainsFunc(members, func(member *wire.Member) bool { return member.Leader })
	}, "the members of a cluster without a leader")

	_, err := c.api.Write(t.Context(), newCreateWrite("refused", "safety"))
	require.ErrorIs(t, err, storeclient.ErrNotSaved)

	c.startMember(c.members["store-2"])
	version := c.saveWrite(newCreateWrite("saved", "safety"))
	assert.Equal(t, map[string]uint64{"saved": version}, c.readVersions())
}

func TestUnansweredWriteHasUnknownOutcome(t *testing.T) {
	c := newCluster(t, 1)
	// Without an open stream, the next write would not be sent, and so be certainly not saved.
	c.saveWrite(newCreateWrite("first", "utility"))
	defer c.findLeader().pauseProxy()()
	_, err := c.api.Write(t.Context(), newCreateWrite("cap", "utility"))
	assert.ErrorIs(t, err, storeclient.ErrOutcomeUnknown)
}

func TestInvalidWritesAreRefused(t *testing.T) {
	c := newCluster(t, 1)
	depot := newDepot("west")
	depot.TimeZone = "Mars/Olympus"
	for field, write := range map[string]*wire.Write{
		"time_zone": newTopologyWrite(depot), "tier": newCreateWrite("cap", "urgent"), "change": {},
		"body": {TokenId: string(make([]byte, wire.MaxWriteBytes))},
	} {
		result, err := c.api.Write(t.Context(), write)
		require.NoError(t, err)
		assert.Equal(t, field, result.Refusal.GetField())
	}
}

func getFirstError[T any](stream interface{ Recv() (*T, error) }, err error) error {
	if err == nil {
		_, err = stream.Recv()
	}
	return err
}

func TestMethodsCheckTheCallersRole(t *testing.T) {
	c := newCluster(t, 1)
	for _, role := range []pki.Role{pki.RoleGateway, pki.RoleController, pki.RoleAPI, pki.RoleStore} {
		connection, err := nodetest.New(t, c.authority, role, "caller").Dial(c.getAddresses()["store-1"], pki.RoleStore)
		require.NoError(t, err)
		defer connection.Close()
		client, ctx, wait := rpc.NewStoreClient(connection), t.Context(), grpc.WaitForReady(true)
		var errs []error
		if role != pki.RoleAPI {
			_, readError := client.Read(ctx, &wire.Read{TokenId: "admin"}, wait)
			_, listError := client.ListMembers(ctx, &wire.ListMembersRequest{})
			_, addError := client.AddMember(ctx, &wire.AddMemberRequest{Name: "store-2", Address: "127.0.0.1:1"})
			_, removeError := client.RemoveMember(ctx, &wire.RemoveMemberRequest{Name: "store-1"})
			errs = append(errs, readError, listError, addError, removeError,
				getFirstError(client.Write(ctx)), getFirstError(client.Backup(ctx, &wire.BackupRequest{})))
		}
		if role != pki.RoleController {
			errs = append(errs, getFirstError(client.Session(ctx, wait)))
		}
		if role == pki.RoleStore {
			errs = append(errs, getFirstError(client.WatchDirectory(ctx, &wire.WatchDirectoryRequest{})))
		}
		for index, err := range errs {
			assert.Equal(t, codes.PermissionDenied, status.Code(err), "role %s, call %d", role, index)
		}
	}
}

// watchDirectory returns a function that gets the latest directory, or nil.
func (c *cluster) watchDirectory(client *storeclient.Client) func() *wire.Directory {
	var latest atomic.Pointer[wire.Directory]
	var watcher sync.WaitGroup
	watcher.Go(func() { client.WatchDirectory(c.t.Context(), latest.Store) })
	c.t.Cleanup(watcher.Wait)
	return latest.Load
}

func TestDirectoryHasTokensForAPINodesOnly(t *testing.T) {
	c := newCluster(t, 1)
	gateway := c.newClient(pki.RoleGateway, "gateway-1")
	assert.False(t, gateway.IsDirectoryFresh())
	getForGateway, getForAPI := c.watchDirectory(gateway), c.watchDirectory(c.api)
	c.waitUntil(gateway.IsDirectoryFresh, "a fresh directory")

	c.saveWrite(newTopologyWrite(newDepot("west")))

	c.waitUntil(func() bool { return len(getForGateway().GetDepots()) == 3 && len(getForAPI().GetDepots()) == 3 }, "the new depot")
	assert.Empty(t, getForGateway().Tokens)
	assert.Len(t, getForAPI().Tokens, 1)
	defer c.members["store-1"].pauseProxy()()
	c.waitUntil(func() bool { return !gateway.IsDirectoryFresh() }, "a stale directory")
}

func TestMemberAtTheAddressOfAnotherIsNotReachable(t *testing.T) {
	c := newCluster(t, 1)
	alias := strings.Replace(c.getAddresses()["store-1"], "127.0.0.1", "[::ffff:127.0.0.1]", 1)
	require.NoError(t, c.api.AddMember(t.Context(), adminCaller, "store-2", alias))
	c.waitUntil(func() bool { return c.api.GetClusterView().ReachableMemberCount == 2 }, "an answer at both addresses")

	members, err := c.api.ListMembers(t.Context())

	require.NoError(t, err)
	assert.True(t, members[0].Reachable)
	assert.False(t, members[1].Reachable)
	assert.Contains(t, members[1].UnavailableReason, "store-1")
}

func TestClientFollowsMembershipChanges(t *testing.T) {
	c := newCluster(t, 1)
	version := c.saveWrite(newCreateWrite("cap", "safety"))
	assert.ErrorIs(t, c.api.RemoveMember(t.Context(), adminCaller, "store-9"), storeclient.ErrMembershipRefused)
	added := c.addMember("store-2")
	require.NoError(t, c.api.AddMember(t.Context(), adminCaller, added.name, added.proxy.Addr().String()))
	c.startMember(added)
	c.findLeader()

	require.NoError(t, c.api.RemoveMember(t.Context(), adminCaller, "store-1"))
	c.members["store-1"].stop()

	assert.Equal(t, map[string]uint64{"cap": version}, c.readVersions())
	assert.Same(t, added, c.findLeader())
}

// stopAllMembers returns the members as the targets of a restore.
func (c *cluster) stopAllMembers() (targets []store.RecoveredMember) {
	for name, address := range c.getAddresses() {
		c.members[name].stop()
		targets = append(targets, store.RecoveredMember{Name: name, Address: address, DataDirectory: c.members[name].dataDirectory})
	}
	return targets
}

func TestRestoreStartsANewGeneration(t *testing.T) {
	c := newCluster(t, 3)
	version := c.saveWrite(newCreateWrite("kept", "safety"))
	var backup bytes.Buffer
	c.waitUntil(func() bool { backup.Reset(); return c.api.Backup(t.Context(), adminCaller, &backup) == nil }, "a backup")
	lostVersion := c.saveWrite(newCreateWrite("lost", "safety"))
	targets := c.stopAllMembers()

	assert.Equal(t, fmt.Sprintf("ampgrant-backup %d\n", wire.Version), backup.String()[:18])
	corrupt := bytes.Clone(backup.Bytes())
	corrupt[len(corrupt)/2]++
	for expected, file := range map[string][]byte{
		"checksum":        corrupt,
		"truncated":       backup.Bytes()[:20],
		"not an ampgrant": make([]byte, 100),
		"this build":      fmt.Appendf(nil, "ampgrant-backup %d\n", wire.Version+1),
	} {
		_, err := store.PlanRestore(writeBackupFile(t, file), nil)
		assert.ErrorContains(t, err, expected)
	}
	recovery, err := planRestore(t, writeBackupFile(t, backup.Bytes())).Execute(targets)
	require.NoError(t, err)
	assert.Len(t, recovery.ArchiveDirectories, 3)
	assert.Contains(t, recovery.TokenIDs, "admin")
	for _, member := range c.members {
		c.startMember(member)
	}
	c.enableTokens(recovery)

	assert.Equal(t, map[string]uint64{"kept": version}, c.readVersions())
	assert.Greater(t, recovery.Revision, lostVersion)
	assert.Greater(t, c.saveWrite(newCreateWrite("new", "safety")), recovery.Revision)
}

func TestOverrideContinuesFromOneMember(t *testing.T) {
	c := newCluster(t, 3)
	version := c.saveWrite(newCreateWrite("kept", "safety"))
	survivor := c.findLeader()
	targets := slices.DeleteFunc(c.stopAllMembers(), func(target store.RecoveredMember) bool { return target.Name != survivor.name })

	plan, err := store.PlanOverride([]string{t.TempDir(), survivor.dataDirectory})
	require.NoError(t, err)
	assert.Len(t, plan.SkippedDirectories, 1)
	assert.Equal(t, targets, plan.DefaultMembers)
	recovery, err := plan.Execute(targets)
	require.NoError(t, err)
	c.startMember(survivor)
	c.enableTokens(recovery)

	assert.Equal(t, version, recovery.RecoveredRevision)
	assert.Equal(t, map[string]uint64{"kept": version}, c.readVersions())
}
