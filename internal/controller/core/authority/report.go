package authority

// RequestWrite makes a write due even if no record has changed.
func (a *Authority) RequestWrite() {
	a.writer.needsRepetition = true
}
