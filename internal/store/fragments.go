package store

import (
	"fmt"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// fragmentTable holds the applied fragments of each lane's incomplete entry. It is
// replicated state: a snapshot may be taken between two fragments.
type fragmentTable [laneCount][]*wire.Fragment

func (t *fragmentTable) addFragment(fragment *wire.Fragment) error {
	if fragment.Lane >= uint32(laneCount) {
		return fmt.Errorf("a fragment has lane %d, which this build does not know", fragment.Lane)
	}
	if fragment.Index == 0 {
		t[fragment.Lane] = nil
	}
	if expected := len(t[fragment.Lane]); int(fragment.Index) != expected {
		return fmt.Errorf("a fragment has index %d, expected %d", fragment.Index, expected)
	}
	t[fragment.Lane] = append(t[fragment.Lane], fragment)
	return nil
}

// assembleEntry gives the proposal of a last fragment the writes of the whole entry.
func (t *fragmentTable) assembleEntry(applied *proposal) error {
	fragment := applied.entry.Fragment
	if err := t.addFragment(fragment); err != nil || !fragment.IsLast {
		return err
	}
	fragments := t[fragment.Lane]
	t[fragment.Lane] = nil
	var data []byte
	for _, part := range fragments {
		data = append(data, part.Data...)
	}
	return applied.entry.UnmarshalVT(data)
}
