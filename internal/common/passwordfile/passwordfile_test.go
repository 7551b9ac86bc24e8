package passwordfile

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPasswordsAreReloadedAndSurviveABrokenFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "passwords")
	require.NoError(t, os.WriteFile(path, []byte("\uFEFFother 00\r\n\r\nlast 00"), 0o600))
	file, err := Open(path)
	require.NoError(t, err)
	password, err := AddPassword(path, "a")
	require.NoError(t, err)

	expectedID, err := file.Authenticate("a", password)
	require.NoError(t, err)
	require.Len(t, expectedID, 32)
	binary, err := hex.DecodeString(password)
	require.NoError(t, err)
	for _, test := range []struct {
		chargerID, password string
		expectedID          []byte
	}{{"a", string(binary), expectedID}, {"a", "", nil}, {"other", password, nil}, {"unknown", password, nil}} {
		deviceID, err := file.Authenticate(test.chargerID, test.password)
		require.NoError(t, err)
		require.Equal(t, test.expectedID, deviceID, test.chargerID)
	}

	require.NoError(t, os.WriteFile(path, []byte("half"), 0o600))
	deviceID, err := file.Authenticate("a", password)
	require.ErrorContains(t, err, "line 1")
	require.Equal(t, expectedID, deviceID)
}
