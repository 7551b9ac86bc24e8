package pki

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"
	"time"
)

// A site node stands at a depot, where it can be stolen. So its certificate names that one depot, and it shares
// neither its server name nor its ticket secret with any other node (D12).

// SiteCertificateValidity replaces ShortCertificateValidity for a site, which serves its chargers through outages of the store.
const SiteCertificateValidity = 30 * 24 * time.Hour

// serverNameSuffix ends the server names of all nodes.
const serverNameSuffix = ".ampgrant"

// GetSiteServerName returns the DNS name that native chargers verify at the site node with this name.
func GetSiteServerName(nodeName string) string {
	return strings.ToLower(nodeName) + "." + RoleSite.getServerName()
}

// ServesChargers reports whether nodes with this role accept chargers.
func (r Role) ServesChargers() bool {
	return r == RoleGateway || r == RoleSite
}

// getNodeServerName returns the DNS name in the certificate of the node with this role and name.
func (r Role) getNodeServerName(nodeName string) string {
	if r == RoleSite {
		return GetSiteServerName(nodeName)
	}
	return r.getServerName()
}

// getShortValidity returns how long the store extends the P-256 certificate of a node with this role.
func (r Role) getShortValidity() time.Duration {
	if r == RoleSite {
		return SiteCertificateValidity
	}
	return ShortCertificateValidity
}

// checkSiteOptions refuses hosts with which a site could pass for another node.
func checkSiteOptions(options LeafOptions) error {
	if options.DepotID == "" {
		return errors.New(`a site's certificate must name a depot; use "ampgrant init site"`)
	}
	for _, host := range options.Hosts {
		if strings.Contains(host, "*") || strings.HasSuffix(strings.ToLower(strings.TrimSuffix(host, ".")), serverNameSuffix) {
			return fmt.Errorf("a site's host %q must have no wildcard, and must not end with %q", host, serverNameSuffix)
		}
	}
	return nil
}

// parseDepotID returns "" unless leaf is a site's.
func parseDepotID(role Role, leaf *x509.Certificate) (string, error) {
	if role != RoleSite {
		return "", nil
	}
	if ids := leaf.Subject.Locality; len(ids) == 1 && ids[0] != "" {
		return ids[0], nil
	}
	return "", fmt.Errorf("certificate subject %q of a site must name exactly one depot", leaf.Subject)
}

func generateTicketSecret() []byte {
	secret := make([]byte, ticketSecretBytes)
	rand.Read(secret)
	return secret
}

// RequireSite makes the result of ChargerIssuer.ClientConfig accept only the site node with this name, instead of the gateways.
func RequireSite(config *tls.Config, nodeName string) {
	config.ServerName = GetSiteServerName(nodeName)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := getPeerWithRole(state, RoleSite)
		return err
	}
}
