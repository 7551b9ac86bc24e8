package topology

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

// Parse reads a YAML or JSON topology file and checks it with Validate and
// CheckTimeZone. The error is an *invalid.Error with the line.
func Parse(data []byte) (*Fleet, error) {
	fleet := new(Fleet)
	notices, err := document.Parse(data, fleet, fleet.Complete)
	if err != nil {
		return nil, err
	}
	fleet.Notices = append(notices, fleet.Notices...)
	return fleet, nil
}

// Complete follows the decoding of a file. It is ConvertWatts and ValidateOnHost.
func (f *Fleet) Complete() error {
	if err := f.ConvertWatts(); err != nil {
		return err
	}
	return f.ValidateOnHost()
}

// ValidateOnHost is Validate and CheckTimeZone for each depot.
func (f *Fleet) ValidateOnHost() error {
	var errs invalid.List
	errs.Add(f.Validate())
	for index := range f.Depots[:min(len(f.Depots), MaxDepotCount)] {
		errs.AddElement("depots", index, f.Depots[index].CheckTimeZone())
	}
	return errs.Err()
}
