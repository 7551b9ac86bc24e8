package store_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

var adminCaller = &wire.Caller{TokenId: "admin"}

func TestLeaderAuthorizesBackupsAndMembershipChanges(t *testing.T) {
	c := newCluster(t, 3)
	createToken := func(id, role string) *wire.Caller {
		_, record := token.Generate(id, role)
		c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_CreateToken{CreateToken: record}})
		return record.NewCaller()
	}
	revoked := createToken("rotated", token.RoleAdmin)
	c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_RevokeTokenId{RevokeTokenId: "rotated"}})
	require.NoError(t, c.api.Backup(t.Context(), createToken("rotated", token.RoleAdmin), io.Discard))

	for caller, expected := range map[*wire.Caller]wire.Refusal_Code{
		nil:                                    wire.Refusal_CODE_UNAUTHENTICATED,
		revoked:                                wire.Refusal_CODE_UNAUTHENTICATED,
		createToken("panel", token.RoleSafety): wire.Refusal_CODE_FORBIDDEN,
	} {
		_, readLogErr := c.api.ReadLog(t.Context(), caller, nil)
		_, finalizeErr := c.api.FinalizeUpgrade(t.Context(), caller)
		for operation, err := range map[string]error{
			"ReadLog":      readLogErr,
			"Finalize":     finalizeErr,
			"Backup":       c.api.Backup(t.Context(), caller, io.Discard),
			"RemoveMember": c.api.RemoveMember(t.Context(), caller, "store-2"),
			"AddMember":    c.api.AddMember(t.Context(), caller, "store-4", "no-port"),
			"ForgetNode":   c.api.ForgetNode(t.Context(), caller, "gateway-1"),
		} {
			var refused *storeclient.CallerError
			require.ErrorAs(t, err, &refused, operation)
			assert.Equal(t, expected, refused.Refusal.Code, operation)
		}
	}
}
