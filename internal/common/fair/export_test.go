package fair

// GetAccountCount must not run concurrently with a task.
func (l *Limiter) GetAccountCount() int {
	return len(l.accounts)
}
