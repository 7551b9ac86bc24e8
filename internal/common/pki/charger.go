package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
)

// ChargerIssuer signs chargers' certificates. It cannot create a node.
type ChargerIssuer struct {
	chargerCA keyPair
	nodeCA    *x509.Certificate
	// nodeCAs holds nodeCA. All client configurations share it.
	nodeCAs *x509.CertPool
}

func newChargerIssuer(chargerCA keyPair, nodeCA *x509.Certificate) *ChargerIssuer {
	return &ChargerIssuer{chargerCA: chargerCA, nodeCA: nodeCA, nodeCAs: newPool(nodeCA)}
}

// LoadChargerIssuer reads the issuer that Save wrote.
func LoadChargerIssuer(directory string) (*ChargerIssuer, error) {
	chargerCA, keyPairErr := readKeyPair(directory, chargerCAFile)
	nodeCA, certificateErr := readCertificate(directory, nodeCAFile)
	if err := errors.Join(keyPairErr, certificateErr); err != nil {
		return nil, fmt.Errorf("load charger issuer from %q: %w", directory, err)
	}
	return newChargerIssuer(chargerCA, nodeCA), nil
}

// Save writes the issuer to directory. It overwrites no file.
func (i *ChargerIssuer) Save(directory string) error {
	files := fileSet{}
	files.addKeyPair(chargerCAFile, i.chargerCA)
	files.addCertificate(nodeCAFile, i.nodeCA)
	return files.write(directory)
}

// Issue returns a certificate for a simulated charger that owns key. It is safe
// for concurrent use.
func (i *ChargerIssuer) Issue(chargerID string, key ed25519.PrivateKey) (tls.Certificate, error) {
	der, err := i.chargerCA.signLeaf(RoleCharger, chargerID, key.Public().(ed25519.PublicKey))
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, nil
}

// IssuePEM returns a PEM certificate for a key that was generated on a device
// (S12). request is a PEM public key or certificate signing request; only its
// public key is used.
func (i *ChargerIssuer) IssuePEM(chargerID string, request []byte) ([]byte, error) {
	publicKey, err := parsePublicKey(request)
	if err != nil {
		return nil, err
	}
	ed25519Key, ok := publicKey.(ed25519.PublicKey)
	if !ok {
		return nil, fmt.Errorf("public key has type %T, expected Ed25519", publicKey)
	}
	der, err := i.chargerCA.signLeaf(RoleCharger, chargerID, ed25519Key)
	if err != nil {
		return nil, err
	}
	return encodePEM(certificateBlock, der), nil
}

func parsePublicKey(request []byte) (any, error) {
	block, _ := pem.Decode(request)
	if block == nil {
		return nil, errors.New("no PEM block found")
	}
	switch block.Type {
	case publicKeyBlock:
		return x509.ParsePKIXPublicKey(block.Bytes)
	case signingRequestBlock:
		signingRequest, err := x509.ParseCertificateRequest(block.Bytes)
		if err != nil {
			return nil, err
		}
		return signingRequest.PublicKey, signingRequest.CheckSignature()
	default:
		return nil, fmt.Errorf("PEM block has type %q, expected %q or %q", block.Type, publicKeyBlock, signingRequestBlock)
	}
}

// ClientConfig returns the configuration with which one charger dials gateways.
// It caches the latest session ticket, and offers it to any gateway.
func (i *ChargerIssuer) ClientConfig(certificate tls.Certificate) *tls.Config {
	config := newClientConfig(certificate, i.nodeCAs, RoleGateway)
	// Go's P-256 takes 30% less CPU than its X25519. See journal/storm.md.
	config.CurvePreferences = []tls.CurveID{tls.CurveP256}
	config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	return config
}
