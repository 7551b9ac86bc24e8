package state_test

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func newPasswordWrite(tokenID string, replaces bool, password string, chargerIDs ...string) *wire.Write {
	batch := &wire.PasswordBatch{Replaces: replaces}
	for _, chargerID := range chargerIDs {
		entry := &wire.ChargerPassword{ChargerId: chargerID}
		if hash := sha256.Sum256([]byte(password)); password != "" {
			entry.Sha256 = hash[:]
		}
		batch.Passwords = append(batch.Passwords, entry)
	}
	return &wire.Write{TokenId: tokenID, Change: &wire.Write_Passwords{Passwords: batch}}
}

func TestPasswordOfABoundDeviceIsNeverReplaced(t *testing.T) {
	h := newFleetHarness(t)
	assertPassword := func(chargerID, password string) {
		t.Helper()
		table, hash := restoreCopy(t, h.state.TakeSnapshot()).ClonePasswords(), sha256.Sum256([]byte(password))
		assert.Equal(t, string(hash[:]), table.GetHash(chargerID))
	}
	h.requireSaved(newPasswordWrite("admin", false, "first", "n1", "n2"))
	assert.Equal(t, []string{"n1"}, h.submitWrite(newPasswordWrite("admin", false, "second", "n1", "s1")).KeptChargerIds)
	assertPassword("n1", "first")
	assertPassword("s1", "second")

	assert.True(t, h.writeCeilings("north", "n2", 16, 0, "device"))
	h.requireRefused(newPasswordWrite("admin", true, "third", "n1", "n2"), wire.Refusal_CODE_CONFLICT, "charger")
	assertPassword("n1", "first")
	h.requireSaved(newPasswordWrite("admin", true, "third", "n1"))
	assertPassword("n1", "third")

	assert.NotNil(t, h.submitWrite(newPasswordWrite("operator", false, "", "n1")).Refusal)
	h.requireSaved(newPasswordWrite("admin", false, "", "n1"))
	h.requireRefused(newPasswordWrite("admin", false, "", "n1"), wire.Refusal_CODE_NOT_FOUND, "charger")
}
