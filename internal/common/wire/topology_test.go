package wire

import (
	"testing"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

func encodeDepotText(t *testing.T, text string) *Depot {
	t.Helper()
	fleet, err := topology.Parse([]byte("depots: [" + text + "]"))
	if err != nil {
		t.Fatal(err)
	}
	return EncodeDepot(&fleet.Depots[0])
}

func TestSpelledOutDefaultsEqualADepotStoredWithoutThem(t *testing.T) {
	stored := &Depot{
		Id: "d", Circuits: []*Circuit{{Id: "root", RatingAmps: 63}},
		Chargers: []*Charger{{Id: "a", Circuit: "root", MaxAmps: 32, MinAmps: 6, PhaseMask: 7}},
	}
	encoded := encodeDepotText(t, `{id: d, circuits: [{id: root, rating_amps: 63, max_base_load_amps: 0}],
  chargers: [{id: a, circuit: root, max_amps: 32, protocol: native, settle_seconds: 0, min_pause_seconds: 0}]}`)
	if !encoded.EqualVT(stored) {
		t.Errorf("encoded %v, expected %v", encoded, stored)
	}
}

func TestDepotSurvivesEncoding(t *testing.T) {
	encoded := encodeDepotText(t, `{id: d, voltage: 120, circuits: [{id: root, rating_amps: 100, max_base_load_amps: 20}], chargers: [
  {id: a, circuit: root, max_amps: 32, protocol: ocpp},
  {id: b, circuit: root, max_amps: 32, protocol: ocpp, settle_seconds: 0, min_pause_seconds: 0},
  {id: c, circuit: root, max_amps: 32, settle_seconds: 3, min_pause_seconds: 9}]}`)
	for index, expected := range [][2]int32{{topology.DefaultOCPPSettleSeconds, topology.DefaultOCPPMinPauseSeconds}, {0, 0}, {3, 9}} {
		charger := encoded.Chargers[index]
		if actual := [2]int32{charger.SettleSeconds, charger.MinPauseSeconds}; actual != expected {
			t.Errorf("charger %s has settle_seconds and min_pause_seconds %v, expected %v", charger.Id, actual, expected)
		}
	}
	decoded := encoded.Decode()
	if again := EncodeDepot(&decoded); !again.EqualVT(encoded) || again.Voltage != 120 || again.Circuits[0].MaxBaseLoadAmps != 20 {
		t.Errorf("encoded %v, expected %v with voltage 120 and max_base_load_amps 20", again, encoded)
	}
}
