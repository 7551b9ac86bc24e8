package verify

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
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
	clocks *clockModel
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
	// hasWriter and isUnclosed are as in history.Reader.
	hasWriter, isUnclosed bool
	// cutoff is the time after which events are skipped, on the file's clock.
	cutoff       int64
	skippedCount int
	// pendingWrites counts, by scheduled time, the started writes without a Request.
	pendingWrites map[int64]int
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
	steps    []grantStep
	orders   map[*depot][]orderChange
}

type marker struct {
	time        int64
	kind        string
	description string
}

// loadRecording loads the files at paths, each up to the cutoff with its index,
// and puts their spans, markers and requests on one clock.
func loadRecording(f *fleet, paths []string, cutoffs []int64, shard Shard) (*recording, error) {
	r := &recording{fleet: f}
	var readers, parsers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	parsers.SetLimit(runtime.GOMAXPROCS(0))
	for index, path := range paths {
		file := &eventFile{
			path: path, index: int32(index), span: interval{start: never}, cutoff: cutoffs[index], pendingWrites: map[int64]int{},
			grants: make([]blockList[grant], len(f.depots)), states: make([]blockList[state], len(f.depots)),
			receipts: make([]blockList[receipt], len(f.depots)),
		}
		r.files = append(r.files, file)
		readers.Go((&fileLoader{file: file, fleet: f, shard: shard, parsers: &parsers}).loadFile)
	}
	if err := errors.Join(readers.Wait(), parsers.Wait()); err != nil {
		return nil, err
	}
	if eventCount, skippedCount := r.countEvents(); eventCount == 0 {
		return nil, fmt.Errorf("the history has no events to check (%d skipped)", skippedCount)
	}
	r.indexHosts()
	r.groupByCharger(shard)
	var err error
	if r.clocks, err = estimateClocks(r); err != nil {
		return nil, err
	}
	runParallel(len(r.files), func(index int) { r.clocks.correctFile(r.files[index]) })
	return r, nil
}

func (r *recording) countEvents() (eventCount, skippedCount int) {
	for _, file := range r.files {
		eventCount, skippedCount = eventCount+file.eventCount, skippedCount+file.skippedCount
	}
	return eventCount, skippedCount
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
			events.chargers[i].charger, events.chargers[i].files = events.depot.chargers[i], r.files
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
}

func (l *fileLoader) loadFile() error {
	reader, err := history.Open(l.file.path)
	if err != nil {
		return err
	}
	defer reader.Close()
	var event historypb.Event
	var sent chargerpb.Grant
	var reported historypb.ChargerState
	for {
		encoded, err := reader.Next()
		if errors.Is(err, io.EOF) {
			l.file.hostName, l.file.isTruncated = reader.Host, reader.IsTruncated
			l.file.hasWriter, l.file.isUnclosed = reader.HasWriter, reader.IsUnclosed
			l.parseRequests()
			return nil
		}
		if err != nil {
			return err
		}
		// Decoding into existing messages saves an allocation for each event.
		sent, reported = chargerpb.Grant{}, historypb.ChargerState{}
		event = historypb.Event{GrantSent: &sent, ChargerState: &reported}
		if err = event.UnmarshalVT(encoded); err == nil {
			err = l.addEvent(&event)
		}
		if err != nil {
			return fmt.Errorf("%s: event %d: %w", l.file.path, l.file.eventCount+l.file.skippedCount, err)
		}
	}
}

func (l *fileLoader) addEvent(event *historypb.Event) error {
	file := l.file
	if file.cutoff != never && isAfterCutoff(event, file.cutoff) {
		file.skippedCount++
		return nil
	}
	file.eventCount++
	if event.UnixNanos <= 0 || event.UnixNanos >= never {
		return fmt.Errorf("unix_nanos %d is out of range", event.UnixNanos)
	}
	file.span = interval{min(file.span.start, event.UnixNanos), max(file.span.end, min(event.UnixNanos, file.cutoff))}
	switch {
	case event.Marker.GetKind() == history.MarkerWriteStart:
		file.pendingWrites[event.UnixNanos]++
	case event.Marker != nil:
		file.markers = append(file.markers, marker{event.UnixNanos, event.Marker.Kind, event.Marker.Description})
	case event.OrderChanged != nil:
		return l.addOrder(event.UnixNanos, event.OrderChanged)
	case event.Request != nil:
		file.endPendingWrite(event.Request)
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
		file.grants[depotIndex].add(file.newGrant(from, event.GrantSent))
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
