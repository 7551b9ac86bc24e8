// Command record creates the archive of a release for package releases, in about four minutes:
//
//	go run ./test/releases/record -binary ampgrant-cd1c64c -version 3 -base-port 11700 -output test/releases/cd1c64c.zip
//
// Each archive needs 100 ports of its own.
package main

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/test/releases"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 100 * time.Millisecond
	// walPaddingBytes is what remains of the zeros with which a log file is preallocated.
	walPaddingBytes = 8 << 10
)

func main() {
	r := &recorder{}
	flag.StringVar(&r.binary, "binary", "", "`path` of the released ampgrant")
	flag.IntVar(&r.version, "version", 0, "its cluster version")
	flag.IntVar(&r.basePort, "base-port", 0, "first `port` of the cluster")
	outputPath := flag.String("output", "", "`path` of the archive")
	flag.Parse()
	r.binary = requireValue(filepath.Abs(r.binary))
	r.directory = requireValue(os.MkdirTemp("", "ampgrant-release-"))
	defer os.RemoveAll(r.directory)

	r.runScenario()
	trimDirectory(r.directory)
	resumed, restored := r.recordExchanges(false), r.recordExchanges(true)
	requireSuccess(os.WriteFile(filepath.Join(r.directory, releases.ResumedFile), requireValue(json.Marshal(resumed)), 0o600))
	requireSuccess(os.WriteFile(filepath.Join(r.directory, releases.RestoredFile), requireValue(json.Marshal(restored)), 0o600))

	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	requireSuccess(archive.AddFS(os.DirFS(r.directory)))
	requireSuccess(archive.Close())
	requireSuccess(os.WriteFile(*outputPath, content.Bytes(), 0o644))
}

// trimDirectory removes the preallocated space, and the files that name this machine's paths.
func trimDirectory(directory string) {
	listFiles := func(pattern string) []string {
		return slices.Concat(
			requireValue(filepath.Glob(filepath.Join(directory, releases.StoreDirectory, pattern))),
			requireValue(filepath.Glob(filepath.Join(directory, releases.StoreDirectory, "records", "*", pattern))))
	}
	for _, path := range listFiles("raft/*/wal/*.wal") {
		content := requireValue(os.ReadFile(path))
		requireSuccess(os.Truncate(path, int64(len(bytes.TrimRight(content, "\x00"))/walPaddingBytes+2)*walPaddingBytes))
	}
	for _, path := range slices.Concat(
		listFiles("raft/*/wal/*.tmp"), listFiles("archive*"), listFiles("raft/reserve*"),
		[]string{filepath.Join(directory, "logs")},
	) {
		requireSuccess(os.RemoveAll(path))
	}
}

// requireSuccess panics, so that the deferred calls stop the cluster.
func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func waitUntil(check func() error) {
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			panic(fmt.Errorf("after %v: %w", waitTimeout, err))
		}
		time.Sleep(pollInterval)
	}
}
