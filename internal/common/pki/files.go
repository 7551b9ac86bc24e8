package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// File names. All but ticketSecretFile take the extension .crt or .key.
const (
	nodeFile         = "node"
	nodeCAFile       = "node-ca"
	chargerCAFile    = "charger-ca"
	ticketSecretFile = "ticket-secret.key"
)

// PEM block types.
const (
	certificateBlock    = "CERTIFICATE"
	signingRequestBlock = "CERTIFICATE REQUEST"
	publicKeyBlock      = "PUBLIC KEY"
	privateKeyBlock     = "PRIVATE KEY"
	ticketSecretBlock   = "AMPGRANT TICKET SECRET V1"
)

const ticketSecretBytes = 32

// fileSet maps file names to their contents.
type fileSet map[string][]byte

func (s fileSet) addCertificate(name string, certificate *x509.Certificate) {
	s[name+".crt"] = encodePEM(certificateBlock, certificate.Raw)
}

func (s fileSet) addKeyPair(name string, pair keyPair) {
	der, err := x509.MarshalPKCS8PrivateKey(pair.key)
	if err != nil {
		panic(fmt.Sprintf("marshal Ed25519 key %q: %v", name, err))
	}
	s.addCertificate(name, pair.certificate)
	s[name+".key"] = encodePEM(privateKeyBlock, der)
}

func (s fileSet) addTicketSecret(secret []byte) {
	s[ticketSecretFile] = encodePEM(ticketSecretBlock, secret)
}

func (s fileSet) write(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for name, content := range s {
		if err := WriteSecretFile(filepath.Join(directory, name), content); err != nil {
			return err
		}
	}
	return nil
}

// WriteSecretFile creates and syncs a file that only its owner can read. It
// fails if path exists.
func WriteSecretFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}

func encodePEM(blockType string, content []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content})
}

func readPEM(path, blockType string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(content)
	if block == nil || block.Type != blockType {
		return nil, fmt.Errorf("%s does not start with a PEM block of type %q", path, blockType)
	}
	return block.Bytes, nil
}

func readCertificate(directory, name string) (*x509.Certificate, error) {
	der, err := readPEM(filepath.Join(directory, name+".crt"), certificateBlock)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
}

func readKeyPair(directory, name string) (keyPair, error) {
	path := filepath.Join(directory, name)
	pair, err := tls.LoadX509KeyPair(path+".crt", path+".key")
	if err != nil {
		return keyPair{}, err
	}
	key, ok := pair.PrivateKey.(ed25519.PrivateKey)
	if !ok {
		return keyPair{}, fmt.Errorf("%s.key has type %T, expected Ed25519", path, pair.PrivateKey)
	}
	return keyPair{certificate: pair.Leaf, key: key}, nil
}

func readTicketSecret(directory string) ([]byte, error) {
	path := filepath.Join(directory, ticketSecretFile)
	secret, err := readPEM(path, ticketSecretBlock)
	if err == nil && len(secret) != ticketSecretBytes {
		return nil, fmt.Errorf("%s holds %d bytes, expected %d", path, len(secret), ticketSecretBytes)
	}
	return secret, err
}
