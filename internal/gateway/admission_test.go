package gateway

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/veltra-depots/ampgrant/test/knownbug"
)

func TestHandshakeOfAChargerDoesNotWaitForAFlood(t *testing.T) {
	const floodCount = 100
	var finishedCount, precedingCount atomic.Int64
	synctest.Test(t, func(*testing.T) {
		a := newAdmission(1)
		running := a.admit(nil)
		for range floodCount {
			go func() {
				unauthenticated := &admittedConnection{admission: a}
				unauthenticated.acquire()
				defer unauthenticated.release()
				finishedCount.Add(1)
			}()
		}
		synctest.Wait()
		go func() {
			defer a.admit(nil).release()
			precedingCount.Store(finishedCount.Load())
		}()
		synctest.Wait()
		running.release()
		synctest.Wait()
	})

	var failure error
	if count := precedingCount.Load(); count > floodCount/2 {
		failure = fmt.Errorf("the charger waits for %d handshakes", count)
	}
	knownbug.ExpectFailure(t, "handshakes-delay-new-connections", "waits for 100 handshakes", failure)
}
