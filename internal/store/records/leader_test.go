package records

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

func TestOnlySmallBatchesOfReportsWaitForOthers(t *testing.T) {
	report := &wire.RecordCommand{Kind: &wire.RecordCommand_Events{Events: &wire.EventReport{}}}
	billing := &wire.RecordCommand{Kind: &wire.RecordCommand_Billing{Billing: &wire.BillingCommand{}}}
	assert.Equal(t, replica.Background, getUrgency([]*wire.RecordCommand{report, report}))
	assert.Equal(t, replica.Routine, getUrgency([]*wire.RecordCommand{billing, report}))
	assert.Equal(t, replica.Routine, getUrgency(slices.Repeat([]*wire.RecordCommand{report}, maxBackgroundCommandCount+1)))
	large := &wire.RecordCommand{Kind: &wire.RecordCommand_Events{Events: buildReport("north", maxBackgroundBytes)}}
	assert.Equal(t, replica.Routine, getUrgency([]*wire.RecordCommand{large}))
}

func buildReport(depotID string, textBytes int) *wire.EventReport {
	return &wire.EventReport{DepotId: depotID, Epoch: 1, Number: 1, Events: []*wire.DepotEvent{{Kind: wire.DepotEvent_KIND_GAP, Text: strings.Repeat("x", textBytes)}}}
}

func TestBatchOvertakesTheReportsOfATakeover(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	only := c.members[0].store.Load()
	g := only.group.Load()
	term := g.getServingTerm()
	countProposed := func() int { term.mutex.Lock(); defer term.mutex.Unlock(); return len(term.waiters) }
	var calls sync.WaitGroup
	defer calls.Wait()
	g.machine.writeMutex.Lock() // No entry is applied.
	defer g.machine.writeMutex.Unlock()
	startCall := func(call func() error) {
		calls.Go(func() {
			_, err := retryCall(t.Context(), func() (any, error) { return nil, call() })
			assert.NoError(t, err)
		})
	}

	for index := range 4 {
		controller := c.newClient(pki.RoleController)
		startCall(func() error {
			return controller.ReportEvents(t.Context(), buildReport(strconv.Itoa(index), reportWindowBytes*2/5))
		})
	}
	c.waitUntil(func() bool { return countProposed() == 2 && !term.reportWindow.TryAcquire(0) }, "a report that waits for the window")
	startCall(func() error { return only.WriteBatch(t.Context(), &wire.RecordBatch{Collection: "audit"}) })
	c.waitUntil(func() bool { return countProposed() == 3 }, "the proposal of the batch")
}
