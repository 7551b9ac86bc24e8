package store_test

import (
	"testing"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestMemberThatMissedTheReinstatementOfItsLeaderRejoins(t *testing.T) {
	c := newCluster(t, 5)
	c.findLeader()
	reinstated, absent := c.members["store-2"], c.members["store-3"]
	keyID := reinstated.credentials.GetKeyID()
	waitForRevision := func(revision uint64) {
		c.waitUntil(func() bool { return absent.getMetric(t, "revision") >= float64(revision) }, "the revision of the absent member")
	}
	revocationVersion := c.saveWrite(&wire.Write{TokenId: "admin", AllowKeyInUse: true, Change: &wire.Write_RevokeKeyId{RevokeKeyId: keyID[:]}})
	// A commit index reaches the disk with the next entry.
	waitForRevision(c.saveWrite(newCreateWrite("next", "operator")))
	absent.stop()
	c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_ReinstateKeyId{ReinstateKeyId: keyID[:]}})
	for _, name := range []string{"store-4", "store-5"} {
		c.waitUntil(func() bool {
			return c.api.RemoveMember(t.Context(), adminCaller, name) == nil
		}, "the removal")
		c.members[name].stop()
	}
	// Only store-1 can lead instead, and it hands over when it stops.
	c.waitUntil(func() bool {
		members, _ := c.api.ListMembers(t.Context())
		if len(members) > 0 && members[0].Leader {
			c.members["store-1"].stop()
			c.startMember(c.members["store-1"])
		}
		return len(members) > 0 && members[1].Leader
	}, "the leadership of the reinstated member")

	resume := absent.pauseProxy()
	c.startMember(absent)
	waitForRevision(revocationVersion)
	resume()
	c.findLeader()
}
