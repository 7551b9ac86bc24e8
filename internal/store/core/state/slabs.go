package state

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
)

// slab hands out the elements of one allocation. Once those are used up, it allocates each by itself.
type slab[T any] []T

func (s *slab[T]) takeElement() *T {
	if len(*s) == 0 {
		return new(T)
	}
	element := &(*s)[0]
	*s = (*s)[1:]
	return element
}

// takeSlice returns an empty slice, which has room for count elements if the slab has that many.
func (s *slab[T]) takeSlice(count int) []T {
	count = min(count, len(*s))
	taken := (*s)[:0:count]
	*s = (*s)[count:]
	return taken
}

// effectSlabs has the memory for the effects of the writes that were prefetched last.
type effectSlabs struct {
	results slab[wire.WriteResult]
	updates slab[wire.DepotUpdate]
	rules   slab[*wire.Rule]
	// These two are the scratch space of publishRuleEdit.
	oldDepots, newDepots [1]*fleet.Depot
}

// newUpdate is depot.NewUpdate.
func (e *effectSlabs) newUpdate(depot *fleet.Depot) *wire.DepotUpdate {
	return depot.InitializeUpdate(e.updates.takeElement())
}
