package provision

import (
	"crypto/x509"
	"fmt"
	"net"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
)

// GetDefaultSiteName returns the node name of a depot's first site.
func GetDefaultSiteName(depotID string) string {
	return "site-" + depotID
}

// checkExclusiveHosts returns an error if a site would share a host or its server name with another node of directory.
// The chargers of the other node would accept the site's key (D12).
func checkExclusiveHosts(directory Directory, role pki.Role, name string, hosts []string) error {
	if !role.ServesChargers() {
		return nil
	}
	_, nodes, err := loadAuthorityAndNodes(directory)
	if err != nil {
		return err
	}
	for _, other := range nodes {
		if other.Name == name || role != pki.RoleSite && other.Role != pki.RoleSite {
			continue
		}
		if role == other.Role && pki.GetSiteServerName(name) == pki.GetSiteServerName(other.Name) {
			return fmt.Errorf("the site %q would have the server name of %q", name, other.Name)
		}
		otherHosts, err := pki.ReadGatewayHosts(directory.GetCredentialsPath(other.Name))
		if err != nil {
			return err
		}
		// Only a gateway's hosts may have wildcards.
		patterns, exactHosts := otherHosts, hosts
		if role == pki.RoleGateway {
			patterns, exactHosts = hosts, otherHosts
		}
		for _, host := range exactHosts {
			if matchesHost(patterns, host) {
				return fmt.Errorf("%q and %q would both have the host %q, and a site must have hosts of its own", name, other.Name, host)
			}
		}
	}
	return nil
}

// matchesHost reports whether a certificate with the hosts patterns is valid for host.
func matchesHost(patterns []string, host string) bool {
	certificate := x509.Certificate{DNSNames: patterns}
	for _, pattern := range patterns {
		if ip := net.ParseIP(pattern); ip != nil {
			certificate.IPAddresses = append(certificate.IPAddresses, ip)
		}
	}
	return certificate.VerifyHostname(host) == nil
}
