package api

import (
	"context"
	"mime"
	"net/http"
	"reflect"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/topologycsv"
	"github.com/veltra-depots/ampgrant/internal/common/token"
)

// These bound the estimated memory of one body. The first allows the largest batch. The second
// allows a topology of about 900,000 chargers in JSON, or of 60,000 with many fields in YAML.
const (
	maxDecodedBytes      = 768 << 20
	maxAdminDecodedBytes = 1536 << 20
	// maxConcurrentDecodingBytes allows a batch of 100,000 rules without schedules. Larger bodies take turns.
	maxConcurrentDecodingBytes = 256 << 20
)

// newDecodingReserver returns the function that reserves the memory for decoding an Input's
// RawBody. An Input that accepts CSV also has the field ContentType.
func newDecodingReserver[Input any](op *operation) func(context.Context, *Input) error {
	bodyField, hasBody := reflect.TypeFor[Input]().FieldByName("RawBody")
	contentTypeField, acceptsCSV := reflect.TypeFor[Input]().FieldByName("ContentType")
	limitBytes := maxDecodedBytes
	if op.access == accessAdmin {
		limitBytes = maxAdminDecodedBytes
	}
	return func(ctx context.Context, input *Input) error {
		if !hasBody {
			return nil
		}
		fields := reflect.ValueOf(input).Elem()
		body := fields.FieldByIndex(bodyField.Index).Bytes()
		// An admin may send YAML, whose aliases make a small body large.
		if op.access != accessAdmin && getReservation(ctx).isBodyExempt(int64(len(body))) {
			return nil
		}
		estimateMemory := document.EstimateMemory
		if acceptsCSV && isCSV(fields.FieldByIndex(contentTypeField.Index).String()) {
			estimateMemory = topologycsv.EstimateMemory
		}
		byteCount := estimateMemory(body)
		if byteCount > limitBytes {
			return newFieldProblem(http.StatusRequestEntityTooLarge, "body", "",
				"has too many values: they would take %d MiB of memory, and the limit is %d MiB; send it in parts, as \"ampgrant topology apply\" does with PATCH /v1/topology",
				byteCount>>20, limitBytes>>20)
		}
		return reserveDecodingMemory(ctx, byteCount)
	}
}

// reserveDecodingMemory waits for the turn of a very large body, which lasts until endDecoding. Each role may exceed
// its share by one request, so the bodies of all roles would otherwise add up. A decoding waits for nothing, so its turn ends.
func reserveDecodingMemory(ctx context.Context, byteCount int) error {
	if r := getReservation(ctx); byteCount > maxConcurrentDecodingBytes {
		// The slot for decoding is not needed meanwhile, and the turn replaces it.
		endDecoding(ctx)
		turns, key := r.budget.routineTurns, r.pool
		if r.pool == token.RoleSafety || r.pool == adminRulesPool {
			turns, key = r.budget.safetyTurns, r.tokenID
		}
		waitCtx, cancel := context.WithTimeout(ctx, pacingTimeout)
		defer cancel()
		var err error
		if r.releaseTurn, err = turns.Acquire(waitCtx, key); err != nil {
			return newProblem(http.StatusTooManyRequests, "the node is decoding other very large bodies; nothing was changed")
		}
	}
	return reserveMemory(ctx, byteCount)
}

func isCSV(contentType string) bool {
	mediaType, _, _ := mime.ParseMediaType(contentType)
	return mediaType == "text/csv"
}
