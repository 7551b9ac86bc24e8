package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"time"
)

const (
	caValidityYears   = 30
	leafValidityYears = 10
	// maxClockSkew backdates certificates for peers whose clocks are behind.
	maxClockSkew = 24 * time.Hour
)

// keyPair is a certificate with its private key.
type keyPair struct {
	certificate *x509.Certificate
	key         ed25519.PrivateKey
}

func (p keyPair) getTLSCertificate() tls.Certificate {
	return tls.Certificate{Certificate: [][]byte{p.certificate.Raw}, PrivateKey: p.key, Leaf: p.certificate}
}

// newCA creates a self-signed CA that can sign only leaf certificates.
func newCA(name string) (keyPair, error) {
	publicKey, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return keyPair{}, err
	}
	template := newTemplate(pkix.Name{CommonName: name}, caValidityYears)
	template.KeyUsage = x509.KeyUsageCertSign
	template.BasicConstraintsValid = true
	template.IsCA = true
	template.MaxPathLenZero = true
	der, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	if err != nil {
		return keyPair{}, fmt.Errorf("create %s: %w", name, err)
	}
	certificate, err := x509.ParseCertificate(der)
	return keyPair{certificate: certificate, key: key}, err
}

// signLeaf returns a DER certificate for publicKey, signed by the CA p. A
// charger's certificate is valid only for TLS clients.
func (p keyPair) signLeaf(role Role, name string, publicKey ed25519.PublicKey) ([]byte, error) {
	if name == "" {
		return nil, errors.New("certificate name must not be empty")
	}
	template := newTemplate(pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}}, leafValidityYears)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if role != RoleCharger {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{role.getServerName()}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, p.certificate, publicKey, p.key)
	if err != nil {
		return nil, fmt.Errorf("sign certificate of %s %q: %w", role, name, err)
	}
	return der, nil
}

// newTemplate leaves SerialNumber nil, for which crypto/x509 draws a random one.
func newTemplate(subject pkix.Name, validityYears int) *x509.Certificate {
	now := time.Now()
	return &x509.Certificate{Subject: subject, NotBefore: now.Add(-maxClockSkew), NotAfter: now.AddDate(validityYears, 0, 0)}
}
