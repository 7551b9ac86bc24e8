package localcluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"time"
)

// Entries of Config.Directory with Config.UsesHTTPS.
const (
	httpsCertificateFileName = "https.crt"
	httpsKeyFileName         = "https.key"
)

// GetAPIURL returns the base URL of an api node.
func (c *Cluster) GetAPIURL(node *Node) string {
	if c.config.UsesHTTPS {
		return "https://" + node.Address
	}
	return "http://" + node.Address
}

// createHTTPSCertificate writes a self-signed certificate for the api nodes, of the
// kind that the deployment guide makes, and lets Request trust it.
func (c *Cluster) createHTTPSCertificate() error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().AddDate(1, 0, 0), IPAddresses: []net.IP{net.ParseIP(loopbackHost)}}
	certificateDER, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return err
	}
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
	c.APIRootCAs = x509.NewCertPool()
	c.APIRootCAs.AppendCertsFromPEM(certificatePEM)
	c.client = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.APIRootCAs}}}
	return errors.Join(
		replaceFile(filepath.Join(c.config.Directory, httpsCertificateFileName), certificatePEM),
		replaceFile(filepath.Join(c.config.Directory, httpsKeyFileName), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})))
}

func (c *Cluster) getHTTPSArguments() []string {
	if !c.config.UsesHTTPS {
		return nil
	}
	return []string{
		"--tls-cert", filepath.Join(c.config.Directory, httpsCertificateFileName),
		"--tls-key", filepath.Join(c.config.Directory, httpsKeyFileName),
	}
}
