package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"fmt"
)

// Bounds of a device's RSA key. crypto/tls refuses a larger one in the handshake.
const (
	minRSABits = 2048
	maxRSABits = 8192
)

// ChargerIssuer signs chargers' certificates. It cannot create a node.
type ChargerIssuer struct {
	// chargerP256CA is nil, and gatewayCAs empty, in an issuer of the first release.
	chargerCA, chargerP256CA *keyPair
	nodeCAs, gatewayCAs      []*x509.Certificate
	// All client configurations share the pools.
	nodePool, gatewayPool *x509.CertPool
}

func (i *ChargerIssuer) buildPools() {
	i.nodePool, i.gatewayPool = newPool(i.nodeCAs...), newPool(i.gatewayCAs...)
}

// LoadChargerIssuer reads the issuer that Save wrote.
func LoadChargerIssuer(directory string) (*ChargerIssuer, error) {
	var i ChargerIssuer
	err := parseDirectory(directory, func(parser *fileParser) {
		i.chargerCA, i.chargerP256CA = parser.parseKeyPair(chargerCAFile), parser.parseOptionalKeyPair(chargerP256CAFile)
		i.nodeCAs, i.gatewayCAs = parser.parseCertificates(nodeCAFile), parser.parseOptionalCertificates(gatewayCAFile)
	})
	if err != nil {
		return nil, fmt.Errorf("load charger issuer from %q: %w", directory, err)
	}
	i.buildPools()
	return &i, nil
}

// Save writes the issuer to directory, in place of an earlier one.
func (i *ChargerIssuer) Save(directory string) error {
	files := fileSet{}
	files.addKeyPair(chargerCAFile, i.chargerCA)
	files.addKeyPair(chargerP256CAFile, i.chargerP256CA)
	files.addCertificates(nodeCAFile, i.nodeCAs...)
	files.addCertificates(gatewayCAFile, i.gatewayCAs...)
	return files.replace(directory)
}

// Issue returns a certificate for a simulated charger that owns key. It is safe
// for concurrent use.
func (i *ChargerIssuer) Issue(chargerID string, key crypto.Signer) (tls.Certificate, error) {
	der, err := i.signDeviceKey(chargerID, key.Public(), LeafOptions{})
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, nil
}

// IssuePEM returns a PEM certificate for a key that was generated on a device (S12).
func (i *ChargerIssuer) IssuePEM(chargerID string, publicKey crypto.PublicKey, options LeafOptions) ([]byte, error) {
	der, err := i.signDeviceKey(chargerID, publicKey, options)
	if err != nil {
		return nil, err
	}
	return encodePEM(certificateBlock, der), nil
}

// signDeviceKey uses the P-256 CA for all but Ed25519 keys, since a TLS library without
// Ed25519 cannot even load a certificate that has an Ed25519 signature.
func (i *ChargerIssuer) signDeviceKey(chargerID string, publicKey crypto.PublicKey, options LeafOptions) ([]byte, error) {
	if err := checkDeviceKey(publicKey); err != nil {
		return nil, err
	}
	ca := i.chargerCA
	if _, isEd25519 := publicKey.(ed25519.PublicKey); !isEd25519 && i.chargerP256CA != nil {
		ca = i.chargerP256CA
	}
	return ca.signLeaf(RoleCharger, chargerID, publicKey, options)
}

func checkDeviceKey(publicKey crypto.PublicKey) error {
	switch key := publicKey.(type) {
	case ed25519.PublicKey:
	case *ecdsa.PublicKey:
		if key.Curve != elliptic.P256() {
			return fmt.Errorf("ECDSA key has curve %s, expected P-256", key.Curve.Params().Name)
		}
	case *rsa.PublicKey:
		if bits := key.N.BitLen(); bits < minRSABits || bits > maxRSABits {
			return fmt.Errorf("RSA key has %d bits, expected %d to %d", bits, minRSABits, maxRSABits)
		}
	default:
		return fmt.Errorf("public key has type %T, expected Ed25519, ECDSA P-256 or RSA", publicKey)
	}
	return nil
}

// ClientConfig returns the configuration with which one charger dials gateways.
// It caches the latest session ticket, and offers it to any gateway.
func (i *ChargerIssuer) ClientConfig(certificate tls.Certificate) *tls.Config {
	config := newClientConfig(certificate, i.nodePool, RoleGateway)
	// Go's P-256 takes 30% less CPU than its X25519. See journal/storm.md.
	config.CurvePreferences = []tls.CurveID{tls.CurveP256}
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	return config
}

// OCPPClientConfig returns the configuration of a simulated OCPP station for security
// profile 2. For profile 3, the caller adds Certificates.
func (i *ChargerIssuer) OCPPClientConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: i.gatewayPool, ServerName: RoleGateway.getServerName()}
}
