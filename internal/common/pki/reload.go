package pki

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"os"
	"sync/atomic"
	"time"
)

// reloader installs changed files. It waits until two consecutive reads agree, since a
// list of CAs that is being copied can be valid and yet lack a CA that chargers use.
type reloader struct {
	read    func() (fileSet, error)
	install func(fileSet) error

	installed, lastRead fileSet
}

func (r *reloader) reload() (isChanged bool, err error) {
	files, err := r.read()
	if err != nil {
		return false, err
	}
	isStable := maps.EqualFunc(files, r.lastRead, bytes.Equal)
	r.lastRead = files
	if !isStable || maps.EqualFunc(files, r.installed, bytes.Equal) {
		return false, nil
	}
	if err := r.install(files); err != nil {
		return false, err
	}
	r.installed = files
	return true, nil
}

// KeyPairFiles is a server certificate from any CA, whose files may be replaced while
// the node runs.
type KeyPairFiles struct {
	current  atomic.Pointer[tls.Certificate]
	reloader reloader
}

// LoadKeyPairFiles reads a PEM certificate chain and its key.
func LoadKeyPairFiles(certificatePath, keyPath string) (*KeyPairFiles, error) {
	k := &KeyPairFiles{}
	k.reloader.read = func() (fileSet, error) {
		certificate, certificateErr := os.ReadFile(certificatePath)
		key, keyErr := os.ReadFile(keyPath)
		return fileSet{certificatePath: certificate, keyPath: key}, errors.Join(certificateErr, keyErr)
	}
	k.reloader.install = func(files fileSet) error {
		// X509KeyPair skips a damaged block, and would serve the chain without it.
		if _, err := decodeAllBlocks(files[certificatePath]); err != nil {
			return fmt.Errorf("load TLS certificate %q: %w", certificatePath, err)
		}
		certificate, err := tls.X509KeyPair(files[certificatePath], files[keyPath])
		if err != nil {
			return fmt.Errorf("load TLS certificate %q and key %q: %w", certificatePath, keyPath, err)
		}
		// A node may start with an expired certificate, but never replaces a certificate by one.
		if err := checkValidity(time.Now(), certificate.Leaf); err != nil && k.current.Load() != nil {
			return err
		}
		k.current.Store(&certificate)
		return nil
	}
	var err error
	if k.reloader.installed, err = k.reloader.read(); err != nil {
		return nil, fmt.Errorf("load TLS certificate: %w", err)
	}
	return k, k.reloader.install(k.reloader.installed)
}

// GetCertificate is for tls.Config.
func (k *KeyPairFiles) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return k.current.Load(), nil
}

// Reload is like Credentials.Reload.
func (k *KeyPairFiles) Reload() (isChanged bool, err error) {
	return k.reloader.reload()
}

// GetExpiryTime returns when the certificate expires.
func (k *KeyPairFiles) GetExpiryTime() time.Time {
	return k.current.Load().Leaf.NotAfter
}

// CheckValidity returns an error unless the certificate is valid at now.
func (k *KeyPairFiles) CheckValidity(now time.Time) error {
	return checkValidity(now, k.current.Load().Leaf)
}
