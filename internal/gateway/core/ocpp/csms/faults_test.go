package csms_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient/recordtest"
)

var indexField = regexp.MustCompile(`"index":(\d+)`)

// TestRandomFaultsLoseAndReorderNothing has a charger with one queue send transactions of three messages.
func TestRandomFaultsLoseAndReorderNothing(t *testing.T) {
	for seed := range uint64(300) {
		// Half of the seeds lose no reply, and so must have no duplicate.
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runRandomFaults(t, rand.New(rand.NewPCG(seed, 0)), seed%2 == 0) })
	}
}

func runRandomFaults(t *testing.T, random *rand.Rand, losesReplies bool) {
	const messageCount = 30
	w := newWorld(t)
	g := w.connect(codec.Version16)
	reconnect := func() {
		g.Detach()
		g = w.connect(codec.Version16)
		g.commandDelay = tick * time.Duration(random.IntN(8))
	}
	faults := []func(){
		func() { w.store.SetFault(recordtest.Fault(random.IntN(3))) },
		func() { w.store.SetFault(recordtest.NoFault) },
		func() { w.replyDelay = time.Duration(random.IntN(3)*random.IntN(4)) * time.Second },
		func() { w.isDown = !w.isDown && (losesReplies || g.reply == nil) },
		func() { w.react = failOnText("never", "") },
		func() { g.commandDelay = tick * time.Duration(random.IntN(8)) },
		func() { w.reactOnce("InternalError") },
	}
	if losesReplies {
		faults = append(faults, reconnect, func() { g.kill(); w.forward(); reconnect() }, func() { w.reactOnce(closesConnection) }, func() { w.reactOnce(ignoresCall) })
	}
	transactionID := ""
	for index := 0; index < messageCount; {
		action := []string{"StartTransaction", "MeterValues", "StopTransaction"}[index%3]
		payload := fmt.Sprintf(`{"transactionId":%s,"index":%d}`, transactionID, index)
		if index%3 == 0 {
			payload = fmt.Sprintf(`{"index":%d}`, index)
		}
		for sender, id := g, w.send(g, action, payload); sender == g; {
			if random.IntN(12) == 0 {
				faults[random.IntN(len(faults))]()
			}
			if w.advance(tick); g.failure != nil {
				reconnect()
			}
			if reply, exists := sender.replies[id]; exists && sender == g {
				if reply.Type == codec.TypeResult {
					_, assignedID := codec.ParseAuthorization(reply)
					transactionID, index = cmp.Or(assignedID, transactionID), index+1
				}
				break
			}
		}
	}
	w.isDown, w.react = false, failOnText("never", "")
	w.store.SetFault(recordtest.NoFault)
	w.advance(5 * time.Minute)
	require.Zero(t, w.countMessages(pending)+w.countMessages(rejected))

	nextIndex, startCount, assignedIDs := 0, 0, map[int][]string{}
	for _, call := range w.accepted {
		index, _ := strconv.Atoi(indexField.FindStringSubmatch(string(call.Payload))[1])
		require.True(t, index == nextIndex || losesReplies && index < nextIndex, "message %d arrives in place of %d", index, nextIndex)
		if nextIndex = max(nextIndex, index+1); index%3 == 0 {
			startCount++
			assignedIDs[index/3] = append(assignedIDs[index/3], fmt.Sprint(startCount))
		} else {
			namedID, _ := codec.ParseTransaction(call)
			require.Contains(t, assignedIDs[index/3], namedID, "message %d", index)
		}
	}
	require.Equal(t, messageCount, nextIndex)
}

// reactOnce applies reaction to the next call.
func (w *world) reactOnce(reaction string) {
	w.react = func(codec.Frame) string {
		w.react = failOnText("never", "")
		return reaction
	}
}
