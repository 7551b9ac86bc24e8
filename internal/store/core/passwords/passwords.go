// Package passwords holds the hashes of the OCPP chargers' passwords in the control state.
package passwords

import (
	"crypto/sha256"
	"iter"

	"github.com/tidwall/btree"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// MaxBatchCount bounds one write.
	MaxBatchCount = 10_000
	// MaxCount leaves room for the passwords of removed chargers, which stay until they are deleted.
	MaxCount = 2 * topology.MaxChargerCount
	// listCount keeps a wire.PasswordList under 1 MiB.
	listCount = 4096
)

// Validate checks what does not depend on the state.
func Validate(batch *wire.PasswordBatch) error {
	if count := len(batch.GetPasswords()); count == 0 || count > MaxBatchCount {
		return invalid.Errorf("chargers", count, "must have 1 to %d elements", MaxBatchCount)
	}
	isListed := make(map[string]bool, len(batch.Passwords))
	for _, password := range batch.Passwords {
		if isListed[password.ChargerId] {
			return invalid.Errorf("chargers", password.ChargerId, "is listed twice")
		}
		if isListed[password.ChargerId] = true; len(password.Sha256) != 0 && len(password.Sha256) != sha256.Size {
			return invalid.Errorf("sha256", len(password.Sha256), "must have %d bytes", sha256.Size)
		}
	}
	return nil
}

// Table maps charger ids to hashes. Its zero value is empty.
type Table struct {
	hashes   btree.Map[string, string]
	revision uint64
}

// Restore reads a snapshot that has the result of IterateLists.
func Restore(lists []*wire.PasswordList) (t Table) {
	for _, list := range lists {
		for _, password := range list.Passwords {
			t.Put(list.Revision, password)
		}
		t.revision = list.Revision
	}
	return t
}

// Clone returns an independent copy in constant time. It counts as a change of t.
func (t *Table) Clone() Table {
	return Table{*t.hashes.Copy(), t.revision}
}

// GetRevision returns that of the latest change, or 0.
func (t *Table) GetRevision() uint64 {
	return t.revision
}

// GetCount returns the number of passwords.
func (t *Table) GetCount() int {
	return t.hashes.Len()
}

// GetHash returns "" if the charger has no password.
func (t *Table) GetHash(chargerID string) string {
	hash, _ := t.hashes.Get(chargerID)
	return hash
}

// Put saves or deletes a password.
func (t *Table) Put(revision uint64, password *wire.ChargerPassword) {
	if t.revision = revision; len(password.Sha256) == 0 {
		t.hashes.Delete(password.ChargerId)
	} else {
		t.hashes.Set(password.ChargerId, string(password.Sha256))
	}
}

// IterateLists yields all passwords in parts, and nothing if there has never been one.
func (t *Table) IterateLists() iter.Seq[*wire.PasswordList] {
	return func(yield func(*wire.PasswordList) bool) {
		list := &wire.PasswordList{}
		for chargerID, hash := range t.hashes.Scan {
			if len(list.Passwords) == listCount {
				if !yield(list) {
					return
				}
				list = &wire.PasswordList{}
			}
			list.Passwords = append(list.Passwords, &wire.ChargerPassword{ChargerId: chargerID, Sha256: []byte(hash)})
		}
		if list.Revision = t.revision; list.Revision != 0 {
			yield(list)
		}
	}
}
