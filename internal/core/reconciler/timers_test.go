package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/core/reconciler"
)

func TestResendRateWhileAllDownlinksStall(t *testing.T) {
	for name, test := range map[string]struct {
		causeFrames              func(*fixture)
		expectedFramesPerCharger int
	}{
		"cut":        {func(f *fixture) { f.putCap("utility", 100) }, 3},
		"fence":      {(*fixture).takeOver, 3},
		"safety cut": {func(f *fixture) { f.putCap("safety", 100) }, 7},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, reconciler.DefaultConfig, 320, "a", "b", "c", "d", "e", "f", "g", "h", "i", "j")
			for _, d := range f.devices {
				d.dropsDownlink = true
			}
			f.clearLogs()
			test.causeFrames(f)
			f.run(3 * time.Second)
			require.Equal(t, test.expectedFramesPerCharger*len(f.devices), len(f.deliveries))

			for _, d := range f.devices {
				d.dropsDownlink = false
			}
			f.run(3 * time.Second)
			for id, d := range f.devices {
				require.Equal(t, f.revision, d.GetLimit().RuleVersion, id)
				require.True(t, f.getReport(id).Responsive, id)
			}
		})
	}
}
