package pki

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkChargerHandshake measures both ends of a connection. With -cpu 1 the
// result is their CPU time. journal/credentials.md has the figures.
func BenchmarkChargerHandshake(b *testing.B) {
	authority := newTestAuthority(b)
	for _, curve := range []tls.CurveID{tls.CurveP256, tls.X25519, tls.X25519MLKEM768} {
		for _, kind := range []string{"full", "resumed"} {
			b.Run(curve.String()+"/"+kind, func(b *testing.B) {
				client, server := newChargerConfig(b, authority, "c1"), newGatewayConfig(b, authority, RoleCharger)
				client.CurvePreferences, server.CurvePreferences = []tls.CurveID{curve}, []tls.CurveID{curve}
				for b.Loop() {
					if kind == "full" {
						client.ClientSessionCache = tls.NewLRUClientSessionCache(1)
					}
					_, err := connect(b, client, server)
					require.NoError(b, err)
				}
			})
		}
	}
}
