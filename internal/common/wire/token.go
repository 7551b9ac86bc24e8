package wire

import (
	"encoding/binary"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
)

// IsLimited reports whether the token is limited to depots or labels.
func (t *Token) IsLimited() bool {
	return len(t.DepotIds) > 0 || len(t.Labels) > 0
}

// IsPersonal reports whether the token is from a single sign-on. It accepts nil.
func (t *Token) IsPersonal() bool {
	return len(t.GetGroupTokenIds()) > 0
}

// CanAccessDepot reports whether the token's limits include the depot that has
// depotID and labels.
func (t *Token) CanAccessDepot(depotID string, labels map[string]string) bool {
	return !t.IsLimited() || slices.Contains(t.DepotIds, depotID) || (&rules.Scope{Labels: t.Labels}).MatchesLabels(labels)
}

// HasExpired is false for a token without an expiry time.
func (t *Token) HasExpired(unixMicros int64) bool {
	return t.ExpiresUnixMicros != 0 && unixMicros >= t.ExpiresUnixMicros
}

// GetFingerprint returns the value of Caller.TokenFingerprint.
func (t *Token) GetFingerprint() uint64 {
	var prefix [8]byte
	copy(prefix[:], t.GetSecretSha256())
	return binary.BigEndian.Uint64(prefix[:])
}

// NewCaller identifies the token in a request to the store.
func (t *Token) NewCaller() *Caller {
	return &Caller{TokenId: t.Id, TokenFingerprint: t.GetFingerprint()}
}
