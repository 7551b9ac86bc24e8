package localcluster

import (
	"context"
	"fmt"
	"strconv"
	"strings"
)

// ReadMetric returns the value of a metric without labels.
func (n *Node) ReadMetric(ctx context.Context, name string) (float64, error) {
	metrics, err := probeEndpoint(ctx, n.MetricsURL)
	if err != nil {
		return 0, err
	}
	for line := range strings.Lines(string(metrics)) {
		if value, isFound := strings.CutPrefix(line, name+" "); isFound {
			return strconv.ParseFloat(strings.TrimSpace(value), 64)
		}
	}
	return 0, fmt.Errorf("%s has no metric %s", n.Name, name)
}
