package operator

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func clearEnvironment(t *testing.T) {
	for _, name := range []string{"API_URL", "TOKEN", "TOKEN_FILE", "CA_FILE", "CLUSTER"} {
		t.Setenv("AMPGRANT_"+name, "")
	}
	t.Chdir(t.TempDir())
}

func TestTokenGoesOnlyToItsOwnCluster(t *testing.T) {
	clearEnvironment(t)
	manifestFile := filepath.Join(DefaultDevDirectory, "cluster.json")
	require.NoError(t, os.Mkdir(DefaultDevDirectory, 0o700))
	require.NoError(t, os.WriteFile(manifestFile, []byte(`{"api_url": "dev-url", "tokens": {"admin": "dev.secret"}}`), 0o600))
	resolve := func(options connectionOptions) []string {
		apiURLs, bearer, err := options.resolveEndpoint()
		require.NoError(t, err)
		return append(apiURLs, bearer)
	}
	assert.Equal(t, []string{"dev-url", "dev.secret"}, resolve(connectionOptions{}))
	assert.Equal(t, []string{"other-url", ""}, resolve(connectionOptions{apiURLs: "other-url"}))

	assert.Equal(t, []string{"a", "b", ""}, resolve(connectionOptions{apiURLs: "a, b,"}))

	t.Setenv("AMPGRANT_TOKEN", "other.secret")
	_, _, err := new(connectionOptions).resolveEndpoint()
	assert.ErrorContains(t, err, "AMPGRANT_API_URL")
	t.Setenv("AMPGRANT_API_URL", "other-url")
	assert.Equal(t, []string{"other-url", "other.secret"}, resolve(connectionOptions{}))
	assert.Equal(t, []string{"dev-url", "dev.secret"}, resolve(connectionOptions{manifestFile: manifestFile}))
	assert.ErrorContains(t, validateAPIURL("http://api.invalid"), "must use https")
}

func TestCAFileDecidesWhichServerIsTrusted(t *testing.T) {
	clearEnvironment(t)
	t.Setenv("AMPGRANT_TOKEN", "id.secret")
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "{}") }))
	defer server.Close()
	require.NoError(t, os.WriteFile("ca.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	for caFile, isTrusted := range map[string]bool{"ca.pem": true, "": false} {
		api, err := (&connectionOptions{apiURLs: server.URL, caFile: caFile}).newClient(0)
		require.NoError(t, err)
		_, err = api.ListDepots(t.Context())
		assert.Equal(t, isTrusted, err == nil, "error: %v", err)
	}
}

func TestAPIURLHasNoQueryOrFragment(t *testing.T) {
	for _, suffix := range []string{"/#/", "#", "/?depot=north", "?"} {
		assert.ErrorContains(t, validateAPIURL("https://api.invalid"+suffix), "query or a fragment")
	}
	assert.NoError(t, validateAPIURL("https://api.invalid/ampgrant/"))
}
