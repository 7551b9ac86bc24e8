package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"
)

// Credentials identify one node and let it verify its peers.
type Credentials struct {
	Role Role
	Name string
	// TicketSecret is 32 random bytes that all gateways share, from which they
	// derive the keys of TLS session tickets. It is nil for other roles.
	TicketSecret []byte

	keyPair   keyPair
	nodeCA    *x509.Certificate
	chargerCA *x509.Certificate
}

// GetExpiryTime returns when the first of the node's and the CAs' certificates expires.
func (c *Credentials) GetExpiryTime() time.Time {
	return slices.MinFunc([]time.Time{c.keyPair.certificate.NotAfter, c.nodeCA.NotAfter, c.chargerCA.NotAfter}, time.Time.Compare)
}

// Load reads the credentials that Save wrote, and verifies that the certificate
// is valid now.
func Load(directory string) (*Credentials, error) {
	credentials, err := readCredentials(directory)
	if err != nil {
		return nil, fmt.Errorf("load credentials from %q: %w", directory, err)
	}
	return credentials, nil
}

func readCredentials(directory string) (*Credentials, error) {
	var c Credentials
	var err error
	if c.keyPair, err = readKeyPair(directory, nodeFile); err != nil {
		return nil, err
	}
	if c.nodeCA, err = readCertificate(directory, nodeCAFile); err != nil {
		return nil, err
	}
	if c.chargerCA, err = readCertificate(directory, chargerCAFile); err != nil {
		return nil, err
	}
	chains, err := c.keyPair.certificate.Verify(x509.VerifyOptions{Roots: newPool(c.nodeCA)})
	if err != nil {
		return nil, err
	}
	identity, err := getIdentity(chains[0])
	if err != nil {
		return nil, err
	}
	c.Role, c.Name = identity.Role, identity.Name
	if c.Role == RoleGateway {
		c.TicketSecret, err = readTicketSecret(directory)
	}
	return &c, err
}

// Save writes the credentials to directory. It overwrites no file.
func (c *Credentials) Save(directory string) error {
	files := fileSet{}
	files.addKeyPair(nodeFile, c.keyPair)
	files.addCertificate(nodeCAFile, c.nodeCA)
	files.addCertificate(chargerCAFile, c.chargerCA)
	if c.Role == RoleGateway {
		files.addTicketSecret(c.TicketSecret)
	}
	return files.write(directory)
}

// ServerConfig returns a TLS 1.3 configuration that accepts only clients with
// one of the allowed roles. It issues session tickets only if chargers are
// allowed, since links between nodes are few and long-lived.
func (c *Credentials) ServerConfig(allowed ...Role) *tls.Config {
	config := newConfig(allowed...)
	config.Certificates = []tls.Certificate{c.keyPair.getTLSCertificate()}
	config.ClientAuth = tls.RequireAndVerifyClientCert
	config.ClientCAs = x509.NewCertPool()
	for _, role := range allowed {
		if role == RoleCharger {
			config.ClientCAs.AddCert(c.chargerCA)
		} else {
			config.ClientCAs.AddCert(c.nodeCA)
		}
	}
	config.SessionTicketsDisabled = !slices.Contains(allowed, RoleCharger)
	return config
}

// ClientConfig returns a TLS 1.3 configuration that accepts any node with the
// role server, whatever its host name.
func (c *Credentials) ClientConfig(server Role) *tls.Config {
	return newClientConfig(c.keyPair.getTLSCertificate(), newPool(c.nodeCA), server)
}
