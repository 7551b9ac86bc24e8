package main

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const recordFormatVersion = 1

// Markers divide a record into phases, and describe injected faults.
const (
	markerFault            = "fault"
	markerMajorityLost     = "majority_lost"     // after a majority of the stores has exited
	markerMajorityRestored = "majority_restored" // before the first of them is started
	markerHealthy          = "healthy"           // all faults have ended, and the cluster has recovered
	markerFailure          = "failure"           // a node crashed, or the cluster did not recover
	markerEnd              = "end"
)

// event is one line of a record. One process records everything, so all times
// are from one monotonic clock. A message is recorded before it is sent and
// after it is received.
type event struct {
	Time          time.Duration `json:"time_ns"`
	FormatVersion int           `json:"format_version,omitempty"`
	Marker        string        `json:"marker,omitempty"`
	Text          string        `json:"text,omitempty"`

	Device deviceID `json:"device,omitzero"`
	// IsLost is set for a frame that the device's link dropped.
	IsLost bool              `json:"lost,omitempty"`
	Boot   *boot             `json:"boot,omitempty"`
	Status *chargerpb.Status `json:"status,omitempty"`
	Grant  *chargerpb.Grant  `json:"grant,omitempty"`
	Fence  *chargerpb.Fence  `json:"fence,omitempty"`
	Close  *chargerpb.Close  `json:"close,omitempty"`
	// Silence is the time for which a connection carried no frame to the device, if it exceeds minRecordedSilence.
	Silence time.Duration `json:"silence_ns,omitempty"`
	// ImpairmentDuration is the time for which the device's link drops or delays frames from now on.
	ImpairmentDuration time.Duration `json:"impairment_ns,omitempty"`

	// Attempt pairs a Request with its Response.
	Attempt  int64     `json:"attempt,omitempty"`
	Request  *request  `json:"request,omitempty"`
	Response *response `json:"response,omitempty"`
}

// deviceID names a physical device. A spare has the same charger id and another key.
type deviceID struct {
	Charger string `json:"charger"`
	IsSpare bool   `json:"spare,omitempty"`
}

// boot starts a device's clock at 0.
type boot struct {
	ID        uint64  `json:"id"`
	ClockRate float64 `json:"clock_rate"`
}

// recordWriter writes events as gzip-compressed JSON lines. It is safe for concurrent use.
type recordWriter struct {
	startTime time.Time

	mutex      sync.Mutex
	file       *os.File
	compressor *gzip.Writer
	encoder    *json.Encoder
	err        error
}

func createRecord(path string) (*recordWriter, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
	if err != nil {
		return nil, err
	}
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // fails only for an invalid level
	w := &recordWriter{startTime: time.Now(), file: file, compressor: compressor, encoder: json.NewEncoder(compressor)}
	w.addEvent(event{FormatVersion: recordFormatVersion, Text: w.startTime.UTC().Format(time.RFC3339Nano)})
	return w, nil
}

// addEvent returns the time that it recorded. Close reports a failed write.
func (w *recordWriter) addEvent(e event) time.Time {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	e.Time = now.Sub(w.startTime)
	if w.err == nil {
		w.err = w.encoder.Encode(&e)
	}
	return now
}

func (w *recordWriter) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return errors.Join(w.err, w.compressor.Close(), w.file.Close())
}

func readRecord(path string) ([]*event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(bufio.NewReader(file))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	var events []*event
	for decoder := json.NewDecoder(decompressor); decoder.More(); {
		e := &event{}
		if err := decoder.Decode(e); err != nil {
			return nil, fmt.Errorf("read event %d of %s: %w", len(events), path, err)
		}
		events = append(events, e)
	}
	if len(events) == 0 || events[0].FormatVersion != recordFormatVersion {
		return nil, fmt.Errorf("%s is not a record of format version %d", path, recordFormatVersion)
	}
	return events, nil
}
