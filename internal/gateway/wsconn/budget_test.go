package wsconn

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// socketlessPeer has a cut waiting.
type socketlessPeer struct {
	Conn
	isClosed  chan struct{}
	closeOnce sync.Once
}

func newSocketlessPeer() *socketlessPeer {
	return &socketlessPeer{Conn: Conn{isExpedited: true}, isClosed: make(chan struct{})}
}

func (p *socketlessPeer) ShutDown() {
	p.stopWaiting()
	p.closeOnce.Do(func() { close(p.isClosed) })
}

// measureWait returns how long a large message waits behind slowCount of the largest size, which never end and never stall.
func measureWait(t *testing.T, slowCount int) (waitDuration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewDefaultBudget()
		for range slowCount {
			slow := newSocketlessPeer()
			defer slow.ShutDown()
			go func() {
				held, _ := budget.acquireShare(slow, codec.MaxMessageBytes) // The end of the test shuts down those that still wait.
				<-slow.isClosed
				budget.releaseShare(held)
			}()
			synctest.Wait()
		}
		startedAt := time.Now()
		held, err := budget.acquireShare(newSocketlessPeer(), LargeMessageBytes+1)
		require.NoError(t, err)
		waitDuration = time.Since(startedAt)
		budget.releaseShare(held)
	})
	return waitDuration
}

func TestExpeditedPeerWaitsBrieflyWhileSlowOnesFillTheReserve(t *testing.T) {
	require.Zero(t, measureWait(t, 95))
	require.Less(t, measureWait(t, 96), time.Second)
}

func TestKnownFaultOfManySlowPeersThatWaitForTheReserve(t *testing.T) {
	var failure error
	if waitDuration := measureWait(t, 200); waitDuration > time.Second {
		failure = fmt.Errorf("the message waits for %v", waitDuration)
	}
	knownbug.ExpectFailure(t, "slow large messages delay a cut", "the message waits for", failure)
}
