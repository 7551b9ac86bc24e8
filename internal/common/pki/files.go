package pki

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// File names without the extension .crt or .key. docs/credentials.md describes the files.
const (
	nodeFile              = "node"
	nodeCAFile            = "node-ca"
	chargerCAFile         = "charger-ca"
	chargerP256CAFile     = "charger-p256-ca"
	gatewayFile           = "gateway"
	gatewayCAFile         = "gateway-ca"
	nextGatewayCAFile     = "next-gateway-ca"
	previousNodeFile      = "previous-node"
	previousChargerCAFile = "previous-charger-ca"
)

const ticketSecretFile = "ticket-secret.key"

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

// listKnownFiles returns every name that a fileSet of a directory can have.
func listKnownFiles() []string {
	names := []string{ticketSecretFile}
	for _, name := range []string{
		nodeFile, nodeCAFile, chargerCAFile, chargerP256CAFile, gatewayFile, gatewayCAFile, nextGatewayCAFile, previousNodeFile, previousChargerCAFile,
	} {
		names = append(names, name+".crt", name+".key")
	}
	return names
}

// readFileSet skips absent files, which the getters report if they are needed.
func readFileSet(directory string) (fileSet, error) {
	files := fileSet{}
	for _, name := range listKnownFiles() {
		content, err := os.ReadFile(filepath.Join(directory, name))
		if err == nil {
			files[name] = content
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return files, nil
}

// addCertificates appends to the file, and adds none for an empty list.
func (s fileSet) addCertificates(name string, certificates ...*x509.Certificate) {
	for _, certificate := range certificates {
		s[name+".crt"] = append(s[name+".crt"], encodePEM(certificateBlock, certificate.Raw)...)
	}
}

// addKeyPair adds nothing for a nil pair.
func (s fileSet) addKeyPair(name string, pair *keyPair) {
	if pair == nil {
		return
	}
	der, err := x509.MarshalPKCS8PrivateKey(pair.key)
	if err != nil {
		panic(fmt.Sprintf("marshal key %q of type %T: %v", name, pair.key, err))
	}
	s.addCertificates(name, pair.certificate)
	s[name+".key"] = encodePEM(privateKeyBlock, der)
}

func (s fileSet) addTicketSecret(secret []byte) {
	s[ticketSecretFile] = encodePEM(ticketSecretBlock, secret)
}

// create writes the files to directory, and overwrites none.
func (s fileSet) create(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	var createdPaths []string
	for name, content := range s {
		path := filepath.Join(directory, name)
		err := WriteSecretFile(path, content)
		if !errors.Is(err, fs.ErrExist) {
			createdPaths = append(createdPaths, path)
		}
		if err != nil {
			// No command accepts some of the files, so a repetition must find none. A directory with other files stays.
			for _, path := range append(createdPaths, directory) {
				_ = os.Remove(path)
			}
			return err
		}
	}
	return nil
}

// replace makes the files the only known ones in directory.
func (s fileSet) replace(directory string) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for _, name := range listKnownFiles() {
		path := filepath.Join(directory, name)
		if content, exists := s[name]; exists {
			if err := renameio.WriteFile(path, content, 0o600); err != nil {
				return err
			}
		} else if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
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

// fileParser parses the files of a set, and keeps the first error.
type fileParser struct {
	files fileSet
	err   error
}

func (p *fileParser) recordError(format string, arguments ...any) {
	if p.err == nil {
		p.err = fmt.Errorf(format, arguments...)
	}
}

func (p *fileParser) hasCertificate(name string) bool {
	_, exists := p.files[name+".crt"]
	return exists
}

func (p *fileParser) getContent(fileName string) []byte {
	content, exists := p.files[fileName]
	if !exists {
		p.recordError("%s: no such file", fileName)
	}
	return content
}

func (p *fileParser) parseBlocks(fileName, blockType string) (blocks [][]byte) {
	decoded, err := decodeAllBlocks(p.getContent(fileName))
	if err != nil && !errors.Is(err, errNoBlock) {
		p.recordError("%s: %w", fileName, err)
	}
	for _, block := range decoded {
		if block.Type != blockType {
			break
		}
		blocks = append(blocks, block.Bytes)
	}
	if len(blocks) == 0 {
		p.recordError("%s does not start with a PEM block of type %q", fileName, blockType)
	}
	return blocks
}

func (p *fileParser) parseCertificates(name string) (certificates []*x509.Certificate) {
	for _, der := range p.parseBlocks(name+".crt", certificateBlock) {
		certificate, err := x509.ParseCertificate(der)
		if err != nil {
			p.recordError("%s.crt: %w", name, err)
			return nil
		}
		certificates = append(certificates, certificate)
	}
	return certificates
}

func (p *fileParser) parseOptionalCertificates(name string) []*x509.Certificate {
	if !p.hasCertificate(name) {
		return nil
	}
	return p.parseCertificates(name)
}

func (p *fileParser) parseKeyPair(name string) *keyPair {
	pair, err := tls.X509KeyPair(p.getContent(name+".crt"), p.getContent(name+".key"))
	if err != nil {
		p.recordError("%s.crt and %s.key: %w", name, name, err)
		return nil
	}
	return &keyPair{certificate: pair.Leaf, key: pair.PrivateKey.(crypto.Signer)}
}

func (p *fileParser) parseOptionalKeyPair(name string) *keyPair {
	if !p.hasCertificate(name) {
		return nil
	}
	return p.parseKeyPair(name)
}

func (p *fileParser) parseTicketSecret() []byte {
	blocks := p.parseBlocks(ticketSecretFile, ticketSecretBlock)
	if len(blocks) == 0 {
		return nil
	}
	if len(blocks[0]) != ticketSecretBytes {
		p.recordError("%s holds %d bytes, expected %d", ticketSecretFile, len(blocks[0]), ticketSecretBytes)
	}
	return blocks[0]
}

// parseDirectory passes the files of directory to parse, and returns the first error.
func parseDirectory(directory string, parse func(*fileParser)) error {
	files, err := readFileSet(directory)
	if err != nil {
		return err
	}
	parser := fileParser{files: files}
	parse(&parser)
	return parser.err
}
