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
	return &node.Node{
		Name:        name,
		Logger:      slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", name),
		Registry:    prometheus.NewRegistry(),
		Credentials: authority.NewCredentials(role, name),
	}
}
