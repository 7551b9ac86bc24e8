package controller

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// A node serves its metrics before its role has started. The race detector reports each field that is set after the registration of its collector.
func TestSiteIsCompleteBeforeItsMetricsAreRegistered(t *testing.T) {
	localNode := nodetest.New(t, pkitest.New(t), pki.RoleController, "controller-1")
	var scraper sync.WaitGroup
	defer scraper.Wait()
	scraper.Go(func() {
		for isRegistered := false; !isRegistered; time.Sleep(time.Millisecond) {
			families, err := localNode.Registry.Gather()
			assert.NoError(t, err)
			for _, family := range families {
				isRegistered = isRegistered || family.GetName() == metricPrefix+"depots"
			}
		}
	})
	NewSite(Config{Node: localNode}, nil, &wire.Site{DepotId: "north"})
}
