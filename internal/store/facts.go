package store

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

const (
	// factTransferInterval is the leader's pause between transfers. Readers do not wait for them.
	factTransferInterval = 250 * time.Millisecond
	// factFailoverInterval is the age from which a follower transfers facts, as when the leader's replica of the record store is catching up.
	factFailoverInterval = 3 * time.Second
	// factConfirmationInterval is how long a position waits for its entry, so that every member's replica is likely to have reached it.
	factConfirmationInterval = time.Second
	// staleRecordsTimeout is how long a query waits for this member's replica of the record store.
	staleRecordsTimeout = time.Second
)

var errRecordsUnavailable = status.Error(codes.Unavailable, "the store leader's replica of the record store is not current")

// writeFactBatches writes what buildBatch returns until that is nil. After an error, the next call goes on from the stored cursors.
func writeFactBatches(ctx context.Context, records recordclient.Collections, buildBatch func(kv.Reader) (*wire.RecordBatch, error)) error {
	for {
		var batch *wire.RecordBatch
		err := records.ReadCollection(facts.Collection, func(reader kv.Reader) (err error) {
			batch, err = buildBatch(reader)
			return err
		})
		if err != nil || batch == nil {
			return err
		}
		// A failed condition means that the local replica was stale, or that an earlier attempt has been applied.
		if err := records.WriteBatch(ctx, batch); err != nil && !errors.Is(err, recordclient.ErrConditionFailed) {
			return err
		}
		if err := records.Synchronize(ctx); err != nil {
			return err
		}
	}
}

// transferFacts moves the state's facts to the record store until ctx ends. Any member may do so, since each batch is conditional.
func (s *server) transferFacts(ctx context.Context) {
	var previous *facts.Pending
	var copiedAt time.Time
	var isFailing bool
	for wait.Sleep(ctx, factTransferInterval) == nil {
		term, _ := s.machine.getTerm()
		if term == nil && (time.Since(copiedAt) < factFailoverInterval || s.replica.CheckReady() != nil) {
			continue
		}
		pending := readState(s.machine, (*state.State).CopyPendingFacts)
		transferred := previous
		if previous, copiedAt = pending, time.Now(); term != nil {
			transferred = pending
		} else if transferred == nil || !s.records.IsCurrent(ctx, staleRecordsTimeout) {
			// From a stale replica it would repeat what is stored, and so lengthen the log that the replica lacks.
			continue
		}
		err := writeFactBatches(ctx, s.records, transferred.BuildAppendBatch)
		if err != nil && !isFailing && ctx.Err() == nil && !errors.Is(err, recordclient.ErrUnavailable) {
			s.node.Logger.Warn("the record store accepts no audit entries and cap records; they wait in memory", "error", err)
		}
		isFailing = err != nil
	}
}

// startFactMaintenance starts the leader's part of the transfer.
func (s *server) startFactMaintenance(term *leaderTerm) {
	s.goroutines.Go(func() { s.confirmFacts(term) })
	s.goroutines.Go(func() { s.boundFactQueues(term) })
	s.goroutines.Go(func() { s.compactFacts(term) })
}

// confirmFacts lets the state forget what the record store has, until the term ends.
func (s *server) confirmFacts(term *leaderTerm) {
	var positions []*wire.FactPosition
	for wait.Sleep(term.ctx, factConfirmationInterval) == nil {
		if len(positions) > 0 {
			_ = term.commitEntry(term.ctx, &wire.Entry{StoredFacts: positions}) // The next entry makes up for a lost one.
		}
		positions = s.listStoredPositions(readState(s.machine, (*state.State).CopyPendingFacts))
	}
}

// listStoredPositions returns nil if the local replica of the record store cannot be read.
func (s *server) listStoredPositions(pending *facts.Pending) (positions []*wire.FactPosition) {
	_ = s.records.ReadCollection(facts.Collection, func(reader kv.Reader) (err error) {
		positions, err = pending.ListPositions(reader)
		return err
	})
	return positions
}

// compactFacts keeps the stored facts within their budgets until the term ends. It works while the disk is full, too.
func (s *server) compactFacts(term *leaderTerm) {
	for wait.Sleep(term.ctx, factConfirmationInterval) == nil {
		err := writeFactBatches(term.ctx, s.records, readState(s.machine, (*state.State).CopyPendingFacts).BuildCompactionBatch)
		if err != nil && term.ctx.Err() == nil && !errors.Is(err, recordclient.ErrUnavailable) && !errors.Is(err, recordclient.ErrFull) {
			s.node.Logger.Error("cannot compact the audit trail or the cap history", "error", err)
		}
	}
}

// getSettledMicros returns a date that no unapplied entry precedes, or 0 while entries are on their way, in which case the state's clock is recent.
func (p *proposer) getSettledMicros() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.inLog) > 0 {
		return 0
	}
	return p.clock.getDate(p.log, nil).UnixMicro()
}

// readRecords answers a query that state.NeedsRecords, or returns nil if ctx has ended.
func (s *server) readRecords(ctx context.Context, read *wire.Read) (result *wire.ReadResult, err error) {
	term, _ := s.machine.getTerm()
	if term == nil {
		return nil, errNotLeader
	}
	readView := func(records kv.Reader) (err error) {
		settledMicros := term.proposer.getSettledMicros()
		view := s.machine.takeView(read)
		view.AdvanceClock(settledMicros)
		result, err = view.ReadWithRecords(records, func() bool { return ctx.Err() != nil })
		return err
	}
	// Most queries need no proof that the replica is current, and some need no replica, as in a new cluster.
	err = s.records.ReadCollection(facts.Collection, func(records kv.Reader) error { return readView(facts.UnverifiedReader{Reader: records}) })
	if errors.Is(err, recordclient.ErrUnavailable) {
		err = readView(facts.UnverifiedReader{Reader: &kv.Memory{}})
	}
	if errors.Is(err, facts.ErrStale) && s.records.IsCurrent(ctx, staleRecordsTimeout) {
		err = s.records.ReadCollection(facts.Collection, readView)
	}
	if errors.Is(err, facts.ErrStale) {
		return nil, errRecordsUnavailable
	} else if err != nil {
		return nil, status.Errorf(codes.Unavailable, "read the record store: %v", err)
	}
	return result, nil
}

var (
	factQueueDescription = prometheus.NewDesc(metricPrefix+"history_queue_fill_ratio",
		"How full the fullest queue of audit entries or cap records is that wait for the record store. Above 1, routine batches wait for it, or the oldest are dropped if it is down.", nil, nil)
	factBytesDescription = prometheus.NewDesc(metricPrefix+"history_bytes",
		"The size of the audit entries or cap records in the record store, before compression.", []string{"budget"}, nil)
	factLimitDescription = prometheus.NewDesc(metricPrefix+"history_limit_bytes",
		"The size above which the oldest records of a budget are merged or deleted.", []string{"budget"}, nil)
)

// factCollector describes nothing, because its series depend on the record store.
type factCollector struct{ *server }

func (factCollector) Describe(chan<- *prometheus.Desc) {}

func (s factCollector) Collect(samples chan<- prometheus.Metric) {
	pending, fillRatio := readState(s.machine, (*state.State).CopyPendingFacts), 0.0
	for index := range pending.Queues {
		queue := &pending.Queues[index]
		fillRatio = max(fillRatio, float64(queue.GetSizeBytes())/float64(queue.GetStream().QueueBytes))
	}
	samples <- prometheus.MustNewConstMetric(factQueueDescription, prometheus.GaugeValue, fillRatio)
	_ = s.records.ReadCollection(facts.Collection, func(records kv.Reader) error {
		for _, budget := range pending.Budgets {
			usedBytes, err := budget.ReadUsedBytes(records)
			if err != nil {
				return err
			}
			samples <- prometheus.MustNewConstMetric(factBytesDescription, prometheus.GaugeValue, float64(usedBytes), budget.Name)
			samples <- prometheus.MustNewConstMetric(factLimitDescription, prometheus.GaugeValue, float64(budget.GetLimitBytes()), budget.Name)
		}
		return nil
	})
}
