package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
)

// prometheusServer is a Prometheus process with the released alert rules.
type prometheusServer struct {
	t   *testing.T
	url string
}

func findPrometheus(t *testing.T) string {
	path, err := exec.LookPath("prometheus")
	if err != nil {
		t.Skip("prometheus is not on PATH")
	}
	return path
}

// startPrometheus returns once every node of c has been scraped. The label instance is the node's name.
func startPrometheus(t *testing.T, c *testCluster) *prometheusServer {
	t.Helper()
	var targets []object
	for _, node := range c.GetNodes(serverRoles...) {
		targets = append(targets, object{"targets": []string{strings.TrimPrefix(node.MonitorURL, "http://")}, "labels": object{"instance": node.Name}})
	}
	rulesPath, err := filepath.Abs("../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	config, err := json.Marshal(object{
		"global":         object{"scrape_interval": "2s", "evaluation_interval": "1s"},
		"rule_files":     []string{rulesPath},
		"scrape_configs": []object{{"job_name": "ampgrant", "static_configs": targets}},
	})
	require.NoError(t, err)
	address := nodetest.ReserveAddress(t).String()
	command := exec.CommandContext(t.Context(), findPrometheus(t), "--config.file", writeFile(t, "prometheus.yml", string(config)),
		"--storage.tsdb.path", t.TempDir(), "--web.listen-address", address, "--log.level", "error")
	command.Stderr = os.Stderr
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.

	p := &prometheusServer{t, "http://" + address}
	waitUntil(t, func() error {
		series, err := p.query("up == 1")
		if err == nil && len(series) < len(targets) {
			err = fmt.Errorf("%d of %d nodes are scraped", len(series), len(targets))
		}
		return err
	})
	return p
}

// query returns the sorted series, each as its labels alertname, depot and instance.
func (p *prometheusServer) query(expression string) ([]string, error) {
	response, err := http.Get(p.url + "/api/v1/query?query=" + url.QueryEscape(expression))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("query %q: %s", expression, response.Status)
	}
	var body struct {
		Data struct {
			Result []struct {
				Metric struct{ Alertname, Depot, Instance string }
			}
		}
	}
	if err := json.NewDecoder(response.Body).Decode(&body); err != nil {
		return nil, err
	}
	var series []string
	for _, result := range body.Data.Result {
		series = append(series, strings.Join(strings.Fields(result.Metric.Alertname+" "+result.Metric.Depot+" "+result.Metric.Instance), " "))
	}
	slices.Sort(series)
	return series, nil
}

// waitForSeries waits until the result of query is exactly expected.
func (p *prometheusServer) waitForSeries(expression string, expected ...string) {
	p.t.Helper()
	slices.Sort(expected)
	waitUntil(p.t, func() error {
		actual, err := p.query(expression)
		if err == nil && !slices.Equal(actual, expected) {
			err = fmt.Errorf("%s is %q, expected %q", expression, actual, expected)
		}
		return err
	})
}
