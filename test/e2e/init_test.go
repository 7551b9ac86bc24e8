package e2e

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestInitIssuesClusterNodeAndChargerCredentials(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runInit := func(arguments ...string) (string, error) {
		output, err := exec.Command(binary, append([]string{"init", "--output-dir", directory}, arguments...)...).CombinedOutput()
		return string(output), err
	}
	const stores = "--stores=a=a.example:7410,b=b.example:7410,c=c.example:7410"

	output, err := runInit(stores)
	require.NoError(t, err, output)
	for _, path := range []string{"a/credentials", "c/data", "controller-2/credentials", "gateway-1/credentials", "api-1/credentials", "tokens"} {
		assert.Contains(t, output, filepath.Join(directory, path))
		assert.DirExists(t, filepath.Join(directory, path))
	}
	output, err = runInit(stores)
	assert.Error(t, err)
	assert.Contains(t, output, "refusing to overwrite")

	output, err = runInit("node", "gateway", "gateway-3")
	require.NoError(t, err, output)
	assert.FileExists(t, filepath.Join(directory, "gateway-3/credentials/node.key"))

	publicKey, _, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	der, err := x509.MarshalPKIXPublicKey(publicKey)
	require.NoError(t, err)
	keyFile := writeFile(t, "device.pub", string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der})))
	output, err = runInit("charger", "north-001", keyFile)
	require.NoError(t, err, output)
	block, _ := pem.Decode([]byte(output))
	require.NotNil(t, block)
	certificate, err := x509.ParseCertificate(block.Bytes)
	require.NoError(t, err)
	assert.Equal(t, "north-001", certificate.Subject.CommonName)
	assert.Equal(t, publicKey, certificate.PublicKey)

	output, err = runInit("charger", "north,001", keyFile)
	assert.Error(t, err)
	assert.Contains(t, output, "north,001")
}
