package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"net/url"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/charger"
)

const (
	caValidityYears   = 30
	leafValidityYears = 10
	// maxClockSkew backdates certificates for peers whose clocks are behind.
	maxClockSkew = 24 * time.Hour
)

// LeafOptions are the optional properties of a node's or a charger's certificate.
type LeafOptions struct {
	// Validity is 10 years if it is 0.
	Validity time.Duration
	// KeepsValidity gives a node's new certificate the validity period of the one that it replaces.
	KeepsValidity bool
	// notBefore is the present if it is zero.
	notBefore time.Time
	// Hosts are the DNS names and IP addresses under which chargers that verify a
	// host name reach a gateway or a site. Other roles ignore them.
	Hosts []string
	// DepotID is required for a site. Other roles ignore it.
	DepotID string
	// generations is set for gateways only.
	generations charger.Generations
}

// keyPair is a certificate with its private key.
type keyPair struct {
	certificate *x509.Certificate
	key         crypto.Signer
}

func (p *keyPair) getTLSCertificate() tls.Certificate {
	return tls.Certificate{Certificate: [][]byte{p.certificate.Raw}, PrivateKey: p.key, Leaf: p.certificate}
}

// generateEd25519Key cannot fail, since crypto/rand cannot.
func generateEd25519Key() crypto.Signer {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return ed25519.NewKeyFromSeed(seed)
}

func generateP256Key() crypto.Signer {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		panic(fmt.Sprintf("generate P-256 key: %v", err))
	}
	return key
}

// newCA creates a self-signed CA that can sign only leaf certificates. Its subject is
// unique, because some TLS libraries try only the first trusted CA with a given subject.
func newCA(name string, key crypto.Signer) (*keyPair, error) {
	template := newTemplate(pkix.Name{CommonName: name, SerialNumber: rand.Text()[:8]}, caValidityYears)
	template.KeyUsage = x509.KeyUsageCertSign
	template.BasicConstraintsValid = true
	template.IsCA = true
	template.MaxPathLenZero = true
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create %s: %w", name, err)
	}
	certificate, err := x509.ParseCertificate(der)
	return &keyPair{certificate: certificate, key: key}, err
}

// signLeaf returns a DER certificate for publicKey, signed by the CA p. A
// charger's certificate is valid only for TLS clients.
func (p *keyPair) signLeaf(role Role, name string, publicKey crypto.PublicKey, options LeafOptions) ([]byte, error) {
	if name == "" {
		return nil, errors.New("certificate name must not be empty")
	}
	if options.Validity < 0 {
		return nil, fmt.Errorf("certificate validity %v must be positive", options.Validity)
	}
	template := newTemplate(pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}}, leafValidityYears)
	if role == RoleSite {
		template.Subject.Locality = []string{options.DepotID}
	}
	if !options.notBefore.IsZero() {
		template.NotBefore = options.notBefore
	}
	if options.Validity > 0 {
		template.NotAfter = time.Now().Add(options.Validity)
	}
	for _, text := range options.generations.ListURIs() {
		uri, err := url.Parse(text)
		if err != nil {
			return nil, err
		}
		template.URIs = append(template.URIs, uri)
	}
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if role != RoleCharger {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{role.getNodeServerName(name)}
	}
	for _, host := range options.Hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, p.certificate, publicKey, p.key)
	if err != nil {
		return nil, fmt.Errorf("sign certificate of %s %q: %w", role, name, err)
	}
	return der, nil
}

// issueKeyPair is signLeaf for a key that the caller holds.
func (p *keyPair) issueKeyPair(role Role, name string, key crypto.Signer, options LeafOptions) (*keyPair, error) {
	der, err := p.signLeaf(role, name, key.Public(), options)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(der)
	return &keyPair{certificate: certificate, key: key}, err
}

// listHosts returns the LeafOptions.Hosts of a node's certificate.
func listHosts(certificate *x509.Certificate) []string {
	var hosts []string
	for _, name := range certificate.DNSNames {
		if name != RoleGateway.getServerName() && name != GetSiteServerName(certificate.Subject.CommonName) {
			hosts = append(hosts, name)
		}
	}
	for _, ip := range certificate.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}

// newTemplate leaves SerialNumber nil, for which crypto/x509 draws a random one.
func newTemplate(subject pkix.Name, validityYears int) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{Subject: subject, NotBefore: now.Add(-maxClockSkew), NotAfter: now.AddDate(validityYears, 0, 0)}
}

// checkValidity returns an error unless every certificate is valid at now.
func checkValidity(now time.Time, certificates ...*x509.Certificate) error {
	for _, certificate := range certificates {
		if now.After(certificate.NotAfter) {
			return fmt.Errorf("certificate %q expired at %s", certificate.Subject, certificate.NotAfter.Format(time.RFC3339))
		}
		if now.Before(certificate.NotBefore) {
			return fmt.Errorf("certificate %q is not valid before %s; check the clock", certificate.Subject, certificate.NotBefore.Format(time.RFC3339))
		}
	}
	return nil
}
