package standby

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

var (
	testKey     = bytes.Repeat([]byte{7}, KeyBytes)
	testMessage = &chargerpb.Downlink{Fence: &chargerpb.Fence{Epoch: 5}}
)

func openSession(t *testing.T, request []byte) (charger, gateway *Session) {
	gateway, answer, err := AcceptRequest(request, testKey, testMessage)
	require.NoError(t, err)
	charger, payload, err := OpenAccept(answer, testKey)
	require.NoError(t, err)
	expected, err := testMessage.MarshalVT()
	require.NoError(t, err)
	require.Equal(t, expected, payload)
	return charger, gateway
}

func sealMessage(t *testing.T, session *Session) []byte {
	datagram, err := session.Seal(nil, testMessage)
	require.NoError(t, err)
	return datagram
}

func requireOpenError(t *testing.T, expected error, session *Session, datagram []byte) {
	t.Helper()
	_, err := session.Open(slices.Clone(datagram))
	require.Equal(t, expected, err)
}

func TestSessionRejectsRepeatedOvertakenAndReflectedDatagrams(t *testing.T) {
	_, request := NewRequest([]byte("ticket"), testKey)
	require.Equal(t, []byte("ticket"), GetTicket(request))
	charger, gateway := openSession(t, request)
	first, second := sealMessage(t, charger), sealMessage(t, charger)
	requireOpenError(t, ErrInvalid, charger, second)
	requireOpenError(t, nil, gateway, second)
	requireOpenError(t, ErrInvalid, gateway, second)
	requireOpenError(t, ErrInvalid, gateway, first)
	requireOpenError(t, nil, charger, sealMessage(t, gateway))
}

func TestRepeatedRequestGetsAnotherKey(t *testing.T) {
	_, request := NewRequest([]byte("ticket"), testKey)
	charger, _ := openSession(t, request)
	_, otherGateway := openSession(t, request)
	requireOpenError(t, ErrInvalid, otherGateway, sealMessage(t, charger))
}

func TestEveryChangedOrMissingByteIsDetected(t *testing.T) {
	_, request := NewRequest([]byte("ticket"), testKey)
	_, answer, err := AcceptRequest(request, testKey, testMessage)
	require.NoError(t, err)
	charger, gateway := openSession(t, request)
	for _, c := range []struct {
		datagram []byte
		open     func([]byte) error
	}{
		{request, func(d []byte) error { _, _, err := AcceptRequest(d, testKey, testMessage); return err }},
		{answer, func(d []byte) error { _, _, err := OpenAccept(d, testKey); return err }},
		{sealMessage(t, charger), func(d []byte) error { _, err := gateway.Open(d); return err }},
	} {
		for index := range c.datagram {
			changed := slices.Clone(c.datagram)
			changed[index] ^= 0x80
			require.ErrorIs(t, c.open(changed), ErrInvalid)
			require.ErrorIs(t, c.open(slices.Clone(c.datagram[:index])), ErrInvalid)
		}
		require.NoError(t, c.open(c.datagram))
	}
}

func TestSessionEndsBeforeItsCounterWraps(t *testing.T) {
	_, request := NewRequest(nil, testKey)
	charger, gateway := openSession(t, request)
	copy(charger.sentNonce[8:], []byte{0xff, 0xff, 0xff, 0xfe})
	requireOpenError(t, nil, gateway, sealMessage(t, charger))
	_, err := charger.Seal(nil, testMessage)
	require.ErrorIs(t, err, ErrExhausted)
}
