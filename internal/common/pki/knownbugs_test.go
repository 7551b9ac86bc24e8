package pki

import (
	"errors"
	"testing"

	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// revokeGateway returns the credentials of a gateway whose key is revoked, and those of another gateway.
func revokeGateway(t *testing.T, authority *Authority) (revoked, remaining *Credentials) {
	revoked, remaining = issueNode(t, authority, RoleGateway), issueNode(t, authority, RoleGateway)
	keyID := revoked.GetKeyID()
	remaining.SetRevokedKeys([][]byte{keyID[:]})
	return revoked, remaining
}

func TestChargerRefusesARevokedGateway(t *testing.T) {
	authority := newTestAuthority(t)
	revoked, remaining := revokeGateway(t, authority)
	charger := newChargerConfig(t, authority, "c1")

	_, failure := connect(t, charger, remaining.ServerConfig(RoleCharger))
	if _, err := connect(t, charger, revoked.ServerConfig(RoleCharger)); err == nil && failure == nil {
		failure = errors.New("the charger accepts the revoked gateway")
	}

	knownbug.ExpectFailure(t, "revoked-gateway-stays-trusted", "accepts the revoked gateway", failure)
}
