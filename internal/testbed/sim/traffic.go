package sim

import (
	"context"
	"net"
	"sync/atomic"
)

// Traffic is the body of the reply to GET /v1/traffic.
type Traffic struct {
	// LinkBytes counts what all chargers have sent and received, TLS included and
	// the headers of TCP and IP excluded.
	LinkBytes int64 `json:"link_bytes"`
}

// countedConnection adds the bytes of both directions to linkBytes.
type countedConnection struct {
	net.Conn
	linkBytes *atomic.Int64
}

func (c countedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 {
		c.linkBytes.Add(int64(byteCount))
	}
	return byteCount, err
}

func (c countedConnection) Write(data []byte) (int, error) {
	byteCount, err := c.Conn.Write(data)
	c.linkBytes.Add(int64(byteCount))
	return byteCount, err
}

func (c controlAPI) getTraffic(context.Context, *struct{}) (*withBody[Traffic], error) {
	return &withBody[Traffic]{Traffic{LinkBytes: c.fleet.linkBytes.Load()}}, nil
}
