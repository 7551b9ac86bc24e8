// Package passwordfile reads and extends files with one charger id and one secret on
// each line. A gateway checks the passwords of OCPP's security profile 2 against one.
package passwordfile

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
)

// passwordBytes gives 40 hexadecimal digits, the most that both OCPP versions store.
const passwordBytes = 20

// File is a password file that is read again when it has changed. It is safe for concurrent use.
type File struct {
	path string

	mutex   sync.Mutex
	info    os.FileInfo
	secrets map[string][]string
}

// Open reads the file at path.
func Open(path string) (*File, error) {
	file := &File{path: path}
	_, err := file.ListSecrets("")
	return file, err
}

// ListSecrets returns the secrets of a charger in the order of the file. If a changed
// file cannot be read, it returns those of the last valid one, and the error.
func (f *File) ListSecrets(chargerID string) ([]string, error) {
	info, err := os.Stat(f.path)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err == nil && (f.info == nil || !info.ModTime().Equal(f.info.ModTime()) || info.Size() != f.info.Size()) {
		f.info, err = info, f.read()
	}
	return f.secrets[chargerID], err
}

func (f *File) read() error {
	content, err := os.ReadFile(f.path)
	if err != nil {
		return err
	}
	secrets := map[string][]string{}
	for index, line := range strings.Split(strings.TrimPrefix(string(content), "\uFEFF"), "\n") {
		switch fields := strings.Fields(line); len(fields) {
		case 0:
		case 2:
			secrets[fields[0]] = append(secrets[fields[0]], fields[1])
		default:
			return fmt.Errorf("%s, line %d: has %d fields, expected a charger id and a secret", f.path, index+1, len(fields))
		}
	}
	f.secrets = secrets
	return nil
}

// Authenticate returns the SHA-256 of password, which identifies the device (O7), or nil
// unless the file lists it for the charger. The error is that of ListSecrets.
func (f *File) Authenticate(chargerID, password string) (deviceID []byte, err error) {
	hashes, err := f.ListSecrets(chargerID)
	// OCPP 1.6 chargers differ in whether they send their key as digits or as bytes.
	for _, spelling := range []string{password, hex.EncodeToString([]byte(password))} {
		hash := sha256.Sum256([]byte(spelling))
		isMatch := func(listed string) bool {
			decoded, _ := hex.DecodeString(listed) // What is not a hash matches nothing.
			return subtle.ConstantTimeCompare(decoded, hash[:]) == 1
		}
		if slices.ContainsFunc(hashes, isMatch) {
			return hash[:], err
		}
	}
	return nil, err
}

// AddPassword appends the hash of a new random password for a charger, and returns the password.
func AddPassword(path, chargerID string) (string, error) {
	random := make([]byte, passwordBytes)
	rand.Read(random)
	password := hex.EncodeToString(random)
	line := fmt.Sprintf("%s %x\n", chargerID, sha256.Sum256([]byte(password)))
	if content, _ := os.ReadFile(path); len(content) > 0 && !bytes.HasSuffix(content, []byte("\n")) {
		line = "\n" + line
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return "", err
	}
	_, err = file.WriteString(line)
	return password, errors.Join(err, file.Sync(), file.Close())
}
