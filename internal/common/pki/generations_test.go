package pki

import (
	"errors"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

func TestChargerRefusesARevokedGateway(t *testing.T) {
	authority, directory := newTestAuthority(t), filepath.Join(t.TempDir(), "authority")
	issueGateway := func(name string) *Credentials {
		credentials, err := authority.IssueNode(RoleGateway, name, LeafOptions{})
		require.NoError(t, err)
		return credentials
	}
	revoked, notUpdated := issueGateway("gateway-1").ServerConfig(RoleCharger), issueGateway("gateway-3").ServerConfig(RoleCharger)
	config, revocationCount := newChargerConfig(t, authority, "c1"), 0
	RefuseRevokedGateways(config, func() { revocationCount++ })
	_, err := connect(t, config, revoked)
	require.NoError(t, err)

	require.NoError(t, authority.Save(directory))
	require.NoError(t, authority.RevokeGateway("gateway-1"))
	require.NoError(t, authority.Update(directory))
	authority, err = LoadAuthority(directory)
	require.NoError(t, err)
	remaining := issueGateway("gateway-2")
	// Without a new ticket, the charger would keep one that the revoked gateway can open.
	withoutTickets := remaining.ServerConfig(RoleCharger)
	withoutTickets.SessionTicketsDisabled = true
	_, err = connect(t, config, withoutTickets)
	require.NoError(t, err)

	ticket, _ := config.ClientSessionCache.Get(config.ServerName)
	assert.Nil(t, ticket)
	_, err = connect(t, config, revoked)
	assert.ErrorContains(t, err, `gateway "gateway-1" is revoked`)
	for _, accepted := range []*Credentials{remaining, issueGateway("gateway-1")} {
		_, err = connect(t, config, accepted.ServerConfig(RoleCharger))
		assert.NoError(t, err)
		assert.EqualValues(t, 1, accepted.GetGatewayRevocationCount())
	}
	_, err = connect(t, config, notUpdated)
	assert.NoError(t, err)
	assert.Equal(t, 1, revocationCount)
}

func TestChargerThatReachesNoOtherGatewayRefusesARevokedOne(t *testing.T) {
	authority := newTestAuthority(t)
	revoked := issueNode(t, authority, RoleGateway).ServerConfig(RoleCharger)
	require.NoError(t, authority.RevokeGateway("gateway-1"))
	config := newChargerConfig(t, authority, "c1")
	RefuseRevokedGateways(config, func() {})
	config.Time = func() time.Time { return time.Now().Add(2 * ShortCertificateValidity) }

	var failure error
	if _, err := connect(t, config, revoked); err == nil {
		failure = errors.New("the charger accepts the revoked gateway")
	}

	knownbug.ExpectFailure(t, "revoked-gateway-stays-trusted", "accepts the revoked gateway", failure)
}

func TestRevokedGatewaysAreBounded(t *testing.T) {
	authority := newTestAuthority(t)
	for number := range charger.MaxRevokedGatewayCount {
		require.NoError(t, authority.RevokeGateway(strconv.Itoa(number)))
	}

	assert.ErrorContains(t, authority.RevokeGateway("another"), "rotate the CAs")
	assert.NoError(t, authority.RevokeGateway("0"))
}
