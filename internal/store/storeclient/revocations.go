package storeclient

import "github.com/veltra-depots/ampgrant/internal/common/wire"

// revocationMemory lets a node tell a restored store of the revocations that its backup lacks.
type revocationMemory struct {
	// latest is the newest list that any member has sent, and lost was that list when a restored store first appeared.
	latest, lost *wire.Revocations
}

// recordStatus accepts nil.
func (m *revocationMemory) recordStatus(status *wire.MemberStatus) {
	if m.latest.GetRevision() < status.GetUnconfirmedGenerationRevision() {
		m.lost = m.latest
	}
	if status.GetRevocationRevision() > m.latest.GetRevision() {
		m.latest = &wire.Revocations{Revision: status.RevocationRevision, KeyIds: status.RevokedKeyIds, TokenFingerprints: status.RevokedTokenFingerprints}
	}
}

// getLostRevocations returns nil unless status, which may be nil, is from the leader of an unconfirmed restore.
func (m *revocationMemory) getLostRevocations(status *wire.MemberStatus) *wire.Revocations {
	if status.GetUnconfirmedGenerationRevision() == 0 || status.LeaderTerm == 0 {
		return nil
	}
	return m.lost
}
