package node

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFailedHandshakesAreLoggedOncePerIntervalAndCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		n := &Node{Logger: slog.New(slog.NewTextHandler(&output, nil))}
		for range 24_000 {
			n.LogHandshakeFailure("192.0.2.1:1", io.EOF)
		}
		n.NewHTTPErrorLog().Printf("http: TLS handshake error from [::1]:2: %v", errors.New("remote error: tls: expired certificate"))
		time.Sleep(handshakeLogInterval)
		n.LogHandshakeFailure("192.0.2.1:1", io.EOF)

		lines := strings.Split(strings.TrimSpace(output.String()), "\n")
		require.Len(t, lines, 3)
		assert.Contains(t, lines[0], "cause=disconnected count=1 ")
		assert.Contains(t, lines[1], "cause=refused_by_peer count=1 address=[::1]:2")
		assert.Contains(t, lines[2], "cause=disconnected count=24000 ")
	})
}
