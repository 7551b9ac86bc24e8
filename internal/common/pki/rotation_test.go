package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newDeviceConfig(t *testing.T, issuer *ChargerIssuer, key crypto.Signer) *tls.Config {
	t.Helper()
	certificate, err := issuer.Issue("c1", key)
	require.NoError(t, err)
	return issuer.ClientConfig(certificate)
}

func reloadTwice(source interface{ Reload() (bool, error) }) (isChanged bool, err error) {
	if isChanged, err = source.Reload(); isChanged || err != nil {
		return isChanged, err
	}
	return source.Reload()
}

// saveFirstReleaseAuthority writes an authority without P-256 CAs.
func saveFirstReleaseAuthority(t *testing.T) string {
	authority := newTestAuthority(t)
	authority.latest.gateway, authority.latest.chargerP256 = nil, nil
	return saveToNewDirectory(t, authority.Save)
}

func TestConsecutiveRotationStepsInteroperateAndKeepOldChargers(t *testing.T) {
	directory := saveFirstReleaseAuthority(t)
	authority, err := LoadAuthority(directory)
	require.NoError(t, err)
	assert.ErrorContains(t, authority.Rotate(StepIssue), `the next step of the rotation is "trust"`)

	// The second rotation starts from a generation in a subdirectory.
	for range 2 {
		oldCharger := newDeviceConfig(t, authority.GetChargerIssuer(), generateEd25519Key())
		var newCharger *tls.Config
		for _, step := range []RotationStep{StepTrust, StepIssue, StepFinish} {
			before := issueNode(t, authority, RoleGateway)
			require.NoError(t, authority.Rotate(step))
			require.NoError(t, authority.Update(directory))
			authority, err = LoadAuthority(directory)
			require.NoError(t, err)
			after := issueNode(t, authority, RoleGateway)

			_, err = connect(t, before.ClientConfig(RoleGateway), after.ServerConfig(RoleGateway))
			assert.NoError(t, err, step)
			_, err = connect(t, after.ClientConfig(RoleGateway), before.ServerConfig(RoleGateway))
			assert.NoError(t, err, step)
			_, err = connect(t, oldCharger, after.ServerConfig(RoleCharger))
			assert.Equal(t, step == StepFinish, err != nil, "step %s: %v", step, err)
			if step == StepIssue {
				newCharger = newDeviceConfig(t, authority.GetChargerIssuer(), generateEd25519Key())
			}
			for _, gateway := range []*Credentials{before, after} {
				if newCharger != nil {
					_, err = connect(t, newCharger, gateway.ServerConfig(RoleCharger))
					assert.NoError(t, err, step)
				}
			}
		}
	}
}

func TestDevicesWithP256AndRSAKeysNeedNoEd25519(t *testing.T) {
	authority := newTestAuthority(t)
	issuer := authority.GetChargerIssuer()
	gateway, err := authority.IssueNode(RoleGateway, "gateway-1", LeafOptions{Hosts: []string{"csms.example"}})
	require.NoError(t, err)
	ocppServer, err := gateway.OCPPServerConfig(nil)
	require.NoError(t, err)
	rsaKey, err := rsa.GenerateKey(rand.Reader, minRSABits)
	require.NoError(t, err)

	for _, key := range []crypto.Signer{generateP256Key(), rsaKey} {
		_, err := connect(t, newDeviceConfig(t, issuer, key), gateway.ServerConfig(RoleCharger))
		assert.NoError(t, err)

		certificate, err := issuer.Issue("c1", key)
		require.NoError(t, err)
		station := issuer.OCPPClientConfig()
		station.Certificates, station.MaxVersion, station.ServerName = []tls.Certificate{certificate}, tls.VersionTLS12, "csms.example"
		state, err := connect(t, station, ocppServer)
		require.NoError(t, err)
		assert.Equal(t, x509.ECDSAWithSHA256, state.PeerCertificates[0].SignatureAlgorithm)
	}
	_, err = connect(t, issuer.OCPPClientConfig(), ocppServer)
	assert.NoError(t, err, "security profile 2 has no client certificate")

	shortKey, err := rsa.GenerateKey(rand.Reader, 1024)
	require.NoError(t, err)
	_, err = issuer.Issue("c1", shortKey)
	assert.ErrorContains(t, err, "RSA key has 1024 bits")
}

func TestRevocationEndsOpenConnectionsAndResumedSessions(t *testing.T) {
	authority := newTestAuthority(t)
	gateway := issueNode(t, authority, RoleGateway)
	server, client := gateway.ServerConfig(RoleCharger), newChargerConfig(t, authority, "c1")
	state, err := connect(t, client, server)
	require.NoError(t, err)
	peer, err := GetPeer(state)
	require.NoError(t, err)
	var causes []error
	recordCause := func(cause error) { causes = append(causes, cause) }
	gateway.AfterDistrust(peer, recordCause)
	gateway.AfterDistrust(peer, recordCause)()

	gateway.SetRevokedKeys([][]byte{make([]byte, 32)})
	assert.Empty(t, causes)
	gateway.SetRevokedKeys([][]byte{peer.DeviceID})
	assert.Len(t, causes, 1)
	gateway.AfterDistrust(peer, recordCause)
	assert.Len(t, causes, 2, "a connection whose handshake preceded the revocation")

	state, err = connect(t, client, server)
	assert.True(t, state.DidResume)
	assert.ErrorContains(t, err, `of "c1" is revoked`)
}

func TestReloadKeepsTheCredentialsUntilTheFilesAreValid(t *testing.T) {
	authority := newTestAuthority(t)
	directory := saveToNewDirectory(t, issueNode(t, authority, RoleStore).Save)
	credentials, err := Load(directory)
	require.NoError(t, err)
	server, originalKeyID := credentials.ServerConfig(RoleAPI), credentials.GetKeyID()
	assert.ErrorContains(t, credentials.CheckValidity(time.Now().AddDate(11, 0, 0)), "expired at")

	require.NoError(t, issueNode(t, authority, RoleAPI).current.Load().files.replace(directory))
	_, err = reloadTwice(credentials)
	assert.ErrorContains(t, err, `is for api "api-1", expected store "store-1"`)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "node.key"), nil, 0o600))
	_, err = reloadTwice(credentials)
	assert.ErrorContains(t, err, "node.key")
	assert.Equal(t, originalKeyID, credentials.GetKeyID())

	renewed := issueNode(t, authority, RoleStore)
	require.NoError(t, renewed.current.Load().files.replace(directory))
	isChanged, err := reloadTwice(credentials)
	require.NoError(t, err)
	assert.True(t, isChanged)
	client := issueNode(t, authority, RoleAPI).ClientConfig(RoleStore)
	client.VerifyConnection = func(state tls.ConnectionState) error {
		assert.Equal(t, renewed.GetKeyID(), getKeyID(state.PeerCertificates[0]))
		return nil
	}
	_, err = connect(t, client, server)
	assert.NoError(t, err)
}

func TestChargerWithAPasswordCountsAsNotUpdatedUntilTheRotationEnds(t *testing.T) {
	authority := newTestAuthority(t)
	for _, step := range []RotationStep{StepTrust, StepIssue, StepFinish} {
		require.NoError(t, authority.Rotate(step))
		for _, certificate := range []*KeyPairFiles{nil, {}} {
			gateway := issueNode(t, authority, RoleGateway)
			_, err := gateway.OCPPServerConfig(certificate)
			require.NoError(t, err)
			gateway.AfterDistrust(Peer{Role: RoleCharger, Name: "c1", DeviceID: make([]byte, len(KeyID{}))}, func(error) {})
			withCertificate, withPassword := gateway.ListPreviousCAChargers()
			assert.Empty(t, withCertificate)
			assert.Equal(t, step == StepIssue && certificate == nil, len(withPassword) == 1, step)
		}
	}
}
