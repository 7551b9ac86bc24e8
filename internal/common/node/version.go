package node

import (
	"crypto/tls"
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// versionProtocols has a TLS application protocol (ALPN) for each version that this
// build speaks, highest first. Nodes without a common one thus exchange no message.
var versionProtocols = func() (protocols []string) {
	for version := wire.Version; version >= wire.MinPeerVersion; version-- {
		protocols = append(protocols, fmt.Sprintf("ampgrant/%d", version))
	}
	return protocols
}()

// offerVersions modifies config itself, from which its GetConfigForClient derives.
func offerVersions(config *tls.Config) *tls.Config {
	config.NextProtos = slices.Clone(versionProtocols)
	return config
}

// checkPeerVersion is needed because gRPC adds "h2" to the offer of both sides, so
// that their handshake succeeds without a common version.
func checkPeerVersion(peer pki.Peer, state tls.ConnectionState) error {
	if slices.Contains(versionProtocols, state.NegotiatedProtocol) {
		return nil
	}
	return fmt.Errorf("%s runs a release that speaks none of this node's versions %v; "+
		"to upgrade from the first release, stop all nodes and then start them all with this one", peer.Name, versionProtocols)
}
