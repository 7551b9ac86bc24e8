package gateway

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

func TestStandbyTicketIsValidOnlyWithItsSecretAndWithinItsLifetime(t *testing.T) {
	secret, now := []byte("secret"), time.Unix(1_800_000_000, 0)
	expected := pki.Peer{
		Role: pki.RoleCharger, Name: strings.Repeat("a", topology.MaxIDLength), DeviceID: bytes.Repeat([]byte{1}, 32),
		CAKeyID: pki.KeyID{2}, ExpiryTime: now.AddDate(1, 0, 0), IsStandby: true,
	}
	ticket, expectedKey, err := sealStandbyTicket(secret, expected, now)
	require.NoError(t, err)
	_, err = frame.Append(nil, &chargerpb.Downlink{Welcome: &chargerpb.Welcome{FailureDomain: 1, Ticket: ticket, TicketKey: expectedKey}})
	require.NoError(t, err)
	peer, key, err := openStandbyTicket(secret, ticket, now.Add(standbyTicketLifetime))
	require.NoError(t, err)
	require.Equal(t, expected, peer)
	require.Equal(t, expectedKey, key)

	requireInvalid := func(secret, ticket []byte, at time.Time) {
		_, _, err := openStandbyTicket(secret, ticket, at)
		require.ErrorIs(t, err, errInvalidTicket)
	}
	requireInvalid([]byte("another secret"), ticket, now)
	requireInvalid(secret, ticket, now.Add(standbyTicketLifetime+time.Second))
	for length := range ticket {
		requireInvalid(secret, ticket[:length], now)
	}
	ticket, _, err = sealStandbyTicket(secret, expected, expected.ExpiryTime)
	require.NoError(t, err)
	requireInvalid(secret, ticket, expected.ExpiryTime.Add(time.Second))
}
