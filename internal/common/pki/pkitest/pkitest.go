// Package pkitest issues in-memory credentials for tests.
package pkitest

import (
	"crypto/ed25519"
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
)

// Authority is a pki.Authority with methods that fail the test on an error.
type Authority struct {
	*pki.Authority
	t testing.TB
}

// New creates the CAs of a new cluster.
func New(t testing.TB) *Authority {
	t.Helper()
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	return &Authority{Authority: authority, t: t}
}

// NewCredentials issues the credentials of a node.
func (a *Authority) NewCredentials(role pki.Role, name string) *pki.Credentials {
	a.t.Helper()
	credentials, err := a.IssueNode(role, name, pki.LeafOptions{Hosts: []string{"localhost", "127.0.0.1"}})
	require.NoError(a.t, err)
	return credentials
}

// NewSiteCredentials issues the credentials of the site "site-DEPOT".
func (a *Authority) NewSiteCredentials(depotID string) *pki.Credentials {
	a.t.Helper()
	credentials, err := a.IssueNode(pki.RoleSite, "site-"+depotID, pki.LeafOptions{DepotID: depotID})
	require.NoError(a.t, err)
	return credentials
}

// NewChargerConfig returns the TLS client configuration of a new device.
func (a *Authority) NewChargerConfig(chargerID string) *tls.Config {
	a.t.Helper()
	_, key, err := ed25519.GenerateKey(nil)
	require.NoError(a.t, err)
	issuer := a.GetChargerIssuer()
	certificate, err := issuer.Issue(chargerID, key)
	require.NoError(a.t, err)
	return issuer.ClientConfig(certificate)
}
