package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkSingleSafetyWrite measures the time until the answer, with one write in flight.
func BenchmarkSingleSafetyWrite(b *testing.B) {
	c := newCluster(b, 3)
	cut := newCreateWrite("cut", "safety")
	cut.GetRules().Operations[0].IfVersion = nil
	for b.Loop() {
		_, err := c.api.Write(b.Context(), cut)
		require.NoError(b, err)
	}
}
