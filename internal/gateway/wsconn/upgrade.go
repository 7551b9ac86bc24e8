// Package wsconn runs RFC 6455 on a polled.Socket. github.com/gobwas/ws checks the upgrade and the
// frames. This package assembles messages as their bytes arrive, and bounds the memory and the CPU time that they take.
package wsconn

import (
	"net/http"

	"github.com/gobwas/httphead"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsflate"
	"golang.org/x/net/http/httpguts"
)

// Upgraded is the result of an upgrade.
type Upgraded struct {
	// Unread is what net/http has read beyond the request or the response.
	Unread       []byte
	IsCompressed bool
	isClient     bool
}

// Upgrade hijacks the connection and answers request, with subprotocol unless that is empty.
// The caller closes the connection, also after an error. Firmware libraries send arbitrary origins, and no browser
// holds a charger's credentials, so any origin is accepted.
func Upgrade(writer http.ResponseWriter, request *http.Request, subprotocol string) (Upgraded, error) {
	// A context would keep a compressor of 1.2 MB for each connection.
	extension := wsflate.Extension{Parameters: wsflate.Parameters{ServerNoContextTakeover: true, ClientNoContextTakeover: true}}
	header := http.Header{}
	if subprotocol != "" {
		header["Sec-WebSocket-Protocol"] = []string{subprotocol}
	}
	// HTTPUpgrader.Negotiate would refuse the upgrade for a malformed offer, which only needs to be declined.
	for _, value := range request.Header.Values("Sec-WebSocket-Extensions") {
		offers, _ := httphead.ParseOptions([]byte(value), nil)
		for _, offer := range offers {
			if accepted, _ := extension.Negotiate(offer); accepted.Size() > 0 {
				header["Sec-WebSocket-Extensions"] = []string{wsflate.ExtensionName + "; client_no_context_takeover; server_no_context_takeover"}
			}
		}
	}
	// HTTPUpgrader reads only the first line of these lists, and takes that of Upgrade for one token.
	for name, token := range map[string]string{"Connection": "Upgrade", "Upgrade": "websocket"} {
		if httpguts.HeaderValuesContainsToken(request.Header[name], token) {
			request.Header.Set(name, token)
		}
	}
	_, buffers, _, err := ws.HTTPUpgrader{Header: header, Timeout: closeTimeout}.Upgrade(request, writer)
	if err != nil {
		return Upgraded{}, err
	}
	upgraded := Upgraded{Unread: make([]byte, buffers.Reader.Buffered())}
	_, upgraded.IsCompressed = extension.Accepted()
	_, err = buffers.Read(upgraded.Unread)
	return upgraded, err
}
