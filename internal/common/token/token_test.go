package token_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
)

func TestGeneratedTokenMatchesOnlyItsOwnRecord(t *testing.T) {
	bearer, record := token.Generate("grid.east", token.RoleUtility)
	_, otherRecord := token.Generate("grid.east", token.RoleUtility)

	id, secret, ok := token.Split(bearer)
	require.True(t, ok)
	assert.Equal(t, "grid.east", id)
	assert.Equal(t, token.RoleUtility, record.Role)
	assert.True(t, token.Matches(record, secret))
	assert.False(t, token.Matches(record, secret[1:]))
	assert.False(t, token.Matches(record, string(record.SecretSha256)), "the stored hash is not a credential")
	assert.False(t, token.Matches(otherRecord, secret))
	assert.False(t, token.Matches(nil, secret))

	encoded, err := record.MarshalVT()
	require.NoError(t, err)
	assert.NotContains(t, string(encoded), secret)
}

func TestSplitRefusesMalformedTokens(t *testing.T) {
	for _, bearer := range []string{"", ".", "admin", "admin.", ".secret"} {
		_, _, ok := token.Split(bearer)
		assert.False(t, ok, "bearer %q", bearer)
	}
}
