package gateway_test

import (
	"encoding/base64"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
)

func TestChargerWithAnyLegalIdentityLogsIn(t *testing.T) {
	t.Parallel()
	for _, chargerID := range []string{"RDAM 123", "a@b=c|d"} {
		require.NotEmpty(t, startOCPPGateway(t, chargerID).connectCharger().Subprotocol())
	}
}

func TestChargerMayCompressItsMessages(t *testing.T) {
	t.Parallel()
	g := startOCPPGateway(t, "a")
	g.connectCharger()                                                                                                               // The gateway now has the controller's time.
	socket, response, err := websocket.Dial(t.Context(), "wss://"+g.address+"/"+url.PathEscape(g.chargerID), &websocket.DialOptions{ //nolint:bodyclose // Dial closes the body.
		HTTPClient: g.client, Subprotocols: []string{"ocpp1.6"}, CompressionMode: websocket.CompressionContextTakeover,
		HTTPHeader: http.Header{"Authorization": {"Basic " + base64.StdEncoding.EncodeToString([]byte(g.chargerID+":"+g.password))}},
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.CloseNow() })
	require.Contains(t, response.Header.Get("Sec-WebSocket-Extensions"), "permessage-deflate")
	require.NoError(t, socket.Write(t.Context(), websocket.MessageText, []byte(`[2,"beat","Heartbeat",{}`+strings.Repeat(" ", 5000)+`]`)))
	for {
		_, message, err := socket.Read(t.Context())
		require.NoError(t, err)
		if strings.HasPrefix(string(message), `[3,"beat"`) {
			break
		}
	}
	// The limit on a message applies to its decompressed size.
	require.NoError(t, socket.Write(t.Context(), websocket.MessageText, []byte(`[2,"large","Heartbeat",{}`+strings.Repeat(" ", 8<<20)+`]`)))
	for err == nil {
		var message []byte
		_, message, err = socket.Read(t.Context())
		require.NotContains(t, string(message), "large")
	}
}
