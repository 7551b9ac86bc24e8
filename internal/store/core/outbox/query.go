package outbox

import (
	"encoding/binary"
	"fmt"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

const (
	// MaxPageCount is the highest limit of a query.
	MaxPageCount = 1000
	// maxPageBytes ends a page early.
	maxPageBytes = 2 << 20
)

// ValidateQuery checks a query before ReadPage.
func ValidateQuery(query *wire.BillingQuery) error {
	switch {
	case query.Kind == 0 || wire.BillingQuery_Kind_name[int32(query.Kind)] == "":
		return fmt.Errorf("kind %d is not known", query.Kind)
	case query.Limit == 0 || query.Limit > MaxPageCount:
		return fmt.Errorf("limit %d must be from 1 to %d", query.Limit, MaxPageCount)
	case query.ChargerId != "":
		return ValidateChargerID(query.ChargerId)
	}
	return nil
}

// ReadPage answers query, except for the page's Summary.
func ReadPage(reader kv.Reader, query *wire.BillingQuery) (*wire.BillingPage, error) {
	p := &pageBuilder{view: view{reader: reader}, query: query, page: &wire.BillingPage{}}
	switch query.Kind {
	case wire.BillingQuery_KIND_QUEUES:
		p.readQueues()
	case wire.BillingQuery_KIND_PENDING:
		p.readMessages(pendingTable)
	case wire.BillingQuery_KIND_REJECTED:
		p.readMessages(rejectedTable)
	case wire.BillingQuery_KIND_DUPLICATES:
		p.page.Messages = readLog[wire.BillingMessage](p, duplicateTable)
	case wire.BillingQuery_KIND_CHANGES:
		p.page.Changes = readLog[wire.BillingChangeRecord](p, changeTable)
	}
	return p.page, p.err
}

type pageBuilder struct {
	view
	query            *wire.BillingQuery
	page             *wire.BillingPage
	count, sizeBytes int
}

// addItem returns false if the page is full.
func (p *pageBuilder) addItem(chargerID string, sequence uint64, sizeBytes int) bool {
	if p.count == int(p.query.Limit) || p.sizeBytes >= maxPageBytes {
		p.page.HasMore = true
		return false
	}
	p.count, p.sizeBytes = p.count+1, p.sizeBytes+sizeBytes
	p.page.LastChargerId, p.page.LastSequence = chargerID, sequence
	return true
}

// buildRange returns the keys of source that the query selects and the previous page has not covered.
func (p *pageBuilder) buildRange(source table) kv.Range {
	keys := kv.NewPrefixRange([]byte(source))
	if p.query.ChargerId != "" {
		keys = kv.NewPrefixRange(source.buildKey(p.query.ChargerId, nil))
	}
	if start := append(source.buildNumberKey(p.query.AfterChargerId, p.query.AfterSequence), 0); string(start) > string(keys.Start) {
		keys.Start = []byte(min(string(start), string(keys.End)))
	}
	return keys
}

func (p *pageBuilder) readQueues() {
	scanValues(&p.view, p.buildRange(queueTable), func(_ []byte, queue *wire.BillingQueue) bool {
		if queue.SizeBytes > 0 && p.addItem(queue.ChargerId, 0, 0) {
			queue.Aliases, queue.Receipts, queue.RefusedTransactionIds = nil, nil, nil
			p.page.Queues = append(p.page.Queues, queue)
		}
		return !p.page.HasMore
	})
}

func (p *pageBuilder) readMessages(source table) {
	scanValues(&p.view, p.buildRange(source), func(_ []byte, message *wire.BillingMessage) bool {
		if p.addItem(message.ChargerId, message.Sequence, len(message.Payload)) {
			p.page.Messages = append(p.page.Messages, message)
		}
		return !p.page.HasMore
	})
	totals := p.readTotals()
	for _, message := range p.page.Messages {
		p.completeMessage(message, totals)
	}
}

func readLog[T any, P interface {
	*T
	message
	GetChargerId() string
}](p *pageBuilder, log table) (values []P) {
	keys := log.buildRange("", p.query.AfterSequence)
	keys.Start = append(keys.Start, 0)
	scanValues(&p.view, keys, func(key []byte, value P) bool {
		isSelected := p.query.ChargerId == "" || p.query.ChargerId == value.GetChargerId()
		if isSelected && p.addItem("", binary.BigEndian.Uint64(key[len(key)-8:]), 0) {
			values = append(values, value)
		}
		return !p.page.HasMore
	})
	return values
}
