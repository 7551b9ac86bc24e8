// Package nodetest creates nodes for in-process tests.
package nodetest

import (
	"log/slog"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
)

// New returns a node without monitoring endpoints that logs to the test's output.
func New(t testing.TB, authority *pkitest.Authority, role pki.Role, name string) *node.Node {
	t.Helper()
	return newNode(t, authority.NewCredentials(role, name))
}

// NewSite is New for the site "site-DEPOT".
func NewSite(t testing.TB, authority *pkitest.Authority, depotID string) *node.Node {
	t.Helper()
	return newNode(t, authority.NewSiteCredentials(depotID))
}

func newNode(t testing.TB, credentials *pki.Credentials) *node.Node {
	return &node.Node{
		Name:        credentials.Name,
		Logger:      slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", credentials.Name),
		Registry:    prometheus.NewRegistry(),
		Credentials: credentials,
	}
}
