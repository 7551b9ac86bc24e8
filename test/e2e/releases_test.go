package e2e

import (
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/provision"
	"github.com/veltra-depots/ampgrant/pkg/client"
	"github.com/veltra-depots/ampgrant/test/releases"
)

func TestReleasedDataOpensWhole(t *testing.T) {
	t.Parallel()
	for _, commit := range releases.Commits {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			resumed := releases.Extract(t, commit)
			basePort := reserveReleasedPorts(t, resumed)
			// After a difference, each further subtest would wait out its timeout too.
			require.True(t, t.Run("data directory", func(t *testing.T) { checkExchanges(t, resumed, readExchanges(t, commit, releases.ResumedFile)) }))
			t.Run("second start", func(t *testing.T) { checkExchanges(t, resumed, readExchanges(t, commit, releases.ResumedFile)) })
			t.Run("released backup", func(t *testing.T) { checkRestore(t, commit, releases.Extract(t, commit), releases.BackupFile) })
			t.Run("upgraded backup", func(t *testing.T) { checkRestore(t, commit, resumed, releases.BackupFile) })
			if releases.HasArchive(resumed) {
				t.Run("released archive", func(t *testing.T) { checkRestore(t, commit, releases.Extract(t, commit), releases.ArchiveDirectory) })
			}
			t.Run("dev", func(t *testing.T) {
				directory := releases.Extract(t, commit)
				if releases.HasArchive(directory) {
					closeSites(t, directory, "a-yard", "b-yard")
				}
				checkDevResumes(devDirectory{t: t, path: directory, basePort: basePort}, readExchanges(t, commit, releases.ResumedFile))
			})
		})
	}
}

func checkRestore(t *testing.T, commit, directory, source string) {
	request, err := releases.Restore(binary, directory, source)
	require.NoError(t, err)
	first := releases.Exchange{Request: request, Response: releases.Response{Status: http.StatusOK, Body: object{}}}
	checkExchanges(t, directory, slices.Insert(readExchanges(t, commit, releases.RestoredFile), 0, first))
}

// closeSites ends the open delegations, since the copy of a site's lock file is another lock.
func closeSites(t *testing.T, directory string, depotIDs ...string) {
	tokens, err := provision.Directory(filepath.Join(directory, "nodes")).ReadTokens()
	require.NoError(t, err)
	var exchanges []releases.Exchange
	for _, id := range depotIDs {
		request := releases.Request{Route: "POST /v1/depots/" + id + "/close-site", Bearer: tokens[token.RoleAdmin]}
		exchanges = append(exchanges, releases.Exchange{Request: request, Response: releases.Response{Status: http.StatusOK, Body: object{}}})
	}
	checkExchanges(t, directory, exchanges)
}

// reserveReleasedPorts waits because another run of the test may use the same ports.
func reserveReleasedPorts(t *testing.T, directory string) (basePort int) {
	layout, err := releases.ReadLayout(directory)
	require.NoError(t, err)
	waitUntil(t, func() error {
		reservation, err := net.Listen("tcp", releases.FormatAddress(layout.BasePort+99))
		if err == nil {
			t.Cleanup(func() { reservation.Close() })
		}
		return err
	})
	return layout.BasePort
}

func readExchanges(t *testing.T, commit, fileName string) (exchanges []releases.Exchange) {
	content, err := os.ReadFile(filepath.Join(releases.Extract(t, commit), fileName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(content, &exchanges))
	require.NotEmpty(t, exchanges)
	for _, exchange := range exchanges {
		// A removed depot now keeps its circuits until it has drained, and the upgrade recovers them. No release showed any, and f5d0639 has not kept the rating.
		if strings.HasSuffix(exchange.Request.Route, "-closing/status") {
			status, ratingAmps := exchange.Response.Body.(object), 40.0
			if commit == "f5d0639" {
				ratingAmps = topology.MaxCircuitAmps
			}
			status["rating_amps"], status["circuits"] = ratingAmps, []any{object{"rating_amps": ratingAmps}}
		}
		// The summary of a total now names the chargers of all its depots, after those of the one that cd1c64c named.
		if commit == "cd1c64c" && strings.Contains(exchange.Request.Route, "/a-total/history?") {
			for _, longest := range exchange.Response.Body.(object)["summary"].(object)["longest_excesses"].([]any)[:2] {
				excess := longest.(object)["excess"].(object)
				excess["chargers"] = append(excess["chargers"].([]any), object{})
			}
		}
		if strings.Contains(exchange.Request.Route, "/history?") {
			deleteChargerAmountsOfTotals(exchange.Response.Body.(object))
		}
	}
	// Of two overlapping records of a total with equal amounts, cd1c64c showed both while the longer was open, and one after its restore
	// had ended that. The end of a record now changes no interval, so a restore gives the histories that cd1c64c gave before it.
	if commit == "cd1c64c" && fileName == releases.RestoredFile {
		resumed := readExchanges(t, commit, releases.ResumedFile)
		for index, restored := range exchanges {
			if route := restored.Request.Route; strings.Contains(route, "/history?") {
				exchanges[index].Response = resumed[slices.IndexFunc(resumed, func(other releases.Exchange) bool { return other.Request.Route == route })].Response
			}
		}
	}
	return exchanges
}

// deleteChargerAmountsOfTotals allows for one intended change. An excess of a total now takes its chargers
// from the depot's record that covers most of it. fbd6c88 took the last, in which their leases had ended.
func deleteChargerAmountsOfTotals(history object) {
	for _, interval := range history["intervals"].([]any) {
		excess, _ := interval.(object)["excess"].(object)
		if chargers, _ := excess["chargers"].([]any); excess["total"] != nil {
			for _, charger := range chargers {
				delete(charger.(object), "exposure_amps")
				delete(charger.(object), "excess_amps")
			}
		}
	}
}

// checkExchanges compares this build's responses with those of the released binary. It then
// replaces the directory's backup by one of this build.
func checkExchanges(t *testing.T, directory string, exchanges []releases.Exchange) {
	nodes, err := releases.StartNodes(binary, directory, t.Output())
	require.NoError(t, err)
	defer func() { assert.NoError(t, nodes.Kill()) }()

	// The nodes are starting, and a history's last gap gets its cause from the new owner.
	waitUntil(t, func() error {
		var errs []error
		exchanges = slices.DeleteFunc(exchanges, func(exchange releases.Exchange) bool {
			err := exchange.Check(nodes.APIURL)
			errs = append(errs, err)
			return err == nil
		})
		return errors.Join(errs...)
	})

	tokens, err := provision.Directory(filepath.Join(directory, "nodes")).ReadTokens()
	require.NoError(t, err)
	backup, err := os.Create(filepath.Join(directory, releases.BackupFile))
	require.NoError(t, err)
	defer backup.Close()
	require.NoError(t, client.New(nodes.APIURL, tokens[token.RoleAdmin]).DownloadBackup(t.Context(), backup))
}

// constantRoutes read what running chargers do not change.
var constantRoutes = regexp.MustCompile(`^GET /v1/(topology|rules$|rules\?|tokens|departures|vehicles|billing|events)|/(tariff|plan-settings)$`)

// checkDevResumes requires that the finalization keeps the data, that a charger with its old key
// follows a new rule, and that the depots are as the released binary's API had left them.
func checkDevResumes(directory devDirectory, exchanges []releases.Exchange) {
	run := directory.start("--idle")
	var finalized object
	waitUntil(run.t, func() error { return run.call(http.MethodPost, "/v1/cluster/finalize", nil, &finalized) })
	assert.EqualValues(run.t, wire.Version, finalized["cluster_version"])
	for _, exchange := range exchanges {
		if constantRoutes.MatchString(exchange.Request.Route) {
			waitUntil(run.t, func() error { return exchange.Check(run.manifest.APIURL) })
		}
	}
	assert.ErrorContains(run.t, run.call(http.MethodGet, "/v1/depots/b-closing", nil, nil), "status 404")
	run.putRule("after-upgrade", newChargerCap("b-van", 13))
	run.callSimulator(http.MethodPatch, "/v1/chargers/b-van", object{"demand_max_amps": 32}, nil)
	run.waitForActiveAmps(13)
	require.NoError(run.t, run.stop(syscall.SIGTERM))
}
