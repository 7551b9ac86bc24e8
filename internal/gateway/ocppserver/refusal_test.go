package ocppserver

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/wsconn"
)

func TestOnlyALastingFailureOfTheHandshakeIsARefusal(t *testing.T) {
	for _, test := range []struct {
		startServer func(http.Handler) *httptest.Server
		statusCode  int
		isRefusal   bool
	}{
		{httptest.NewServer, http.StatusUnauthorized, true},
		{httptest.NewServer, http.StatusSwitchingProtocols, true}, // It lacks the headers of an upgrade.
		{httptest.NewServer, http.StatusServiceUnavailable, false},
		{httptest.NewTLSServer, http.StatusServiceUnavailable, true}, // Its certificate is not trusted.
	} {
		csms := test.startServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(test.statusCode) }))
		t.Cleanup(csms.Close)
		upstream, err := NewUpstream(strings.Replace(csms.URL, "http", "ws", 1), nil)
		require.NoError(t, err)
		_, err = upstream.dial(t.Context(), "a", subprotocols)
		require.Error(t, err)
		require.Equal(t, test.isRefusal, errors.As(err, &refusalError{}), err)
		require.NotErrorIs(t, err, errVersionRefused, "that would reject the charger's billing messages")
	}
}

func TestLackOfLocalPortsIsARefusal(t *testing.T) {
	err := classifyDialError(&net.OpError{Op: "dial", Err: os.NewSyscallError("connect", syscall.EADDRNOTAVAIL)}, nil, subprotocols)
	require.ErrorAs(t, err, &refusalError{})
	require.ErrorContains(t, err, "ip_local_port_range")
}

func TestValidUpgradeWithoutAnOfferedSubprotocolRefusesTheVersion(t *testing.T) {
	for _, subprotocol := range []string{"", "ocpp2.0.1"} {
		csms := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if _, err := wsconn.Upgrade(writer, request, subprotocol); err != nil {
				t.Error(err)
			}
		}))
		t.Cleanup(csms.Close)
		upstream, err := NewUpstream(strings.Replace(csms.URL, "http", "ws", 1), nil)
		require.NoError(t, err)
		_, err = upstream.dial(t.Context(), "a", []string{"ocpp1.6"})
		require.ErrorIs(t, err, errVersionRefused)
	}
}
