package charger

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// MaxRevokedGatewayCount bounds the entries of Generations.
const MaxRevokedGatewayCount = 64

// Each entry is a URI among the subject alternative names: ampgrant:generation:NUMBER:NAME.
// The only character of a name that needs an escape is the number sign.
const generationPrefix = "ampgrant:generation:"

// Generations has, by the name of a gateway, how often its credentials have leaked. It omits the other gateways.
// Each gateway's certificate has the whole list as of its issue, so a certificate whose own entry is below
// one in another certificate is revoked. Firmware stores its copy, and clears it only to join another cluster.
type Generations map[string]uint32

// ParseGenerations ignores the URIs that are no entries.
func ParseGenerations(uris []string) Generations {
	parsed := Generations{}
	for _, uri := range uris {
		entry, hasPrefix := strings.CutPrefix(uri, generationPrefix)
		numberText, escapedName, _ := strings.Cut(entry, ":")
		if number, err := strconv.ParseUint(numberText, 10, 32); hasPrefix && err == nil {
			parsed[strings.ReplaceAll(escapedName, "%23", "#")] = uint32(number)
		}
	}
	return parsed
}

// ListURIs is the inverse of ParseGenerations.
func (g Generations) ListURIs() (uris []string) {
	for _, name := range slices.Sorted(maps.Keys(g)) {
		uris = append(uris, fmt.Sprintf("%s%d:%s", generationPrefix, g[name], strings.ReplaceAll(name, "#", "%23")))
	}
	return uris
}

// AcceptCertificate takes the common name and the URIs of a gateway's certificate whose chain is verified, also in a resumed
// handshake. After an error, the firmware ends the handshake. If isRaised is set, it stores g, and discards its
// session ticket, its standby ticket and its standby session, all of which the leaked credentials can open.
func (g Generations) AcceptCertificate(name string, uris []string) (isRaised bool, err error) {
	listed := ParseGenerations(uris)
	if listed[name] < g[name] {
		return false, fmt.Errorf("the certificate of gateway %q is revoked: it has generation %d, expected at least %d", name, listed[name], g[name])
	}
	for listedName, generation := range listed {
		if generation > g[listedName] {
			g[listedName], isRaised = generation, true
		}
	}
	return isRaised, nil
}
