package clockjumps

import "time"

// maxOffsetError is above the usual time between the two readings of a sample. A longer one only changes the id.
const maxOffsetError = 100 * time.Microsecond

// identity names a time in which the wall clock has not jumped in either direction.
type identity struct {
	// id is the wall clock at the first sample of that time, and offset is as in Log.
	id     int64
	offset time.Duration
}

// IdentifyClock takes a sample like RecordSample, and returns its wire.SessionUpdate.ClockId.
func (l *Log) IdentifyClock(now time.Duration, unixMicros int64) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if offset := time.Duration(unixMicros)*time.Microsecond - now; (offset - l.identity.offset).Abs() > maxOffsetError {
		l.identity = identity{unixMicros, offset}
	}
	return l.identity.id
}
