package simulation

import "testing"

// The site starts a scheduled cap by itself while its stream is held, and then gets the confirmations of that time at once.
func TestLateConfirmationsHideNoExcessOfACapThatASiteHasStarted(t *testing.T) {
	t.Parallel()
	options := Options{Seed: 3539, HasSites: true, HasOfflineLimits: true, HasSlowSessions: true, Properties: safetyProperties + ",history"}
	checkPinnedSchedule(t, pinnedSchedule{"3539", options})
}
