package eventlog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestMovedChargerLeavesItsFormerDepotFirst(t *testing.T) {
	f := newFixture(t)
	sendFrom := func(depotID string, unixMicros int64, event *wire.DepotEvent) (texts []string) {
		f.report.DepotId, f.report.UnixMicros = depotID, unixMicros
		f.sendStates(event)
		page := f.readPage(&wire.EventQuery{AfterNumber: &f.readNumber})
		for _, logged := range page.Events {
			texts = append(texts, fmt.Sprintf("%s %v %s", logged.DepotId, logged.Kind, logged.State))
		}
		f.readNumber = page.LastNumber
		return texts
	}
	sendFrom("north", 1, newPlug("a", "plugged", 1, "van"))
	assert.Equal(t, []string{"north KIND_PLUG ", "south KIND_PLUG plugged"}, sendFrom("south", 5, newPlug("a", "plugged", 1, "van")))
	assert.Equal(t, []string{"north KIND_GAP "}, sendFrom("north", 2, newPlug("a", "plugged", 2, "van")))
	assert.Empty(t, sendFrom("north", 6, newPlug("a", "", 0, "")))

	forged := newPlug("a", "plugged", 3, "van")
	forged.HasMoved = true
	assert.Equal(t, []string{"stolen KIND_PLUG plugged"}, sendFrom("stolen", 99, forged), "a site ends no state in another depot")
	assert.Equal(t, []string{"south KIND_PLUG "}, sendFrom("south", 7, newPlug("a", "", 0, "")))
}
