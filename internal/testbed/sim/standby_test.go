package sim

import (
	"bytes"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
	"github.com/veltra-depots/ampgrant/pkg/standby"
)

func TestStandbyRequestSurvivesANewTicket(t *testing.T) {
	bed := startTestBed(t)
	connection, status := bed.acceptCharger("c1")
	standbyAddress := bed.config.GatewayAddresses[1]
	require.NotEqual(t, connection.LocalAddr().String(), standbyAddress)
	udp, err := net.ListenPacket("udp", standbyAddress)
	require.NoError(t, err)
	defer udp.Close()
	require.NoError(t, udp.SetDeadline(time.Now().Add(testTimeout)))
	sendWelcome := func(keyByte byte) (ticketKey []byte) {
		ticketKey = bytes.Repeat([]byte{keyByte}, standby.KeyBytes)
		encoded, err := frame.Append(nil, &chargerpb.Downlink{Welcome: &chargerpb.Welcome{Ticket: []byte{keyByte}, TicketKey: ticketKey}})
		require.NoError(t, err)
		_, err = connection.Write(encoded)
		require.NoError(t, err)
		return ticketKey
	}

	firstKey, datagram := sendWelcome(1), make([]byte, standby.MaxDatagramBytes)
	byteCount, chargerAddress, err := udp.ReadFrom(datagram)
	require.NoError(t, err)
	_, answer, err := standby.AcceptRequest(datagram[:byteCount], firstKey, &chargerpb.Downlink{Welcome: &chargerpb.Welcome{}})
	require.NoError(t, err)
	sendWelcome(2)
	connection.grantAndWait(status, time.Minute) // Its answer shows that the second Welcome has been read.
	_, err = udp.WriteTo(answer, chargerAddress)
	require.NoError(t, err)

	byteCount, _, err = udp.ReadFrom(datagram)
	require.NoError(t, err)
	kind, _ := standby.ParseHeader(datagram[:byteCount])
	require.Equal(t, standby.KindData, kind, "the charger must use the session, and not request another")
}
