package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func TestChargerIsFoundWithoutAStoreMajority(t *testing.T) {
	f := newFixture(t)
	bearer, record := token.Generate("south-viewer", token.RoleViewer)
	record.DepotIds = []string{"south"}
	_, err := f.store.Write(t.Context(), &wire.Write{TokenId: "admin", Change: &wire.Write_CreateToken{CreateToken: record}})
	require.NoError(t, err)
	owner := f.startController("controller-1")
	f.store.setFaults(storeFaults{noQuorum: true})

	for _, route := range []string{"GET /v1/depots?charger=n1", "GET /v1/chargers/n1/explanation"} {
		owner.confirmationAgeMs.Store(5_000)
		response := f.send("viewer", route, "")
		require.Equal(t, http.StatusOK, response.status, route)
		assert.Contains(t, response.body, `"north"`)
		assert.NotContains(t, response.body, `"south"`)
		assert.Equal(t, "true", response.header.Get(client.DegradedHeader))
		assert.Equal(t, http.StatusServiceUnavailable, f.send("", route, "", "Authorization: Bearer "+bearer).status, "a token of another depot")

		owner.confirmationAgeMs.Store(0)
		assert.Equal(t, http.StatusServiceUnavailable, f.send("viewer", route, "").status, "only this node is cut off")
	}
}
