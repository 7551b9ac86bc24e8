package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Credentials identify one node and let it verify its peers. They are safe for
// concurrent use, and all but Role, Name and DepotID can change while the node runs.
type Credentials struct {
	Role Role
	Name string
	// DepotID is set for a site.
	DepotID string

	current     atomic.Pointer[parsedCredentials]
	revokedKeys atomic.Pointer[map[KeyID]bool]
	reloader    reloader
	// showsOtherCertificate is set if OCPP chargers get a certificate that no rotation changes.
	showsOtherCertificate atomic.Bool

	// mutex guards watches.
	mutex   sync.Mutex
	watches map[*peerWatch]struct{}
}

// parsedCredentials is one version of a credentials directory. Only extendedP256 changes.
type parsedCredentials struct {
	files    fileSet
	identity Peer
	node     tls.Certificate
	// Only a gateway or a site has these two, and p256 is nil in credentials of the first release.
	forChargers *tls.Certificate
	p256        *tls.Certificate
	// extendedP256 is the store's latest extension of p256, or nil.
	extendedP256 atomic.Pointer[tls.Certificate]
	// gatewayCAs is set for a store.
	gatewayCAs []*keyPair
	// required lists the certificates without which the node cannot work.
	required                       []*x509.Certificate
	nodePool, chargerPool, allPool *x509.CertPool
	// isPreviousCA has an entry for each trusted CA.
	isPreviousCA map[KeyID]bool
	ticketSecret []byte
	// gatewayRevocationCount is the lowest among the certificates for chargers, which differ while the files are being copied.
	gatewayRevocationCount uint64
}

// Load reads the credentials that Save wrote, and verifies that the certificate
// is valid now.
func Load(directory string) (*Credentials, error) {
	var c *Credentials
	files, err := readFileSet(directory)
	if err == nil {
		c, err = newCredentials(files)
	}
	if err != nil {
		return nil, fmt.Errorf("load credentials from %q: %w", directory, err)
	}
	c.reloader = reloader{read: func() (fileSet, error) { return readFileSet(directory) }, install: c.installFiles, installed: files}
	return c, nil
}

func newCredentials(files fileSet) (*Credentials, error) {
	parsed, err := parseCredentials(files)
	if err != nil {
		return nil, err
	}
	c := &Credentials{Role: parsed.identity.Role, Name: parsed.identity.Name, DepotID: parsed.identity.DepotID, watches: map[*peerWatch]struct{}{}}
	c.current.Store(parsed)
	c.revokedKeys.Store(&map[KeyID]bool{})
	return c, nil
}

func parseCredentials(files fileSet) (*parsedCredentials, error) {
	parser := fileParser{files: files}
	node := parser.parseKeyPair(nodeFile)
	nodeCAs, chargerCAs := parser.parseCertificates(nodeCAFile), parser.parseCertificates(chargerCAFile)
	if parser.err != nil {
		return nil, parser.err
	}
	allCAs := slices.Concat(nodeCAs, chargerCAs)
	p := &parsedCredentials{
		files: files, node: node.getTLSCertificate(), isPreviousCA: map[KeyID]bool{},
		nodePool: newPool(nodeCAs...), chargerPool: newPool(chargerCAs...), allPool: newPool(allCAs...),
	}
	for _, ca := range allCAs {
		p.isPreviousCA[getKeyID(ca)] = false
	}
	chains, err := node.certificate.Verify(x509.VerifyOptions{Roots: p.nodePool})
	if err != nil {
		return nil, err
	}
	if p.identity, err = getIdentity(chains[0]); err != nil {
		return nil, err
	}
	// During a rotation, the last charger CA is the newest.
	p.required = slices.Concat(chains[0], chargerCAs[len(chargerCAs)-1:])
	if p.identity.Role.ServesChargers() {
		p.parseGatewayFiles(&parser)
	}
	if p.identity.Role == RoleStore {
		p.parseStoreFiles(&parser)
	}
	return p, parser.err
}

func (p *parsedCredentials) parseGatewayFiles(parser *fileParser) {
	p.ticketSecret = parser.parseTicketSecret()
	p.forChargers = &p.node
	if previous := parser.parseOptionalKeyPair(previousNodeFile); previous != nil && p.isTrusted(previous.certificate) {
		p.forChargers = new(previous.getTLSCertificate())
		p.required = append(p.required, previous.certificate)
	}
	if pair := parser.parseOptionalKeyPair(gatewayFile); pair != nil {
		p.p256 = new(pair.getTLSCertificate())
		if !isShortLived(pair.certificate) {
			p.required = append(p.required, pair.certificate)
		}
	}
	p.gatewayRevocationCount = sumGenerations(p.forChargers.Leaf)
	if p.p256 != nil {
		p.gatewayRevocationCount = min(p.gatewayRevocationCount, sumGenerations(p.p256.Leaf))
	}
	for _, ca := range parser.parseOptionalCertificates(previousChargerCAFile) {
		if _, exists := p.isPreviousCA[getKeyID(ca)]; exists {
			p.isPreviousCA[getKeyID(ca)] = true
		}
	}
}

// isTrusted is false for a previous-node.crt that remains from a finished
// rotation, because copying a directory over another one deletes no file.
func (p *parsedCredentials) isTrusted(certificate *x509.Certificate) bool {
	_, err := certificate.Verify(x509.VerifyOptions{Roots: p.nodePool})
	return err == nil
}

// Save writes the credentials to directory. It overwrites no file.
func (c *Credentials) Save(directory string) error {
	return c.current.Load().files.create(directory)
}

// Reload installs the files of the directory once they have changed and two consecutive
// calls have read the same. After an error, the earlier credentials stay in use. Only
// one goroutine may call it, and only for credentials from Load.
func (c *Credentials) Reload() (isChanged bool, err error) {
	return c.reloader.reload()
}

func (c *Credentials) installFiles(files fileSet) error {
	parsed, err := parseCredentials(files)
	if err != nil {
		return err
	}
	if identity := parsed.identity; identity.Role != c.Role || identity.Name != c.Name {
		return fmt.Errorf("node.crt is for %s %q, expected %s %q", identity.Role, identity.Name, c.Role, c.Name)
	}
	if parsed.identity.DepotID != c.DepotID {
		return fmt.Errorf("node.crt is for the depot %q, expected %q", parsed.identity.DepotID, c.DepotID)
	}
	if parsed.p256 == nil && c.HasP256Certificate() {
		return fmt.Errorf("%s.crt: no such file", gatewayFile)
	}
	if err := c.CheckPeer(Peer{Name: c.Name, DeviceID: parsed.identity.DeviceID}); err != nil {
		return err
	}
	c.current.Store(parsed)
	c.notifyDistrustedPeers()
	return nil
}

// GetKeyID identifies the node's current key.
func (c *Credentials) GetKeyID() KeyID {
	return KeyID(c.current.Load().identity.DeviceID)
}

// GetTicketSecret returns the 32 random bytes that all gateways share, from which
// they derive the keys of TLS session tickets. A site has its own, and other roles none.
func (c *Credentials) GetTicketSecret() []byte {
	return c.current.Load().ticketSecret
}

// GetExpiryTime returns when the first of the node's and the CAs' certificates expires.
func (c *Credentials) GetExpiryTime() time.Time {
	return slices.MinFunc(c.current.Load().required, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

// CheckValidity returns why peers refuse the node's new connections at now, or nil.
func (c *Credentials) CheckValidity(now time.Time) error {
	current := c.current.Load()
	return errors.Join(checkValidity(now, current.required...), c.CheckPeer(current.identity))
}

// ServerConfig returns a TLS 1.3 configuration that accepts only clients with
// one of the allowed roles. It issues session tickets only if chargers are
// allowed, since links between nodes are few and long-lived.
func (c *Credentials) ServerConfig(allowed ...Role) *tls.Config {
	allowsChargers := slices.Contains(allowed, RoleCharger)
	config := newConfig(c.newPeerVerifier(allowed...))
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.SessionTicketsDisabled = !allowsChargers
	c.configureEachHandshake(config, func(config *tls.Config, current *parsedCredentials) {
		config.Certificates, config.ClientCAs = []tls.Certificate{current.node}, current.nodePool
		if !allowsChargers {
			return
		}
		config.ClientCAs = current.chargerPool
		if len(allowed) > 1 {
			config.ClientCAs = current.allPool
		}
		if current.forChargers != nil {
			config.Certificates, config.GetCertificate = nil, current.selectCertificate
		}
	})
	return config
}

// selectCertificate ignores the server name. The CA that a native charger trusts follows
// from its support of Ed25519, while crypto/tls would prefer a certificate that has the
// name which the charger has dialed.
func (p *parsedCredentials) selectCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	if p.p256 == nil || slices.Contains(hello.SignatureSchemes, tls.Ed25519) {
		return p.forChargers, nil
	}
	return p.getP256Certificate(), nil
}

// HasP256Certificate is false for a gateway's credentials of the first release.
func (c *Credentials) HasP256Certificate() bool {
	return c.current.Load().p256 != nil
}

// OCPPServerConfig returns a gateway's configuration for OCPP's security profiles 2 and
// 3: TLS 1.2 or later, the P-256 certificate, and an optional charger's certificate.
// If certificate is not nil, the gateway shows it instead of its own.
func (c *Credentials) OCPPServerConfig(certificate *KeyPairFiles) (*tls.Config, error) {
	if certificate == nil && !c.HasP256Certificate() {
		return nil, fmt.Errorf(`the credentials of %q have no P-256 certificate; `+
			`run "ampgrant init renew %[1]s --output-dir DIR", where DIR holds the directory "authority", and install them`, c.Name)
	}
	c.showsOtherCertificate.Store(certificate != nil)
	verifyCharger := c.newPeerVerifier(RoleCharger)
	config := &tls.Config{
		MinVersion: tls.VersionTLS12,
		ClientAuth: tls.VerifyClientCertIfGiven,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return nil
			}
			return verifyCharger(state)
		},
	}
	c.configureEachHandshake(config, func(config *tls.Config, current *parsedCredentials) {
		config.ClientCAs = current.chargerPool
		if certificate != nil {
			config.GetCertificate = certificate.GetCertificate
		} else if current.p256 != nil {
			config.Certificates = []tls.Certificate{*current.getP256Certificate()}
		}
	})
	return config, nil
}

// configureEachHandshake gives each handshake a copy of base, with any settings that the
// caller adds to it later, and lets configure add the current certificates.
func (c *Credentials) configureEachHandshake(base *tls.Config, configure func(*tls.Config, *parsedCredentials)) {
	base.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		config := base.Clone()
		configure(config, c.current.Load())
		return config, nil
	}
}

// ClientConfig returns a TLS 1.3 configuration that accepts any node with the role
// server, whatever its host name. It does not follow a reload, so get one for each connection.
func (c *Credentials) ClientConfig(server Role) *tls.Config {
	current := c.current.Load()
	config := newClientConfig(current.node, current.nodePool, server)
	config.VerifyConnection = c.newPeerVerifier(server)
	return config
}

func (c *Credentials) newPeerVerifier(allowed ...Role) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		peer, err := getPeerWithRole(state, allowed...)
		if err != nil {
			return err
		}
		return c.CheckPeer(peer)
	}
}

// ReadNodeCertificate returns the PEM certificate in a credentials directory, and its
// subject. It verifies nothing, so it also reads an expired one.
func ReadNodeCertificate(directory string) (Peer, []byte, error) {
	path := filepath.Join(directory, nodeFile+".crt")
	content, err := os.ReadFile(path)
	if err != nil {
		return Peer{}, nil, err
	}
	parser := fileParser{files: fileSet{nodeFile + ".crt": content}}
	certificates := parser.parseCertificates(nodeFile)
	if parser.err != nil {
		return Peer{}, nil, fmt.Errorf("read credentials in %q: %w", directory, parser.err)
	}
	identity, err := parseSubject(certificates[0])
	return identity, content, err
}

// ReadGatewayHosts returns the LeafOptions.Hosts of a gateway's or a site's credentials directory. It verifies
// nothing, and needs no private key.
func ReadGatewayHosts(directory string) ([]string, error) {
	content, err := os.ReadFile(filepath.Join(directory, gatewayFile+".crt"))
	if errors.Is(err, os.ErrNotExist) { // Only these roles have this file, and only if their authority has a CA for P-256.
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	parser := fileParser{files: fileSet{gatewayFile + ".crt": content}}
	certificates := parser.parseCertificates(gatewayFile)
	if parser.err != nil {
		return nil, fmt.Errorf("read credentials in %q: %w", directory, parser.err)
	}
	return listHosts(certificates[0]), nil
}
