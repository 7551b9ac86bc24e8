package wsconn_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/wsconn"
)

func dialServer(ctx context.Context, t *testing.T, client *wsconn.Client, server *httptest.Server) (*wsconn.Conn, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.Replace(server.URL, "http", "ws", 1), nil)
	require.NoError(t, err)
	opened, _, err := client.Dial(request, []string{"a", "b"}) //nolint:bodyclose // It has no body.
	return opened, err
}

func TestClientExchangesMessagesWithAnotherLibrary(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		socket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: []string{"b"}})
		assert.NoError(t, err)
		socket.SetReadLimit(-1)
		for _, byteCount := range []int{1, 200, codec.MaxMessageBytes} {
			message := []byte(strings.Repeat(rand.Text(), byteCount/26+1)[:byteCount])
			assert.NoError(t, socket.Write(t.Context(), websocket.MessageText, message))
			_, echo, err := socket.Read(t.Context())
			assert.True(t, bytes.Equal(message, echo), err)
		}
		_ = socket.Close(websocket.StatusNormalClosure, "")
	}))
	defer server.Close()
	client := wsconn.NewClient(server.Client().Transport.(*http.Transport).TLSClientConfig)
	for range 2 { // The event loop ends with the first connection.
		opened, err := dialServer(t.Context(), t, client, server)
		require.NoError(t, err)
		handler := &echoHandler{conn: opened, causes: make(chan error, 1)}
		opened.Start(handler)
		require.ErrorContains(t, <-handler.causes, "close frame")
	}
}

// editedWriter changes one header of the response.
type editedWriter struct {
	http.ResponseWriter
	name, value string
}

func (w editedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w editedWriter) WriteHeader(statusCode int) {
	w.Header().Set(w.name, w.value)
	w.ResponseWriter.WriteHeader(statusCode)
}

func TestClientChecksTheResponse(t *testing.T) {
	t.Parallel()
	for edit, isValid := range map[[2]string]bool{
		{"Sec-WebSocket-Protocol", "B"}:                    true,
		{"Connection", "keep-alive, upgrade"}:              true,
		{"Sec-WebSocket-Protocol", "c"}:                    false,
		{"Connection", "keep-alive"}:                       false,
		{"Upgrade", "h2c"}:                                 false,
		{"Sec-WebSocket-Accept", "wrong"}:                  false,
		{"Sec-WebSocket-Extensions", "permessage-deflate"}: false,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			socket, err := websocket.Accept(editedWriter{writer, edit[0], edit[1]}, request, nil)
			assert.NoError(t, err)
			_ = socket.CloseNow()
		}))
		opened, err := dialServer(t.Context(), t, wsconn.NewClient(nil), server)
		require.Equal(t, isValid, err == nil, "%v: %v", edit, err)
		if isValid {
			opened.Start(wsconn.Discard{})
		}
		server.Close()
	}
}

func TestDialEndsWithItsContext(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := dialServer(ctx, t, wsconn.NewClient(nil), server)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
