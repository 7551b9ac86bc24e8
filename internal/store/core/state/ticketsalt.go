package state

// NeedsTicketSeed reports whether the leader must propose a seed. It is read-only.
func (s *State) NeedsTicketSeed() bool {
	return s.access.NeedsTicketSeed()
}

func (s *State) applyTicketSeed(seed []byte) {
	if len(seed) > 0 && s.NeedsTicketSeed() {
		s.access.TicketSeed, s.effects.DirectoryChanged = seed, true
	}
}

// DeriveTicketSalt returns wire.Directory.TicketSalt for the gateway whose key is keyID. A revoked key
// gets none, because its stream can still be open when the revocation is applied. provisionalSeed is used
// from a restore until the next seed, so that no gateway starts with the unsalted secret. It is read-only.
func (s *State) DeriveTicketSalt(keyID, provisionalSeed []byte) []byte {
	if s.NeedsTicketSeed() && s.recovery != nil {
		return s.access.DeriveTicketSalt(keyID, provisionalSeed)
	}
	return s.access.DeriveTicketSalt(keyID, s.access.TicketSeed)
}

// RemoveTicketSeed is for a backup, which holds no secret. The restored cluster draws another seed.
func (s *Snapshot) RemoveTicketSeed() {
	s.header.TicketSeed = nil
}
