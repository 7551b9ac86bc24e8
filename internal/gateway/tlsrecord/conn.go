// Package tlsrecord protects the records of a TLS connection without doing I/O, so that an
// event loop can serve it. crypto/tls runs every handshake. A tls.Conn then retains 7 KiB of certificates
// and buffers and has no call to release them, so a TLS 1.3 connection continues on its two traffic
// keys alone, as with kernel TLS. journal/gateway-density.md has the measurements.
package tlsrecord

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	headerBytes = 5
	// readBytes holds a client's flight with its certificate, or the request of a WebSocket upgrade.
	readBytes    = 2 << 10
	alertTimeout = 100 * time.Millisecond
)

// Layer is the record layer of one connection. It is not safe for concurrent use.
type Layer interface {
	// Open appends the data of all complete records to plaintext, and retains a copy of an incomplete one.
	// An error is permanent, and the data before it is valid. It is io.EOF after the peer's close_notify.
	Open(plaintext, records []byte) ([]byte, error)
	// Seal appends the records for plaintext, which must not overlap them. The caller must send all of them, in order.
	Seal(records, plaintext []byte) ([]byte, error)
	// SealAlert appends the last record: the alert for the error of Open, or else close_notify.
	SealAlert(records []byte) []byte
	// PrefetchKeys only makes the next Open and Seal faster.
	PrefetchKeys()
}

// Conn is a blocking connection whose handshake is complete. One Read may overlap one Write.
type Conn struct {
	// Conn carries the records.
	net.Conn
	Layer Layer
	// Unread is the plaintext that has arrived and that Read has not returned.
	Unread  []byte
	state   tls.ConnectionState
	readErr error
	// layerMutex is held during each call of Layer.
	layerMutex sync.Mutex
}

// Accept runs a server's handshake on transport. If config issues tickets, it needs explicit ticket keys.
func Accept(transport net.Conn, config *tls.Config) (*Conn, error) {
	return runHandshake(transport, config, false)
}

// Connect runs a client's handshake on transport. The client keeps no ticket of TLS 1.3.
func Connect(transport net.Conn, config *tls.Config) (*Conn, error) {
	return runHandshake(transport, config, true)
}

func runHandshake(transport net.Conn, config *tls.Config, isClient bool) (*Conn, error) {
	var secrets trafficSecrets
	adapter := &transportAdapter{Conn: transport, source: bufio.NewReaderSize(transport, readBytes)}
	newConn := tls.Server
	if isClient {
		newConn = tls.Client
	}
	secured := newConn(adapter, withKeyLog(config, &secrets))
	if err := secured.Handshake(); err != nil {
		return nil, err
	}
	buffered, _ := adapter.source.Peek(adapter.source.Buffered()) // This reads nothing.
	*adapter = transportAdapter{}
	c := &Conn{Conn: transport, Layer: &libraryLayer{secured, adapter}, state: secured.ConnectionState()}
	var err error
	if c.state.Version == tls.VersionTLS13 {
		if c.Layer, err = newCompactLayer(c.state.CipherSuite, secrets, c.Layer, isClient); err != nil {
			return nil, err
		}
	}
	c.Unread, c.readErr = c.Layer.Open(nil, buffered)
	return c, nil
}

// withKeyLog returns a copy of config that writes the secrets of one handshake to keyLog.
func withKeyLog(config *tls.Config, keyLog io.Writer) *tls.Config {
	copied := config.Clone()
	copied.KeyLogWriter = keyLog
	if config.GetConfigForClient != nil {
		copied.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			selected, err := config.GetConfigForClient(hello)
			if selected != nil {
				selected = withKeyLog(selected, keyLog)
			}
			return selected, err
		}
	}
	return copied
}

// trafficSecrets reads the key log format of RFC 9850, one line in each Write.
type trafficSecrets struct {
	client, server []byte
}

func (s *trafficSecrets) Write(line []byte) (byteCount int, err error) {
	switch fields := bytes.Fields(line); string(fields[0]) {
	case "CLIENT_TRAFFIC_SECRET_0":
		s.client, err = hex.AppendDecode(nil, fields[2])
	case "SERVER_TRAFFIC_SECRET_0":
		s.server, err = hex.AppendDecode(nil, fields[2])
	}
	return len(line), err
}

// ConnectionState returns the result of the handshake. net/http stores it in Request.TLS.
func (c *Conn) ConnectionState() tls.ConnectionState {
	return c.state
}

func (c *Conn) Read(buffer []byte) (int, error) {
	for len(c.Unread) == 0 && c.readErr == nil {
		records := make([]byte, readBytes)
		byteCount, err := c.Conn.Read(records)
		if err != nil {
			return 0, err
		}
		c.layerMutex.Lock()
		c.Unread, c.readErr = c.Layer.Open(nil, records[:byteCount])
		c.layerMutex.Unlock()
	}
	if len(c.Unread) == 0 {
		return 0, c.readErr
	}
	byteCount := copy(buffer, c.Unread)
	c.Unread = c.Unread[byteCount:]
	return byteCount, nil
}

func (c *Conn) Write(plaintext []byte) (int, error) {
	c.layerMutex.Lock()
	records, err := c.Layer.Seal(nil, plaintext)
	c.layerMutex.Unlock()
	if err == nil {
		_, err = c.Conn.Write(records)
	}
	if err != nil {
		return 0, err
	}
	return len(plaintext), nil
}

// Close tries to send an alert first.
func (c *Conn) Close() error {
	c.layerMutex.Lock()
	alert := c.Layer.SealAlert(nil)
	c.layerMutex.Unlock()
	if c.SetWriteDeadline(time.Now().Add(alertTimeout)) == nil {
		_, _ = c.Conn.Write(alert) // The close tells the peer too.
	}
	return c.Conn.Close()
}

// transportAdapter is the net.Conn under a tls.Conn. During the handshake, no Read crosses the end of
// a record, so crypto/tls buffers nothing that follows the peer's Finished. Afterwards it works on memory.
type transportAdapter struct {
	// Conn and source are nil after the handshake.
	net.Conn
	source               *bufio.Reader
	remainingRecordBytes int
	input, output        []byte
}

func (a *transportAdapter) Read(buffer []byte) (int, error) {
	if a.source == nil {
		if len(a.input) == 0 {
			// After a temporary net.Error, crypto/tls keeps a partial record and resumes at the next call.
			return 0, syscall.EAGAIN
		}
		byteCount := copy(buffer, a.input)
		a.input = a.input[byteCount:]
		return byteCount, nil
	}
	if a.remainingRecordBytes == 0 {
		header, err := a.source.Peek(headerBytes)
		if err != nil {
			return 0, err
		}
		a.remainingRecordBytes = getRecordBytes(header)
	}
	byteCount, err := a.source.Read(buffer[:min(len(buffer), a.remainingRecordBytes)])
	a.remainingRecordBytes -= byteCount
	return byteCount, err
}

func (a *transportAdapter) Write(records []byte) (int, error) {
	if a.Conn != nil {
		return a.Conn.Write(records)
	}
	a.output = append(a.output, records...)
	return len(records), nil
}

// SetWriteDeadline serves the close_notify of crypto/tls, which is written to memory.
func (*transportAdapter) SetWriteDeadline(time.Time) error {
	return nil
}

func getRecordBytes(header []byte) int {
	return headerBytes + int(binary.BigEndian.Uint16(header[3:]))
}

// libraryLayer leaves the records of TLS 1.2 to crypto/tls, which logs no secret for a resumed session of that version.
type libraryLayer struct {
	secured *tls.Conn
	adapter *transportAdapter
}

func (l *libraryLayer) Open(plaintext, records []byte) ([]byte, error) {
	l.adapter.input = records
	defer func() { l.adapter.input = nil }()
	for {
		plaintext = slices.Grow(plaintext, bytes.MinRead)
		byteCount, err := l.secured.Read(plaintext[len(plaintext):cap(plaintext)])
		plaintext = plaintext[:len(plaintext)+byteCount]
		if errors.Is(err, syscall.EAGAIN) {
			return plaintext, nil
		} else if err != nil {
			return plaintext, err
		}
	}
}

func (l *libraryLayer) Seal(records, plaintext []byte) ([]byte, error) {
	l.adapter.output = append(records, l.adapter.output...)
	_, err := l.secured.Write(plaintext)
	records, l.adapter.output = l.adapter.output, nil
	return records, err
}

func (*libraryLayer) PrefetchKeys() {}

func (l *libraryLayer) SealAlert(records []byte) []byte {
	_ = l.secured.CloseWrite() // It fails only if an alert is in the output already.
	records, l.adapter.output = append(records, l.adapter.output...), nil
	return records
}
