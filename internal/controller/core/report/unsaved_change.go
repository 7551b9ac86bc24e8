package report

import (
	"cmp"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// UnsavedChange is a fact that every write repeats until one with it is committed.
type UnsavedChange struct {
	Exists bool
	// firstNumber is that of the first write with it, or 0.
	firstNumber uint64
}

// AttachTo must see every write.
func (c *UnsavedChange) AttachTo(write *wire.DepotWrite) {
	c.firstNumber = cmp.Or(c.firstNumber, write.Number)
}

// ResolveWrite records that the store has committed the write with this number.
func (c *UnsavedChange) ResolveWrite(number uint64) {
	c.Exists = c.Exists && (c.firstNumber == 0 || number < c.firstNumber)
}
