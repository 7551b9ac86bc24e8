package api

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/veltra-depots/ampgrant/test/knownbug"
)

func checkRefusal(status int) error {
	if status < http.StatusBadRequest {
		return fmt.Errorf("expected a refusal, got status %d", status)
	}
	return nil
}

func TestEarlierClientWithItsOwnUserAgentDropsNoCapInWatts(t *testing.T) {
	f, inWatts := newFixture(t), northCap
	inWatts.MaxWatts = new(int32(11_000))

	response := f.send("safety", "PUT /v1/rules/cut", northCapJSON, "User-Agent: dispatcher/1.0", "Idempotency-Key: set", "If-Match: "+formatETag(f.putRule("cut", inWatts)))

	knownbug.ExpectFailure(t, "earlier-cli-drops-watts", "got status 200", checkRefusal(response.status))
}

// The node cannot tell whether the token was revoked while it was cut off.
func TestNodeThatIsCutOffWithItsControllersAcceptsNoRevokedToken(t *testing.T) {
	f := newFixture(t)
	f.startController("controller-1").confirmationAgeMs.Store(5_000)
	f.store.setFaults(storeFaults{noQuorum: true})

	knownbug.ExpectFailure(t, "revoked-token-on-cut-off-node", "got status 200", checkRefusal(f.send("viewer", "GET /v1/cluster", "").status))
}
