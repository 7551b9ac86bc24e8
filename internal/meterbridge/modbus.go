package meterbridge

import (
	"context"
	"fmt"
	"io"
	"log"
	"maps"
	"math"
	"net"
	"slices"
	"time"

	"github.com/simonvetter/modbus"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

const (
	pollInterval = time.Second
	// modbusTimeout is for each register, so that a poll leaves time to report it within maxSampleAge.
	modbusTimeout = 1300 * time.Millisecond
)

// registerType describes one value of a meter.
type registerType struct {
	wordCount uint16
	decode    func(bits uint32) float64
	// missingBits are the patterns by which meters, such as those that follow SunSpec, mark a value that they lack.
	missingBits []uint32
}

var registerTypes = map[string]registerType{
	"int16":   {1, func(bits uint32) float64 { return float64(int16(bits)) }, []uint32{0x7fff, 0x8000}},
	"uint16":  {1, func(bits uint32) float64 { return float64(bits) }, []uint32{0xffff}},
	"int32":   {2, func(bits uint32) float64 { return float64(int32(bits)) }, []uint32{0x7fffffff, 0x80000000}},
	"uint32":  {2, func(bits uint32) float64 { return float64(bits) }, []uint32{0xffffffff}},
	"float32": {2, func(bits uint32) float64 { return float64(math.Float32frombits(bits)) }, nil},
}

// ModbusSource polls a meter once a second.
type ModbusSource struct {
	// Address is HOST:PORT.
	Address string
	UnitID  uint8
	// Registers has the address of each phase's first register, from 0 as in a request.
	Registers []uint
	// RegisterType is a key of registerTypes.
	RegisterType string
	// UsesHoldingRegisters selects function 3 instead of 4.
	UsesHoldingRegisters bool
	IsLowWordFirst       bool
}

// Validate names the flags of `ampgrant meter bridge`.
func (s *ModbusSource) Validate() error {
	if _, _, err := net.SplitHostPort(s.Address); err != nil {
		return fmt.Errorf("--modbus %q must have the form HOST:PORT, such as meter.example.com:502", s.Address)
	}
	kind, isKnown := registerTypes[s.RegisterType]
	switch {
	case !isKnown:
		return fmt.Errorf("--register-type %q must be one of %q", s.RegisterType, slices.Sorted(maps.Keys(registerTypes)))
	case len(s.Registers) != topology.PhaseCount:
		return fmt.Errorf("--registers has %d addresses; it needs %d, for L1, L2 and L3", len(s.Registers), topology.PhaseCount)
	case slices.Max(s.Registers) > math.MaxUint16+1-uint(kind.wordCount):
		return fmt.Errorf("--registers %v must be addresses from 0 to %d", s.Registers, math.MaxUint16+1-uint(kind.wordCount))
	}
	return nil
}

// Follow implements Source. Every failure ends the connection, so that no late answer passes for that of the next request.
func (s *ModbusSource) Follow(ctx context.Context, handleSample func(Sample)) error {
	client, err := modbus.NewClient(&modbus.ClientConfiguration{URL: "tcp://" + s.Address, Timeout: modbusTimeout, Logger: log.New(io.Discard, "", 0)})
	if err != nil {
		return err
	}
	if err := client.Open(); err != nil {
		return fmt.Errorf("connect to the meter: %w", err)
	}
	defer client.Close()
	if err := client.SetUnitId(s.UnitID); err != nil {
		return err
	}
	for {
		sample := Sample{TakenAfter: time.Now()}
		for phase, address := range s.Registers {
			if sample.Values[phase], err = s.readValue(client, uint16(address)); err != nil {
				return fmt.Errorf("read register %d of unit %d: %w", address, s.UnitID, err)
			}
		}
		handleSample(sample)
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// readValue returns NaN for a value that the meter lacks.
func (s *ModbusSource) readValue(client *modbus.ModbusClient, address uint16) (float64, error) {
	kind, table := registerTypes[s.RegisterType], modbus.INPUT_REGISTER
	if s.UsesHoldingRegisters {
		table = modbus.HOLDING_REGISTER
	}
	words, err := client.ReadRegisters(address, kind.wordCount, table)
	if err != nil {
		return 0, err
	}
	if s.IsLowWordFirst {
		slices.Reverse(words)
	}
	var bits uint32
	for _, word := range words {
		bits = bits<<16 | uint32(word)
	}
	if slices.Contains(kind.missingBits, bits) {
		return math.NaN(), nil
	}
	return kind.decode(bits), nil
}
