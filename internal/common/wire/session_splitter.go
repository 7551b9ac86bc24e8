package wire

// maxSessionMessageBytes is far below gRPC's limit, and takes 30 ms at 300 Mbit/s.
const maxSessionMessageBytes = 1 << 20

// SessionSplitter is the counterpart of SessionAssembler. A complete update grows with the fleet and its rules, so no
// single message could hold every one, and a slow link takes only a few kilobytes at a time. Its zero value is ready.
type SessionSplitter struct {
	data []byte
}

// HasFragments reports whether an update is incomplete.
func (s *SessionSplitter) HasFragments() bool {
	return len(s.data) > 0
}

// AddUpdate reports whether update fits one message of up to maxBytes. Otherwise TakeFragment returns its fragments.
func (s *SessionSplitter) AddUpdate(update *SessionUpdate, maxBytes int) (isWhole bool) {
	if update.SizeVT() <= min(maxBytes, maxSessionMessageBytes) {
		return true
	}
	s.data, _ = update.MarshalVT() // It fails only for required fields, and there are none.
	return false
}

// TakeFragment returns a message with up to maxBytes of the update.
func (s *SessionSplitter) TakeFragment(maxBytes int) *SessionUpdate {
	fragment := s.data[:min(len(s.data), maxBytes, maxSessionMessageBytes)]
	if s.data = s.data[len(fragment):]; len(s.data) == 0 {
		s.data = nil
	}
	return &SessionUpdate{Fragment: fragment, RemainingBytes: uint64(len(s.data))}
}
