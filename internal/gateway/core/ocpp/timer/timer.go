// Package timer finds the next time at which a state machine without a clock must be stepped.
package timer

import "time"

// Timer collects the deadlines of one step. The zero value has none.
type Timer struct {
	deadline time.Time
}

// IsDue reports whether deadline has passed, and otherwise schedules it. The zero time is never due.
func (t *Timer) IsDue(now, deadline time.Time) bool {
	if now.Before(deadline) {
		t.Schedule(deadline)
		return false
	}
	return !deadline.IsZero()
}

// Schedule ignores the zero time.
func (t *Timer) Schedule(deadline time.Time) {
	if !deadline.IsZero() && (t.deadline.IsZero() || deadline.Before(t.deadline)) {
		t.deadline = deadline
	}
}

// TakeDeadline returns the earliest deadline since the previous call, or the zero time.
func (t *Timer) TakeDeadline() time.Time {
	deadline := t.deadline
	t.deadline = time.Time{}
	return deadline
}
