package api

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

// newBareServer has no listener, so it runs on the clock of package synctest.
func newBareServer(t *testing.T) (*server, *fakeStore) {
	store := newFakeStore(t, nil)
	s := &server{store: store, directory: newDirectoryCache(nil, nil), pacer: newPacer(), gate: newRequestGate(), shedder: &shedder{}, pauses: &pauseDetector{}}
	s.directory.update(&wire.Directory{})
	return s, store
}

func TestPacedWriteFailsWithin5sWithoutAMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, store := newBareServer(t)
		s.directory.update(&wire.Directory{Depots: []*wire.DepotEntry{{Id: "north"}}})
		depots := []*wire.Depot{{Id: "north", Chargers: make([]*wire.Charger, maxWriteWork/chargerWork)}}
		caller, write := &wire.Token{Role: token.RoleAdmin}, &wire.Write{Change: &wire.Write_Topology{Topology: &wire.TopologyChange{PutDepots: depots}}}
		for range 2 {
			require.NoError(t, s.pacer.admitWrite(t.Context(), caller, estimateWriteCost(write, s.directory.getLatest())))
		}
		time.AfterFunc(time.Second, func() { store.setFaults(storeFaults{noQuorum: true}) })
		startTime := time.Now()
		_, err := s.writeStore(t.Context(), caller, WriteParameters{}, write)
		assert.ErrorIs(t, err, storeclient.ErrNotSaved)
		assert.Less(t, time.Since(startTime), 5*time.Second)
	})
}

func TestNewTokenWorksWhileLookupsAreExhausted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, store := newBareServer(t)
		a := &authenticator{store: store, directory: s.directory, lookupLimit: rate.NewLimiter(0, 0)}
		bearer, record := token.Generate("new", "viewer")
		time.AfterFunc(10*time.Millisecond, func() { s.directory.update(&wire.Directory{Tokens: []*wire.Token{record}}) })
		_, refusal := a.authenticate(t.Context(), "Bearer "+bearer)
		assert.Nil(t, refusal)

		unknownBearer, _ := token.Generate("unknown", "viewer")
		_, refusal = a.authenticate(t.Context(), "Bearer "+unknownBearer)
		require.NotNil(t, refusal)
		assert.Equal(t, http.StatusUnauthorized, refusal.Status)
	})
}

func TestNewTokenGetsNo401BeforeTheNodeNoticesTheEndOfAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, store := newBareServer(t)
		isOutageShared := new(atomic.Bool)
		isOutageShared.Store(true)
		store.setFaults(storeFaults{noQuorum: true})
		bearer, _ := token.Generate("new", "viewer")

		_, refusal := newAuthenticator(store, s.directory, isOutageShared).authenticate(t.Context(), "Bearer "+bearer)

		require.NotNil(t, refusal)
		assert.Equal(t, http.StatusServiceUnavailable, refusal.Status)
	})
}
