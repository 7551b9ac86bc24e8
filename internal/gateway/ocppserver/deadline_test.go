package ocppserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestDeadlineQueueReturnsExactlyTheDueConnections(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var queue deadlineQueue
		connections, expected := make([]Connection, 8), map[*Connection]time.Duration{}
		drawConnection := func(t *rapid.T) *Connection {
			return &connections[rapid.IntRange(0, len(connections)-1).Draw(t, "index")]
		}
		drawTime := func(t *rapid.T) time.Duration { return time.Duration(rapid.IntRange(0, 20).Draw(t, "time")) }
		t.Repeat(map[string]func(*rapid.T){
			"schedule": func(t *rapid.T) {
				c := drawConnection(t)
				expected[c] = drawTime(t)
				queue.schedule(c, expected[c])
			},
			"remove": func(t *rapid.T) {
				c := drawConnection(t)
				delete(expected, c)
				queue.remove(c)
			},
			"popDue": func(t *rapid.T) {
				now := drawTime(t)
				for c := queue.popDue(now); c != nil; c = queue.popDue(now) {
					deadline, isScheduled := expected[c]
					require.True(t, isScheduled && deadline <= now)
					delete(expected, c)
				}
				for _, deadline := range expected {
					require.Greater(t, deadline, now)
				}
			},
		})
	})
}
