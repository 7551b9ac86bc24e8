package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func newTestAuthority(t testing.TB) *Authority {
	t.Helper()
	authority, err := NewAuthority()
	require.NoError(t, err)
	return authority
}

func issueNode(t testing.TB, authority *Authority, role Role) *Credentials {
	t.Helper()
	credentials, err := authority.IssueNode(role, string(role)+"-1", LeafOptions{})
	require.NoError(t, err)
	return credentials
}

// signAnyRole signs a leaf with ca, whether or not ca may issue the role.
func signAnyRole(t testing.TB, ca *keyPair, role Role, name string) tls.Certificate {
	t.Helper()
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	der, err := ca.signLeaf(role, name, publicKey, LeafOptions{})
	require.NoError(t, err)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}

func newChargerConfig(t testing.TB, authority *Authority, chargerID string) *tls.Config {
	t.Helper()
	return authority.GetChargerIssuer().ClientConfig(signAnyRole(t, authority.latest.charger, RoleCharger, chargerID))
}

// connect runs a handshake over loopback and returns the server's state. The
// client reads to the end, which delivers its session ticket.
func connect(t testing.TB, clientConfig, serverConfig *tls.Config) (tls.ConnectionState, error) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientErr := make(chan error)
	go func() {
		client, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
		if err == nil {
			_, err = io.ReadAll(client)
			client.Close()
		}
		clientErr <- err
	}()
	connection, err := listener.Accept()
	require.NoError(t, err)
	server := tls.Server(connection, serverConfig)
	err = server.Handshake()
	server.Close()
	return server.ConnectionState(), errors.Join(err, <-clientErr)
}

func TestServerAcceptsOnlyAllowedRoles(t *testing.T) {
	authority := newTestAuthority(t)
	server := issueNode(t, authority, RoleStore).ServerConfig(RoleController, RoleAPI)

	state, err := connect(t, issueNode(t, authority, RoleAPI).ClientConfig(RoleStore), server)
	require.NoError(t, err)
	peer, err := GetPeer(state)
	require.NoError(t, err)
	assert.Equal(t, RoleAPI, peer.Role)
	assert.Equal(t, "api-1", peer.Name)
	assert.Equal(t, tls.X25519, state.CurveID)
	assert.Len(t, state.PeerCertificates, 1)

	_, err = connect(t, issueNode(t, authority, RoleGateway).ClientConfig(RoleStore), server)
	assert.ErrorContains(t, err, `peer "gateway-1" has role "gateway"`)
}

func TestGatewayAcceptsEitherCurveWithoutAFurtherRoundTrip(t *testing.T) {
	authority := newTestAuthority(t)
	for _, offered := range [][]tls.CurveID{{tls.CurveP256}, {tls.X25519}, {tls.X25519, tls.CurveP256}} {
		client := newChargerConfig(t, authority, "c1")
		client.CurvePreferences = offered
		state, err := connect(t, client, newGatewayConfig(t, authority, RoleCharger))
		require.NoError(t, err)
		assert.Equal(t, offered[0], state.CurveID)
		assert.False(t, state.HelloRetryRequest)
	}
}

func TestHandshakeGuards(t *testing.T) {
	authority, otherAuthority := newTestAuthority(t), newTestAuthority(t)
	gateway := issueNode(t, authority, RoleGateway)
	nodeCAs := newPool(authority.latest.node.certificate)
	newClient := func(ca *keyPair, role Role) *tls.Config {
		return newClientConfig(signAnyRole(t, ca, role, "name"), nodeCAs, RoleGateway)
	}
	anonymousClient := newClientConfig(tls.Certificate{}, nodeCAs, RoleGateway)
	oldClient := newChargerConfig(t, authority, "c1")
	oldClient.MinVersion, oldClient.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	serverSignedByChargerCA := &tls.Config{}
	serverSignedByChargerCA.Certificates = []tls.Certificate{signAnyRole(t, authority.latest.charger, RoleGateway, "gateway-1")}

	for name, test := range map[string]struct {
		client, server *tls.Config
		expectedError  string
	}{
		"charger at a listener for nodes":    {newChargerConfig(t, authority, "c1"), gateway.ServerConfig(NodeRoles...), "unknown authority"},
		"node at a listener for chargers":    {newClient(authority.latest.node, RoleAPI), gateway.ServerConfig(RoleCharger), "unknown authority"},
		"node role signed by the charger CA": {newClient(authority.latest.charger, RoleAPI), gateway.ServerConfig(RoleCharger, RoleAPI), "may not issue"},
		"charger role signed by the node CA": {newClient(authority.latest.node, RoleCharger), gateway.ServerConfig(RoleCharger, RoleAPI), "may not issue"},
		"unknown role":                       {newClient(authority.latest.node, "root"), gateway.ServerConfig("root"), "may not issue"},
		"charger of another cluster":         {newClient(otherAuthority.latest.charger, RoleCharger), gateway.ServerConfig(RoleCharger), "unknown authority"},
		"node of another cluster":            {newClient(otherAuthority.latest.node, RoleAPI), gateway.ServerConfig(RoleAPI), "unknown authority"},
		"client without a certificate":       {anonymousClient, gateway.ServerConfig(RoleCharger), "didn't provide a certificate"},
		"TLS 1.2":                            {oldClient, gateway.ServerConfig(RoleCharger), "unsupported versions"},
		"server with another role":           {newChargerConfig(t, authority, "c1"), issueNode(t, authority, RoleAPI).ServerConfig(RoleCharger), "not gateway.ampgrant"},
		"server of another cluster":          {newChargerConfig(t, otherAuthority, "c1"), gateway.ServerConfig(RoleCharger), "unknown authority"},
		"server signed by the charger CA":    {newChargerConfig(t, authority, "c1"), serverSignedByChargerCA, "unknown authority"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := connect(t, test.client, test.server)
			assert.ErrorContains(t, err, test.expectedError)
		})
	}
}

func newGatewayConfig(t testing.TB, authority *Authority, allowed ...Role) *tls.Config {
	credentials := issueNode(t, authority, RoleGateway)
	config := credentials.ServerConfig(allowed...)
	config.SetSessionTicketKeys([][32]byte{[32]byte(credentials.GetTicketSecret())})
	return config
}

func TestSessionResumedAtAnotherGatewayYieldsTheSamePeer(t *testing.T) {
	authority := newTestAuthority(t)
	client := newChargerConfig(t, authority, "north-001")

	fullState, err := connect(t, client, newGatewayConfig(t, authority, RoleCharger))
	require.NoError(t, err)
	resumedState, err := connect(t, client, newGatewayConfig(t, authority, RoleCharger))
	require.NoError(t, err)

	require.True(t, resumedState.DidResume)
	expected, err := GetPeer(fullState)
	require.NoError(t, err)
	actual, err := GetPeer(resumedState)
	require.NoError(t, err)
	assert.Equal(t, expected, actual)
	assert.Equal(t, RoleCharger, actual.Role)
	assert.Equal(t, "north-001", actual.Name)
}

func TestSessionTicketDoesNotBypassTheRoleCheck(t *testing.T) {
	authority := newTestAuthority(t)
	client := issueNode(t, authority, RoleAPI).ClientConfig(RoleGateway)
	client.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	_, err := connect(t, client, newGatewayConfig(t, authority, RoleCharger, RoleAPI))
	require.NoError(t, err)

	state, err := connect(t, client, newGatewayConfig(t, authority, RoleCharger, RoleStore))
	assert.True(t, state.DidResume)
	assert.ErrorContains(t, err, `has role "api"`)
}

func TestDeviceIDIdentifiesTheKey(t *testing.T) {
	authority := newTestAuthority(t)
	issuer, server := authority.GetChargerIssuer(), newGatewayConfig(t, authority, RoleCharger)
	getDeviceID := func(seedByte byte) []byte {
		seed := [ed25519.SeedSize]byte{seedByte}
		certificate, err := issuer.Issue("north-001", ed25519.NewKeyFromSeed(seed[:]))
		require.NoError(t, err)
		state, err := connect(t, issuer.ClientConfig(certificate), server)
		require.NoError(t, err)
		peer, err := GetPeer(state)
		require.NoError(t, err)
		return peer.DeviceID
	}
	first, reissued, replaced := getDeviceID(1), getDeviceID(1), getDeviceID(2)
	assert.Equal(t, first, reissued)
	assert.NotEqual(t, first, replaced)
}

func TestGetPeerRefusesAnUnverifiedConnection(t *testing.T) {
	_, err := GetPeer(tls.ConnectionState{})
	assert.ErrorContains(t, err, "no verified certificate")
}

func TestNativeChargerGetsTheCertificateThatItTrustsUnderAnyServerName(t *testing.T) {
	const host = "gateway.example"
	authority := newTestAuthority(t)
	// The charger keeps its first CA while the rotation goes on.
	client := newChargerConfig(t, authority, "c1")
	client.ClientSessionCache = nil
	for _, nextStep := range []RotationStep{StepTrust, StepIssue, StepFinish} {
		gateway, err := authority.IssueNode(RoleGateway, "gateway-1", LeafOptions{Hosts: []string{host, "127.0.0.1"}})
		require.NoError(t, err)
		for _, client.ServerName = range []string{RoleGateway.getServerName(), host, "127.0.0.1"} {
			_, err := connect(t, client, gateway.ServerConfig(RoleCharger))
			assert.NoError(t, err, "%s before step %s", client.ServerName, nextStep)
		}
		for _, serverName := range []string{"", host, "unlisted.example"} {
			for expected, schemes := range map[x509.PublicKeyAlgorithm][]tls.SignatureScheme{
				x509.Ed25519: {tls.ECDSAWithP256AndSHA256, tls.Ed25519},
				x509.ECDSA:   {tls.ECDSAWithP256AndSHA256},
			} {
				certificate, err := gateway.current.Load().selectCertificate(&tls.ClientHelloInfo{ServerName: serverName, SignatureSchemes: schemes})
				require.NoError(t, err)
				assert.Equal(t, expected, certificate.Leaf.PublicKeyAlgorithm, serverName)
			}
		}
		require.NoError(t, authority.Rotate(nextStep))
	}
}
