package signon

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

var testConfig = Config{Issuer: "https://id.example.com", ClientID: "ampgrant", NameClaim: "email", GroupsClaim: "groups", Validity: time.Hour}

func TestPersonGetsTheDepotsOfAllGroupsWithOneRole(t *testing.T) {
	p, err := NewProvider(testConfig)
	require.NoError(t, err)
	soon := time.Now().Add(time.Minute).UnixMicro()
	tokens := slices.Values([]*wire.Token{
		{Id: "all", Role: token.RoleViewer, Group: "staff"},
		{Id: "limited", Role: token.RoleViewer, Group: "north", DepotIds: []string{"north"}},
		{Id: "north", Role: token.RoleOperator, Group: "north", DepotIds: []string{"north"}},
		{Id: "south", Role: token.RoleOperator, Group: "south", DepotIds: []string{"south", "north"}, ExpiresUnixMicros: soon},
		{Id: "disabled", Role: token.RoleAdmin, Group: "north", IsDisabled: true},
		{Id: "expired", Role: token.RoleSafety, Group: "north", ExpiresUnixMicros: 1},
		{Id: "admin", Role: token.RoleAdmin},
	})
	person := &Person{Name: "a/b ä@example.com", Groups: []string{"south", "north", "staff", ""}}
	_, record, err := p.CreateToken(person, "", tokens)
	require.NoError(t, err)
	assert.Regexp(t, `^a%2Fb%20%C3%A4@example.com~[a-z2-7]{8}$`, record.Id)
	assert.Equal(t, []any{token.RoleOperator, []string{"north", "south"}, []string{"north", "south"}, soon},
		[]any{record.Role, record.GroupTokenIds, record.DepotIds, record.ExpiresUnixMicros})

	_, record, err = p.CreateToken(person, token.RoleViewer, tokens)
	require.NoError(t, err)
	assert.False(t, record.IsLimited())
	_, _, err = p.CreateToken(person, token.RoleAdmin, tokens)
	assert.ErrorContains(t, err, "the group's token disabled is disabled, because a restore")
	_, _, err = p.CreateToken(person, token.RoleSafety, tokens)
	assert.ErrorContains(t, err, "has a token with the role safety")
	_, _, err = p.CreateToken(&Person{Name: strings.Repeat("a", 101), Groups: person.Groups}, "", tokens)
	assert.ErrorContains(t, err, "the limit is 100")
}

func TestPersonNeedsAVerifiedName(t *testing.T) {
	p, err := NewProvider(testConfig)
	require.NoError(t, err)
	for _, claims := range []map[string]any{{"sub": "1"}, {"email": 7}, {"email": "a@example.com", "email_verified": false}, {"email": "a@example.com", "email_verified": "false"}} {
		_, err := p.readPerson(claims)
		assert.Error(t, err, claims)
	}
	person, err := p.readPerson(map[string]any{"email": "a@example.com", "email_verified": []any{}, "groups": "staff"})
	require.NoError(t, err)
	assert.Equal(t, &Person{Name: "a@example.com", Groups: []string{"staff"}}, person)
}

func TestIssuerNeedsTLS(t *testing.T) {
	for _, issuer := range []string{"http://id.example.com", "id.example.com", ""} {
		config := testConfig
		config.Issuer = issuer
		_, err := NewProvider(config)
		assert.ErrorContains(t, err, "must start with https://")
	}
}
