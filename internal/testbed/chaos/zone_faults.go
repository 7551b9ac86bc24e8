package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

// zoneLossScenario needs zones, and is in the mix only with them.
const zoneLossScenario = "zone-loss"

// loseZone silences all servers of the store leader's zone, or of another, and then restarts them as after a power loss.
func (i *injection) loseZone(ctx context.Context) error {
	store, followers, err := i.findStoreRoles(ctx)
	if err != nil {
		return err
	}
	if i.random.IntN(4) == 0 {
		store = followers[0]
	}
	lost := slices.DeleteFunc(i.cluster.GetNodes(serverRoles...), func(server *node) bool { return server.Zone != store.Zone })
	survivors := excludeNodes(i.cluster.GetNodes(localcluster.RoleController), lost...)
	expiryCounts := i.countExpiries(survivors)

	heal, err := i.isolateNodes(lost...)
	if err != nil {
		return err
	}
	// Chargers and clients are in no zone. To them, a paused server is as silent as a lost one.
	if err := i.apply("pause", (*node).Pause, lost...); err != nil {
		return err
	}
	err = undoAfter(ctx, i.drawDuration(2*time.Second, maxBriefDuration), func() error { return i.apply("kill", (*node).Kill, lost...) })
	if err != nil {
		return err
	}
	i.check(expectNoFalseExpiry, checkNoNewExpiries(survivors, expiryCounts, i.countExpiries(survivors)))
	lostStores := slices.DeleteFunc(slices.Clone(lost), func(server *node) bool { return server.Role != localcluster.RoleStore })
	return errors.Join(i.clearRuntimeDirectories(lostStores...), heal(), i.apply("start", (*node).Start, lost...))
}

// countExpiries returns how often the stores have logged a timeout of each controller.
func (i *injection) countExpiries(controllers []*node) []int {
	counts := make([]int, len(controllers))
	for _, store := range i.cluster.GetNodes(localcluster.RoleStore) {
		text, _ := os.ReadFile(store.LogFile) // A store that has run has a log.
		for line := range strings.Lines(string(text)) {
			for index, controller := range controllers {
				if strings.Contains(line, "controller timed out") && strings.Contains(line, `"`+controller.Name+`"`) {
					counts[index]++
				}
			}
		}
	}
	return counts
}

func checkNoNewExpiries(controllers []*node, countsBefore, countsAfter []int) error {
	for index, controller := range controllers {
		if countsAfter[index] > countsBefore[index] {
			return fmt.Errorf("%s has timed out, although its zone is running", controller.Name)
		}
	}
	return nil
}
