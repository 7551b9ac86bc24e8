package pki

import (
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReloadRefusesPartlyCopiedFiles(t *testing.T) {
	original := issueNode(t, newTestAuthority(t), RoleGateway)
	files := original.current.Load().files
	directory := saveToNewDirectory(t, original.Save)
	credentials, err := Load(directory)
	require.NoError(t, err)
	chainPath := filepath.Join(t.TempDir(), "https.crt")
	chain := slices.Concat(files["node.crt"], files["node-ca.crt"])
	require.NoError(t, os.WriteFile(chainPath, chain, 0o600))
	keyPair, err := LoadKeyPairFiles(chainPath, filepath.Join(directory, "node.key"))
	require.NoError(t, err)

	authorities := files["charger-ca.crt"]
	for _, content := range [][]byte{authorities[:len(authorities)-200], slices.Concat(authorities, []byte("-----BEG"))} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "charger-ca.crt"), content, 0o600))
		_, err = reloadTwice(credentials)
		assert.ErrorContains(t, err, "incomplete")
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "charger-ca.crt"), authorities, 0o600))

	require.NoError(t, os.Remove(filepath.Join(directory, "gateway.crt")))
	_, err = reloadTwice(credentials)
	assert.ErrorContains(t, err, "gateway.crt")
	assert.True(t, credentials.HasP256Certificate())

	require.NoError(t, os.WriteFile(chainPath, chain[:len(chain)-200], 0o600))
	_, err = reloadTwice(keyPair)
	assert.ErrorContains(t, err, "incomplete")
	assert.Len(t, keyPair.current.Load().Certificate, 2)
}

func TestOnlyAnIssuersCertificateIsSkippedInAKeyFile(t *testing.T) {
	// These are the defaults of "openssl req -x509".
	deviceKey := generateEd25519Key()
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "device"}, IsCA: true, BasicConstraintsValid: true}
	createCertificate := func(template, parent *x509.Certificate, publicKey any) []byte {
		der, err := x509.CreateCertificate(rand.Reader, template, parent, publicKey, deviceKey)
		require.NoError(t, err)
		return pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: der})
	}
	selfSigned, issuedKey := createCertificate(template, template, deviceKey.Public()), generateEd25519Key().Public()
	issued := createCertificate(&x509.Certificate{Subject: pkix.Name{CommonName: "issued"}}, template, issuedKey)
	files := issueNode(t, newTestAuthority(t), RoleStore).current.Load().files

	_, err := ParsePublicKey(slices.Concat(selfSigned, files["node.crt"]))
	assert.ErrorContains(t, err, "more than one key")
	_, err = ParsePublicKey(files["node-ca.crt"])
	assert.ErrorContains(t, err, "only a CA's certificate")

	publicKey, err := ParsePublicKey(slices.Concat(selfSigned, files["charger-ca.crt"]))
	require.NoError(t, err)
	assert.Equal(t, deviceKey.Public(), publicKey)
	publicKey, err = ParsePublicKey(slices.Concat(issued, selfSigned))
	require.NoError(t, err)
	assert.Equal(t, issuedKey, publicKey)
}
