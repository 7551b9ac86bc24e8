package handshake_test

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/handshake"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

const floodCount = 100

type addressedConnection struct {
	net.Conn
	host string
}

func (c addressedConnection) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.ParseIP(c.host)}
}

// server runs inside a synctest bubble.
type server struct {
	*handshake.Queue
	t      *testing.T
	config *tls.Config
}

type client struct {
	isAdmitted bool
	waitErr    error
}

func newServer(t *testing.T) *server {
	certificate, err := pkitest.New(t).NewChargerConfig("server").GetClientCertificate(&tls.CertificateRequestInfo{})
	require.NoError(t, err)
	return &server{Queue: handshake.NewQueue(), t: t, config: &tls.Config{Certificates: []tls.Certificate{*certificate}}}
}

func newClientConfig(maxVersion uint16) *tls.Config {
	return &tls.Config{InsecureSkipVerify: true, ServerName: "server", MaxVersion: maxVersion, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
}

// connect returns once the handshake waits. A nil config has no ticket.
func (s *server) connect(host string, config *tls.Config) *client {
	if config == nil {
		config = newClientConfig(0)
	}
	near, far := net.Pipe()
	c, connection := &client{}, s.Add(addressedConnection{near, host})
	s.t.Cleanup(func() { connection.Close() })
	go func() { _, _ = io.Copy(io.Discard, tls.Client(far, config)) }()
	go func() {
		if c.waitErr = connection.Wait(s.config); c.waitErr == nil {
			c.isAdmitted = tls.Server(connection, s.config).Handshake() == nil
			connection.Forget()
		}
	}()
	synctest.Wait()
	return c
}

// countAdmissions admits handshakes until that of c has succeeded.
func (s *server) countAdmissions(c *client) (count int) {
	for ; !c.isAdmitted; count++ {
		require.True(s.t, s.AdmitNext())
		synctest.Wait()
	}
	return count
}

func (s *server) flood(getHost func(index int) string) {
	for index := range floodCount {
		s.connect(getHost(index), nil)
	}
}

func getOneHost(int) string { return "192.0.2.1" }

func TestHandshakeDoesNotWaitForAnEarlierFloodFromItsHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(t)
		s.flood(getOneHost)
		require.Equal(t, 1, s.countAdmissions(s.connect(getOneHost(0), nil)))
	})
}

func TestHandshakeDoesNotWaitForALaterFloodFromAnotherSource(t *testing.T) {
	for _, getHost := range []func(int) string{getOneHost, func(index int) string { return net.IP{0: 0x20, 1: 1, 15: byte(index)}.String() }} {
		synctest.Test(t, func(t *testing.T) {
			s := newServer(t)
			c := s.connect("192.0.2.200", nil)
			s.flood(getHost)
			require.Equal(t, 2, s.countAdmissions(c))
		})
	}
}

func TestTicketOvertakesAFloodFromAnyHosts(t *testing.T) {
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		synctest.Test(t, func(t *testing.T) {
			s, other := newServer(t), newServer(t)
			config, foreignConfig := newClientConfig(version), newClientConfig(version)
			s.countAdmissions(s.connect(getOneHost(0), config))
			other.countAdmissions(other.connect(getOneHost(0), foreignConfig))

			s.connect(getOneHost(0), nil)
			c, foreign := s.connect(getOneHost(0), config), s.connect(getOneHost(0), foreignConfig)
			s.flood(func(index int) string { return net.IPv4(192, 0, 2, byte(index)).String() })
			require.Equal(t, 1, s.countAdmissions(c))
			require.Greater(t, s.countAdmissions(foreign), floodCount/2, "an invalid ticket gains nothing")
		})
	}
}

func TestTicketsDoNotStarveOtherHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, config := newServer(t), newClientConfig(0)
		s.countAdmissions(s.connect(getOneHost(0), config))
		c := s.connect(getOneHost(0), nil)
		for range floodCount {
			s.connect(getOneHost(0), config)
		}
		require.LessOrEqual(t, s.countAdmissions(c), 4)
	})
}

func TestWaitEndsAfterMaxWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(t)
		c := s.connect(getOneHost(0), nil)
		time.Sleep(handshake.MaxWait)
		synctest.Wait()
		require.ErrorIs(t, c.waitErr, handshake.ErrOverloaded)
		require.False(t, s.AdmitNext())
	})
}

func TestEvictionSparesASmallSourceAndAuthenticatedConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(t)
		s.countAdmissions(s.connect(getOneHost(0), nil))
		require.False(t, s.Evict())
		c := s.connect("192.0.2.200", nil)
		s.flood(getOneHost)
		for range floodCount / 2 {
			require.True(t, s.Evict())
		}
		synctest.Wait()
		require.NoError(t, c.waitErr)
		require.Equal(t, 1+floodCount/2, s.GetWaitingCount())
	})
}

func TestClientThatHasGivenUpCostsNoHandshake(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	near, err := listener.Accept()
	require.NoError(t, err)
	queue := handshake.NewQueue()
	connection := queue.Add(near)
	defer connection.Close()
	_, err = far.Write([]byte{22, 3, 1, 0, 1, 0})
	require.NoError(t, err)
	require.NoError(t, far.Close())

	result := make(chan error)
	go func() { result <- connection.Wait(&tls.Config{}) }()
	<-queue.Arrivals
	_, err = near.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.False(t, queue.AdmitNext())
	require.ErrorIs(t, <-result, handshake.ErrAbandoned)
}

func TestHandshakeWithoutATicketPassesAFloodThatLooksLikeIt(t *testing.T) {
	for name, getHost := range map[string]func(int) string{"its own host": getOneHost, "new hosts": func(index int) string { return net.IPv4(198, 51, 100, byte(index)).String() }} {
		t.Run(name, func(t *testing.T) {
			var failure error
			synctest.Test(t, func(t *testing.T) {
				s := newServer(t)
				c := s.connect(getOneHost(0), nil)
				for index := 0; !c.isAdmitted && c.waitErr == nil; index += 2 {
					s.connect(getHost(index), nil)
					s.connect(getHost(index+1), nil)
					s.AdmitNext()
					time.Sleep(100 * time.Millisecond)
					synctest.Wait()
				}
				failure = c.waitErr
			})
			knownbug.ExpectFailure(t, "handshake-flood-hides-a-client", "was not admitted within 4s", failure)
		})
	}
}
