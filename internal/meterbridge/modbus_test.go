package meterbridge

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSlowModbusMeterIsReadAndDatedByItsFirstRequest(t *testing.T) {
	t.Parallel()
	const firstResponseDelay = 550 * time.Millisecond
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		defer connection.Close()
		for delay, request := firstResponseDelay, make([]byte, 12); ; delay = 0 {
			if _, err := io.ReadFull(connection, request); err != nil {
				return
			}
			time.Sleep(delay)
			// The response has the request's transaction, unit and function, and its address as the value.
			_, _ = connection.Write([]byte{request[0], request[1], 0, 0, 0, 5, request[6], request[7], 2, request[8], request[9]})
		}
	}()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	source := ModbusSource{Address: listener.Addr().String(), UnitID: 1, Registers: []uint{6, 8, 10}, RegisterType: "uint16"}
	err = source.Follow(ctx, func(sample Sample) {
		assert.Equal(t, Values{6, 8, 10}, sample.Values)
		assert.GreaterOrEqual(t, time.Since(sample.TakenAfter), firstResponseDelay)
		cancel()
	})
	assert.ErrorIs(t, err, context.Canceled)
}
