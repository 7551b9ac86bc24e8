// Command etcd replays an ampgrant trace on a three-member etcd and reports the
// time from each scheduled write to its delivery on a watch. See README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

type options struct {
	TraceDirectory     string        `json:"-"`
	ParentDirectory    string        `json:"-"`
	BasePort           int           `json:"-"`
	CompactionInterval time.Duration `json:"-"`
	IsRulesOnly        bool          `json:"rules_only"`
	BatchSize          int           `json:"batch_size"`
	WriterCount        int           `json:"writer_count"`
}

func main() {
	runMemberIfChild()
	var o options
	pflag.StringVar(&o.TraceDirectory, "trace", "", "`directory` written by ampgrant bench --write-trace")
	pflag.StringVar(&o.ParentDirectory, "data-dir", os.TempDir(), "`directory` in which the members' data is kept during the run")
	pflag.IntVar(&o.BasePort, "base-port", 0, "first of 9 loopback `port`s (default: free ones)")
	pflag.DurationVar(&o.CompactionInterval, "compaction-interval", 10*time.Second, "`interval` between compactions")
	pflag.BoolVar(&o.IsRulesOnly, "rules-only", false, "write no targets")
	pflag.IntVar(&o.BatchSize, "batch-size", 1, "highest `count` of waiting changes that share a transaction")
	pflag.IntVar(&o.WriterCount, "writers", 0, "highest `count` of requests in flight (default: 1024, or 4 with batches)")
	pflag.Parse()
	if err := printReport(o); err != nil {
		fmt.Fprintln(os.Stderr, "etcd benchmark:", err)
		os.Exit(1)
	}
}

func printReport(o options) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	result, err := runBenchmark(ctx, o)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}

func runBenchmark(ctx context.Context, o options) (*report, error) {
	switch {
	case o.TraceDirectory == "":
		return nil, errors.New("--trace is required")
	case o.BatchSize < 1 || o.WriterCount < 0 || o.CompactionInterval <= 0:
		return nil, fmt.Errorf("--batch-size %d, --writers %d and --compaction-interval %v must be above 0", o.BatchSize, o.WriterCount, o.CompactionInterval)
	case o.WriterCount == 0 && o.BatchSize == 1:
		o.WriterCount = 1024
	case o.WriterCount == 0:
		o.WriterCount = 4
	}
	trace, err := workload.ReadTrace(o.TraceDirectory)
	if err != nil {
		return nil, err
	}
	setup, changes, err := planChanges(trace, o.IsRulesOnly)
	if err != nil {
		return nil, err
	}
	members, err := startCluster(o.ParentDirectory, o.BasePort)
	if err != nil {
		return nil, err
	}
	defer members.stop()
	run := &replay{options: o, header: trace.Header, members: members, changes: changes}
	if err := run.execute(ctx, setup); err != nil {
		return nil, err
	}
	return run.buildReport(), nil
}
