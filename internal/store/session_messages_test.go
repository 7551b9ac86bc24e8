package store

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestASessionSendsWideRulesAndFragmentsLargeUpdates(t *testing.T) {
	s := &session{ctx: t.Context(), largeUpdates: newDeferredQueue()}
	for revision := range uint64(3) {
		wide := &wire.WideRuleUpdate{Revision: revision, DeletedRuleIds: []string{strings.Repeat("x", 1<<20)}}
		s.leftoverUpdates = append(s.leftoverUpdates, &wire.SessionUpdate{Revision: revision, WideUpdates: []*wire.WideRuleUpdate{wide}})
	}
	s.outbox = newOutbox[*wire.SessionUpdate](t.Context(), nil, maxSessionWeight)
	var assembler wire.SessionAssembler
	var received *wire.SessionUpdate
	for message := s.takeMessage(); message != nil; message = s.takeMessage() {
		require.NotEmpty(t, message.Fragment)
		var err error
		received, err = assembler.AddMessage(message)
		require.NoError(t, err)
	}
	require.Len(t, received.GetWideUpdates(), 3)
}
