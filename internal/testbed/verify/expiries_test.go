package verify

import (
	"testing"
	"time"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
)

func TestNeedlessExpiries(t *testing.T) {
	expireInFault := func(answerTime, faultDuration time.Duration, isTakeover bool) func(*scenario) {
		return func(s *scenario) {
			s.slowDown("a", answerTime)
			s.setLimit("a", 20)
			s.recordMarker(history.MarkerFaultStart)
			if isTakeover {
				s.epoch++
				s.setLimit("b", 20)
			}
			s.advance(faultDuration)
			s.recordMarker(history.MarkerFaultEnd)
			for _, id := range []string{"b", "c", "d"} {
				s.setLimit(id, s.states[id].ActiveAmps)
			}
			s.advance(29*time.Second - faultDuration)
			s.expireLease("a")
			s.setLimit("a", 20)
		}
	}
	needless := []string{"needless_expiries"}
	runPromiseCases(t, []promiseCase{
		{name: "takeover and an answer of 11 s", record: expireInFault(11*time.Second, 20*time.Second, true), expectedChecks: needless, expectedMessage: "charger a"},
		{name: "takeover and an answer of 12 s", record: expireInFault(12*time.Second, 20*time.Second, true)},
		{name: "restart of 9 s and an answer of 2 s", record: expireInFault(2*time.Second, 9*time.Second, false), expectedChecks: needless},
		{name: "restart of 9 s and an answer of 3 s", record: expireInFault(3*time.Second, 9*time.Second, false)},
		{name: "outage of 11 s", record: expireInFault(time.Second, 11*time.Second, false)},
	})
}
