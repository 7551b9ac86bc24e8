package store

import (
	"context"
	"slices"
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// strayTable has the chargers that gateways have reported in one term. Its mutex is taken before the machine's.
type strayTable struct {
	mutex   sync.Mutex
	reports state.StrayReports
}

// ReportStrayChargers needs no confirmation of the leadership, since a takeover is safe at any moment.
func (s *server) ReportStrayChargers(ctx context.Context, request *wire.StrayChargers) (*wire.StrayChargers, error) {
	term, err := s.requireLeader(ctx, pki.RoleGateway)
	if err != nil {
		return nil, err
	}
	unixMicros := term.proposer.readClock().UnixMicro()
	term.strays.mutex.Lock()
	defer term.strays.mutex.Unlock()
	return readState(s.machine, func(current *state.State) *wire.StrayChargers {
		return &wire.StrayChargers{ChargerIds: term.strays.reports.Record(current, request.ChargerIds, unixMicros)}
	}), nil
}

// buildTakeoverEntry returns nil unless a takeover is due.
func (t *leaderTerm) buildTakeoverEntry() *wire.Entry {
	unixMicros := t.proposer.readClock().UnixMicro()
	t.strays.mutex.Lock()
	defer t.strays.mutex.Unlock()
	contacts := readState(t.machine, func(current *state.State) []*wire.SiteContact {
		return t.strays.reports.ListTakeovers(current, unixMicros)
	})
	// The outage of a site that this leader has never heard may have begun long before its date, as with that of the store.
	if contacts = slices.DeleteFunc(contacts, func(contact *wire.SiteContact) bool { return !t.siteContacts.wasHeard(contact.DepotId) }); len(contacts) == 0 {
		return nil
	}
	for _, contact := range contacts {
		t.logger.Warn("taking a depot over from its silent site node", "depot", contact.DepotId)
	}
	return &wire.Entry{SiteContacts: contacts}
}

// wasHeard reports whether any site of the depot has sent a request in this term.
func (t *siteContactTable) wasHeard(depotID string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !t.getContactLocked(depotID).requestedAt.IsZero()
}
