package pki_test

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
)

func createRSAKeyPair(t *testing.T) *pki.KeyPairFiles {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	certificatePath, keyPath := filepath.Join(t.TempDir(), "rsa.crt"), filepath.Join(t.TempDir(), "rsa.key")
	require.NoError(t, os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
	require.NoError(t, os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}), 0o600))
	files, err := pki.LoadKeyPairFiles(certificatePath, keyPath)
	require.NoError(t, err)
	return files
}

// negotiateSuite returns 0 if the handshake fails.
func negotiateSuite(server *tls.Config, suites ...uint16) uint16 {
	clientEnd, serverEnd := net.Pipe()
	defer clientEnd.Close()
	go func() {
		defer serverEnd.Close()
		_ = tls.Server(serverEnd, server).Handshake()
	}()
	client := tls.Client(clientEnd, &tls.Config{InsecureSkipVerify: true, ServerName: "gateway.example", MaxVersion: tls.VersionTLS12, CipherSuites: suites})
	if client.Handshake() != nil {
		return 0
	}
	return client.ConnectionState().CipherSuite
}

func TestRSACertificateAddsTheMandatorySuitesOfOCPP(t *testing.T) {
	server, err := pkitest.New(t).NewCredentials(pki.RoleGateway, "gateway").OCPPServerConfig(nil)
	require.NoError(t, err)
	require.Zero(t, negotiateSuite(server, tls.TLS_RSA_WITH_AES_128_GCM_SHA256))
	require.NoError(t, pki.AddRSACertificate(server, createRSAKeyPair(t)))
	mandatory := []uint16{
		tls.TLS_RSA_WITH_AES_128_GCM_SHA256, tls.TLS_RSA_WITH_AES_256_GCM_SHA384, tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384,
	}
	for _, suite := range mandatory {
		assert.Equal(t, tls.CipherSuiteName(suite), tls.CipherSuiteName(negotiateSuite(server, suite)))
	}
	assert.Contains(t, tls.CipherSuiteName(negotiateSuite(server, mandatory...)), "ECDHE_ECDSA")
}
