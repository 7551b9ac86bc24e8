package pki

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"
)

// An OCPP charger checks no revocation list, so only the expiry of a gateway's P-256 certificate ends its trust in a leaked
// key. The stores hold the key of that CA, and extend the certificate for as long as the gateway's node key is not revoked.
const (
	// ShortCertificateValidity leaves a day without the store, and nearly another for a charger's clock that is ahead.
	ShortCertificateValidity = 48 * time.Hour
	// extensionInterval is the age from which a certificate is extended.
	extensionInterval = time.Hour
)

// onlineGatewayCAName marks a gateway CA whose key the stores have had from its start. Those of v0.4.0 and earlier sign certificates of 10 years.
const onlineGatewayCAName = "ampgrant online gateway CA"

// gatewayCAFiles has the names under which a store keeps the trusted gateway CAs, oldest first.
var gatewayCAFiles = []string{gatewayCAFile, nextGatewayCAFile}

// newCASet creates a generation of CAs.
func newCASet() (set *caSet, err error) {
	set = &caSet{}
	set.gateway, err = newCA(onlineGatewayCAName, generateP256Key())
	return set, err
}

func (s *caSet) hasOnlineGatewayCA() bool {
	return s.gateway != nil && s.gateway.certificate.Subject.CommonName == onlineGatewayCAName
}

func (a *Authority) addStoreFiles(files fileSet) {
	for index, set := range a.listTrustedSets() {
		if set.hasOnlineGatewayCA() {
			files.addKeyPair(gatewayCAFiles[index], set.gateway)
		}
	}
}

func (p *parsedCredentials) parseStoreFiles(parser *fileParser) {
	for _, name := range gatewayCAFiles {
		if ca := parser.parseOptionalKeyPair(name); ca != nil {
			p.gatewayCAs = append(p.gatewayCAs, ca)
		}
	}
}

func isShortLived(certificate *x509.Certificate) bool {
	return certificate.Issuer.CommonName == onlineGatewayCAName
}

// getP256Certificate returns the latest extension of the certificate in the files, or else that one, which may be nil.
func (p *parsedCredentials) getP256Certificate() *tls.Certificate {
	if extended := p.extendedP256.Load(); extended != nil {
		return extended
	}
	return p.p256
}

// GetShortLivedCertificate returns nil unless this is a gateway whose P-256 certificate the store must extend.
// needsExtension is also set for a certificate from the files, so that a store which cannot extend it is noticed at once.
func (c *Credentials) GetShortLivedCertificate(now time.Time) (certificate *x509.Certificate, needsExtension bool) {
	current := c.current.Load()
	shown := current.getP256Certificate()
	if shown == nil || !isShortLived(shown.Leaf) {
		return nil, false
	}
	return shown.Leaf, shown == current.p256 || shown.Leaf.NotAfter.Sub(now) < c.Role.getShortValidity()-extensionInterval
}

// ExtendGatewayCertificate signs the DER certificate of gateway, which may be a site, again with its key and names, until
// ShortCertificateValidity or SiteCertificateValidity after now. c is a store's. The certificate may have expired.
func (c *Credentials) ExtendGatewayCertificate(gateway Peer, der []byte, now time.Time) ([]byte, error) {
	if err := c.CheckPeer(gateway); err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	subject, err := parseSubject(certificate)
	if err != nil {
		return nil, err
	}
	if subject.Role != gateway.Role || subject.Name != gateway.Name || subject.DepotID != gateway.DepotID {
		return nil, fmt.Errorf("certificate is for %s %q, but the caller is %s %q", subject.Role, subject.Name, gateway.Role, gateway.Name)
	}
	for _, ca := range c.current.Load().gatewayCAs {
		if !certificate.IsCA && certificate.CheckSignatureFrom(ca.certificate) == nil {
			certificate.SerialNumber, certificate.NotAfter = nil, now.Add(gateway.Role.getShortValidity())
			return x509.CreateCertificate(rand.Reader, certificate, ca.certificate, certificate.PublicKey, ca.key)
		}
	}
	return nil, fmt.Errorf("the credentials of %q lack the key of the CA %q; install the store's current credentials", c.Name, certificate.Issuer)
}

// InstallExtendedCertificate takes the result of ExtendGatewayCertificate. It lasts until the files change.
// A certificate that expires before the present one is ignored.
func (c *Credentials) InstallExtendedCertificate(der []byte) error {
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return err
	}
	current := c.current.Load()
	if current.p256 == nil || !bytes.Equal(certificate.RawSubjectPublicKeyInfo, current.p256.Leaf.RawSubjectPublicKeyInfo) {
		return errors.New("the extended certificate is not for the key in gateway.key")
	}
	if !certificate.NotAfter.Before(current.getP256Certificate().Leaf.NotAfter) {
		current.extendedP256.Store(&tls.Certificate{Certificate: [][]byte{der}, PrivateKey: current.p256.PrivateKey, Leaf: certificate})
	}
	return nil
}
