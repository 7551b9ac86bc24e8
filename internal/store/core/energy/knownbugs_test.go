package energy

import (
	"fmt"
	"slices"
	"testing"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// The readings are all that the firmware sends before and after an outage in which its first vehicle left with 3,000 Wh.
func TestSessionsInAnOutageOfTheChargerAreListed(t *testing.T) {
	for name, c := range map[string]struct {
		readings []*wire.SessionReading
		expected []int64
		symptom  string
	}{
		"unidentified sessions merge": {[]*wire.SessionReading{newUnidentifiedReading(10, 2000), newUnidentifiedReading(60, 5000)}, []int64{3000, 5000}, "got [5000]"},
		"unreported session": {
			[]*wire.SessionReading{newReading(1, 0, 10, 2000), markEnded(newReading(3, 40, 60, 5000))}, []int64{3000, 1000, 5000}, "got [2000 5000]",
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.sendReadings(60, c.readings...)
			var failure error
			if actual := f.listSessionWh(); !slices.Equal(actual, c.expected) {
				failure = fmt.Errorf("expected sessions of %v Wh, got %v", c.expected, actual)
			}
			knownbug.ExpectFailure(t, name, c.symptom, failure)
		})
	}
}
