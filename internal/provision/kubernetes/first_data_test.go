package kubernetes

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// fakeServer has one secret. deleteStatus, unless it is 0, replaces the answer to a deletion.
type fakeServer struct {
	archive      []byte
	deleteStatus int
	isDeleted    bool
}

func (s *fakeServer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case s.isDeleted:
		w.WriteHeader(http.StatusNotFound)
	case r.Method == http.MethodGet:
		_ = json.NewEncoder(w).Encode(map[string]any{"data": map[string][]byte{archiveKey: s.archive}})
	case s.deleteStatus != 0:
		s.isDeleted = s.deleteStatus == http.StatusGatewayTimeout
		w.WriteHeader(s.deleteStatus)
		_, _ = w.Write([]byte(`{"kind": "Secret"}`))
	default:
		s.isDeleted = true
		_, _ = w.Write([]byte(`{"kind": "Status"}`))
	}
}

func startFakeServer(t *testing.T) (*fakeServer, *Client) {
	var archive bytes.Buffer
	compressor := gzip.NewWriter(&archive)
	writer := tar.NewWriter(compressor)
	require.NoError(t, writer.AddFS(fstest.MapFS{"raft/identity.json": {Data: []byte("first")}}))
	require.NoError(t, writer.Close())
	require.NoError(t, compressor.Close())
	fake := &fakeServer{archive: archive.Bytes()}
	server := httptest.NewServer(fake)
	t.Cleanup(server.Close)
	return fake, &Client{secretsURL: server.URL + "/", http: server.Client()}
}

func TestNoStoreRunsOnFirstDataWhileItsSecretExists(t *testing.T) {
	fake, api := startFakeServer(t)
	directory := filepath.Join(t.TempDir(), "data")
	// It is refused, kept by a finalizer, and deleted without an answer.
	for _, fake.deleteStatus = range []int{http.StatusForbidden, http.StatusOK, http.StatusGatewayTimeout} {
		_, err := InstallFirstData(t.Context(), api, "first", directory)
		require.Error(t, err)
		require.NoDirExists(t, directory)
	}
	outcome, err := InstallFirstData(t.Context(), api, "first", directory)
	require.NoError(t, err)
	assert.Equal(t, OutcomeInstalled, outcome)
	content, err := os.ReadFile(filepath.Join(directory, "raft/identity.json"))
	require.NoError(t, err)
	assert.Equal(t, "first", string(content))

	outcome, err = InstallFirstData(t.Context(), nil, "first", directory)
	require.NoError(t, err)
	assert.Equal(t, OutcomeKept, outcome)

	outcome, err = InstallFirstData(t.Context(), api, "first", filepath.Join(t.TempDir(), "data"))
	require.NoError(t, err)
	assert.Equal(t, OutcomeRejoins, outcome)
}

func TestDamagedFirstDataKeepsItsSecret(t *testing.T) {
	fake, api := startFakeServer(t)
	fake.archive = fake.archive[:len(fake.archive)/2]
	directory := filepath.Join(t.TempDir(), "data")
	for range 2 {
		_, err := InstallFirstData(t.Context(), api, "first", directory)
		require.ErrorContains(t, err, "extract data.tar.gz of secret first")
	}
	assert.False(t, fake.isDeleted)
	assert.NoDirExists(t, directory)
}
