package api

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// unlimitedHTTP2Request is the preface, SETTINGS and WINDOW_UPDATE with windows of 1 GiB, and HEADERS for "GET /".
const unlimitedHTTP2Request = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" +
	"\x00\x00\x06\x04\x00\x00\x00\x00\x00\x00\x04\x40\x00\x00\x00" +
	"\x00\x00\x04\x08\x00\x00\x00\x00\x00\x40\x00\x00\x00" +
	"\x00\x00\x03\x01\x05\x00\x00\x00\x01\x82\x87\x84"

func TestResponseToAStalledHTTP2ClientEnds(t *testing.T) {
	t.Parallel()
	writeFailed := make(chan struct{})
	server := httptest.NewUnstartedServer(nil)
	server.EnableHTTP2 = true
	server.Config = newHTTPServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if _, err := w.Write(make([]byte, 64<<20)); err != nil {
			close(writeFailed)
		}
	}), 2*time.Second)
	server.StartTLS()
	defer server.Close()
	config := server.Client().Transport.(*http.Transport).TLSClientConfig
	config.NextProtos = []string{"h2"}
	connection, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, unlimitedHTTP2Request)
	require.NoError(t, err)
	select {
	case <-writeFailed:
	case <-time.After(testTimeout):
		t.Error("the handler's write is still blocked")
	}
}
