// Package signon verifies a person with an OpenID Connect provider, and derives a token from the person's groups.
// The provider is asked only at the sign-on, so no token depends on it afterwards.
package signon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/spf13/pflag"
	"golang.org/x/oauth2"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	providerTimeout = 5 * time.Second
	maxValidity     = 7 * 24 * time.Hour
	// keyFetchErrorPrefix starts the error of package oidc for an unavailable jwks_uri, which has no type of its own.
	keyFetchErrorPrefix = "failed to verify signature: fetching keys"
)

// ErrProviderUnavailable marks a failure that says nothing about the person.
var ErrProviderUnavailable = errors.New("the identity provider is unavailable; tokens keep working")

// Config has the flags of an api node. Issuer is empty without single sign-on.
type Config struct {
	Issuer, ClientID, ClientSecretFile string
	Scopes                             []string
	NameClaim, GroupsClaim             string
	Validity                           time.Duration
}

// AddFlags binds c to flags.
func (c *Config) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.Issuer, "oidc-issuer", "", "`URL` of an OpenID Connect provider, for single sign-on")
	flags.StringVar(&c.ClientID, "oidc-client-id", "", "`id` of ampgrant's client at that provider")
	flags.StringVar(&c.ClientSecretFile, "oidc-client-secret-file", "", "`file` with that client's secret, unless it is a public client")
	flags.StringSliceVar(&c.Scopes, "oidc-scopes", []string{"email", "profile"}, "`scopes` to request beside openid")
	flags.StringVar(&c.NameClaim, "oidc-name-claim", "email", "`claim` of the ID token that names the person in the audit trail")
	flags.StringVar(&c.GroupsClaim, "oidc-groups-claim", "groups", "`claim` of the ID token with the person's groups")
	flags.DurationVar(&c.Validity, "oidc-valid-for", 10*time.Hour, "`duration` of a person's token")
}

// Provider is safe for concurrent use.
type Provider struct {
	config       Config
	clientSecret string
	http         *http.Client
	// discovered is nil until the provider has answered, so that an api node starts while it is down.
	discovered atomic.Pointer[discovery]
}

type discovery struct {
	endpoint oauth2.Endpoint
	verifier *oidc.IDTokenVerifier
}

// Person is the content of a verified ID token.
type Person struct {
	Name   string
	Groups []string
	// IssueTime is that of the ID token.
	IssueTime time.Time
}

// NewProvider makes no request. It returns nil if config has no issuer.
func NewProvider(config Config) (*Provider, error) {
	switch {
	case config.Issuer == "" && config.ClientID == "":
		return nil, nil
	case !isSecureURL(config.Issuer):
		return nil, fmt.Errorf("--oidc-issuer %q must start with https://", config.Issuer)
	case config.ClientID == "":
		return nil, errors.New("--oidc-issuer needs --oidc-client-id")
	case config.Validity < time.Minute || config.Validity > maxValidity:
		return nil, fmt.Errorf("--oidc-valid-for %v must be from 1m to %v", config.Validity, maxValidity)
	}
	// Sign-ons are rare, and HTTP/2 would keep using an idle connection that a firewall has dropped.
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DisableKeepAlives = true
	p := &Provider{config: config, http: &http.Client{Transport: transport, Timeout: providerTimeout}}
	if config.ClientSecretFile != "" {
		content, err := os.ReadFile(config.ClientSecretFile)
		if err != nil {
			return nil, fmt.Errorf("read --oidc-client-secret-file: %w", errors.Unwrap(err))
		}
		p.clientSecret = strings.TrimSpace(string(content))
	}
	return p, nil
}

// isSecureURL reports whether address uses HTTPS, or HTTP to a loopback address.
func isSecureURL(address string) bool {
	parsed, err := url.Parse(address)
	return err == nil && parsed.Host != "" && (parsed.Scheme == "https" || parsed.Scheme == "http" && net.ParseIP(parsed.Hostname()).IsLoopback())
}

// validateEndpoints keeps passwords, the client's secret and the signing keys off unencrypted connections.
func validateEndpoints(provider *oidc.Provider) error {
	var metadata map[string]any
	if err := provider.Claims(&metadata); err != nil {
		return err
	}
	for _, field := range []string{"authorization_endpoint", "token_endpoint", "jwks_uri"} {
		if address, _ := metadata[field].(string); !isSecureURL(address) {
			return fmt.Errorf("its %s %.200q must start with https://", field, address)
		}
	}
	return nil
}

func (p *Provider) discover(ctx context.Context) (*discovery, error) {
	if known := p.discovered.Load(); known != nil {
		return known, nil
	}
	provider, err := oidc.NewProvider(oidc.ClientContext(ctx, p.http), p.config.Issuer)
	if err == nil {
		err = validateEndpoints(provider)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrProviderUnavailable, err)
	}
	found := &discovery{provider.Endpoint(), provider.Verifier(&oidc.Config{ClientID: p.config.ClientID})}
	// With the default, a refused code would be sent a second time.
	if found.endpoint.AuthStyle = oauth2.AuthStyleInHeader; p.clientSecret == "" {
		found.endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	p.discovered.Store(found)
	return found, nil
}

func (p *Provider) newOAuthConfig(endpoint oauth2.Endpoint, redirectURI string) *oauth2.Config {
	return &oauth2.Config{
		ClientID: p.config.ClientID, ClientSecret: p.clientSecret, Endpoint: endpoint, RedirectURL: redirectURI,
		Scopes: slices.Concat([]string{oidc.ScopeOpenID}, p.config.Scopes),
	}
}

// GetAuthorizationURL returns client.SignOnSettings.AuthorizationURL.
func (p *Provider) GetAuthorizationURL(ctx context.Context) (string, error) {
	found, err := p.discover(ctx)
	if err != nil {
		return "", err
	}
	return p.newOAuthConfig(found.endpoint, "").AuthCodeURL(""), nil
}

// VerifyPerson redeems the request's code, unless it has an ID token. Its errors repeat no secret.
func (p *Provider) VerifyPerson(ctx context.Context, request *client.SignOnRequest) (*Person, error) {
	found, err := p.discover(ctx)
	if err != nil {
		return nil, err
	}
	ctx, rawToken := oidc.ClientContext(ctx, p.http), request.IDToken
	if rawToken == "" {
		redeemed, err := p.newOAuthConfig(found.endpoint, request.RedirectURI).Exchange(ctx, request.Code, oauth2.VerifierOption(request.CodeVerifier))
		if refusal, isRefused := errors.AsType[*oauth2.RetrieveError](err); isRefused && refusal.ErrorCode != "" && refusal.Response.StatusCode < http.StatusInternalServerError {
			return nil, fmt.Errorf("the identity provider refuses the code: %.100s", refusal.ErrorCode)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %.200s", ErrProviderUnavailable, err.Error())
		}
		rawToken, _ = redeemed.Extra("id_token").(string)
	}
	idToken, err := found.verifier.Verify(ctx, rawToken)
	if err != nil && strings.HasPrefix(err.Error(), keyFetchErrorPrefix) {
		return nil, fmt.Errorf("%w: %.200s", ErrProviderUnavailable, err.Error())
	}
	if err != nil {
		return nil, fmt.Errorf("the ID token is not valid: %.200s", err.Error())
	}
	if request.IDToken == "" && idToken.Nonce != request.Nonce {
		return nil, errors.New("the ID token has the nonce of another sign-on")
	}
	var claims map[string]any
	if err := idToken.Claims(&claims); err != nil {
		return nil, err
	}
	// Package oidc also accepts the token of another client that has this one among its audiences.
	if party, hasParty := claims["azp"]; (hasParty || len(idToken.Audience) > 1) && party != p.config.ClientID {
		return nil, fmt.Errorf("the ID token was issued to another client: its azp is not %q", p.config.ClientID)
	}
	person, err := p.readPerson(claims)
	if err == nil {
		person.IssueTime = idToken.IssuedAt
	}
	return person, err
}

func (p *Provider) readPerson(claims map[string]any) (*Person, error) {
	person := new(Person)
	if person.Name, _ = claims[p.config.NameClaim].(string); person.Name == "" {
		return nil, fmt.Errorf("the ID token lacks the claim %s; see --oidc-name-claim and --oidc-scopes", p.config.NameClaim)
	}
	if p.config.NameClaim == "email" && (claims["email_verified"] == false || claims["email_verified"] == "false") {
		return nil, errors.New("the identity provider has not verified the person's email address")
	}
	switch groups := claims[p.config.GroupsClaim].(type) {
	case string:
		person.Groups = []string{groups}
	case []any:
		for _, group := range groups {
			if name, isText := group.(string); isText {
				person.Groups = append(person.Groups, name)
			}
		}
	}
	return person, nil
}
