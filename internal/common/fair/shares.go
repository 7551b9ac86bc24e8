package fair

// Shares counts the tasks in progress by key, so that a full queue can still admit the keys that have not filled it.
// Its zero value is ready. It is not safe for concurrent use.
type Shares struct {
	totalCount int
	counts     map[string]int
}

// AddTask must be followed by RemoveTask.
func (s *Shares) AddTask(key string) {
	if s.counts == nil {
		s.counts = map[string]int{}
	}
	s.counts[key]++
	s.totalCount++
}

// RemoveTask ends a task of key.
func (s *Shares) RemoveTask(key string) {
	s.totalCount--
	if count := s.counts[key]; count > 1 {
		s.counts[key] = count - 1
	} else {
		delete(s.counts, key)
	}
}

// IsEmpty reports whether no task is in progress.
func (s *Shares) IsEmpty() bool {
	return s.totalCount == 0
}

// HasTask reports whether key has any task in progress.
func (s *Shares) HasTask(key string) bool {
	return s.counts[key] > 0
}

// IsBelowShare reports whether key, with one more task, would have at most a quarter of the present tasks' mean by key.
// So however many keys there are, those that it admits hold fewer tasks than the others.
func (s *Shares) IsBelowShare(key string) bool {
	count, keyCount := s.counts[key], len(s.counts)
	if count == 0 {
		keyCount++
	}
	return 4*(count+1)*keyCount <= s.totalCount
}
