package verify

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/history"
	"github.com/veltra-depots/ampgrant/internal/history/historypb"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// requestChunkSize is the number of requests that one goroutine parses.
const requestChunkSize = 2048

// recording is a history in memory.
type recording struct {
	fleet *fleet
	files []*eventFile
	hosts []string
	// depots has the selected depots.
	depots []*depotEvents
}

type depotEvents struct {
	depot    *depot
	chargers []chargerEvents
}

// eventFile has the events of one process.
type eventFile struct {
	path        string
	index       int32
	hostName    string
	host        int // an index of recording.hosts
	span        interval
	eventCount  int
	isTruncated bool
	// hasChargerEvents is set for the file of a controller or a simulator.
	hasChargerEvents bool
	hasStates        bool

	markers []marker
	calls   []*callList
	// grants and states are indexed by depot, until they are moved to a depotEvents.
	grants []blockList[grant]
	states []blockList[state]
	// receipts is indexed by depot.
	receipts []blockList[receipt]
}

type marker struct {
	time int64
	kind string
}

// loadRecording leaves out this host's events after cutoffTime. The files of a
// running cluster are opened one after another, so such an event could lack its cause.
func loadRecording(directory string, shard Shard, cutoffTime time.Time) (*recording, error) {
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
	r := &recording{fleet: f}
	var readers, parsers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	parsers.SetLimit(runtime.GOMAXPROCS(0))
	for index, path := range paths {
		file := &eventFile{
			path: path, index: int32(index), span: interval{start: never},
			grants: make([]blockList[grant], len(f.depots)), states: make([]blockList[state], len(f.depots)),
			receipts: make([]blockList[receipt], len(f.depots)),
		}
		r.files = append(r.files, file)
		readers.Go((&fileLoader{file: file, fleet: f, shard: shard, parsers: &parsers, localHost: localHost, cutoffTime: cutoffTime}).loadFile)
	}
	if err := errors.Join(readers.Wait(), parsers.Wait()); err != nil {
		return nil, err
	}
	if r.countEvents() == 0 {
		return nil, fmt.Errorf("history %s has no events", directory)
	}
	r.indexHosts()
	r.groupByCharger(shard)
	return r, nil
}

func (r *recording) countEvents() int {
	count := 0
	for _, file := range r.files {
		count += file.eventCount
	}
	return count
}

func (r *recording) indexHosts() {
	for _, file := range r.files {
		if !slices.Contains(r.hosts, file.hostName) {
			r.hosts = append(r.hosts, file.hostName)
		}
		file.host = slices.Index(r.hosts, file.hostName)
	}
}

func (r *recording) groupByCharger(shard Shard) {
	for _, d := range r.fleet.depots {
		if shard.containsDepot(d.index) {
			r.depots = append(r.depots, &depotEvents{depot: d, chargers: make([]chargerEvents, len(d.chargers))})
		}
	}
	files := slices.SortedFunc(slices.Values(r.files), func(a, b *eventFile) int { return cmp.Compare(a.span.start, b.span.start) })
	runParallel(len(r.depots), func(index int) {
		events := r.depots[index]
		events.allocateEvents(files)
		for _, file := range files {
			r.moveEvents(file, events)
		}
		for i := range events.chargers {
			events.chargers[i].charger = events.depot.chargers[i]
			events.chargers[i].linkEvents()
		}
	})
}

// allocateEvents gives each charger's slices their final capacity.
func (e *depotEvents) allocateEvents(files []*eventFile) {
	grantCounts, stateCounts := make([]int, len(e.chargers)), make([]int, len(e.chargers))
	for _, file := range files {
		for g := range file.grants[e.depot.index].iterateElements() {
			grantCounts[g.charger]++
		}
		for s := range file.states[e.depot.index].iterateElements() {
			stateCounts[s.charger]++
		}
	}
	for i := range e.chargers {
		e.chargers[i].grants, e.chargers[i].states = make([]grant, 0, grantCounts[i]), make([]state, 0, stateCounts[i])
	}
}

func (r *recording) moveEvents(file *eventFile, events *depotEvents) {
	depotIndex := events.depot.index
	for g := range file.grants[depotIndex].iterateElements() {
		events.chargers[g.charger].grants = append(events.chargers[g.charger].grants, *g)
	}
	for s := range file.states[depotIndex].iterateElements() {
		e := &events.chargers[s.charger]
		if last := len(e.states) - 1; last >= 0 && e.states[last].file != s.file {
			e.states = append(e.states, newStoppedState(e.states[last], r.files[e.states[last].file].span.end))
		}
		e.states = append(e.states, *s)
	}
	file.grants[depotIndex], file.states[depotIndex] = nil, nil
}

// newStoppedState returns the state of a charger whose simulator process ended
// at stopTime and was restarted later: it is powered off until it boots again.
func newStoppedState(last state, stopTime int64) state {
	last.clock += (stopTime - last.time) / 1000
	last.minStatusClock = max(last.minStatusClock, last.clock)
	last.time, last.activeAmps, last.expiresAt, last.isConnected, last.hasLeaseExpired = stopTime, 0, 0, false, false
	return last
}

// fileLoader fills an eventFile. Other goroutines parse its requests.
type fileLoader struct {
	file     *eventFile
	fleet    *fleet
	shard    Shard
	parsers  *errgroup.Group
	requests []*historypb.Event

	localHost  string
	cutoffTime time.Time
}

func (l *fileLoader) loadFile() error {
	reader, err := history.Open(l.file.path)
	if err != nil {
		return err
	}
	defer reader.Close()
	openTime := time.Now()
	var event historypb.Event
	var sent chargerpb.Grant
	var reported historypb.ChargerState
	for {
		encoded, err := reader.Next()
		if errors.Is(err, io.EOF) {
			l.file.hostName, l.file.isTruncated = reader.Host, reader.IsTruncated
			l.parseRequests()
			return nil
		}
		if err != nil {
			return err
		}
		// Decoding into existing messages saves an allocation for each event.
		sent, reported = chargerpb.Grant{}, historypb.ChargerState{}
		event = historypb.Event{GrantSent: &sent, ChargerState: &reported}
		err = event.UnmarshalVT(encoded)
		isAfterCutoff := event.UnixNanos > l.cutoffTime.UnixNano() && event.UnixNanos <= openTime.UnixNano() && reader.Host == l.localHost
		if err == nil && !isAfterCutoff {
			err = l.addEvent(&event)
		}
		if err != nil {
			return fmt.Errorf("%s: event %d: %w", l.file.path, l.file.eventCount, err)
		}
	}
}

func (l *fileLoader) addEvent(event *historypb.Event) error {
	file := l.file
	file.eventCount++
	if event.UnixNanos <= 0 || event.UnixNanos >= never {
		return fmt.Errorf("unix_nanos %d is out of range", event.UnixNanos)
	}
	file.span = interval{min(file.span.start, event.UnixNanos), max(file.span.end, event.UnixNanos)}
	switch {
	case event.Marker != nil:
		file.markers = append(file.markers, marker{event.UnixNanos, event.Marker.Kind})
	case event.Request != nil:
		l.requests = append(l.requests, &historypb.Event{UnixNanos: event.UnixNanos, Request: event.Request})
		if len(l.requests) == requestChunkSize {
			l.parseRequests()
		}
	default:
		return l.addChargerEvent(event)
	}
	return nil
}

func (l *fileLoader) addChargerEvent(event *historypb.Event) error {
	c := l.fleet.chargersByID[event.ChargerId]
	isGrant, isState := event.GrantSent.Epoch > 0, event.ChargerState.BootId > 0
	if c == nil {
		return fmt.Errorf("charger_id %q is not in %s", event.ChargerId, history.TopologyFileName)
	}
	if isReceipt := event.StatusReceived != nil; isGrant && isState || (isGrant || isState) == isReceipt {
		return fmt.Errorf("charger %s: expected either a grant with an epoch, a state with a boot_id or a receipt", c.id)
	}
	file, depotIndex := l.file, c.depot.index
	file.hasChargerEvents, file.hasStates = true, file.hasStates || isState
	from := origin{time: event.UnixNanos, file: file.index, charger: int32(c.index)}
	switch {
	case !l.shard.containsDepot(depotIndex):
	case isGrant:
		file.grants[depotIndex].add(newGrant(from, event.GrantSent))
	case isState:
		file.states[depotIndex].add(newState(from, event.ChargerState))
	default:
		file.receipts[depotIndex].add(receipt{from, statusID{event.StatusReceived.BootId, event.StatusReceived.Clock}})
	}
	return nil
}

func (l *fileLoader) parseRequests() {
	if len(l.requests) == 0 {
		return
	}
	requests, calls := l.requests, &callList{}
	l.requests, l.file.calls = nil, append(l.file.calls, calls)
	l.parsers.Go(func() error {
		for _, event := range requests {
			if err := calls.addRequest(event, l.fleet); err != nil {
				return fmt.Errorf("%s: %s %s: %w", l.file.path, event.Request.Method, event.Request.Path, err)
			}
		}
		return nil
	})
}

// runParallel calls run for each index below count, on all cores.
func runParallel(count int, run func(index int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range count {
		group.Go(func() error {
			run(index)
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
}
