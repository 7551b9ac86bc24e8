package state_test

import (
	"errors"
	"testing"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// The provider's clock is 2 minutes ahead. The first ID token is 10 s old at its sign-on, so the store underestimates that by 10 s.
func TestRevocationEndsAnUnusedIDTokenAfterADelayedSignOn(t *testing.T) {
	h := newHarness(t)
	h.createGroupToken("staff", token.RoleViewer)
	newFastSignOn := func(id string) *wire.Write {
		write := h.newCheckedSignOn(id, "staff")
		write.SignOn.IssuedUnixMicros = h.now.Add(2 * time.Minute).UnixMicro()
		return write
	}
	delayed := newFastSignOn("a~1")
	h.advanceTime(10 * time.Second)
	h.requireSaved(delayed)
	earlier := newFastSignOn("a~2")
	h.advanceTime(time.Minute)
	latest := newFastSignOn("a~3")
	h.advanceTime(5 * time.Second)
	h.requireSaved(newTokenRevocation("admin", "a~1"))

	h.requireRefused(earlier, wire.Refusal_CODE_UNAUTHENTICATED, "id_token")
	var failure error
	if h.submitWrite(latest).Refusal == nil {
		failure = errors.New("an ID token from 5 s before the revocation signs on")
	}
	knownbug.ExpectFailure(t, t.Name(), "signs on", failure)
}
