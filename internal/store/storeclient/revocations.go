package storeclient

import (
	"bytes"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// revocationMemory lets a node tell a restored store of the revocations that its backup lacks.
type revocationMemory struct {
	// lost is the newest list of a confirmed store, with those of the unconfirmed restores that have ended since.
	lost              *wire.Revocations
	confirmedRevision uint64
	// unconfirmed is the newest list of the restore that starts at generationRevision. It may lack all of lost.
	unconfirmed        *wire.Revocations
	generationRevision uint64
}

// recordStatus accepts nil.
func (m *revocationMemory) recordStatus(status *wire.MemberStatus) {
	revision, generationRevision := status.GetRevocationRevision(), status.GetUnconfirmedGenerationRevision()
	listed := &wire.Revocations{Revision: revision, KeyIds: status.GetRevokedKeyIds(), TokenFingerprints: status.GetRevokedTokenFingerprints()}
	switch {
	case generationRevision == 0 && revision > m.confirmedRevision:
		*m = revocationMemory{lost: listed, confirmedRevision: revision}
	case generationRevision <= m.confirmedRevision || revision <= m.unconfirmed.GetUnconfirmedRevision():
	default:
		if generationRevision != m.generationRevision && m.unconfirmed != nil {
			m.lost = mergeRevocations(m.lost, m.unconfirmed)
		}
		listed.Revision, listed.UnconfirmedRevision, listed.UnconfirmedKeyIds = status.RecoveredRevision, revision, status.LaterKeyIds
		m.unconfirmed, m.generationRevision = listed, generationRevision
	}
}

// mergeRevocations accepts a nil earlier. The keys that were revoked during a restore keep their own revision, which says nothing about the confirmed store's.
func mergeRevocations(earlier, later *wire.Revocations) *wire.Revocations {
	keyIDs := slices.Concat(earlier.GetUnconfirmedKeyIds(), later.UnconfirmedKeyIds)
	slices.SortFunc(keyIDs, bytes.Compare)
	fingerprints := slices.DeleteFunc(slices.Clone(later.TokenFingerprints), func(fingerprint uint64) bool {
		return slices.Contains(earlier.GetTokenFingerprints(), fingerprint)
	})
	confirmed := earlier
	if later.Revision > earlier.GetRevision() {
		confirmed = later
	}
	return &wire.Revocations{
		UnconfirmedRevision: later.UnconfirmedRevision, UnconfirmedKeyIds: slices.CompactFunc(keyIDs, bytes.Equal),
		Revision: confirmed.GetRevision(), KeyIds: confirmed.GetKeyIds(), TokenFingerprints: slices.Concat(earlier.GetTokenFingerprints(), fingerprints),
	}
}

// getLostRevocations returns nil unless status, which may be nil, is from the leader of an unconfirmed restore.
func (m *revocationMemory) getLostRevocations(status *wire.MemberStatus) *wire.Revocations {
	if status.GetUnconfirmedGenerationRevision() == 0 || status.LeaderTerm == 0 {
		return nil
	}
	return m.lost
}
