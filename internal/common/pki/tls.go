package pki

import (
	"crypto/tls"
	"crypto/x509"
)

// newConfig returns the settings that both ends of every link share.
func newConfig(verifyPeer func(tls.ConnectionState) error) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// The default also offers ML-KEM, which costs CPU and a kilobyte each
		// way in every handshake, resumed ones included. These links need
		// authenticity; their traffic has no long-term secrecy to protect.
		CurvePreferences:            []tls.CurveID{tls.X25519, tls.CurveP256},
		DynamicRecordSizingDisabled: true,
		// Unlike VerifyPeerCertificate, this also runs for resumed sessions.
		VerifyConnection: verifyPeer,
	}
}

func newClientConfig(certificate tls.Certificate, nodeCAs *x509.CertPool, server Role) *tls.Config {
	config := newConfig(func(state tls.ConnectionState) error {
		_, err := getPeerWithRole(state, server)
		return err
	})
	config.RootCAs = nodeCAs
	config.ServerName = server.getServerName()
	// Config.Certificates would parse the leaf in every handshake to select it.
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &certificate, nil
	}
	return config
}

func newPool(certificates ...*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}
