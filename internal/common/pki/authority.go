package pki

import (
	"crypto"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Authority holds the keys of all CAs. No running node needs it, and only the stores have one of its keys.
type Authority struct {
	rotation rotationState
	// latest is the newest generation of CAs. previous is the one before it during
	// a rotation, and otherwise nil.
	latest, previous *caSet
	ticketSecret     []byte
}

// caSet is one generation of CAs.
type caSet struct {
	node, charger *keyPair
	// The P-256 CAs serve chargers whose TLS library has no Ed25519. They are nil in
	// an authority of the first release, until PrepareGatewayRenewal.
	gateway, chargerP256 *keyPair
}

// addMissingCAs creates each CA that is nil.
func (s *caSet) addMissingCAs() error {
	var errs []error
	addCA := func(ca **keyPair, name string, generateKey func() crypto.Signer) {
		if *ca == nil {
			created, err := newCA(name, generateKey())
			*ca, errs = created, append(errs, err)
		}
	}
	addCA(&s.node, nodeCAName, generateEd25519Key)
	addCA(&s.charger, chargerCAName, generateEd25519Key)
	addCA(&s.gateway, gatewayCAName, generateP256Key)
	addCA(&s.chargerP256, chargerCAName, generateP256Key)
	return errors.Join(errs...)
}

func (s *caSet) listChargerCAs() []*x509.Certificate {
	return listCertificates(s.charger, s.chargerP256)
}

func listCertificates(pairs ...*keyPair) (certificates []*x509.Certificate) {
	for _, pair := range pairs {
		if pair != nil {
			certificates = append(certificates, pair.certificate)
		}
	}
	return certificates
}

// NewAuthority creates the CAs of a new cluster.
func NewAuthority() (*Authority, error) {
	latest, err := newCASet()
	if err != nil {
		return nil, err
	}
	a := &Authority{rotation: initialRotationState, latest: latest}
	return a, a.PrepareGatewayRenewal()
}

// PrepareGatewayRenewal replaces the ticket secret, since a copy of a gateway's old
// credentials could otherwise forge any charger's session. It also creates the P-256
// CAs if they are missing. All gateways and the charger issuer then need new files.
func (a *Authority) PrepareGatewayRenewal() error {
	a.ticketSecret = generateTicketSecret()
	for _, set := range a.listTrustedSets() {
		if err := set.addMissingCAs(); err != nil {
			return err
		}
	}
	return nil
}

// listTrustedSets returns the oldest generation first.
func (a *Authority) listTrustedSets() []*caSet {
	if a.previous == nil {
		return []*caSet{a.latest}
	}
	return []*caSet{a.previous, a.latest}
}

// getIssuingSet returns the generation that signs certificates for nodes to verify.
func (a *Authority) getIssuingSet() *caSet {
	if a.rotation.Step == StepTrust {
		return a.previous
	}
	return a.latest
}

// IssueNode creates a key and a certificate for a node.
func (a *Authority) IssueNode(role Role, name string, options LeafOptions) (*Credentials, error) {
	files, err := a.buildNodeFiles(role, name, generateEd25519Key(), options)
	if err != nil {
		return nil, err
	}
	return newCredentials(files)
}

// ReissueNode replaces the credentials in directory, which may have expired. The node
// keeps its role, name and depot, its hosts unless options has some, and its key if keepKey is set.
func (a *Authority) ReissueNode(directory string, keepKey bool, options LeafOptions) error {
	var existing []*x509.Certificate
	key := generateEd25519Key()
	err := parseDirectory(directory, func(parser *fileParser) {
		existing = parser.parseCertificates(nodeFile)
		if gateway := parser.parseOptionalCertificates(gatewayFile); len(options.Hosts) == 0 && len(gateway) > 0 {
			options.Hosts = listHosts(gateway[0])
		}
		if !keepKey {
			return
		}
		if pair := parser.parseKeyPair(nodeFile); pair != nil {
			key = pair.key
		}
	})
	if err != nil {
		return fmt.Errorf("read credentials in %q: %w", directory, err)
	}
	identity, err := parseSubject(existing[0])
	if err != nil {
		return err
	}
	options.DepotID = identity.DepotID
	if keepKey && options.Validity == 0 {
		// Only a new key gets a new expiry time.
		options.notBefore, options.Validity = existing[0].NotBefore, max(time.Until(existing[0].NotAfter), time.Second)
	} else if options.KeepsValidity {
		options.Validity = max(existing[0].NotAfter.Sub(existing[0].NotBefore)-maxClockSkew, time.Second)
	}
	files, err := a.buildNodeFiles(identity.Role, identity.Name, key, options)
	if err != nil {
		return err
	}
	return files.replace(directory)
}

func (a *Authority) buildNodeFiles(role Role, name string, key crypto.Signer, options LeafOptions) (fileSet, error) {
	if !slices.Contains(NodeRoles, role) {
		return nil, fmt.Errorf("role %q is not one of %v", role, NodeRoles)
	}
	switch role {
	case RoleGateway:
		options.generations = a.rotation.GatewayGenerations
	case RoleSite:
		if err := checkSiteOptions(options); err != nil {
			return nil, err
		}
	default:
		options.Hosts = nil
	}
	pair, err := a.getIssuingSet().node.issueKeyPair(role, name, key, options)
	if err != nil {
		return nil, err
	}
	files := fileSet{}
	files.addKeyPair(nodeFile, pair)
	for _, set := range a.listTrustedSets() {
		files.addCertificates(nodeCAFile, set.node.certificate)
		files.addCertificates(chargerCAFile, set.listChargerCAs()...)
	}
	switch role {
	case RoleGateway:
		files.addTicketSecret(a.ticketSecret)
		err = a.addGatewayFiles(files, role, name, key, options)
	case RoleSite:
		files.addTicketSecret(generateTicketSecret())
		err = a.addGatewayFiles(files, role, name, key, options)
	case RoleStore:
		a.addStoreFiles(files)
	default:
	}
	return files, err
}

// addGatewayFiles adds what a gateway or a site shows to chargers. That comes from the oldest
// trusted generation, which is the only one that every charger trusts.
func (a *Authority) addGatewayFiles(files fileSet, role Role, name string, key crypto.Signer, options LeafOptions) error {
	oldest := a.listTrustedSets()[0]
	if oldest.gateway != nil {
		p256Options := options
		if oldest.hasOnlineGatewayCA() {
			p256Options.Validity = role.getShortValidity()
		}
		pair, err := oldest.gateway.issueKeyPair(role, name, generateP256Key(), p256Options)
		if err != nil {
			return err
		}
		files.addKeyPair(gatewayFile, pair)
	}
	if a.rotation.Step == StepIssue {
		pair, err := oldest.node.issueKeyPair(role, name, key, options)
		if err != nil {
			return err
		}
		files.addKeyPair(previousNodeFile, pair)
		files.addCertificates(previousChargerCAFile, oldest.listChargerCAs()...)
	}
	return nil
}

// GetChargerIssuer returns the part of the authority that provisions chargers.
func (a *Authority) GetChargerIssuer() *ChargerIssuer {
	issuing := a.getIssuingSet()
	issuer := &ChargerIssuer{chargerCA: issuing.charger, chargerP256CA: issuing.chargerP256}
	for _, set := range a.listTrustedSets() {
		issuer.nodeCAs = append(issuer.nodeCAs, set.node.certificate)
		issuer.gatewayCAs = append(issuer.gatewayCAs, listCertificates(set.gateway)...)
	}
	issuer.buildPools()
	return issuer
}
