package outbox

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// An alias exists while a pending or rejected message refers to it, or while its queue lists it.

// readAlias returns nil if there is none.
func (v *view) readAlias(chargerID, transactionID string) *wire.BillingAlias {
	alias := &wire.BillingAlias{}
	if transactionID == "" || !v.readValue(aliasTable.buildKey(chargerID, []byte(transactionID)), alias) {
		return nil
	}
	return alias
}

// createAlias does nothing if the alias exists.
func (t *transaction) createAlias(given *wire.BillingAlias) {
	if t.readAlias(t.queue.ChargerId, given.TransactionId) != nil {
		return
	}
	alias := &wire.BillingAlias{TransactionId: given.TransactionId, UpstreamTransactionId: given.UpstreamTransactionId, HasEnded: given.HasEnded}
	t.queue.Aliases = append(t.queue.Aliases, alias)
	t.saveAlias(alias)
	t.trimAliases()
}

// referenceAlias counts a new message in the alias of its transaction, if that has one.
func (t *transaction) referenceAlias(message *wire.BillingMessage) {
	if message.AssignsTransactionId {
		t.createAlias(&wire.BillingAlias{TransactionId: message.TransactionId})
	}
	t.updateAlias(message.TransactionId, func(alias *wire.BillingAlias) {
		alias.MessageCount++
		message.Alias = &wire.BillingAlias{}
	})
	if message.EndsTransaction {
		t.endTransaction(message.TransactionId)
	}
}

func (t *transaction) endTransaction(transactionID string) {
	t.updateAlias(transactionID, func(alias *wire.BillingAlias) { alias.HasEnded = true })
	t.trimAliases()
}

// updateAlias does nothing unless the alias exists.
func (t *transaction) updateAlias(transactionID string, change func(*wire.BillingAlias)) {
	if alias := t.readAlias(t.queue.ChargerId, transactionID); alias != nil {
		change(alias)
		t.saveAlias(alias)
	}
}

func (t *transaction) saveAlias(alias *wire.BillingAlias) {
	key := aliasTable.buildKey(t.queue.ChargerId, []byte(alias.TransactionId))
	index := slices.IndexFunc(t.queue.Aliases, func(listed *wire.BillingAlias) bool { return listed.TransactionId == alias.TransactionId })
	if index < 0 && alias.MessageCount == 0 {
		t.deleteKey(key)
		return
	}
	t.writeValue(key, alias)
	if index >= 0 {
		t.queue.Aliases[index] = alias.CloneVT()
		t.queue.Aliases[index].MessageCount = 0
	}
}

// trimAliases limits open and ended aliases separately, so that short transactions cannot displace a long one.
func (t *transaction) trimAliases() {
	remainingCounts := map[bool]int{false: retainedOpenAliasCount, true: retainedEndedAliasCount}
	for index, alias := range slices.Backward(slices.Clone(t.queue.Aliases)) {
		if remainingCounts[alias.HasEnded]--; remainingCounts[alias.HasEnded] < 0 {
			t.queue.Aliases = slices.Delete(t.queue.Aliases, index, index+1)
			t.updateAlias(alias.TransactionId, func(*wire.BillingAlias) {})
		}
	}
}
