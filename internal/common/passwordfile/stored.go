package passwordfile

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
)

// GeneratePassword returns a new password and the hash by which it is checked.
func GeneratePassword() (password string, hash [sha256.Size]byte) {
	random := make([]byte, passwordBytes)
	rand.Read(random)
	password = hex.EncodeToString(random)
	return password, sha256.Sum256([]byte(password))
}

// NewEmpty returns a File without a path, which has only the passwords of SetStored.
func NewEmpty() *File {
	return &File{watches: map[*removalWatch]struct{}{}}
}

// ExpectStored makes LacksStored true until SetStored is called.
func (f *File) ExpectStored() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.lacksStored = true
}

// LacksStored reports whether a password that Authenticate refuses may be one that the cluster stores.
func (f *File) LacksStored() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.lacksStored
}

// SetStored replaces the hashes that the cluster stores, by charger id. They are accepted beside those of the file.
func (f *File) SetStored(hashes map[string][]byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous := f.storedHashes
	f.storedHashes, f.lacksStored = hashes, false
	for watch := range f.watches {
		if subtle.ConstantTimeCompare(previous[watch.chargerID], watch.deviceID) == 1 {
			f.checkWatchLocked(watch)
		}
	}
}

func (f *File) hasHashLocked(chargerID string, hash []byte) bool {
	return containsHash(f.secrets[chargerID], hash) || subtle.ConstantTimeCompare(f.storedHashes[chargerID], hash) == 1
}

func (f *File) checkWatchLocked(watch *removalWatch) {
	if !f.hasHashLocked(watch.chargerID, watch.deviceID) {
		delete(f.watches, watch)
		watch.notify()
	}
}
