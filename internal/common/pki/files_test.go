package pki

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func saveToNewDirectory(t *testing.T, save func(directory string) error) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, save(directory))
	return directory
}

func listFiles(t *testing.T, directory string) []string {
	t.Helper()
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	var names []string
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(t, err)
		assert.Equal(t, fs.FileMode(0o600), info.Mode(), entry.Name())
		names = append(names, entry.Name())
	}
	return names
}

func TestSavedCredentialsWorkAndHoldOnlyTheirOwnSecrets(t *testing.T) {
	original := newTestAuthority(t)
	authority, err := LoadAuthority(saveToNewDirectory(t, original.Save))
	require.NoError(t, err)
	gatewayDirectory := saveToNewDirectory(t, issueNode(t, authority, RoleGateway).Save)
	storeDirectory := saveToNewDirectory(t, issueNode(t, authority, RoleStore).Save)
	issuerDirectory := saveToNewDirectory(t, original.GetChargerIssuer().Save)

	assert.Equal(t, []string{"charger-ca.crt", "gateway.crt", "gateway.key", "node-ca.crt", "node.crt", "node.key", "ticket-secret.key"}, listFiles(t, gatewayDirectory))
	assert.Equal(t, []string{"charger-ca.crt", "gateway-ca.crt", "gateway-ca.key", "node-ca.crt", "node.crt", "node.key"}, listFiles(t, storeDirectory))
	assert.Equal(t, []string{"charger-ca.crt", "charger-ca.key", "charger-p256-ca.crt", "charger-p256-ca.key", "gateway-ca.crt", "node-ca.crt"}, listFiles(t, issuerDirectory))

	gateway, err := Load(gatewayDirectory)
	require.NoError(t, err)
	assert.Equal(t, RoleGateway, gateway.Role)
	assert.Equal(t, "gateway-1", gateway.Name)
	assert.Equal(t, original.ticketSecret, gateway.GetTicketSecret())
	issuer, err := LoadChargerIssuer(issuerDirectory)
	require.NoError(t, err)
	_, err = connect(t, issuer.ClientConfig(signAnyRole(t, issuer.chargerCA, RoleCharger, "c1")), gateway.ServerConfig(RoleCharger))
	assert.NoError(t, err)
}

func TestSaveOverwritesNothing(t *testing.T) {
	directory := saveToNewDirectory(t, newTestAuthority(t).Save)
	assert.ErrorIs(t, newTestAuthority(t).Save(directory), fs.ErrExist)
}

func TestLoadRefusesInconsistentFiles(t *testing.T) {
	otherDirectory := saveToNewDirectory(t, issueNode(t, newTestAuthority(t), RoleGateway).Save)
	readOther := func(name string) []byte {
		content, err := os.ReadFile(filepath.Join(otherDirectory, name))
		require.NoError(t, err)
		return content
	}
	for name, test := range map[string]struct {
		content       []byte
		expectedError string
	}{
		"node.key":          {readOther("node.key"), "does not match"},
		"node-ca.crt":       {readOther("node-ca.crt"), "unknown authority"},
		"charger-ca.crt":    {[]byte("text"), "charger-ca.crt does not start with a PEM block"},
		"ticket-secret.key": {encodePEM(ticketSecretBlock, []byte{1}), "holds 1 bytes, expected 32"},
	} {
		t.Run(name, func(t *testing.T) {
			directory := saveToNewDirectory(t, issueNode(t, newTestAuthority(t), RoleGateway).Save)
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), test.content, 0o600))
			_, err := Load(directory)
			assert.ErrorContains(t, err, test.expectedError)
		})
	}
}

func TestIssueNodeRefusesOtherRolesAndEmptyNames(t *testing.T) {
	authority := newTestAuthority(t)
	_, err := authority.IssueNode(RoleCharger, "c1", LeafOptions{})
	assert.ErrorContains(t, err, `role "charger" is not one of`)
	_, err = authority.IssueNode(RoleStore, "", LeafOptions{})
	assert.ErrorContains(t, err, "name must not be empty")
}

func TestIssuePEM(t *testing.T) {
	authority := newTestAuthority(t)
	issuer := authority.GetChargerIssuer()
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	publicKeyDER, err := x509.MarshalPKIXPublicKey(publicKey)
	require.NoError(t, err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	requestedIdentity := pkix.Name{CommonName: "store-1", OrganizationalUnit: []string{string(RoleStore)}}
	requestDER, err := x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: requestedIdentity}, key)
	require.NoError(t, err)

	issuePEM := func(request []byte) ([]byte, error) {
		publicKey, err := ParsePublicKey(request)
		if err != nil {
			return nil, err
		}
		return issuer.IssuePEM("north-001", publicKey, LeafOptions{})
	}

	t.Run("uses only the public key of a request", func(t *testing.T) {
		for _, request := range [][]byte{
			encodePEM(publicKeyBlock, publicKeyDER),
			encodePEM(signingRequestBlock, requestDER),
			append([]byte("\uFEFF"), bytes.ReplaceAll(encodePEM(signingRequestBlock, requestDER), []byte("\n"), []byte("\r\n"))...),
		} {
			certificatePEM, err := issuePEM(request)
			require.NoError(t, err)
			certificate, err := tls.X509KeyPair(certificatePEM, encodePEM(privateKeyBlock, keyDER))
			require.NoError(t, err)
			state, err := connect(t, issuer.ClientConfig(certificate), newGatewayConfig(t, authority, RoleCharger))
			require.NoError(t, err)
			peer, err := GetPeer(state)
			require.NoError(t, err)
			assert.Equal(t, "north-001", peer.Name)
		}
	})

	t.Run("refuses bad requests", func(t *testing.T) {
		ecdsaKey, err := ecdsa.GenerateKey(elliptic.P224(), rand.Reader)
		require.NoError(t, err)
		ecdsaDER, err := x509.MarshalPKIXPublicKey(ecdsaKey.Public())
		require.NoError(t, err)
		requestDER[len(requestDER)-10] ^= 1
		for expectedError, request := range map[string][]byte{
			"no PEM block":           publicKeyDER,
			`has type "PRIVATE KEY"`: encodePEM(privateKeyBlock, keyDER),
			"expected P-256":         encodePEM(publicKeyBlock, ecdsaDER),
			"verification failure":   encodePEM(signingRequestBlock, requestDER),
		} {
			_, err := issuePEM(request)
			assert.ErrorContains(t, err, expectedError)
		}
	})
}

func TestFailedCreationLeavesNoFile(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "credentials")

	require.Error(t, fileSet{"first": nil, "missing/second": nil, "third": nil}.create(directory))

	assert.NoDirExists(t, directory)
}
