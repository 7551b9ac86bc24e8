package store_test

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestNewLeaderKnowsTheTokenLeasesOfItsPredecessor(t *testing.T) {
	c := newCluster(t, 3)
	created := &wire.Token{Id: "kiosk", Role: "viewer", SecretSha256: make([]byte, sha256.Size)}
	version := c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_CreateToken{CreateToken: created}})
	isolated := c.newClient(pki.RoleAPI, "api-isolated")
	_, err := isolated.RenewTokenLease(t.Context(), version)
	require.NoError(t, err)
	isolated.Close()

	c.findLeader().stop()
	version = c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_RevokeTokenId{RevokeTokenId: "kiosk"}})
	grant, err := c.api.RenewTokenLease(t.Context(), version)

	require.NoError(t, err)
	assert.GreaterOrEqual(t, grant.MinRevision, version)
	hasRevocation := map[string]bool{}
	for _, lease := range grant.Leases {
		hasRevocation[lease.NodeName] = lease.Revision >= version
		assert.LessOrEqual(t, lease.RemainingMicros, wire.TokenLeaseDuration.Microseconds())
	}
	assert.Equal(t, map[string]bool{"api-1": true, "api-isolated": false}, hasRevocation)
}

func TestLocalDirectoryHasNoTokens(t *testing.T) {
	c := newCluster(t, 1)
	var directory *wire.Directory
	c.waitUntil(func() bool {
		directory, _ = c.api.FetchLocalDirectory(t.Context())
		return len(directory.GetDepots()) == 2
	}, "the local directory")

	assert.Empty(t, directory.Tokens)
}
