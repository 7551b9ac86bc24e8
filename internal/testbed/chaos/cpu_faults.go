package chaos

import (
	"context"
	"time"
)

func (i *injection) starveServer(ctx context.Context) error {
	return i.disruptServer(ctx, func(nodes ...*node) (func() error, error) {
		i.logStep("starve %s", nodes[0].Name)
		return nodes[0].Starve()
	}, i.drawDuration(2*time.Second, 2*maxBriefDuration))
}
