package pki

import (
	"crypto/rsa"
	"crypto/tls"
	"errors"
)

// AddRSACertificate makes a result of OCPPServerConfig show certificate to the chargers that cannot use its own, and
// enables the two suites with RSA key exchange that OCPP requires. They lack forward secrecy, so any other suite is preferred.
func AddRSACertificate(config *tls.Config, certificate *KeyPairFiles) error {
	if _, isRSA := certificate.current.Load().PrivateKey.(*rsa.PrivateKey); !isRSA {
		return errors.New("the key is not an RSA key")
	}
	for _, suite := range tls.CipherSuites() {
		config.CipherSuites = append(config.CipherSuites, suite.ID)
	}
	config.CipherSuites = append(config.CipherSuites, tls.TLS_RSA_WITH_AES_128_GCM_SHA256, tls.TLS_RSA_WITH_AES_256_GCM_SHA384)
	getConfig := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		selected, err := getConfig(hello)
		if err != nil {
			return nil, err
		}
		if selected.GetCertificate != nil {
			first, err := selected.GetCertificate(hello)
			if err != nil {
				return nil, err
			}
			selected.Certificates, selected.GetCertificate = []tls.Certificate{*first}, nil
		}
		// Without a server name, only the suites decide. A charger may send one that neither certificate has.
		anonymous := *hello
		anonymous.ServerName = ""
		if len(selected.Certificates) == 0 || anonymous.SupportsCertificate(&selected.Certificates[0]) != nil {
			selected.Certificates = []tls.Certificate{*certificate.current.Load()}
		}
		return selected, nil
	}
	return nil
}
