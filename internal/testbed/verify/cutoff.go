package verify

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
)

// loadConsistentRecording loads a finished history whole. The files of a running
// cluster end at different times, so an event can lack its cause. It loads
// them a second time, up to the cutoff: the last time that all of them cover.
func loadConsistentRecording(directory string, options Options) (*recording, error) {
	startTime := time.Now().UnixNano()
	localHost, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	f, err := readFleet(filepath.Join(directory, history.TopologyFileName))
	if err != nil {
		return nil, err
	}
	paths, err := history.ListFiles(directory)
	if err != nil {
		return nil, err
	}
	cutoffs := slices.Repeat([]int64{never}, len(paths))
	r, err := loadRecording(f, paths, cutoffs, options.Shard)
	if err != nil {
		return nil, err
	}
	cutoff := never
	for _, file := range r.files {
		if !file.isGrowing(options) {
			continue
		}
		if file.hasWriter && file.hostName == localHost {
			cutoff = min(cutoff, r.clocks.convertTime(file.host, startTime))
		} else if file.eventCount > 0 {
			cutoff = min(cutoff, file.span.end)
		}
		for scheduled := range file.pendingWrites {
			cutoff = min(cutoff, r.clocks.convertTime(file.host, scheduled)-1)
		}
	}
	if cutoff == never {
		return r, nil
	}
	cutoff -= r.clocks.errorBound
	for index, file := range r.files {
		cutoffs[index] = r.clocks.convertToHostTime(file.host, cutoff)
	}
	return loadRecording(f, paths, cutoffs, options.Shard)
}

// isGrowing reports whether the file's process may have recorded more events than were read.
func (f *eventFile) isGrowing(options Options) bool {
	return f.hasWriter || f.isUnclosed && options.IsRunning
}

// isAfterCutoff takes a write by its send time, because it can have effects
// before its reply. A request with status 404 is a read.
func isAfterCutoff(event *historypb.Event, cutoff int64) bool {
	if request := event.Request; request != nil && request.Method != http.MethodGet && request.StatusCode != http.StatusNotFound {
		return request.SentUnixNanos > cutoff
	}
	return event.UnixNanos > cutoff
}

func (f *eventFile) endPendingWrite(request *historypb.Request) {
	if request.Method == http.MethodGet {
		return
	}
	if f.pendingWrites[request.ScheduledUnixNanos]--; f.pendingWrites[request.ScheduledUnixNanos] <= 0 {
		delete(f.pendingWrites, request.ScheduledUnixNanos)
	}
}

func (v *verification) listCutoffWarnings(report *Report) (warnings []string) {
	if first := v.files[0]; first.cutoff != never {
		warnings = append(warnings, fmt.Sprintf("the cluster was still running, so %d events after %s are skipped",
			report.SkippedEventCount, formatTime(v.clocks.convertTime(first.host, first.cutoff))))
	}
	isAssumedKilled := func(file *eventFile) bool { return file.isUnclosed && !file.isGrowing(v.options) }
	if report.ViolationCount > 0 && slices.ContainsFunc(v.files, isAssumedKilled) {
		warnings = append(warnings, "unclosed event files count as those of killed processes; if they were copied from a running cluster, use verify --running")
	}
	return warnings
}
