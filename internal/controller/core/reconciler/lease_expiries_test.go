package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachExpiredLeaseIsCountedOnce(t *testing.T) {
	for name, test := range map[string]struct {
		disturb       func(*fixture)
		expectedCount int
	}{
		"takeover":           {func(f *fixture) { f.takeOver() }, 0},
		"reboot":             {func(f *fixture) { f.reboot("a") }, 0},
		"short store outage": {func(f *fixture) { f.dropsConfirmations = true; f.run(5 * time.Second) }, 0},
		"store outage":       {func(f *fixture) { f.dropsConfirmations = true; f.run(36 * time.Second) }, 2},
		"store outage and takeover": {func(f *fixture) {
			f.dropsConfirmations = true
			f.run(36 * time.Second)
			f.takeOver()
		}, 2},
		"no controller": {func(f *fixture) {
			f.isOwnerDead = true
			f.run(36 * time.Second)
			f.takeOver()
		}, 2},
		"cut-off charger": {func(f *fixture) {
			f.setCutOff("a", true)
			f.run(50 * time.Second)
			f.takeOver()
		}, 1},
		"cut-off charger at a takeover": {func(f *fixture) {
			f.setCutOff("a", true)
			f.takeOver()
			f.run(50 * time.Second)
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, slacklessConfig, 64, "a", "b")
			test.disturb(f)
			f.isOwnerDead, f.dropsConfirmations = false, false
			f.setCutOff("a", false)
			f.run(time.Minute)
			f.requireLimits(32, 32)
			require.Equal(t, test.expectedCount, f.expiryCount)
		})
	}
}
