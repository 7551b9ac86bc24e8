package load

import (
	"context"
	"net/url"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

// GetDepotStatus asks one api node, without retries.
func (g *Generator) GetDepotStatus(ctx context.Context, depotID string) (status client.DepotStatus, err error) {
	err = g.query(ctx, "/v1/depots/"+url.PathEscape(depotID)+"/status", &status)
	return status, err
}
