package operator

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

func TestUpgradeStatusNamesASiteNodeOfTheEarlierRelease(t *testing.T) {
	var output report
	output.addUpgradeStatus(&client.ClusterStatus{
		ClusterVersion: 5, APIs: []client.NodeStatus{{Name: "api-1", Version: 6}}, Sites: []client.SiteStatus{{Name: "site-north", Version: 5}},
	})
	assert.Contains(t, output.text.String(), "Not upgraded yet: site-north.")
}
