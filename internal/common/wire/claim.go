package wire

import "crypto/sha256"

// claimDigestBytes keeps a deliberate collision out of reach of whoever chooses charger ids.
const claimDigestBytes = 20

// SetDigest follows the last change of ChargerIds and Devices.
func (c *Claim) SetDigest() {
	encoded, _ := (&Claim{ChargerIds: c.ChargerIds, Devices: c.Devices}).MarshalVT() // It fails only for required fields, and there are none.
	sum := sha256.Sum256(encoded)
	c.Digest = sum[:claimDigestBytes]
}

// OmitChargers returns the claim in its short form, or itself if it has no digest.
func (c *Claim) OmitChargers() *Claim {
	if len(c.Digest) == 0 {
		return c
	}
	return &Claim{DepotId: c.DepotId, Epoch: c.Epoch, Digest: c.Digest, OmitsChargers: true, GenerationRevision: c.GenerationRevision}
}
