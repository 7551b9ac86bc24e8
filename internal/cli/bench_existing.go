package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/veltra-depots/ampgrant/internal/cli/operator"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench/load"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

// existingClusterOptions direct a benchmark at a running cluster.
type existingClusterOptions struct {
	manifestFile, tokenFile string
	apiURLs, simulatorURLs  []string
	processes               []string
	shard                   string
	startUnixSeconds        int64
}

func (o *existingClusterOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.manifestFile, "cluster", "", "use the running cluster that this cluster.json `file` describes")
	flags.StringVar(&o.tokenFile, "token-file", "", "use a running cluster, with the admin token in this `file`")
	flags.StringSliceVar(&o.apiURLs, "api-url", nil, "`URLs` of the running cluster's api nodes; without any, no rules are sent")
	flags.StringSliceVar(&o.simulatorURLs, "sim-url", nil, "`URLs` of the running cluster's simulators on this machine")
	flags.StringSliceVar(&o.processes, "process", nil, "`ROLE=PID` of nodes on this machine whose CPU and memory are measured")
	flags.StringVar(&o.shard, "shard", "", "send the changes of share `I/N` of the rules, with I from 0")
	flags.Int64Var(&o.startUnixSeconds, "start-at", 0, "Unix time in `seconds` at which all generators start to measure")
}

func (o *existingClusterOptions) isSelected() bool {
	return o.manifestFile+o.tokenFile+o.shard != "" || len(o.apiURLs)+len(o.simulatorURLs)+len(o.processes) > 0 || o.startUnixSeconds != 0
}

func runOnExistingCluster(ctx context.Context, options *benchOptions) error {
	existing, run := &options.existing, &options.run
	manifest, err := existing.readManifest()
	if err != nil {
		return err
	}
	target := load.Target{APIURLs: existing.apiURLs, SimulatorURLs: manifest.SimulatorURLs, Tokens: manifest.Tokens}
	if len(target.APIURLs) == 0 && manifest.APIURL != "" {
		target.APIURLs = []string{manifest.APIURL}
	}
	if existing.shard != "" {
		if run.ShardIndex, run.ShardCount, err = parseShard(existing.shard); err != nil {
			return err
		}
	}
	if existing.startUnixSeconds != 0 {
		// Now's monotonic reading keeps a step of the wall clock out of the schedule.
		run.StartTime = time.Now().Add(time.Until(time.Unix(existing.startUnixSeconds, 0)))
	}
	switch {
	case run.HistoryDirectory == "":
		return errors.New("a running cluster requires --history-dir, with the directory in which its controllers and simulators record")
	case run.Workload.HasFaults() && !options.isVerificationSkipped:
		return fmt.Errorf("workload %q on a running cluster requires --no-verify, since you inject its faults", run.Workload.Name)
	case run.ShardCount > 1 && (run.StartTime.IsZero() || !options.isVerificationSkipped):
		return fmt.Errorf("--shard %q requires --start-at and --no-verify", existing.shard)
	}
	return bench.RunOnExistingCluster(ctx, *run, target, manifest.Nodes)
}

// readManifest returns the manifest file, if any, with the flags added.
func (o *existingClusterOptions) readManifest() (*localcluster.Manifest, error) {
	manifest := &localcluster.Manifest{}
	if o.manifestFile != "" {
		var err error
		if manifest, err = localcluster.ReadManifest(o.manifestFile); err != nil {
			return nil, err
		}
	}
	if o.tokenFile != "" {
		bearer, err := operator.ReadTokenFile(o.tokenFile)
		if err != nil {
			return nil, err
		}
		manifest.Tokens = map[string]string{token.RoleAdmin: bearer}
	}
	if manifest.Tokens[token.RoleAdmin] == "" {
		return nil, errors.New("a running cluster requires an admin token, from --cluster or --token-file")
	}
	manifest.SimulatorURLs = append(manifest.SimulatorURLs, o.simulatorURLs...)
	for _, process := range o.processes {
		role, pidText, _ := strings.Cut(process, "=")
		pid, err := strconv.Atoi(pidText)
		if err != nil || !slices.Contains(localcluster.Roles, localcluster.Role(role)) {
			return nil, fmt.Errorf("--process %q must have the form ROLE=PID, with a role of %v", process, localcluster.Roles)
		}
		manifest.Nodes = append(manifest.Nodes, localcluster.ManifestNode{Role: localcluster.Role(role), PID: pid})
	}
	return manifest, nil
}
