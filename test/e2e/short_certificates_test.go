package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

func TestStoreExtendsTheCertificateOfAGatewayWithoutAMajority(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"))
	gateway := c.GetNodes(localcluster.RoleGateway)[0]
	credentials, err := pki.Load(c.GetFiles().GetCredentialsPath(gateway.Name))
	require.NoError(t, err)
	issued, _ := credentials.GetShortLivedCertificate(time.Now())
	// Certificates have whole seconds.
	time.Sleep(time.Until(issued.NotAfter.Add(time.Second - pki.ShortCertificateValidity)))
	c.runCLI("rule set cap --tier utility --depot north --max-amps 20 --wait")
	for _, member := range c.GetNodes(localcluster.RoleStore)[1:] {
		require.NoError(t, member.Kill())
	}

	require.NoError(t, gateway.Kill())
	require.NoError(t, gateway.Start())

	waitForLogLines(t, gateway, "gateway started", 2)
	require.Eventually(t, func() bool {
		return sumNodeMetric(t, gateway, "ampgrant_gateway_short_certificate_expiry_timestamp_seconds") > float64(issued.NotAfter.Unix())
	}, 30*time.Second, 50*time.Millisecond)
}
