package pki

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/test/knownbug"
)

func TestOCPPChargerRefusesARevokedGateway(t *testing.T) {
	authority := newTestAuthority(t)
	revoked, err := issueNode(t, authority, RoleGateway).OCPPServerConfig(nil)
	require.NoError(t, err)
	require.NoError(t, authority.RevokeGateway("gateway-1"))
	renewed, err := issueNode(t, authority, RoleGateway).OCPPServerConfig(nil)
	require.NoError(t, err)
	station := authority.GetChargerIssuer().OCPPClientConfig()

	_, failure := connect(t, station, renewed)
	if _, err := connect(t, station, revoked); err == nil && failure == nil {
		failure = errors.New("the charger accepts the revoked gateway")
	}

	knownbug.ExpectFailure(t, "revoked-gateway-stays-trusted", "accepts the revoked gateway", failure)
}
