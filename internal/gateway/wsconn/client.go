package wsconn

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/sha1"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"

	"github.com/veltra-depots/ampgrant/internal/gateway/polled"
	"github.com/veltra-depots/ampgrant/internal/gateway/tlsrecord"
)

const (
	maxResponseBytes = 1 << 20
	// acceptGUID is from RFC 6455, 1.3.
	acceptGUID = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"
)

// ErrUnofferedSubprotocol is the error of Dial for a response that is valid otherwise.
var ErrUnofferedSubprotocol = errors.New("the upgrade's response has a subprotocol that was not offered")

// Client opens connections, and runs an event loop for them while any is open. It is safe for concurrent use.
type Client struct {
	tlsConfig *tls.Config
	budget    *Budget

	// mutex guards the fields below. set is nil while socketCount is 0.
	mutex       sync.Mutex
	set         *polled.Set
	stopLoop    context.CancelFunc
	socketCount int
}

// NewClient takes a tlsConfig that may be nil.
func NewClient(tlsConfig *tls.Config) *Client {
	if tlsConfig == nil {
		tlsConfig = &tls.Config{}
	}
	return &Client{tlsConfig: tlsConfig, budget: NewDefaultBudget()}
}

// Dial upgrades request, whose scheme is ws or wss, within its context. It follows no redirect. response has no body, and
// is nil if none has arrived. ws.Dialer would refuse a subprotocol in other letter case, which some servers answer.
func (c *Client) Dial(request *http.Request, subprotocols []string) (opened *Conn, response *http.Response, err error) {
	ctx, target := request.Context(), request.URL
	port := target.Port()
	if port == "" {
		port = map[string]string{"ws": "80", "wss": "443"}[target.Scheme]
	}
	plain, err := (&net.Dialer{}).DialContext(ctx, "tcp", net.JoinHostPort(target.Hostname(), port))
	if err != nil {
		return nil, nil, err
	}
	defer plain.Close()
	defer context.AfterFunc(ctx, func() { plain.Close() })()
	defer func() {
		if errors.Is(err, net.ErrClosed) {
			err = fmt.Errorf("upgrade at %s: %w", target.Host, context.Cause(ctx))
		}
	}()
	secured := &tlsrecord.Conn{Conn: plain, Layer: tlsrecord.Plain{}}
	if target.Scheme == "wss" {
		config := c.tlsConfig.Clone()
		config.ServerName = target.Hostname()
		if secured, err = tlsrecord.Connect(plain, config); err != nil {
			return nil, nil, err
		}
	}
	response, unread, err := requestUpgrade(secured, request, subprotocols)
	if err != nil {
		return nil, response, err
	}
	set, err := c.acquireSet()
	if err != nil {
		return nil, nil, err
	}
	socket, err := set.Add(polled.Config{Connection: plain.(*net.TCPConn), Layer: secured.Layer, MaxUnsentBytes: MaxUnsentBytes, HandleClose: c.releaseSet})
	if err != nil {
		c.releaseSet()
		return nil, nil, err
	}
	return NewConn(socket, Upgraded{Unread: slices.Concat(unread, secured.Unread), isClient: true}, c.budget), response, nil
}

// requestUpgrade makes the checks of RFC 6455, 4.1.
func requestUpgrade(connection io.ReadWriter, request *http.Request, subprotocols []string) (response *http.Response, unread []byte, err error) {
	var nonce [16]byte
	rand.Read(nonce[:])
	key := base64.StdEncoding.EncodeToString(nonce[:])
	for name, value := range map[string]string{
		"Connection": "Upgrade", "Upgrade": "websocket", "Sec-WebSocket-Version": "13", "Sec-WebSocket-Key": key, "Sec-WebSocket-Protocol": strings.Join(subprotocols, ","),
	} {
		request.Header.Set(name, value)
	}
	writeErr := request.Write(connection)
	// After a failed write, the read may return the server's alert.
	source := bufio.NewReader(io.LimitReader(connection, maxResponseBytes))
	if response, err = http.ReadResponse(source, request); err != nil {
		return nil, nil, errors.Join(err, writeErr)
	}
	response.Body = http.NoBody
	header, digest := response.Header, sha1.Sum([]byte(key+acceptGUID))
	subprotocol := header.Get("Sec-WebSocket-Protocol")
	switch {
	case response.StatusCode != http.StatusSwitchingProtocols:
		err = fmt.Errorf("the upgrade's response has status %d, expected 101", response.StatusCode)
	case !httpguts.HeaderValuesContainsToken(header["Connection"], "Upgrade"), !httpguts.HeaderValuesContainsToken(header["Upgrade"], "websocket"):
		err = errors.New("the upgrade's response lacks the header Connection or Upgrade")
	case header.Get("Sec-WebSocket-Accept") != base64.StdEncoding.EncodeToString(digest[:]):
		err = errors.New("the upgrade's response has an invalid Sec-WebSocket-Accept")
	case header.Get("Sec-WebSocket-Extensions") != "":
		err = errors.New("the upgrade's response has an extension that was not offered")
	case subprotocol != "" && !slices.ContainsFunc(subprotocols, func(offered string) bool { return strings.EqualFold(offered, subprotocol) }):
		err = fmt.Errorf("%w: %.40q", ErrUnofferedSubprotocol, subprotocol)
	}
	unread, _ = source.Peek(source.Buffered()) // This reads nothing.
	return response, unread, err
}

func (c *Client) acquireSet() (*polled.Set, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.socketCount == 0 {
		set, err := polled.NewSet()
		if err != nil {
			return nil, err
		}
		ctx, stop := context.WithCancel(context.Background())
		c.set, c.stopLoop = set, stop
		go runLoop(ctx, set)
	}
	c.socketCount++
	return c.set, nil
}

func (c *Client) releaseSet() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.socketCount--; c.socketCount == 0 {
		c.stopLoop()
		c.set = nil
	}
}

func runLoop(ctx context.Context, set *polled.Set) {
	defer set.Close()
	buffer := make([]byte, ReadBufferBytes)
	err := set.Run(ctx, func(owners []any, _ bool) {
		for _, owner := range owners {
			owner.(*Conn).HandleReadable(buffer)
		}
	})
	if err != nil {
		panic(fmt.Sprintf("poll valid descriptors: %v", err))
	}
}
