package wsconn_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/wsconn"
)

func TestUpgradeFindsItsTokensInAnyLineOfAList(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = wsconn.Upgrade(writer, request, "") // The response shows the result.
	}))
	defer server.Close()
	for _, test := range []struct {
		connection, upgrade []string
		expectedStatusCode  int
	}{
		{[]string{"keep-alive", "Upgrade"}, []string{"websocket"}, http.StatusSwitchingProtocols},
		{[]string{"upgrade"}, []string{"WebSocket, foo/1"}, http.StatusSwitchingProtocols},
		{[]string{"Upgrade"}, []string{"foo/1", "websocket"}, http.StatusSwitchingProtocols},
		{[]string{"keep-alive", "TE"}, []string{"websocket"}, http.StatusBadRequest},
		{[]string{"Upgrade"}, []string{"h2c", "foo/1"}, http.StatusBadRequest},
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
		require.NoError(t, err)
		request.Header = http.Header{
			"Connection": test.connection, "Upgrade": test.upgrade, "Sec-Websocket-Version": {"13"}, "Sec-Websocket-Key": {"MDEyMzQ1Njc4OWFiY2RlZg=="},
		}
		response, err := (&http.Transport{}).RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, test.expectedStatusCode, response.StatusCode, test)
	}
}
