package workload

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"path/filepath"

	"github.com/veltra-depots/ampgrant/internal/common/fleetfile"
)

const (
	formatVersion    = 1
	topologyFileName = "topology.json"
	eventFileName    = "events.jsonl"
	maxLineBytes     = 16 << 20
)

// traceLine is a line of the event file after the header.
type traceLine struct {
	Setup bool `json:"setup,omitempty"`
	Event
}

// WriteTopology writes the fleet to topology.json in directory, which it creates.
func (w *Workload) WriteTopology(directory string) error {
	data, err := json.Marshal(w.Fleet)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, topologyFileName), data, 0o644)
}

// WriteTrace writes the fleet and all events to directory. It refuses to
// replace an event file, which may be the one that w reads.
func (w *Workload) WriteTrace(directory string) (err error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(directory, eventFileName), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	buffer := bufio.NewWriter(file)
	return errors.Join(w.WriteTopology(directory), w.encodeEvents(json.NewEncoder(buffer)), buffer.Flush())
}

func (w *Workload) encodeEvents(encoder *json.Encoder) error {
	if err := encoder.Encode(w.Header); err != nil {
		return err
	}
	for _, event := range w.Setup {
		if err := encoder.Encode(traceLine{Setup: true, Event: event}); err != nil {
			return err
		}
	}
	for event, err := range w.Events {
		if err != nil {
			return err
		}
		if err := encoder.Encode(traceLine{Event: event}); err != nil {
			return err
		}
	}
	return nil
}

// ReadTrace opens a trace. It checks every line first, so that a run does not
// fail halfway.
func ReadTrace(directory string) (*Workload, error) {
	fleet, err := fleetfile.Read(filepath.Join(directory, topologyFileName))
	if err != nil {
		return nil, err
	}
	workload, eventPath := &Workload{Fleet: fleet}, filepath.Join(directory, eventFileName)
	for line, err := range readTraceLines(eventPath, &workload.Header) {
		if err != nil {
			return nil, err
		}
		if line.Setup {
			workload.Setup = append(workload.Setup, line.Event)
		}
	}
	workload.Events = func(yield func(Event, error) bool) {
		for line, err := range readTraceLines(eventPath, &Header{}) {
			if !line.Setup && !yield(line.Event, err) {
				return
			}
		}
	}
	return workload, nil
}

// readTraceLines stores the first line in header and yields the others.
func readTraceLines(path string, header *Header) iter.Seq2[traceLine, error] {
	return func(yield func(traceLine, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(traceLine{}, err)
			return
		}
		defer file.Close()
		reader := &traceReader{scanner: bufio.NewScanner(file), header: header, previousMicros: math.MinInt64}
		reader.scanner.Buffer(nil, maxLineBytes)
		err = reader.readHeader()
		for err == nil {
			var line traceLine
			line, err = reader.readLine()
			if errors.Is(err, io.EOF) || err == nil && !yield(line, nil) {
				return
			}
		}
		yield(traceLine{}, fmt.Errorf("%s line %d: %w", path, reader.lineNumber, err))
	}
}

type traceReader struct {
	scanner        *bufio.Scanner
	header         *Header
	lineNumber     int
	previousMicros int64
}

func (r *traceReader) readHeader() error {
	err := r.decodeLine(r.header)
	switch {
	case r.header.FormatVersion != formatVersion:
		return errors.Join(fmt.Errorf("format_version is %d, expected %d", r.header.FormatVersion, formatVersion), err)
	case err == nil && (r.header.DurationMicros <= 0 || r.header.WarmUpMicros < 0):
		return fmt.Errorf("duration_us %d must be above 0 and warm_up_us %d at least 0", r.header.DurationMicros, r.header.WarmUpMicros)
	}
	return err
}

func (r *traceReader) readLine() (line traceLine, err error) {
	if err := r.decodeLine(&line); err != nil {
		return line, err
	}
	if line.Setup && line.Fault != "" {
		return line, fmt.Errorf("fault %q cannot be a setup event", line.Fault)
	}
	if !line.Setup {
		lowestMicros := max(r.previousMicros, -r.header.WarmUpMicros)
		if line.OffsetMicros < lowestMicros || line.OffsetMicros >= r.header.DurationMicros {
			return line, fmt.Errorf("at_us %d must be at least %d and below %d", line.OffsetMicros, lowestMicros, r.header.DurationMicros)
		}
		r.previousMicros = line.OffsetMicros
	}
	return line, line.validate()
}

// decodeLine skips blank lines, and returns io.EOF after the last line.
func (r *traceReader) decodeLine(value any) error {
	for r.lineNumber++; r.scanner.Scan(); r.lineNumber++ {
		if text := bytes.TrimSpace(r.scanner.Bytes()); len(text) > 0 {
			decoder := json.NewDecoder(bytes.NewReader(text))
			decoder.DisallowUnknownFields()
			return decoder.Decode(value)
		}
	}
	if err := r.scanner.Err(); err != nil {
		return err
	}
	return io.EOF
}
