package sim

import (
	"crypto/tls"
	"fmt"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
)

// Site is the site node of a depot. Its chargers are on its LAN, so Config.Network does not apply to them.
// They prefer it, and try one of the central gateways between two attempts.
type Site struct {
	NodeName, Address, OCPPAddress string
}

// ParseSite parses an element of --sites, "DEPOT=NAME=ADDRESS=OCPP_ADDRESS".
func ParseSite(text string) (depotID string, site Site, err error) {
	parts := strings.Split(text, "=")
	if len(parts) != 4 || slices.Contains(parts, "") {
		return "", site, fmt.Errorf("--sites entry %q is not DEPOT=NAME=ADDRESS=OCPP_ADDRESS", text)
	}
	return parts[0], Site{parts[1], parts[2], parts[3]}, nil
}

// network is what the chargers of one site, or those without any, can reach.
type network struct {
	profile NetworkProfile
	// A site is the last element of both lists.
	gateways     []*gateway
	ocppGateways []ocppGateway
	hasSite      bool
}

// getNetworkLocked needs the fleet's mutex.
func (f *fleet) getNetworkLocked(chargerID string) *network {
	site := f.config.SitesByCharger[chargerID]
	if f.networks[site] == nil {
		central := f.networks[Site{}]
		native := newGateway(len(central.gateways), site.Address)
		native.siteName = site.NodeName
		f.networks[site] = &network{
			gateways:     append(slices.Clip(central.gateways), native),
			ocppGateways: append(slices.Clip(central.ocppGateways), ocppGateway{site.OCPPAddress, site.NodeName, make(chan struct{}, maxHandshakesPerGateway)}),
			hasSite:      true,
		}
	}
	return f.networks[site]
}

// getTLSConfig returns the configuration for target.
func (c *connector) getTLSConfig(target *gateway) *tls.Config {
	if target.siteName == "" {
		return c.tlsConfig
	}
	config := c.tlsConfig.Clone()
	pki.RequireSite(config, target.siteName)
	return config
}

func (c *ocppConnector) getTLSConfig(target ocppGateway) *tls.Config {
	if target.siteName == "" {
		return c.tlsConfig
	}
	config := c.tlsConfig.Clone()
	config.ServerName = pki.GetSiteServerName(target.siteName)
	return config
}

// selectOCPPGateway returns the target of an attempt that follows failureCount failures.
func (n *network) selectOCPPGateway(gatewayIndex, failureCount int) ocppGateway {
	if !n.hasSite {
		return n.ocppGateways[gatewayIndex%len(n.ocppGateways)]
	}
	centralCount := len(n.ocppGateways) - 1
	if failureCount%2 == 0 || centralCount == 0 {
		return n.ocppGateways[centralCount]
	}
	return n.ocppGateways[gatewayIndex/2%centralCount]
}
