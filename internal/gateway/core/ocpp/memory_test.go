package ocpp_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// This test is not parallel, so the allocations are its own.
func TestDistinctKeysCostNoMoreMemoryThanAFewCopiesOfTheirMessage(t *testing.T) {
	for _, prefix := range []string{`[2,"a","MeterValues",{`, `[2,"a","MeterValues",{"meterValue":[],"x":{`, `[3,"a",{`} {
		h, message := newHarness(t, codec.Version16), []byte(prefix)
		for index := range 95_000 {
			message = fmt.Appendf(message, `"%x":0,`, index)
		}
		message = append(message, `"last":0}`...)
		if prefix[len(prefix)-2] == ':' {
			message = append(message, '}')
		}
		message = append(message, ']')
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		h.session.HandleMessage(h.now, message)
		runtime.ReadMemStats(&after)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(4*len(message)), prefix)
	}
}
