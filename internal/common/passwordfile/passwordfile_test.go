package passwordfile

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPasswordsAreReloadedAndSurviveABrokenFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "passwords")
	require.NoError(t, os.WriteFile(path, []byte("\uFEFFother 00\r\n\r\nlast "+strings.Repeat("00", 32)), 0o600))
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

func createFile(t *testing.T, content string) (file *File, path string) {
	path = filepath.Join(t.TempDir(), "passwords")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	file, err := Open(path)
	require.NoError(t, err)
	return file, path
}

// runWithLimit lowers a resource limit of the process, so its test must not be parallel.
func runWithLimit(t *testing.T, resource int, value uint64, run func()) {
	var previous syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(resource, &previous))
	require.NoError(t, syscall.Setrlimit(resource, &syscall.Rlimit{Cur: value, Max: previous.Max}))
	run()
	require.NoError(t, syscall.Setrlimit(resource, &previous))
}

func TestFailedReadIsRepeated(t *testing.T) {
	file, path := createFile(t, "a 00\n")
	require.NoError(t, os.WriteFile(path, []byte("b 0000\n"), 0o600))
	var err error
	runWithLimit(t, syscall.RLIMIT_NOFILE, 0, func() { _, err = file.ListSecrets("a") })
	require.ErrorIs(t, err, syscall.EMFILE)
	secrets, err := file.ListSecrets("a")
	require.NoError(t, err)
	require.Empty(t, secrets)
}

func TestReplacementWithTheSameSizeAndTimeIsRead(t *testing.T) {
	file, path := createFile(t, "a 00\n")
	_, replacementPath := createFile(t, "b 00\n")
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Chtimes(replacementPath, info.ModTime(), info.ModTime()))
	require.NoError(t, os.Rename(replacementPath, path))
	secrets, err := file.ListSecrets("a")
	require.NoError(t, err)
	require.Empty(t, secrets)
}

func TestInvalidLineIsReportedUntilItIsCorrected(t *testing.T) {
	file, path := createFile(t, "a 00\n")
	require.NoError(t, os.WriteFile(path, []byte("a 00\nb"), 0o600))
	for range 2 {
		_, err := file.ListSecrets("a")
		require.ErrorContains(t, err, "line 2")
	}
	_, err := AddPassword(path, "c")
	require.ErrorContains(t, err, "line 2")
}

func TestFailedAppendLeavesTheFileUnchanged(t *testing.T) {
	// The limit must be above the size of the log that "go test" writes.
	expected := strings.Repeat("a 00\n", 100_000)
	_, path := createFile(t, expected)
	var err error
	runWithLimit(t, syscall.RLIMIT_FSIZE, uint64(len(expected)+len("nor")), func() { _, err = AddPassword(path, "north-001") })
	require.ErrorIs(t, err, syscall.EFBIG)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, len(expected), len(content))
}

func TestPlainPasswordMayHaveSpaces(t *testing.T) {
	_, path := createFile(t, "")
	require.NoError(t, os.WriteFile(path, []byte(" a \t two  words \r\n"), 0o600))
	_, err := Open(path)
	require.ErrorContains(t, err, "line 1")
	file, err := OpenPlain(path)
	require.NoError(t, err)
	secrets, err := file.ListSecrets("a")
	require.NoError(t, err)
	require.Equal(t, []string{"two  words"}, secrets)
}

func TestFileThatIsBeingCopiedRemovesNoPassword(t *testing.T) {
	file, path := createFile(t, "a 0A\nb 0b\n")
	var removedIDs []string
	for chargerID, deviceID := range map[string]byte{"a": 0xa, "b": 0xb} {
		defer file.AfterRemoval(chargerID, []byte{deviceID}, func() { removedIDs = append(removedIDs, chargerID) })()
	}
	reloadFile := func() {
		_, err := file.Reload()
		require.NoError(t, err)
	}
	for _, content := range []string{"", "a 0A\n"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		reloadFile()
	}
	require.Empty(t, removedIDs)
	reloadFile()
	require.Equal(t, []string{"b"}, removedIDs)
}

func TestFileThatEndsWithinAHashIsInvalid(t *testing.T) {
	content := "a " + strings.Repeat("0a", 32) + "\nb " + strings.Repeat("0b", 32)
	file, path := createFile(t, content)
	require.NoError(t, os.WriteFile(path, []byte(content[:40]), 0o600))
	secrets, err := file.ListSecrets("b")
	require.ErrorContains(t, err, "line 1: ends within a hash")
	require.Len(t, secrets, 1)
}

func TestHungFileBlocksNoCallerAndKeepsItsContent(t *testing.T) {
	path := filepath.Join(t.TempDir(), "passwords")
	password, err := AddPassword(path, "a")
	require.NoError(t, err)
	file, err := Open(path)
	require.NoError(t, err)
	// A read of a named pipe hangs for as long as this end is open.
	require.NoError(t, os.Remove(path))
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer pipe.Close()

	_, err = file.Reload()

	require.ErrorContains(t, err, "has not returned")
	deviceID, err := file.Authenticate("a", password)
	require.ErrorContains(t, err, "has not returned")
	require.NotNil(t, deviceID)
	file.AfterRemoval("a", deviceID, func() {})()
	file.SetStored(nil)
}
