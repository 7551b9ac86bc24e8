package topology

// MaxWriteSize bounds the summed sizes of the depots that one write adds, changes or
// removes. The store applies nothing else meanwhile, so it also bounds the delay of a
// safety cut. A fleet of 60,000 chargers in 400 depots has a size of about 71,000.
const MaxWriteSize = 80_000

// emptyDepotSize stands for the work that a depot costs whatever it holds.
const emptyDepotSize = 4

// GetDepotSize returns what a depot counts toward MaxWriteSize.
func GetDepotSize(chargerCount, circuitCount int) int {
	return emptyDepotSize + chargerCount + circuitCount
}

// GetSize is GetDepotSize, and 0 for a nil depot.
func (d *Depot) GetSize() int {
	if d == nil {
		return 0
	}
	return GetDepotSize(len(d.Chargers), len(d.Circuits))
}

// CountChargers returns the number of chargers in all depots.
func (f *Fleet) CountChargers() (count int) {
	for index := range f.Depots {
		count += len(f.Depots[index].Chargers)
	}
	return count
}

// SplitDepots divides the fleet into as few consecutive parts as MaxWriteSize allows.
func (f *Fleet) SplitDepots() (parts [][]Depot) {
	start, size := 0, 0
	for index := range f.Depots {
		if size += f.Depots[index].GetSize(); size > MaxWriteSize {
			parts, start, size = append(parts, f.Depots[start:index]), index, f.Depots[index].GetSize()
		}
	}
	return append(parts, f.Depots[start:])
}
