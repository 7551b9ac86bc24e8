package client_test

import (
	"crypto/sha256"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

func newBackupFile(snapshotBytes int) string {
	content := "ampgrant-backup 3\n" + strings.Repeat("s", snapshotBytes)
	checksum := sha256.Sum256([]byte(content))
	return content + string(checksum[:])
}

func TestDownloadAcceptsOnlyACompleteBackup(t *testing.T) {
	fullBuffer := 64<<10 - len(newBackupFile(0))
	for _, snapshotBytes := range []int{1, fullBuffer - 1, fullBuffer, fullBuffer + 1, 1 << 20} {
		file := newBackupFile(snapshotBytes)
		var output strings.Builder
		require.NoError(t, newTestClient(t, respond(200, file)).DownloadBackup(t.Context(), &output))
		assert.Equal(t, file, output.String())
		for _, damaged := range []string{"", file[:18], file[:len(file)-1], file + "\n", strings.Replace(file, "\ns", "\nx", 1)} {
			assert.ErrorContains(t, newTestClient(t, respond(200, damaged)).DownloadBackup(t.Context(), io.Discard), "checksum")
		}
	}
}

func TestPageOfAProxyIsNoSuccess(t *testing.T) {
	c := newTestClient(t, respond(200, "<html>Down for maintenance</html>"))
	assert.ErrorContains(t, c.DownloadBackup(t.Context(), io.Discard), "not an ampgrant backup")
	assert.ErrorContains(t, c.DownloadCapHistoryCSV(t.Context(), client.HistoryFilter{Rule: "cut"}, io.Discard), "text/html")
	assert.ErrorIs(t, c.RemoveMember(t.Context(), "store-1"), client.ErrOutcomeUnknown)
}

func TestJSONOfAProxyIsNoSavedWrite(t *testing.T) {
	c := newTestClient(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"status": "maintenance"}`) }))
	_, err := c.DeleteRule(t.Context(), "cut", client.WriteOptions{})
	assert.ErrorIs(t, err, client.ErrOutcomeUnknown)
	_, err = c.DeleteRule(t.Context(), "cut", client.WriteOptions{DryRun: true})
	assert.ErrorContains(t, err, "not an api node's")
	_, err = c.CreateToken(t.Context(), client.TokenSpec{})
	assert.ErrorIs(t, err, client.ErrOutcomeUnknown)
}
