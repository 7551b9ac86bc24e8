package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDefaultConnectionLimitLeavesFilesForTheCSMS(t *testing.T) {
	getLimit := func(maxConnections int, hasCSMS bool) int64 {
		limit, err := getConnectionLimit(maxConnections, hasCSMS)
		require.NoError(t, err)
		return limit
	}
	highest := getLimit(0, false)
	require.Equal(t, highest/2, getLimit(0, true))
	require.Equal(t, highest, getLimit(int(highest), true), "an operator may know that most chargers are native")
}
