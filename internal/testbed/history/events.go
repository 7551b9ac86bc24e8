package history

import (
	"errors"
	"io"

	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
)

// ReadChargerStates calls observe with each event in directory that has a ChargerState.
// Those of one charger are in order, if one simulator has recorded them all.
func ReadChargerStates(directory string, observe func(*historypb.Event)) error {
	paths, err := ListFiles(directory)
	for _, path := range paths {
		err = errors.Join(err, readChargerStatesOfFile(path, observe))
	}
	return err
}

func readChargerStatesOfFile(path string, observe func(*historypb.Event)) error {
	reader, err := Open(path)
	if err != nil {
		return err
	}
	defer reader.Close()
	for {
		data, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		var event historypb.Event
		if err := errors.Join(err, event.UnmarshalVT(data)); err != nil {
			return err
		}
		if event.ChargerState != nil {
			observe(&event)
		}
	}
}
