package energy

import (
	"encoding/binary"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// ListRunningConnectors returns those with a running session among maxCount connectors. start and next are as in kv.ScanPage.
func ListRunningConnectors(store kv.Reader, start []byte, maxCount int) (running []*wire.RemovedConnector, next []byte, err error) {
	next, err = kv.ScanPage(store, []byte(connectorPrefix), start, maxCount, func(key, value []byte) error {
		u := connectorUpdate{account: &wire.ConnectorAccount{}}
		if err := kv.DecodeValue(key, value, u.account); err != nil {
			return err
		}
		if latest := u.getLatest(); latest != nil && !latest.Reading.HasEnded && !latest.IsReset && !latest.IsRemoved {
			idEnd := len(key) - len("\x00") - 4
			running = append(running, &wire.RemovedConnector{
				ChargerId: string(key[len(connectorPrefix):idEnd]), ConnectorId: binary.BigEndian.Uint32(key[idEnd+1:]), Epoch: u.account.Epoch, ReportNumber: u.account.ReportNumber,
			})
		}
		return nil
	})
	return running, next, err
}

// ApplyRemovals ends the running sessions of removed as incomplete. One goes on if its charger is added again and still reports it.
func ApplyRemovals(store kv.Writer, formatVersion uint32, removed []*wire.RemovedConnector) (err error) {
	a := &application{store: store, formatVersion: formatVersion, sessions: table{store: store, prefix: sessionPrefix}}
	if a.sessions.usage, err = readUsage(store, sessionPrefix); err != nil {
		return err
	}
	for _, connector := range removed {
		u := connectorUpdate{application: a, connector: &wire.ConnectorReadings{ChargerId: connector.ChargerId, ConnectorId: connector.ConnectorId}, account: &wire.ConnectorAccount{}}
		key := buildConnectorKey(connectorPrefix, u.connector)
		if _, err := kv.ReadMessage(store, key, u.account); err != nil {
			return err
		}
		latest := u.getLatest()
		if latest == nil || u.account.Epoch != connector.Epoch || u.account.ReportNumber != connector.ReportNumber {
			continue
		}
		latest.IsRemoved = true
		if err := u.closeSession(latest); err != nil {
			return err
		}
		if _, err := kv.WriteMessage(store, key, u.account); err != nil {
			return err
		}
	}
	return a.sessions.saveUsage()
}

// ReadLabels returns the labels in the depot's latest report.
func ReadLabels(store kv.Reader, depotID string) (map[string]string, error) {
	contexts, err := readContexts(store, depotID, 1)
	return findContext(contexts, 0).GetLabels(), err
}
