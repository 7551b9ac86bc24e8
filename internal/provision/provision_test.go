package provision

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/token"
)

var validNodes = []NodeSpec{
	{Role: pki.RoleStore, Name: "store-1", Address: "store-1.example:7410"},
	{Role: pki.RoleGateway, Name: "gateway-1"},
}

// readFiles returns the content of every file below directory, and checks that
// only the owner has access.
func readFiles(t *testing.T, directory Directory) map[string]string {
	t.Helper()
	files := map[string]string{}
	require.NoError(t, filepath.Walk(string(directory), func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		assert.Zero(t, info.Mode().Perm()&0o077, path)
		if !info.IsDir() {
			content, err := os.ReadFile(path)
			files[path] = string(content)
			return err
		}
		return nil
	}))
	return files
}

func createCluster(t *testing.T) Directory {
	t.Helper()
	directory := Directory(filepath.Join(t.TempDir(), "cluster"))
	require.NoError(t, Create(directory, validNodes))
	return directory
}

func TestCreateWritesEachSecretOnce(t *testing.T) {
	directory := createCluster(t)
	for _, node := range validNodes {
		credentials, err := pki.Load(directory.GetCredentialsPath(node.Name))
		require.NoError(t, err)
		assert.Equal(t, node.Role, credentials.Role)
	}
	assert.DirExists(t, directory.GetDataPath("store-1"))
	tokens, err := directory.ReadTokens()
	require.NoError(t, err)
	require.Len(t, tokens, 6)
	for path, content := range readFiles(t, directory) {
		for role, bearer := range tokens {
			if _, secret, _ := token.Split(bearer); path != directory.GetTokenPath(role) {
				assert.NotContains(t, content, secret, path)
			}
		}
	}
}

func TestNothingIsOverwritten(t *testing.T) {
	directory := createCluster(t)
	expected := readFiles(t, directory)
	assert.ErrorContains(t, Create(directory, validNodes), "is not empty")
	assert.ErrorContains(t, AddNode(directory, pki.RoleAPI, "gateway-1", pki.LeafOptions{}), "already has credentials")
	assert.Equal(t, expected, readFiles(t, directory))
}

func TestAddNodeCreatesNoStoreData(t *testing.T) {
	directory := createCluster(t)
	require.NoError(t, AddNode(directory, pki.RoleStore, "store-2", pki.LeafOptions{}))
	_, err := pki.Load(directory.GetCredentialsPath("store-2"))
	assert.NoError(t, err)
	assert.NoDirExists(t, directory.GetDataPath("store-2"))
	assert.ErrorContains(t, AddNode(directory, pki.RoleAPI, "../api", pki.LeafOptions{}), `node name "../api"`)
}

func TestAddedGatewayHasTheOtherGatewaysHostsByDefault(t *testing.T) {
	directory := createCluster(t)
	addGateway := func(name string, hosts ...string) []string {
		require.NoError(t, AddNode(directory, pki.RoleGateway, name, pki.LeafOptions{Hosts: hosts}))
		actual, err := pki.ReadGatewayHosts(directory.GetCredentialsPath(name))
		require.NoError(t, err)
		return actual
	}
	assert.Empty(t, addGateway("gateway-2"))
	addGateway("gateway-3", "chargers.example", "10.0.0.9")
	assert.Equal(t, []string{"chargers.example"}, addGateway("gateway-4", "chargers.example"))
	assert.Equal(t, []string{"chargers.example", "10.0.0.9"}, addGateway("gateway-5"))
}

func TestCreateRefusesBadNodesAndLeavesNoFile(t *testing.T) {
	for expectedError, node := range map[string]NodeSpec{
		`node name "a/b"`:                      {Role: pki.RoleAPI, Name: "a/b"},
		`node name "tokens" is reserved`:       {Role: pki.RoleAPI, Name: "tokens"},
		`node name "store-1" is used twice`:    {Role: pki.RoleAPI, Name: "store-1"},
		`role "charger" is not one of`:         {Role: pki.RoleCharger, Name: "c"},
		`address ":7410" of store "s"`:         {Role: pki.RoleStore, Name: "s", Address: ":7410"},
		`address "host:70000" of store "s"`:    {Role: pki.RoleStore, Name: "s", Address: "host:70000"},
		`"store-1.example:7410" is used twice`: {Role: pki.RoleStore, Name: "s", Address: "store-1.example:7410"},
		"store count 2":                        {Role: pki.RoleStore, Name: "s", Address: "s.example:7410"},
	} {
		directory := t.TempDir()
		assert.ErrorContains(t, Create(Directory(directory), append([]NodeSpec{node}, validNodes...)), expectedError)
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		assert.Empty(t, entries)
	}
}

func TestRepeatedRenewalNamesEveryReplacedKey(t *testing.T) {
	directory := createCluster(t)
	var expected []pki.KeyID
	for range 3 {
		peer, _, err := pki.ReadNodeCertificate(directory.GetCredentialsPath("store-1"))
		require.NoError(t, err)
		expected = append(expected, pki.KeyID(peer.DeviceID))
		renewal, err := Renew(directory, []string{"store-1"}, pki.LeafOptions{})
		require.NoError(t, err)
		assert.ElementsMatch(t, expected, renewal.ReplacedKeys["store-1"])
	}
}

func TestFileWithSeveralKeysIsRefused(t *testing.T) {
	directory := createCluster(t)
	files := readFiles(t, directory)
	getFile := func(node, name string) string { return files[filepath.Join(directory.GetCredentialsPath(node), name)] }
	first, second, authority := getFile("store-1", "node.crt"), getFile("gateway-1", "node.crt"), getFile("store-1", "node-ca.crt")
	require.NotEmpty(t, authority)
	readKey := func(content string) (any, error) {
		path := filepath.Join(t.TempDir(), "key.pem")
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return ReadPublicKey(path)
	}
	expected, err := readKey(first)
	require.NoError(t, err)
	for _, content := range []string{first + first, first + authority, authority + first, first + getFile("store-1", "node.key")} {
		actual, err := readKey(content)
		require.NoError(t, err)
		assert.Equal(t, expected, actual)
	}
	for _, content := range []string{first + second, "\uFEFF" + first + "\uFEFF" + second, strings.TrimSpace(first) + second + first} {
		_, err = readKey(content)
		assert.ErrorContains(t, err, "more than one key")
	}
	_, err = readKey(first + second[:len(second)/2])
	assert.ErrorContains(t, err, "incomplete")
	_, err = readKey(first + strings.Repeat("\n", maxRequestBytes) + second)
	assert.ErrorContains(t, err, "bytes")
}

func TestRotationKeepsTheValidityOfANodesCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := createCluster(t)
		_, err := Renew(directory, []string{"store-1"}, pki.LeafOptions{Validity: 24 * time.Hour})
		require.NoError(t, err)
		time.Sleep(20 * time.Hour)
		for _, step := range []pki.RotationStep{pki.StepTrust, pki.StepIssue} {
			_, err = Rotate(directory, step)
			require.NoError(t, err)
		}
		for name, expected := range map[string]time.Time{"store-1": time.Now().Add(24 * time.Hour), "gateway-1": time.Now().AddDate(10, 0, 0)} {
			credentials, err := pki.Load(directory.GetCredentialsPath(name))
			require.NoError(t, err)
			assert.WithinDuration(t, expected, credentials.GetExpiryTime(), time.Minute, name)
		}
	})
}
