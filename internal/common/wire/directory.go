package wire

import "slices"

// CompleteDepots gives the update's directory all depots, and returns them. previous is the result for the stream's previous directory.
func (u *DirectoryUpdate) CompleteDepots(previous []*DepotEntry) []*DepotEntry {
	if !u.HasOnlyChangedDepots {
		return u.Directory.Depots
	}
	changed, depots := u.Directory.Depots, slices.Clone(previous)
	for index := 0; index < len(depots) && len(changed) > 0; index++ {
		if depots[index].Id == changed[0].Id { // Both lists are in id order.
			depots[index], changed = changed[0], changed[1:]
		}
	}
	u.Directory.Depots, u.HasOnlyChangedDepots = depots, false
	return depots
}
