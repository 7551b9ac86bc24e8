package cli

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/common/expfmt"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
)

func TestExpiredCertificateForTheCSMSLeavesTheGatewayReady(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Unix(1e9, 0)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "csms.pem")
	content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	require.NoError(t, os.WriteFile(path, content, 0o600))

	localNode := nodetest.New(t, pkitest.New(t), pki.RoleGateway, "gateway")
	t.Cleanup(localNode.Close)
	localNode.SetReadinessCheck(func() error { return nil })
	_, err = (&upstreamOptions{url: "wss://csms.example", certificatePath: path, keyPath: path}).load(localNode)
	require.NoError(t, err)

	require.NoError(t, localNode.CheckReadiness())
	metrics, err := testutil.CollectAndFormat(localNode.Registry, expfmt.TypeTextPlain, "ampgrant_certificate_expiry_timestamp_seconds")
	require.NoError(t, err)
	require.Contains(t, string(metrics), `certificate="csms"} 1e+09`)
}
