package energy

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// docs/data-formats.md lists the keys. Sessions and intervals sort by day first, so that one range deletion removes a day.
const (
	connectorPrefix = "ec"
	depotPrefix     = "ed"
	formerPrefix    = "ef"
	handoverPrefix  = "eh"
	intervalPrefix  = "ei"
	memberPrefix    = "em"
	sessionPrefix   = "es"
	usagePrefix     = "eu"
	contextPrefix   = "ex"

	dayMicros      = int64(24 * time.Hour / time.Microsecond)
	intervalMicros = int64(wire.EnergyIntervalDuration / time.Microsecond)
)

func getDay(unixMicros int64) uint32 {
	return uint32(unixMicros / dayMicros)
}

func appendID(key []byte, id string) []byte {
	return append(append(key, id...), 0)
}

func appendTime(key []byte, unixMicros int64) []byte {
	return binary.BigEndian.AppendUint64(key, uint64(unixMicros))
}

func decodeFinalTime(key []byte) int64 {
	return int64(binary.BigEndian.Uint64(key[len(key)-8:]))
}

func buildDayKey(prefix string, day uint32) []byte {
	return binary.BigEndian.AppendUint32(append(make([]byte, 0, 64), prefix...), day)
}

// buildStartKey is the key of an interval, and the first part of a session's.
func buildStartKey(prefix string, day uint32, depotID string, start int64) []byte {
	return appendTime(appendID(buildDayKey(prefix, day), depotID), start)
}

func buildConnectorKey(prefix string, connector *wire.ConnectorReadings) []byte {
	return binary.BigEndian.AppendUint32(appendID([]byte(prefix), connector.ChargerId), connector.ConnectorId)
}

func buildSessionKey(connector *wire.ConnectorReadings, session *wire.SessionAccount) []byte {
	start := session.Reading.Start
	key := appendID(buildStartKey(sessionPrefix, getDay(start), session.DepotId, start), connector.ChargerId)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(key, connector.ConnectorId), session.Number)
}

// decodeSessionKey is the inverse of buildSessionKey.
func decodeSessionKey(key []byte) *wire.ChargingSession {
	depotID, rest, _ := bytes.Cut(key[len(sessionPrefix)+4:], []byte{0})
	chargerID, numbers, _ := bytes.Cut(rest[8:], []byte{0})
	return &wire.ChargingSession{
		DepotId: string(depotID), Start: decodeFinalTime(rest[:8]), ChargerId: string(chargerID),
		ConnectorId: binary.BigEndian.Uint32(numbers), Number: binary.BigEndian.Uint64(numbers[4:]),
	}
}
