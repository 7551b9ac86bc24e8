package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"fmt"
)

// Authority holds the keys of both CAs. No running node needs it.
type Authority struct {
	nodeCA       keyPair
	chargerCA    keyPair
	ticketSecret []byte
}

// NewAuthority creates the CAs of a new cluster.
func NewAuthority() (*Authority, error) {
	nodeCA, err := newCA(nodeCAName)
	if err != nil {
		return nil, err
	}
	chargerCA, err := newCA(chargerCAName)
	if err != nil {
		return nil, err
	}
	ticketSecret := make([]byte, ticketSecretBytes)
	rand.Read(ticketSecret)
	return &Authority{nodeCA: nodeCA, chargerCA: chargerCA, ticketSecret: ticketSecret}, nil
}

// LoadAuthority reads the authority that Save wrote.
func LoadAuthority(directory string) (*Authority, error) {
	var a Authority
	var err error
	if a.nodeCA, err = readKeyPair(directory, nodeCAFile); err == nil {
		if a.chargerCA, err = readKeyPair(directory, chargerCAFile); err == nil {
			a.ticketSecret, err = readTicketSecret(directory)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("load authority from %q: %w", directory, err)
	}
	return &a, nil
}

// Save writes the authority to directory. It overwrites no file.
func (a *Authority) Save(directory string) error {
	files := fileSet{}
	files.addKeyPair(nodeCAFile, a.nodeCA)
	files.addKeyPair(chargerCAFile, a.chargerCA)
	files.addTicketSecret(a.ticketSecret)
	return files.write(directory)
}

// IssueNode creates a key and a certificate for a node.
func (a *Authority) IssueNode(role Role, name string) (*Credentials, error) {
	if role.getCAName() != nodeCAName {
		return nil, fmt.Errorf("role %q is not one of %v", role, NodeRoles)
	}
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	der, err := a.nodeCA.signLeaf(role, name, publicKey)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{
		Role:      role,
		Name:      name,
		keyPair:   keyPair{certificate: certificate, key: key},
		nodeCA:    a.nodeCA.certificate,
		chargerCA: a.chargerCA.certificate,
	}
	if role == RoleGateway {
		credentials.TicketSecret = a.ticketSecret
	}
	return credentials, nil
}

// GetChargerIssuer returns the part of the authority that provisions chargers.
func (a *Authority) GetChargerIssuer() *ChargerIssuer {
	return newChargerIssuer(a.chargerCA, a.nodeCA.certificate)
}
