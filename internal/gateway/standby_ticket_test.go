package gateway

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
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

func TestReplacedSaltOpensStandbyTicketsOnlyInItsGracePeriod(t *testing.T) {
	credentials, now := pkitest.New(t).NewCredentials(pki.RoleGateway, "gateway"), time.Unix(1_800_000_000, 0)
	var salt *ticketSalt
	sealUnderSalt := func(value string, at time.Time) []byte {
		salt = salt.applyDirectory(&wire.Directory{TicketSalt: []byte(value)}, credentials, at)
		ticket, _, err := sealStandbyTicket(salt.deriveSecret(credentials), pki.Peer{DeviceID: make([]byte, 32), ExpiryTime: at.Add(time.Hour)}, at)
		require.NoError(t, err)
		return ticket
	}
	isAccepted := func(ticket []byte, at time.Time) bool {
		_, _, err := openStandbyTicket(salt.selectStandbySecret(credentials, ticket, at), ticket, at)
		return err == nil
	}

	unsalted, first, second := sealUnderSalt("", now), sealUnderSalt("first", now), sealUnderSalt("second", now)
	third := sealUnderSalt("third", now.Add(time.Second))

	expiryTime := now.Add(saltGracePeriod)
	require.False(t, isAccepted(unsalted, now))
	require.True(t, isAccepted(first, expiryTime.Add(-1)))
	require.False(t, isAccepted(first, expiryTime), "a later change does not extend the grace period")
	require.True(t, isAccepted(second, expiryTime))
	require.True(t, isAccepted(third, now.Add(time.Hour)))
	sealUnderSalt("fourth", now.Add(time.Hour))
	require.Len(t, salt.replaced, 1)
}
