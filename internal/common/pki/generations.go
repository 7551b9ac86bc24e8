package pki

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"sync"

	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// RevokeGateway makes each gateway's next certificate tell native chargers to refuse all earlier ones of the gateway name.
func (a *Authority) RevokeGateway(name string) error {
	generations := charger.Generations{}
	maps.Copy(generations, a.rotation.GatewayGenerations)
	if generations[name]++; len(generations) > charger.MaxRevokedGatewayCount {
		return fmt.Errorf("chargers keep the revocations of %d gateways at most; rotate the CAs instead", charger.MaxRevokedGatewayCount)
	}
	a.rotation.GatewayGenerations, a.rotation.FormatVersion = generations, generationsFormatVersion
	return nil
}

// GetGatewayRevocationCount returns the number of calls of RevokeGateway that a gateway's certificate shows to chargers.
func (c *Credentials) GetGatewayRevocationCount() uint64 {
	return c.current.Load().gatewayRevocationCount
}

func listURIs(certificate *x509.Certificate) (uris []string) {
	for _, uri := range certificate.URIs {
		uris = append(uris, uri.String())
	}
	return uris
}

func sumGenerations(certificate *x509.Certificate) (sum uint64) {
	for _, generation := range charger.ParseGenerations(listURIs(certificate)) {
		sum += uint64(generation)
	}
	return sum
}

// RefuseRevokedGateways makes the result of ChargerIssuer.ClientConfig follow charger.Generations, which it keeps in memory.
// It calls afterRevocation whenever the charger must discard its standby ticket and session.
func RefuseRevokedGateways(config *tls.Config, afterRevocation func()) {
	var mutex sync.Mutex
	generations, verifyRole := charger.Generations{}, config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := verifyRole(state); err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		leaf := state.VerifiedChains[0][0]
		isRaised, err := generations.AcceptCertificate(leaf.Subject.CommonName, listURIs(leaf))
		if isRaised {
			config.ClientSessionCache.Put(config.ServerName, nil)
			afterRevocation()
		}
		return err
	}
}
