package eventlog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

func TestLateEventsOfAServedChargerAreLogged(t *testing.T) {
	f := newFixture(t)
	f.sendStates(newPlug("a", "plugged", 2, "van-2"))
	f.report = &wire.EventReport{DepotId: "north", Epoch: f.report.Epoch - 1}
	f.sendStates(newPlug("a", "plugged", 1, "van-1"), newPlug("a", "", 0, ""))
	var failure error
	if texts := f.takeEvents(); !slices.Contains(texts, "a >plugged van-1") {
		failure = fmt.Errorf("expected the arrival of van-1, got %q", texts)
	}
	knownbug.ExpectFailure(t, "late events become a gap", `"gap"]`, failure)
}
