package ocpp

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/draft"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// reportedDetails is what the latest Status had.
type reportedDetails struct {
	wire.StatusDetails
	// encoding is compared instead of the messages, whose dozen objects are rarely in the cache.
	encoding []byte
}

// detailsDraft is the memory of one call of getDetails.
type detailsDraft struct {
	draft.Messages
	status    chargerpb.Status
	extension chargerpb.OcppStatus
	handover  chargerpb.OcppHandover
	encoding  []byte
}

var detailsDrafts = sync.Pool{New: func() any { return &detailsDraft{} }}

// getDetails builds the details, and returns the previous messages if they are equal. The router then leaves them out.
func (s *Session) getDetails(now time.Time) wire.StatusDetails {
	d := detailsDrafts.Get().(*detailsDraft)
	defer detailsDrafts.Put(d)
	d.Reset()
	d.status.Connectors = s.appendConnectors(d.status.Connectors[:0], now, &d.Messages)
	d.status.Ocpp, d.extension.Handover = &d.extension, s.buildHandover(now, d)

	byteCount := d.status.SizeVT()
	d.encoding = slices.Grow(d.encoding[:0], byteCount)[:byteCount]
	_, _ = d.status.MarshalToSizedBufferVT(d.encoding) // The generated code has no error of its own.
	if reported := &s.details; !bytes.Equal(d.encoding, reported.encoding) {
		reported.Connectors, reported.Handover = nil, d.extension.Handover.CloneVT()
		for _, report := range d.status.Connectors {
			reported.Connectors = append(reported.Connectors, report.CloneVT())
		}
		reported.encoding = append(reported.encoding[:0], d.encoding...)
	}
	return s.details.StatusDetails
}
