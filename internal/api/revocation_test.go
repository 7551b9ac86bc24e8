package api

import (
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/api/signon"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// generateIDs returns an id for each printable ASCII character, and random ones with several of them, as far as isAccepted allows.
func generateIDs(isAccepted func(id string) bool) (ids []string) {
	var alphabet []rune
	for character := ' '; character <= '~'; character++ {
		if id := "a" + string(character) + "1"; !strings.ContainsRune("abcdefghijklmnopqrstuvwxy", character|' ') && isAccepted(id) {
			alphabet, ids = append(alphabet, character), append(ids, id)
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for length := 3; length <= topology.MaxIDLength; length += 5 {
		characters := make([]rune, length)
		for index := range characters {
			characters[index] = alphabet[random.IntN(len(alphabet))]
		}
		if id := string(characters); isAccepted(id) {
			ids = append(ids, id)
		}
	}
	return slices.DeleteFunc(ids, func(id string) bool { return id == "aZ1" }) // It differs from "az1" only in letter case.
}

// assertRevocable enables and revokes the token with bearer, which must work until then.
func (f *fixture) assertRevocable(bearer string) {
	id, _, _ := token.Split(bearer)
	_, err := f.newClient(bearer).GetOwnToken(f.t.Context())
	require.NoError(f.t, err, id)
	_, err = f.admin.EnableTokens(f.t.Context(), client.Selection{IDs: []string{id}}, client.WriteOptions{})
	assert.NoError(f.t, err, id)
	_, err = f.admin.RevokeToken(f.t.Context(), id, client.WriteOptions{})
	assert.NoError(f.t, err, id)
	_, err = f.newClient(bearer).GetOwnToken(f.t.Context())
	assert.True(f.t, client.HasStatus(err, http.StatusUnauthorized), "token %q gets %v", id, err)
}

func TestEveryTokenThatCanBeCreatedCanBeRevoked(t *testing.T) {
	f := newFixture(t)
	for _, id := range generateIDs(func(id string) bool { return topology.ValidateID("id", id) == nil }) {
		f.assertRevocable(f.createClient(client.TokenSpec{ID: id, Role: token.RoleSafety}).Token)
	}
}

func TestEveryPersonalTokenCanBeRevoked(t *testing.T) {
	f := newFixture(t)
	f.createClient(client.TokenSpec{ID: "staff", Role: token.RoleSafety, Group: "staff"})
	provider, err := signon.NewProvider(signon.Config{Issuer: "https://id.example", ClientID: "ampgrant", Validity: time.Hour})
	require.NoError(t, err)
	for _, name := range append(generateIDs(func(id string) bool { return len(id) <= 33 }), "ada@example.com", "Zoë Ø", "..", "status/signed.x") {
		bearer, record, err := provider.CreateToken(&signon.Person{Name: name, Groups: []string{"staff"}}, "", slices.Values(f.store.buildDirectory().Tokens))
		require.NoError(t, err, name)
		result, err := f.store.Write(t.Context(), &wire.Write{TokenId: "staff", Change: &wire.Write_CreateToken{CreateToken: record}})
		require.NoError(t, err)
		require.Nil(t, result.Refusal, name)
		f.assertRevocable(bearer)
	}
}

func TestEveryChargerIDWorksOnEveryChargerRoute(t *testing.T) {
	f := newFixture(t)
	ids := generateIDs(func(id string) bool { return topology.ValidateChargerID("id", id) == nil })
	depot := client.Depot{ID: "yard", Circuits: []client.Circuit{{ID: "main", RatingAmps: 100}}}
	for _, id := range ids {
		depot.Chargers = append(depot.Chargers, client.Charger{ID: id, Circuit: "main", MaxAmps: 32})
	}
	_, err := f.admin.PutDepot(t.Context(), &depot, client.WriteOptions{})
	require.NoError(t, err)
	_, err = f.admin.CreatePasswords(t.Context(), client.PasswordRequest{Chargers: ids})
	require.NoError(t, err)

	for _, id := range ids {
		_, err := f.admin.DeletePassword(t.Context(), id, client.WriteOptions{})
		assert.NoError(t, err, id)
		// The charger has no device and does not drain, so a conflict shows that the store has found it.
		_, retireErr := f.admin.RetireCharger(t.Context(), id, client.WriteOptions{})
		_, isolateErr := f.admin.IsolateCharger(t.Context(), id, client.WriteOptions{})
		_, resetErr := f.admin.ResetCharger(t.Context(), id, client.WriteOptions{})
		for _, err := range []error{retireErr, isolateErr, resetErr} {
			assert.True(t, err == nil || client.HasStatus(err, http.StatusConflict), "charger %q gets %v", id, err)
		}
	}
}

func TestRevokedTokenWorksOnNoRoute(t *testing.T) {
	f := newFixture(t)
	f.clients["revoked"] = f.createClient(client.TokenSpec{ID: "revoked", Role: token.RoleAdmin})
	f.assertRevocable(f.clients["revoked"].Token)
	for _, route := range f.listRoutes() {
		assert.Equal(t, http.StatusUnauthorized, f.send("revoked", route, "{}").status, route)
	}
}

// The node has the token in its directory, and cannot know whether it was revoked since.
func TestNodeWithoutLeaseServesNoRouteFromItsDirectoryOrControllers(t *testing.T) {
	f := newFixture(t)
	controller := f.startController("controller-1")
	f.stop()
	f.store.setFaults(storeFaults{minLeaseRevision: math.MaxUint64})
	f.node = nodetest.New(t, f.authority, pki.RoleAPI, "api-2")
	f.start()
	f.putRule("cut", northCap) // A cut needs no lease, and its success shows that the directory has arrived.
	f.store.setFaults(storeFaults{noQuorum: true})
	bodies := map[string]string{
		"POST /v1/topology:preview":                    testTopology,
		"PUT /v1/rules/x":                              northCapJSON,
		"POST /v1/rules:batch":                         `{"delete": ["x"]}`,
		"PUT /v1/depots/north/circuits/main/base-load": `{"amps": [5], "includes_chargers": true}`,
	}
	for _, route := range f.listRoutes() {
		route = strings.NewReplacer("/depots/x", "/depots/north", "{circuit}", "main").Replace(route)
		if route == "POST /v1/rules:bulk" {
			assert.Contains(t, f.send(token.RoleAdmin, route, `[{"id": "x", "delete": true}]`).body, `"status":503`)
			continue
		}
		assert.Equal(t, http.StatusServiceUnavailable, f.send(token.RoleAdmin, route, bodies[route]).status, route)
	}
	assert.Zero(t, controller.estimateCount.Load())
}

func TestStatusTokenGetsOnlyTheDocumentedRoutes(t *testing.T) {
	f := newFixture(t)
	f.startController("controller-1")
	bearer, err := f.node.Credentials.SignStatusToken(time.Now().Add(time.Hour))
	require.NoError(t, err)
	f.clients["status"] = f.newClient(bearer)
	var acceptedRoutes []string
	for _, route := range f.listRoutes() {
		route = strings.NewReplacer("/depots/x", "/depots/north", "/chargers/x", "/chargers/n1").Replace(route)
		if f.send("status", route, "{}").status != http.StatusForbidden {
			acceptedRoutes = append(acceptedRoutes, route)
		}
	}
	assert.ElementsMatch(t, []string{
		"GET /v1/cluster", "GET /v1/identity", "GET /v1/depots", "GET /v1/depots/north/status", "GET /v1/chargers/n1/explanation",
	}, acceptedRoutes)
}
