package wire

import "time"

// ReadingDuration is the time from the saving of a reading to its end.
const ReadingDuration = 10 * time.Second
