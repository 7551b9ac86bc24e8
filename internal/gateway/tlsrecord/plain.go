package tlsrecord

// Plain is the Layer of a connection without TLS.
type Plain struct{}

// Open implements Layer.
func (Plain) Open(plaintext, records []byte) ([]byte, error) {
	return append(plaintext, records...), nil
}

// Seal implements Layer.
func (Plain) Seal(records, plaintext []byte) ([]byte, error) {
	return append(records, plaintext...), nil
}

// SealAlert implements Layer.
func (Plain) SealAlert(records []byte) []byte {
	return records
}

// PrefetchKeys does nothing.
func (Plain) PrefetchKeys() {}
