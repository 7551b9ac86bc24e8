package pki

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/test/knownbug"
)

func extendCertificate(store, gateway *Credentials, now time.Time) error {
	certificate, _ := gateway.GetShortLivedCertificate(now)
	der, err := store.ExtendGatewayCertificate(gateway.current.Load().identity, certificate.Raw, now)
	if err != nil {
		return err
	}
	return gateway.InstallExtendedCertificate(der)
}

// connectStation returns the result of a handshake with an OCPP charger whose clock shows now.
func connectStation(t *testing.T, authority *Authority, gateway *Credentials, now time.Time) error {
	server, err := gateway.OCPPServerConfig(nil)
	require.NoError(t, err)
	station := authority.GetChargerIssuer().OCPPClientConfig()
	station.Time = func() time.Time { return now }
	_, err = connect(t, station, server)
	return err
}

func TestOCPPChargerRefusesARevokedGateway(t *testing.T) {
	authority, start := newTestAuthority(t), time.Now()
	store, revoked, renewed := issueNode(t, authority, RoleStore), issueNode(t, authority, RoleGateway), issueNode(t, authority, RoleGateway)
	require.NoError(t, extendCertificate(store, revoked, start))
	store.SetRevokedKeys([][]byte{revoked.current.Load().identity.DeviceID})

	later := start.Add(ShortCertificateValidity + time.Minute)
	assert.ErrorContains(t, extendCertificate(store, revoked, later), "is revoked")
	require.NoError(t, extendCertificate(store, renewed, later))

	assert.Error(t, connectStation(t, authority, revoked, later))
	assert.NoError(t, connectStation(t, authority, renewed, later))
}

func TestOCPPChargerRefusesARevokedGatewayAtOnce(t *testing.T) {
	authority, start := newTestAuthority(t), time.Now()
	store, revoked := issueNode(t, authority, RoleStore), issueNode(t, authority, RoleGateway)
	require.NoError(t, extendCertificate(store, revoked, start))
	store.SetRevokedKeys([][]byte{revoked.current.Load().identity.DeviceID})

	var failure error
	if connectStation(t, authority, revoked, start.Add(time.Hour)) == nil {
		failure = errors.New("the charger accepts the revoked gateway")
	}

	knownbug.ExpectFailure(t, "revoked-gateway-stays-trusted-for-ocpp", "accepts the revoked gateway", failure)
}

func TestCertificateOutlastsADayWithoutTheStore(t *testing.T) {
	authority, start := newTestAuthority(t), time.Now()
	gateway, err := authority.IssueNode(RoleGateway, "gateway-1", LeafOptions{Hosts: []string{"gateway.example", "192.0.2.1"}})
	require.NoError(t, err)
	first, needsExtension := gateway.GetShortLivedCertificate(start)
	assert.True(t, needsExtension)
	store := issueNode(t, authority, RoleStore)
	start = start.Add(time.Minute)
	require.NoError(t, extendCertificate(store, gateway, start))
	require.NoError(t, extendCertificate(store, gateway, start.Add(-ShortCertificateValidity)), "by a member with an old state")

	extended, needsExtension := gateway.GetShortLivedCertificate(start.Add(extensionInterval / 2))
	assert.False(t, needsExtension)
	assert.Equal(t, listHosts(first), listHosts(extended))
	assert.Equal(t, first.NotBefore, extended.NotBefore)
	assert.NoError(t, connectStation(t, authority, gateway, start.Add(extensionInterval+24*time.Hour)))
	assert.NoError(t, gateway.CheckValidity(start.Add(2*ShortCertificateValidity)), "a gateway starts with an expired gateway.crt")
}

func TestStoreExtendsOnlyTheCallersCertificateFromItsOwnCA(t *testing.T) {
	authority, now := newTestAuthority(t), time.Now()
	store := issueNode(t, authority, RoleStore)
	certificate, _ := issueNode(t, authority, RoleGateway).GetShortLivedCertificate(now)
	for _, caller := range []Peer{{Role: RoleGateway, Name: "gateway-2"}, {Role: RoleAPI, Name: "gateway-1"}} {
		caller.DeviceID = make([]byte, len(KeyID{}))
		_, err := store.ExtendGatewayCertificate(caller, certificate.Raw, now)
		assert.ErrorContains(t, err, "but the caller is")
	}
	foreign, _ := issueNode(t, newTestAuthority(t), RoleGateway).GetShortLivedCertificate(now)
	gateway := issueNode(t, authority, RoleGateway)
	_, err := store.ExtendGatewayCertificate(gateway.current.Load().identity, foreign.Raw, now)
	assert.ErrorContains(t, err, "lack the key")
	assert.ErrorContains(t, gateway.InstallExtendedCertificate(certificate.Raw), "not for the key")
}

func TestRotationShortensTheCertificatesOfAnEarlierAuthority(t *testing.T) {
	authority, now := &Authority{rotation: initialRotationState, latest: &caSet{}}, time.Now()
	require.NoError(t, authority.PrepareGatewayRenewal())
	var store *Credentials
	for _, step := range []RotationStep{StepTrust, StepIssue} {
		require.NoError(t, authority.Rotate(step))
		certificate, _ := issueNode(t, authority, RoleGateway).GetShortLivedCertificate(now)
		assert.Nil(t, certificate, step)
		store = issueNode(t, authority, RoleStore)
	}

	require.NoError(t, authority.Rotate(StepFinish))

	assert.NoError(t, extendCertificate(store, issueNode(t, authority, RoleGateway), now), "by a store at the step before")
}
