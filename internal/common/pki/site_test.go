package pki

import (
	"crypto/tls"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/test/knownbug"
)

func issueSite(t testing.TB, authority *Authority, depotID string) *Credentials {
	t.Helper()
	credentials, err := authority.IssueNode(RoleSite, "site-"+depotID, LeafOptions{DepotID: depotID, Hosts: []string{depotID + ".example"}})
	require.NoError(t, err)
	return credentials
}

func TestSiteCertificateNamesItsDepot(t *testing.T) {
	authority := newTestAuthority(t)

	state, err := connect(t, issueSite(t, authority, "north").ClientConfig(RoleStore), issueNode(t, authority, RoleStore).ServerConfig(RoleSite))

	require.NoError(t, err)
	peer, err := GetPeer(state)
	require.NoError(t, err)
	assert.Equal(t, []string{"site", "site-north", "north"}, []string{string(peer.Role), peer.Name, peer.DepotID})
}

func TestOnlyItsOwnChargersAcceptASite(t *testing.T) {
	authority := newTestAuthority(t)
	north := issueSite(t, authority, "north")
	nativeServer := north.ServerConfig(RoleCharger)
	ocppServer, err := north.OCPPServerConfig(nil)
	require.NoError(t, err)
	newNativeClient := func(siteName string) *tls.Config {
		config := newChargerConfig(t, authority, "c1")
		RequireSite(config, siteName)
		return config
	}
	newOCPPClient := func(serverName string) *tls.Config {
		config := authority.GetChargerIssuer().OCPPClientConfig()
		config.ServerName = serverName
		return config
	}

	_, err = connect(t, newNativeClient("site-north"), nativeServer)
	assert.NoError(t, err)
	_, err = connect(t, newOCPPClient("north.example"), ocppServer)
	assert.NoError(t, err)
	for name, pair := range map[string][2]*tls.Config{
		"native charger of another site": {newNativeClient("site-south"), nativeServer},
		"native charger of the gateways": {newChargerConfig(t, authority, "c1"), nativeServer},
		"OCPP charger of another site":   {newOCPPClient("south.example"), ocppServer},
		"OCPP charger of the gateways":   {newOCPPClient("gateway.ampgrant"), ocppServer},
		"client of a store":              {issueNode(t, authority, RoleAPI).ClientConfig(RoleStore), north.ServerConfig(RoleAPI)},
		"client of a controller":         {issueNode(t, authority, RoleGateway).ClientConfig(RoleController), north.ServerConfig(RoleGateway)},
	} {
		_, err := connect(t, pair[0], pair[1])
		assert.ErrorContains(t, err, "certificate is valid for site-north.site.ampgrant", name)
	}
}

// The charger reaches only the thief, and sees what it would see of its real site in an outage.
func TestChargerRefusesARevokedSite(t *testing.T) {
	authority := newTestAuthority(t)
	stolen, store := issueSite(t, authority, "north"), issueNode(t, authority, RoleStore)
	keyID := stolen.GetKeyID()
	store.SetRevokedKeys([][]byte{keyID[:]})
	_, err := connect(t, stolen.ClientConfig(RoleStore), store.ServerConfig(RoleSite))
	require.ErrorContains(t, err, "revoked")
	config := newChargerConfig(t, authority, "c1")
	RequireSite(config, "site-north")

	var failure error
	if _, err := connect(t, config, stolen.ServerConfig(RoleCharger)); err == nil {
		failure = errors.New("the charger accepts the revoked site")
	}

	knownbug.ExpectFailure(t, "revoked-site-stays-trusted", "accepts the revoked site", failure)
}

func TestSiteSharesNoSecret(t *testing.T) {
	authority := newTestAuthority(t)
	north := issueSite(t, authority, "north")

	for _, other := range []*Credentials{issueSite(t, authority, "south"), issueNode(t, authority, RoleGateway), issueNode(t, authority, RoleStore)} {
		for name, content := range north.current.Load().files {
			if filepath.Ext(name) == ".key" {
				assert.NotEqual(t, other.current.Load().files[name], content, "%s of %s", name, other.Name)
			}
		}
	}
	assert.Len(t, north.GetTicketSecret(), ticketSecretBytes)
	assert.NotContains(t, north.current.Load().files, gatewayCAFile+".key")
}

func TestSiteNeedsADepotAndHostsOfItsOwn(t *testing.T) {
	authority := newTestAuthority(t)
	for expected, options := range map[string]LeafOptions{
		"must name a depot":           {},
		`"*.example"`:                 {DepotID: "north", Hosts: []string{"*.example"}},
		`"Gateway.Ampgrant"`:          {DepotID: "north", Hosts: []string{"Gateway.Ampgrant"}},
		`"site-south.site.ampgrant."`: {DepotID: "north", Hosts: []string{"site-south.site.ampgrant."}},
	} {
		_, err := authority.IssueNode(RoleSite, "site-north", options)
		assert.ErrorContains(t, err, expected)
	}
}

func TestSiteCertificateOutlastsFourWeeksWithoutTheStore(t *testing.T) {
	authority, start := newTestAuthority(t), time.Now().Add(2*SiteCertificateValidity)
	site := issueSite(t, authority, "north")
	require.NoError(t, extendCertificate(issueNode(t, authority, RoleStore), site, start))

	certificate, needsExtension := site.GetShortLivedCertificate(start.Add(time.Minute))

	assert.False(t, needsExtension)
	assert.NoError(t, checkValidity(start.Add(28*24*time.Hour), certificate))
	assert.Error(t, checkValidity(start.Add(31*24*time.Hour), certificate))
	assert.Equal(t, []string{"north"}, certificate.Subject.Locality)
}

func TestSiteCannotExtendTheCertificateOfAnotherNode(t *testing.T) {
	authority := newTestAuthority(t)
	store := issueNode(t, authority, RoleStore)
	namesake, err := authority.IssueNode(RoleSite, "gateway-1", LeafOptions{DepotID: "north"})
	require.NoError(t, err)

	for _, other := range []*Credentials{issueNode(t, authority, RoleGateway), issueSite(t, authority, "south")} {
		certificate, _ := other.GetShortLivedCertificate(time.Now())
		_, err := store.ExtendGatewayCertificate(namesake.current.Load().identity, certificate.Raw, time.Now())
		assert.ErrorContains(t, err, "but the caller is site")
	}
}

func TestSiteCannotSignAStatusToken(t *testing.T) {
	authority := newTestAuthority(t)
	node := issueSite(t, authority, "north").current.Load().node
	bearer, err := signStatusToken(node.PrivateKey, node.Leaf, time.Now().Add(time.Hour))
	require.NoError(t, err)

	_, _, err = issueNode(t, authority, RoleAPI).VerifyStatusToken(bearer, time.Now())

	assert.ErrorContains(t, err, `has role "site"`)
}
