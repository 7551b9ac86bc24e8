// Package passwordfile reads and extends files with one charger id and one secret on
// each line. A gateway checks the passwords of OCPP's security profile 2 against one.
package passwordfile

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// passwordBytes gives 40 hexadecimal digits, the most that both OCPP versions store.
const passwordBytes = 20

// readTimeout is how long a caller waits for the file, before it goes on with the previous content.
const readTimeout = time.Second

// File is a password file that is read again when it has changed. It is safe for concurrent use.
type File struct {
	path string
	// isPlain is set if the secrets are passwords, which may have spaces, and not their hashes.
	isPlain bool

	// readPermit is full during a read of the file, and readStartTime is then its start.
	readPermit    chan struct{}
	readStartTime atomic.Pointer[time.Time]

	// mutex is never held during I/O, because a gateway's event loop takes it.
	mutex sync.Mutex
	// version is that of the latest content read, and parseErr why that content is invalid. A change needs readPermit too.
	version  fileVersion
	parseErr error
	secrets  map[string][]string
	// storedHashes is the argument of SetStored.
	storedHashes map[string][]byte
	// lacksStored is set from ExpectStored until SetStored.
	lacksStored bool
	// polledVersion is that of the latest Reload, and checkedVersion the latest that watches were checked against.
	polledVersion, checkedVersion fileVersion
	watches                       map[*removalWatch]struct{}
}

// fileVersion has the inode's change time, because a copy can keep the modification time.
type fileVersion struct {
	inode      uint64
	size       int64
	changeTime syscall.Timespec
}

type removalWatch struct {
	chargerID string
	deviceID  []byte
	notify    func()
}

// Open reads the file of password hashes at path.
func Open(path string) (*File, error) {
	file := &File{path: path, readPermit: make(chan struct{}, 1), watches: map[*removalWatch]struct{}{}}
	return file, file.readIfChanged()
}

// OpenPlain reads the file of passwords at path. A password is the rest of its line.
func OpenPlain(path string) (*File, error) {
	file := &File{path: path, isPlain: true, readPermit: make(chan struct{}, 1)}
	return file, file.readIfChanged()
}

// ListSecrets returns the secrets of a charger in the order of the file. While the
// file cannot be read or is invalid, it returns those of the last valid one, and the error.
func (f *File) ListSecrets(chargerID string) ([]string, error) {
	err := f.readWithTimeout()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.secrets[chargerID], err
}

// Reload is called periodically, and returns the error of ListSecrets. It notifies of removed
// passwords once the file is unchanged since the previous call, because a copy first empties it.
func (f *File) Reload() (isChanged bool, err error) {
	if err := f.readWithTimeout(); err != nil {
		return false, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.version != f.polledVersion {
		isChanged, f.polledVersion = f.polledVersion != fileVersion{}, f.version
	} else if f.version != f.checkedVersion {
		f.checkedVersion = f.version
		for watch := range f.watches {
			f.checkWatchLocked(watch)
		}
	}
	return isChanged, nil
}

// AfterRemoval makes Reload call notify once the file lacks the password with which
// deviceID authenticated. notify must not block, or call stop.
func (f *File) AfterRemoval(chargerID string, deviceID []byte, notify func()) (stop func()) {
	watch := &removalWatch{chargerID, deviceID, notify}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.watches[watch] = struct{}{}
	if !f.hasHashLocked(chargerID, deviceID) {
		f.checkedVersion = fileVersion{size: -1} // No file has that version.
	}
	return func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		delete(f.watches, watch)
	}
}

// readWithTimeout leaves a read that hangs to its goroutine, and fails at once until that has returned.
func (f *File) readWithTimeout() error {
	if f.path == "" {
		return nil
	}
	timeout := time.After(time.Until(cmp.Or(f.readStartTime.Load(), new(time.Now())).Add(readTimeout)))
	result := make(chan error, 1)
	select {
	case f.readPermit <- struct{}{}:
		f.readStartTime.Store(new(time.Now()))
		go func() {
			err := f.readIfChanged()
			f.readStartTime.Store(nil)
			<-f.readPermit
			result <- err
		}()
		select {
		case err := <-result:
			return err
		case <-time.After(readTimeout):
		}
	case <-timeout:
	}
	return fmt.Errorf("a read of %s has not returned within %v", f.path, readTimeout)
}

// readIfChanged needs readPermit, once the file is shared.
func (f *File) readIfChanged() error {
	if f.path == "" {
		return nil
	}
	info, err := os.Stat(f.path)
	if err != nil {
		return err
	}
	stat := info.Sys().(*syscall.Stat_t)
	version := fileVersion{stat.Ino, stat.Size, stat.Ctim}
	if version == f.version {
		return f.parseErr
	}
	content, err := os.ReadFile(f.path)
	if err != nil {
		return err
	}
	secrets, err := parseSecrets(f.path, content, f.isPlain)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.version, f.parseErr = version, err; err == nil {
		f.secrets = secrets
	}
	return err
}

func parseSecrets(path string, content []byte, isPlain bool) (map[string][]string, error) {
	secrets := map[string][]string{}
	lines := strings.Split(strings.TrimPrefix(string(content), "\uFEFF"), "\n")
	for index, line := range lines {
		switch fields, secret := splitLine(line); {
		case len(fields) == 0:
		case len(fields) == 2 && !isPlain && index == len(lines)-1 && len(fields[1]) < hex.EncodedLen(sha256.Size):
			return nil, fmt.Errorf("%s, line %d: ends within a hash, so the file is incomplete", path, index+1)
		case len(fields) == 2 || len(fields) > 2 && isPlain:
			secrets[fields[0]] = append(secrets[fields[0]], secret)
		default:
			return nil, fmt.Errorf("%s, line %d: has %d fields, expected a charger id and a secret", path, index+1, len(fields))
		}
	}
	return secrets, nil
}

// splitLine returns the charger id and each word of the secret, and the whole secret. An id with a space has double quotes.
func splitLine(line string) (fields []string, secret string) {
	line = strings.TrimSpace(line)
	if fields = strings.Fields(line); len(fields) == 0 {
		return nil, ""
	}
	id, secret := fields[0], line[len(fields[0]):]
	if quotedID, rest, isClosed := strings.Cut(line[1:], `"`); line[0] == '"' && isClosed {
		id, secret = quotedID, rest
	}
	return append([]string{id}, strings.Fields(secret)...), strings.TrimSpace(secret)
}

// Authenticate returns the SHA-256 of password, which identifies the device (O7), or nil
// unless the file or the cluster has it for the charger. The error is that of ListSecrets.
func (f *File) Authenticate(chargerID, password string) (deviceID []byte, err error) {
	err = f.readWithTimeout()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// OCPP 1.6 chargers differ in whether they send their key as digits or as bytes.
	for _, spelling := range []string{password, hex.EncodeToString([]byte(password))} {
		hash := sha256.Sum256([]byte(spelling))
		if f.hasHashLocked(chargerID, hash[:]) {
			return hash[:], err
		}
	}
	return nil, err
}

func containsHash(hashes []string, hash []byte) bool {
	return slices.ContainsFunc(hashes, func(listed string) bool {
		decoded, _ := hex.DecodeString(listed) // What is not a hash matches nothing.
		return subtle.ConstantTimeCompare(decoded, hash) == 1
	})
}

// AddPassword appends the hash of a new random password for a charger, and returns the
// password. After an error the file has its previous content.
func AddPassword(path, chargerID string) (string, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return "", err
	}
	defer file.Close()
	// Without the lock, the truncation could remove the line of a concurrent call.
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX); err != nil {
		return "", fmt.Errorf("lock %s: %w", path, err)
	}
	content, err := io.ReadAll(file)
	if err != nil {
		return "", err
	}
	if _, err := parseSecrets(path, content, false); err != nil {
		return "", err
	}
	password, hash := GeneratePassword()
	if strings.Contains(chargerID, " ") {
		chargerID = `"` + chargerID + `"`
	}
	line := fmt.Sprintf("%s %x\n", chargerID, hash)
	if len(content) > 0 && !bytes.HasSuffix(content, []byte("\n")) {
		line = "\n" + line
	}
	_, err = file.WriteString(line)
	if err = errors.Join(err, file.Sync()); err != nil {
		return "", errors.Join(err, file.Truncate(int64(len(content))))
	}
	return password, nil
}
