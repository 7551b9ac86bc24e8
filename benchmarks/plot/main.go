// Command plot draws the latency series of benchmark results as one SVG image,
// with a panel for each result.
//
//	ampgrant bench --workload flip --series 100ms --json >flip.json
//	ampgrant bench --workload storm --series 100ms --json >storm.json
//	go run ./benchmarks/plot flip.json storm.json >latency.svg
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/veltra-depots/ampgrant/internal/testbed/bench"
)

func main() {
	if err := printPlot(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "plot:", err)
		os.Exit(1)
	}
}

func printPlot(paths []string) error {
	if len(paths) == 0 {
		return errors.New("usage: plot RESULT.json... >PLOT.svg")
	}
	results := make([]bench.Result, len(paths))
	for index, path := range paths {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(data, &results[index]); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if len(results[index].Series) == 0 {
			return fmt.Errorf("%s has no series; run ampgrant bench with --series 100ms --json", path)
		}
	}
	_, err := os.Stdout.WriteString(drawResults(results))
	return err
}
