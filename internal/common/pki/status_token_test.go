package pki

import (
	"encoding/base64"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestStatusTokenNeedsTheValidKeyOfAnAPINode(t *testing.T) {
	authority, now := newTestAuthority(t), time.Now()
	verifier, api, revoked := issueNode(t, authority, RoleAPI), issueNode(t, authority, RoleAPI), issueNode(t, authority, RoleAPI)
	revokedID := revoked.GetKeyID()
	verifier.SetRevokedKeys([][]byte{revokedID[:]})
	signToken := func(keyHolder, certificateHolder *Credentials, validity time.Duration) string {
		bearer, err := signStatusToken(keyHolder.current.Load().node.PrivateKey, certificateHolder.current.Load().node.Leaf, now.Add(validity))
		require.NoError(t, err)
		return bearer
	}
	gateway, foreign := issueNode(t, authority, RoleGateway), issueNode(t, newTestAuthority(t), RoleAPI)
	extended, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(signToken(api, api, time.Hour), statusTokenPrefix))
	require.NoError(t, err)
	extended[64+expiryBytes-1]++

	signer, _, err := verifier.VerifyStatusToken(signToken(api, api, MaxStatusTokenValidity), now)
	require.NoError(t, err)
	assert.Equal(t, api.Name, signer.Name)
	for _, test := range []struct{ bearer, expectedError string }{
		{signToken(api, api, -time.Second), "expired"},
		{signToken(api, api, 25*time.Hour), "valid for more than"},
		{signToken(gateway, api, time.Hour), "signature is invalid"},
		{statusTokenPrefix + base64.RawURLEncoding.EncodeToString(extended), "signature is invalid"},
		{signToken(gateway, gateway, time.Hour), `has role "gateway"`},
		{signToken(foreign, foreign, time.Hour), "unknown authority"},
		{signToken(revoked, revoked, time.Hour), "is revoked"},
		{statusTokenPrefix + "AAAA", "malformed"},
	} {
		_, _, err := verifier.VerifyStatusToken(test.bearer, now)
		assert.ErrorContains(t, err, test.expectedError)
	}
}
