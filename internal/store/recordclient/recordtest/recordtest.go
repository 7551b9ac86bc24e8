// Package recordtest is a record store in memory, with the real state machine, for the tests of its clients.
// It blocks nowhere and starts no goroutine, so it also works under testing/synctest.
package recordtest

import (
	"context"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/collection"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/outbox"
	"github.com/veltra-depots/ampgrant/internal/store/core/recordstate"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

// Fault is a way in which the store fails all calls.
type Fault int

// The values of a Fault.
const (
	NoFault Fault = iota
	// Unreachable loses each command before it is applied.
	Unreachable
	// LostReplies applies each command, and returns recordclient.ErrUnavailable.
	LostReplies
)

// leaseTime is the only time at which leases are read, so only Client.Kill ends one.
var leaseTime = time.Unix(0, 0)

// Store is safe for concurrent use.
type Store struct {
	// ReadClock dates the commands. It is time.Now unless a test replaces it before the first one.
	ReadClock func() time.Time

	mutex       sync.Mutex
	data        kv.Memory
	index       *outbox.Index
	leases      *outbox.LeaseTable
	quotaBytes  uint64
	fault       Fault
	clientCount uint64
	// enqueued waits for the end of Unreachable.
	enqueued []*wire.RecordCommand
}

// NewStore returns an empty store.
func NewStore() *Store {
	s := &Store{ReadClock: time.Now, leases: outbox.NewLeaseTable(leaseTime), quotaBytes: outbox.DefaultQuotaBytes}
	s.index = requireValue(outbox.LoadIndex(&s.data))
	return s
}

// requireValue panics on an error, which only a programming mistake can cause in memory.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// SetFault replaces the fault.
func (s *Store) SetFault(fault Fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.fault = fault; fault != Unreachable {
		for _, command := range s.enqueued {
			s.applyLocked(command)
		}
		s.enqueued = nil
	}
}

// SetQuota replaces the quota of the billing outbox.
func (s *Store) SetQuota(quotaBytes uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.quotaBytes = quotaBytes
}

// RestoreUnixMicros is the wall clock of HoldMessages.
const RestoreUnixMicros = 1_800_000_000_000_000

// HoldMessages does to the outbox what a restore does.
func (s *Store) HoldMessages() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	requireValue(0, outbox.HoldMessages(&s.data, RestoreUnixMicros))
	s.index = requireValue(outbox.LoadIndex(&s.data))
}

// ListMessages returns all messages of a kind, despite any fault.
func (s *Store) ListMessages(kind wire.BillingQuery_Kind) (messages []*wire.BillingMessage) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for page := (&wire.BillingPage{HasMore: true}); page.HasMore; messages = append(messages, page.Messages...) {
		query := &wire.BillingQuery{Kind: kind, Limit: outbox.MaxPageCount, AfterChargerId: page.LastChargerId, AfterSequence: page.LastSequence}
		page = requireValue(outbox.ReadPage(&s.data, query))
	}
	return messages
}

func (s *Store) applyLocked(command *wire.RecordCommand) *wire.RecordResult {
	if err := recordstate.Validate(command); err != nil {
		return &wire.RecordResult{Code: wire.RecordResult_CODE_INVALID, Message: err.Error()}
	}
	command = command.CloneVT()
	s.index.PrepareCommand(command.GetBilling(), s.leases, leaseTime)
	effects := requireValue(recordstate.Apply(&s.data, &wire.RecordEntry{
		FormatVersion: recordstate.FormatVersion, UnixMicros: s.ReadClock().UnixMicro(), BillingQuotaBytes: s.quotaBytes, Commands: []*wire.RecordCommand{command},
	}))
	for _, billing := range effects.Billing {
		s.index.Update(billing)
	}
	return effects.Results[0].CloneVT()
}

// Client implements recordclient.Outbox and recordclient.Collections, and may do what any role may.
type Client struct {
	*recordclient.Commands
	transport *transport
}

// NewClient returns a client with its own lease.
func (s *Store) NewClient() *Client {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.clientCount++
	t := &transport{store: s, clientID: s.clientCount}
	return &Client{Commands: recordclient.NewCommands(t), transport: t}
}

// Kill fails the client's later calls, and lets its lease expire at once.
func (c *Client) Kill() {
	s := c.transport.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.transport.isKilled = true
	s.leases.EndLease(c.transport.clientID)
}

// Synchronize implements recordclient.Collections.
func (c *Client) Synchronize(ctx context.Context) error {
	return c.transport.runCall(ctx, func(*Store) {})
}

// ReadCollection implements recordclient.Collections.
func (c *Client) ReadCollection(name string, read func(kv.Reader) error) error {
	s := c.transport.store
	s.mutex.Lock()
	snapshot := s.data.Clone()
	s.mutex.Unlock()
	return read(collection.NewReader(snapshot, name))
}

// QueryBilling answers an admin's query.
func (c *Client) QueryBilling(ctx context.Context, query *wire.BillingQuery) (page *wire.BillingPage, err error) {
	err = c.transport.runCall(ctx, func(s *Store) {
		page = requireValue(outbox.ReadPage(&s.data, query))
		page.Summary = s.index.Summarize(s.quotaBytes)
	})
	return page, err
}

type transport struct {
	store    *Store
	clientID uint64
	isKilled bool
}

func (t *transport) runCall(ctx context.Context, call func(*Store)) error {
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	if t.isKilled || t.store.fault == Unreachable || ctx.Err() != nil {
		return recordclient.ErrNotSent
	}
	if call(t.store); t.store.fault == LostReplies {
		return recordclient.ErrUnavailable
	}
	return nil
}

func (t *transport) GetClientID() uint64 {
	return t.clientID
}

func (t *transport) Execute(ctx context.Context, command *wire.RecordCommand) (result *wire.RecordResult, err error) {
	err = t.runCall(ctx, func(s *Store) { result = s.applyLocked(command) })
	return result, err
}

func (t *transport) Enqueue(command *wire.RecordCommand) {
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	switch {
	case t.isKilled:
	case t.store.fault == Unreachable:
		t.store.enqueued = append(t.store.enqueued, command)
	default:
		t.store.applyLocked(command)
	}
}

// Expedite has nothing to do, since no call waits.
func (*transport) Expedite(uint64) {}

func (t *transport) ListOrphans(ctx context.Context, limit int) (orphans []*wire.OrphanedQueue, err error) {
	err = t.runCall(ctx, func(s *Store) { orphans = s.index.ListOrphans(t.clientID, limit, s.leases, leaseTime) })
	return orphans, err
}
