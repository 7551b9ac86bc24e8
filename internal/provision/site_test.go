package provision

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
)

func createClusterWithSite(t *testing.T) Directory {
	directory := Directory(t.TempDir())
	require.NoError(t, Create(directory, []NodeSpec{
		validNodes[0], {Role: pki.RoleGateway, Name: "gateway-1", Certificate: pki.LeafOptions{Hosts: []string{"*.central.example"}}},
	}))
	require.NoError(t, AddNode(directory, pki.RoleSite, "site-north", pki.LeafOptions{DepotID: "north", Hosts: []string{"north.example", "192.168.1.10"}}))
	return directory
}

func TestSiteSharesNoHost(t *testing.T) {
	directory := createClusterWithSite(t)

	for _, host := range []string{"NORTH.example", "192.168.1.10", "a.central.example"} {
		err := AddNode(directory, pki.RoleSite, "site-south", pki.LeafOptions{DepotID: "south", Hosts: []string{host}})
		assert.ErrorContains(t, err, "would both have the host", host)
	}
	assert.ErrorContains(t, AddNode(directory, pki.RoleSite, "site-North", pki.LeafOptions{DepotID: "North"}), "would have the server name")
	assert.ErrorContains(t, AddNode(directory, pki.RoleGateway, "gateway-2", pki.LeafOptions{Hosts: []string{"*.example"}}), "would both have the host")
	_, err := Renew(directory, []string{"site-north"}, pki.LeafOptions{Hosts: []string{"a.central.example"}})
	assert.ErrorContains(t, err, "would both have the host")

	require.NoError(t, AddNode(directory, pki.RoleGateway, "gateway-2", pki.LeafOptions{}))
	hosts, err := pki.ReadGatewayHosts(directory.GetCredentialsPath("gateway-2"))
	require.NoError(t, err)
	assert.Equal(t, []string{"*.central.example"}, hosts)
}

func TestSiteKeepsItsDepotAndHostsThroughRenewalAndRotation(t *testing.T) {
	directory := createClusterWithSite(t)

	renewal, err := Renew(directory, []string{"site-north"}, pki.LeafOptions{})
	require.NoError(t, err)
	assert.Equal(t, []string{"site-north"}, renewal.ChangedNodes)
	for _, step := range []pki.RotationStep{pki.StepTrust, pki.StepIssue, pki.StepFinish} {
		_, err := Rotate(directory, step)
		require.NoError(t, err)
	}

	credentials, err := pki.Load(directory.GetCredentialsPath("site-north"))
	require.NoError(t, err)
	assert.Equal(t, "north", credentials.DepotID)
	hosts, err := pki.ReadGatewayHosts(directory.GetCredentialsPath("site-north"))
	require.NoError(t, err)
	assert.Equal(t, []string{"north.example", "192.168.1.10"}, hosts)
}

func TestLeakedSiteNeedsNewNames(t *testing.T) {
	_, err := RenewLeaked(createClusterWithSite(t), []string{"site-north"}, pki.LeafOptions{})

	assert.ErrorContains(t, err, "ampgrant init site north --name NEW")
}
