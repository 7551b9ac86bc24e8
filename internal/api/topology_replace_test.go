package api

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const westDepotJSON = `{"circuits": [{"id": "main", "rating_amps": 32}]}`

func TestUnchangedTopologyGetsAVersionWithItsOwnContent(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.store.setFaults(storeFaults{afterRead: func() {
		f.store.setFaults(storeFaults{})
		edited := parseTestTopology(t).Depots[1]
		edited.Labels = map[string]string{"region": "west"}
		change := &wire.TopologyChange{PutDepots: []*wire.Depot{wire.EncodeDepot(&edited)}}
		_, err := f.store.Write(t.Context(), &wire.Write{TokenId: "admin", Change: &wire.Write_Topology{Topology: change}})
		assert.NoError(t, err)
	}})
	result, err := f.admin.PutTopology(t.Context(), parseTestTopology(t), client.WriteOptions{})
	require.NoError(t, err)
	stored, version, err := f.admin.GetDepot(t.Context(), "south")
	require.NoError(t, err)
	assert.Equal(t, version, result.Version)
	assert.Empty(t, stored.Labels)
}

func TestRepeatOfASavedTopologyGetsItsVersionWhateverIsStoredNow(t *testing.T) {
	t.Parallel()
	for _, route := range []string{"PUT /v1/topology", "PUT /v1/topology?allow_removal=true"} {
		f := newFixture(t)
		body := strings.Replace(testTopology, "rating_amps: 50", "rating_amps: 40", 1)
		headers := []string{"Idempotency-Key: import", "If-None-Match: " + formatETag(f.store.getRevision()+3)}
		require.Equal(t, http.StatusOK, f.send("admin", route, body, headers...).status)
		savedVersion := f.store.getRevision()
		for _, id := range []string{"west", "east"} {
			require.Equal(t, http.StatusOK, f.send("admin", "PUT /v1/depots/"+id, westDepotJSON).status)
			response := f.send("admin", route, body, headers...)
			assert.Contains(t, response.body, fmt.Sprintf(`{"version":%d`, savedVersion))
			assert.NotContains(t, response.body, "removed_depots")
		}
		assert.Equal(t, savedVersion+2, f.store.getRevision())
		assert.Equal(t, "Idempotency-Key", f.send("admin", route, testTopology, headers...).decodeProblem(t).Field)
	}
}

func TestDelayedCopyOfARefusedTopologyIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	require.Equal(t, http.StatusOK, f.send("admin", "PUT /v1/depots/west", westDepotJSON).status)
	hedging, resumeNode := f.hedgeAroundFrozenNode()
	fleet := parseTestTopology(t)
	fleet.Depots[0].Circuits[0].RatingAmps = 90
	_, err := hedging.PutTopology(t.Context(), fleet, client.WriteOptions{})
	require.ErrorContains(t, err, "allow_removal=true (409")
	require.Equal(t, http.StatusOK, f.send("admin", "DELETE /v1/depots/west", "").status)

	revision := f.store.getRevision()
	assert.Equal(t, http.StatusConflict, resumeNode())
	assert.Equal(t, revision, f.store.getRevision())
}
