package signon

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

type object = map[string]any

// mockProvider signs any claims, which the provider of the end-to-end tests does not. Its token endpoint returns the code as the ID token.
type mockProvider struct {
	*Provider
	key       *ecdsa.PrivateKey
	hasNoKeys atomic.Bool
}

// startMockProvider replaces the fields of the discovery document that are in metadata.
func startMockProvider(t *testing.T, metadata object) *mockProvider {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	m := &mockProvider{key: key}
	keys := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "key", Algorithm: oidc.ES256}}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		issuer := "http://" + r.Host
		w.Header().Set("Content-Type", "application/json")
		switch {
		case r.URL.Path == "/token":
			assert.NoError(t, json.NewEncoder(w).Encode(object{"access_token": "unused", "id_token": r.FormValue("code")}))
		case r.URL.Path != "/keys":
			document := object{
				"issuer": issuer, "authorization_endpoint": issuer + "/auth", "token_endpoint": issuer + "/token", "jwks_uri": issuer + "/keys",
				"id_token_signing_alg_values_supported": []string{oidc.ES256, "HS256", "none"},
			}
			maps.Copy(document, metadata)
			assert.NoError(t, json.NewEncoder(w).Encode(document))
		case m.hasNoKeys.Load():
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			keys.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	config := testConfig
	config.Issuer = server.URL
	m.Provider, err = NewProvider(config)
	require.NoError(t, err)
	return m
}

// signToken returns a valid ID token, except for changedClaims.
func (m *mockProvider) signToken(t *testing.T, changedClaims object) string {
	claims := object{"iss": m.config.Issuer, "aud": "ampgrant", "sub": "1", "exp": time.Now().Add(time.Hour).Unix(), "nonce": "nonce", "email": "ada@example.com"}
	maps.Copy(claims, changedClaims)
	content, err := json.Marshal(claims)
	require.NoError(t, err)
	return oidctest.SignIDToken(m.key, "key", oidc.ES256, string(content))
}

func newCodeRequest(code string) *client.SignOnRequest {
	return &client.SignOnRequest{Code: code, CodeVerifier: "verifier", RedirectURI: "http://127.0.0.1/callback", Nonce: "nonce"}
}

func TestIDTokenMustBeValidAndIssuedToThisClient(t *testing.T) {
	m := startMockProvider(t, nil)
	replaceAlgorithm := func(algorithm string) string {
		header := base64.RawURLEncoding.EncodeToString([]byte(`{"kid":"key","alg":"` + algorithm + `"}`))
		return header + "." + strings.Split(m.signToken(t, nil), ".")[1] + "."
	}
	for name, test := range map[string]struct{ idToken, expectedError string }{
		"valid":                    {m.signToken(t, nil), ""},
		"two audiences and azp":    {m.signToken(t, object{"aud": []string{"ampgrant", "other"}, "azp": "ampgrant"}), ""},
		"two audiences and no azp": {m.signToken(t, object{"aud": []string{"ampgrant", "other"}}), "azp"},
		"azp of another client":    {m.signToken(t, object{"azp": "other"}), "azp"},
		"other audience":           {m.signToken(t, object{"aud": "other"}), "expected audience"},
		"other issuer":             {m.signToken(t, object{"iss": "https://id.example.com"}), "different provider"},
		"expired":                  {m.signToken(t, object{"exp": time.Now().Add(-time.Minute).Unix()}), "expired"},
		"unsigned":                 {replaceAlgorithm("none"), "unexpected signature algorithm"},
		"symmetric algorithm":      {replaceAlgorithm("HS256"), "unexpected signature algorithm"},
		"other key":                {startMockProvider(t, nil).signToken(t, object{"iss": m.config.Issuer}), "verify id token signature"},
	} {
		for _, request := range []*client.SignOnRequest{{IDToken: test.idToken}, newCodeRequest(test.idToken)} {
			if _, err := m.VerifyPerson(t.Context(), request); test.expectedError == "" {
				assert.NoError(t, err, name)
			} else {
				assert.ErrorContains(t, err, test.expectedError, name)
				assert.NotErrorIs(t, err, ErrProviderUnavailable, name)
			}
		}
	}
	_, err := m.VerifyPerson(t.Context(), newCodeRequest(m.signToken(t, object{"nonce": "other"})))
	assert.ErrorContains(t, err, "nonce of another sign-on")
}

func TestUnavailableKeysMakeNoIDTokenInvalid(t *testing.T) {
	m := startMockProvider(t, nil)
	m.hasNoKeys.Store(true)
	_, err := m.VerifyPerson(t.Context(), newCodeRequest(m.signToken(t, nil)))
	assert.ErrorIs(t, err, ErrProviderUnavailable)
}

func TestDiscoveredEndpointsNeedTLS(t *testing.T) {
	for _, field := range []string{"authorization_endpoint", "token_endpoint", "jwks_uri"} {
		_, err := startMockProvider(t, object{field: "http://id.example.com/path"}).GetAuthorizationURL(t.Context())
		assert.ErrorContains(t, err, field+` "http://id.example.com/path" must start with https://`)
	}
}

// An HTTP/2 connection that has died silently would otherwise take every later request.
func TestNoConnectionToTheProviderIsReused(t *testing.T) {
	m := startMockProvider(t, nil)
	var isReused atomic.Bool
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { isReused.CompareAndSwap(false, info.Reused) }})
	for range 3 {
		_, err := m.VerifyPerson(ctx, &client.SignOnRequest{Code: m.signToken(t, nil), Nonce: "nonce"})
		require.NoError(t, err)
	}
	assert.False(t, isReused.Load())
}
