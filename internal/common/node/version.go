package node

import (
	"crypto/tls"
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// Each transport has a TLS application protocol (ALPN) for each version that this build
// speaks, highest first. Nodes without a common one thus exchange no message.
var grpcProtocols, streamProtocols = listProtocols("ampgrant/%d"), listProtocols("ampgrant-stream/%d")

func listProtocols(format string) (protocols []string) {
	for version := wire.Version; version >= wire.MinPeerVersion; version-- {
		protocols = append(protocols, fmt.Sprintf(format, version))
	}
	return protocols
}

// checkPeerVersion is needed because gRPC adds "h2" to the offer of both sides, so
// that their handshake succeeds without a common version.
func checkPeerVersion(peer pki.Peer, state tls.ConnectionState, offered []string) error {
	if slices.Contains(offered, state.NegotiatedProtocol) {
		return nil
	}
	return fmt.Errorf("%s runs a release that speaks none of this node's versions %v; "+
		"to upgrade from an earlier release, stop all nodes and then start them all with this one", peer.Name, grpcProtocols)
}
