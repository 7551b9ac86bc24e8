package ocpp

import (
	"bytes"
	"compress/flate"
	"fmt"
	"io"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file stores a billing message that is too large for the handover: abridged, and also compressed if that fits.

// maxExpandedBytes bounds the sum of the payloads that one handover holds compressed.
const maxExpandedBytes = 256 << 10

// getAbridgedFrame keeps only the first and the last of the samples in r, for a handover that lacks the room for all.
func (r *request) getAbridgedFrame() codec.Frame {
	if r.abridgedPayload == nil {
		r.abridgedPayload = r.frame.Payload
		var fields struct {
			Samples16  jsontext.Value `json:"transactionData"`
			Samples201 jsontext.Value `json:"meterValue"`
		}
		_ = codec.DecodeLeniently(r.frame.Payload, &fields) // What cannot be read stays whole.
		for _, samples := range []jsontext.Value{fields.Samples16, fields.Samples201} {
			var first, last jsontext.Value
			keepEnds := codec.EachElement[jsontext.Value](func(sample *jsontext.Value) {
				if first == nil {
					first = *sample
				} else {
					last = *sample
				}
			})
			if codec.DecodeLeniently(samples, &keepEnds) == nil && last != nil {
				r.abridgedPayload = bytes.Replace(r.abridgedPayload, samples, formatPayload(`[%s,%s]`, first, last), 1)
			}
		}
	}
	abridged := r.frame
	abridged.Payload = r.abridgedPayload
	return abridged
}

func (r *request) getCompressedPayload() []byte {
	if r.compressedPayload == nil {
		var buffer bytes.Buffer
		// None of these can fail with a valid level and a buffer.
		writer, _ := flate.NewWriter(&buffer, flate.DefaultCompression)
		_, _ = writer.Write(r.frame.Payload)
		_ = writer.Close()
		r.compressedPayload = buffer.Bytes()
	}
	return r.compressedPayload
}

// expandCopy restores the samples of an inherited request, and replaces its element of states. If they are lost, it warns of that.
func (s *Session) expandCopy(inherited *request, states []*chargerpb.OcppBillingState) {
	index := slices.IndexFunc(states, func(state *chargerpb.OcppBillingState) bool {
		return state.Digest == inherited.digest && state.IsAbridged
	})
	if index < 0 {
		return
	}
	payload, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(states[index].CompressedPayload)), maxExpandedBytes))
	if err != nil {
		s.proxy.lossWarning, s.isStatusDue = fmt.Sprintf("has lost all but the first and the last sample of a %s that was too large for the store", inherited.frame.Action), true
		inherited.hasLostSamples = true
		return
	}
	inherited.frame.Payload, inherited.compressedPayload, inherited.isExpanded = payload, states[index].CompressedPayload, true
	inherited.digest = computeDigest(inherited.frame)
	states[index] = states[index].CloneVT()
	states[index].Digest = inherited.digest
}
