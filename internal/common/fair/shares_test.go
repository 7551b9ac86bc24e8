package fair

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeysBelowTheirShareAddLessThanTheFloodHolds(t *testing.T) {
	for _, keyCount := range []int{1, 10, 5000} {
		var shares Shares
		for range 1000 {
			shares.AddTask("flood")
		}
		require.False(t, shares.IsBelowShare("flood"))
		for attempt := range 100_000 {
			if key := strconv.Itoa(attempt % keyCount); shares.IsBelowShare(key) {
				shares.AddTask(key)
			}
		}
		require.Greater(t, shares.totalCount, 1100)
		require.LessOrEqual(t, shares.totalCount, 1334)
	}
}

func TestEqualKeysAreNotBelowTheirShare(t *testing.T) {
	var shares Shares
	for index := range 100 {
		shares.AddTask(strconv.Itoa(index % 10))
	}
	shares.RemoveTask("0")
	require.False(t, shares.IsBelowShare("0"))
	require.True(t, shares.IsBelowShare("new"))
}
