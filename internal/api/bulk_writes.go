package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"reflect"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/schema"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const bulkOperationID = "write-rules-in-bulk"

func (s *server) registerBulkOperation(r *router) {
	register(r, operation{
		id: bulkOperationID, route: "POST /v1/rules:bulk", summary: "Put and delete rules independently, with a result for each",
		access: accessWriter, bodyType: reflect.TypeFor[[]client.BulkWrite](), maxBodyBytes: client.MaxBulkBytes, isCheckedByStore: true,
	}, s.writeRulesInBulk)
}

type bulkInput struct {
	SchemaParameters
	// A key for the whole request is refused, since its sender would take a retry for safe.
	IdempotencyKey string `header:"Idempotency-Key" hidden:"true"`
	RawBody        []byte
}

// bulkItem is one write of a bulk request.
type bulkItem struct {
	parameters WriteParameters
	write      *wire.Write
	notices    []string
	result     *wire.WriteResult
	err        error
}

func (s *server) writeRulesInBulk(ctx context.Context, caller *wire.Token, input *bulkInput) (*output[client.BulkResponse], error) {
	items, err := input.decodeItems(caller)
	if err != nil {
		return nil, err
	}
	endDecoding(ctx)
	if err := s.pauses.checkAbandoned(ctx); err != nil {
		return nil, err
	}
	s.submitItems(ctx, caller, items)
	results := make([]client.BulkResult, len(items))
	for index, item := range items {
		if item.err != nil {
			results[index].Problem = &s.convertError(bulkOperationID, item.err).Problem
		} else {
			saved := newSavedRuleOutput(item.result, item.notices).Body
			results[index] = client.BulkResult{Version: saved.Version, Notices: saved.Notices}
		}
	}
	return &output[client.BulkResponse]{client.BulkResponse{Results: results}}, nil
}

// submitItems returns once each item has its result or its error.
func (s *server) submitItems(ctx context.Context, caller *wire.Token, items []bulkItem) {
	var pending sync.WaitGroup
	var cancels []func()
	now, backlog := time.Now(), s.gate.getBacklog(caller.Role)
	refuse := sync.OnceValue(func() error { return s.shedder.refuseAfterDelay(ctx) })
	for index := range items {
		item := &items[index]
		switch {
		case item.err != nil:
		case !s.shedder.admitWrite(now, item.write.Priority, backlog):
			pending.Go(func() { item.err = refuse() })
		case item.write.Priority == wire.Priority_PRIORITY_OPERATOR && !s.shedder.limiter.admitWrite(now, limitedOperatorBatch, item.write.TokenId):
			item.err = errWriteLimited
		case s.needsPacing(item.write):
			pending.Go(func() { item.result, item.err = s.writeStore(ctx, caller, item.parameters, item.write) })
		default:
			pending.Add(1)
			finish := func(result *wire.WriteResult, err error) {
				item.result, item.err = result, cmp.Or(err, getRefusalError(result))
				pending.Done()
			}
			if cancel, err := s.store.StartWrite(item.write, finish); err != nil {
				finish(nil, err)
			} else {
				cancels = append(cancels, cancel)
			}
		}
	}
	s.store.FlushWrites()
	defer context.AfterFunc(ctx, func() {
		for _, cancel := range cancels {
			cancel()
		}
	})()
	pending.Wait()
}

// decodeItems fails only for a fault of the whole request.
func (input *bulkInput) decodeItems(caller *wire.Token) (items []bulkItem, err error) {
	if input.IdempotencyKey != "" {
		return nil, invalid.Errorf("Idempotency-Key", input.IdempotencyKey, "does not apply to a bulk request; give each write its idempotency_key")
	}
	// The decoder of an item reports its duplicate keys.
	decoder := jsontext.NewDecoder(bytes.NewBuffer(input.RawBody), jsontext.AllowDuplicateNames(true))
	if start, err := decoder.ReadToken(); err != nil || start.Kind() != '[' {
		return nil, invalid.Errorf("", "", "the body must be a JSON list of writes")
	}
	for decoder.PeekKind() != ']' {
		if len(items) == client.MaxBulkWriteCount {
			return nil, invalid.Errorf("body", "", "has more than %d writes", client.MaxBulkWriteCount)
		}
		text, err := decoder.ReadValue()
		if err != nil {
			return nil, invalid.Errorf("", "", "syntax error in write %d: %v", len(items), err)
		}
		items = append(items, input.decodeItem(text, caller))
	}
	_, err = decoder.ReadToken()
	if _, endErr := decoder.ReadToken(); err != nil || !errors.Is(endErr, io.EOF) {
		return nil, invalid.Errorf("", "", "syntax error at the end of the list of writes")
	}
	return items, nil
}

func (input *bulkInput) decodeItem(text []byte, caller *wire.Token) (item bulkItem) {
	var body struct {
		// Entry replaces the Rule of BulkWrite, and accepts the body of a GET.
		Entry *ruleBody `json:"rule,omitempty"`
		client.BulkWrite
		schema.Evidence
	}
	validateBody := func() (idErr error) {
		if entry := body.Entry; entry != nil {
			if body.Rule = &entry.Rule; entry.ID != "" && entry.ID != body.ID {
				idErr = invalid.Errorf("rule.id", entry.ID, "differs from the id of the write")
			}
		}
		return invalid.Join(idErr, validateBulkWrite(&body.BulkWrite))
	}
	if item.notices, item.err = document.ParseJSON(text, &body, validateBody); item.err != nil {
		return item
	}
	operation := &wire.RuleOperation{Id: body.ID, IfVersion: body.IfVersion}
	item.parameters, item.write = WriteParameters{IdempotencyKey: body.IdempotencyKey, CallTime: int64(body.CallTime)}, newRuleWrite(operation)
	if body.Rule != nil {
		operation.Rule = wire.EncodeRule(body.ID, body.Rule)
		item.write.ClientSchema = input.resolveClientSchema(&body.Evidence, item.parameters.CallTime, false)
	}
	item.parameters.addCaller(item.write, caller)
	return item
}

func validateBulkWrite(write *client.BulkWrite) error {
	var errs invalid.List
	errs.Add(topology.ValidateID("id", write.ID))
	if write.Delete == (write.Rule != nil) {
		errs.Add(invalid.Errorf("rule", "", `a write needs either a rule or "delete": true`))
	} else if write.Rule != nil {
		errs.Add(invalid.PrefixField("rule", write.Rule.Validate()))
	}
	if length := utf8.RuneCountInString(write.IdempotencyKey); length > maxIdempotencyKeyLength {
		errs.Add(invalid.Errorf("idempotency_key", write.IdempotencyKey, "has %d characters; the limit is %d", length, maxIdempotencyKeyLength))
	}
	if write.CallTime > math.MaxInt64 {
		errs.Add(invalid.Errorf("call_time", write.CallTime, "must be a Unix time in microseconds"))
	}
	return errs.Err()
}
