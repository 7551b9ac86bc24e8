package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseShard(t *testing.T) {
	index, count, err := parseShard("3/4")
	require.NoError(t, err)
	require.Equal(t, []int{3, 4}, []int{index, count})
	for _, text := range []string{"", "1", "4/4", "-1/4", "0/0", "0/1/2"} {
		_, _, err := parseShard(text)
		require.ErrorContains(t, err, fmt.Sprintf("%q", text))
	}
}
