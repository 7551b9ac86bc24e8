package provision

import (
	"crypto"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
)

const (
	// maxRequestBytes is far above a signing request with the largest RSA key.
	maxRequestBytes       = 64 << 10
	maxReportedErrorCount = 20
)

// RequestExtensions are those of the files that IssueChargers reads.
var RequestExtensions = []string{".pub", ".csr", ".pem", ".crt"}

// IssueCharger returns the PEM certificate for the key in the file at requestPath.
func IssueCharger(directory Directory, chargerID, requestPath string, options pki.LeafOptions) ([]byte, error) {
	issuer, err := pki.LoadChargerIssuer(directory.GetChargerIssuerPath())
	if err != nil {
		return nil, err
	}
	certificate, _, err := signRequest(issuer, chargerID, requestPath, options)
	return certificate, err
}

func signRequest(issuer *pki.ChargerIssuer, chargerID, requestPath string, options pki.LeafOptions) ([]byte, pki.KeyID, error) {
	if err := topology.ValidateChargerID("charger id", chargerID); err != nil {
		return nil, pki.KeyID{}, fmt.Errorf("%s: %w", requestPath, err)
	}
	publicKey, err := ReadPublicKey(requestPath)
	if err != nil {
		return nil, pki.KeyID{}, err
	}
	certificate, err := issuer.IssuePEM(chargerID, publicKey, options)
	if err != nil {
		return nil, pki.KeyID{}, fmt.Errorf("%s: %w", requestPath, err)
	}
	keyID, err := pki.ComputeKeyID(publicKey)
	return certificate, keyID, err
}

// ReadPublicKey reads a PEM public key, certificate signing request or certificate.
func ReadPublicKey(path string) (crypto.PublicKey, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxRequestBytes+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maxRequestBytes {
		return nil, fmt.Errorf("%s has more than %d bytes; expected the PEM file of one key", path, maxRequestBytes)
	}
	publicKey, err := pki.ParsePublicKey(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return publicKey, nil
}

// IssueChargers writes ID.crt to outputDirectory for each file ID.EXTENSION in
// inputDirectory, and returns their number and the names of the other files. It writes
// nothing unless every request is valid, and overwrites no file.
func IssueChargers(directory Directory, inputDirectory, outputDirectory string, options pki.LeafOptions) (issuedCount int, skipped []string, err error) {
	issuer, err := pki.LoadChargerIssuer(directory.GetChargerIssuerPath())
	if err != nil {
		return 0, nil, err
	}
	entries, err := os.ReadDir(inputDirectory)
	if err != nil {
		return 0, nil, err
	}
	batch := chargerBatch{issuer: issuer, options: options, outputDirectory: outputDirectory, certificates: map[string][]byte{}, pathsByKey: map[pki.KeyID]string{}}
	var errs []error
	for _, entry := range entries {
		// Archives from macOS have a hidden "._NAME" beside each file.
		if strings.HasPrefix(entry.Name(), ".") || !slices.Contains(RequestExtensions, strings.ToLower(filepath.Ext(entry.Name()))) {
			skipped = append(skipped, entry.Name())
		} else if err := batch.addRequest(filepath.Join(inputDirectory, entry.Name())); err != nil {
			errs = append(errs, err)
		}
	}
	if len(errs) > 0 {
		return 0, nil, fmt.Errorf("no certificate was written, because %d of the files are invalid:\n%w", len(errs), errors.Join(errs[:min(len(errs), maxReportedErrorCount)]...))
	}
	if len(batch.certificates) == 0 {
		return 0, nil, fmt.Errorf("directory %q has no file with one of the extensions %v", inputDirectory, RequestExtensions)
	}
	return len(batch.certificates), skipped, batch.writeCertificates()
}

type chargerBatch struct {
	issuer          *pki.ChargerIssuer
	options         pki.LeafOptions
	outputDirectory string
	// certificates is keyed by output path.
	certificates map[string][]byte
	pathsByKey   map[pki.KeyID]string
}

func (b *chargerBatch) addRequest(path string) error {
	chargerID := strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	certificate, keyID, err := signRequest(b.issuer, chargerID, path, b.options)
	if err != nil {
		return err
	}
	outputPath := filepath.Join(b.outputDirectory, chargerID+".crt")
	if b.certificates[outputPath] != nil {
		return fmt.Errorf("%s: another file is for charger %q too", path, chargerID)
	}
	// Devices that were cloned from one image could act as each other.
	if otherPath, exists := b.pathsByKey[keyID]; exists {
		return fmt.Errorf("%s: has the same key as %s", path, otherPath)
	}
	if _, err := os.Stat(outputPath); err == nil {
		return fmt.Errorf("%s: %s exists; refusing to overwrite it", path, outputPath)
	}
	b.certificates[outputPath], b.pathsByKey[keyID] = certificate, path
	return nil
}

func (b *chargerBatch) writeCertificates() error {
	if err := os.MkdirAll(b.outputDirectory, 0o755); err != nil {
		return err
	}
	for path, certificate := range b.certificates {
		if err := os.WriteFile(path, certificate, 0o644); err != nil {
			return err
		}
	}
	return nil
}
