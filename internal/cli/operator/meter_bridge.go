package operator

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/veltra-depots/ampgrant/internal/meterbridge"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// bridgeSources has the flags of both protocols, of which one is used.
type bridgeSources struct {
	modbus                   meterbridge.ModbusSource
	mqtt                     meterbridge.MQTTSource
	registers                []string
	passwordFile, mqttCAFile string
}

func newMeterBridgeCommand() *cobra.Command {
	s := new(session)
	var sources bridgeSources
	var kind readingKind
	var bridge meterbridge.Bridge
	var isDryRun bool
	command := &cobra.Command{
		Use:   "bridge DEPOT CIRCUIT",
		Short: "Report the readings of a Modbus TCP or MQTT meter until stopped",
		Long: `Read a meter and report each of its readings. The bridge reconnects by itself, and says when its state changes.
While the meter fails it sends nothing, so the circuit counts its worst case.`,
		Example: `  ampgrant meter bridge north transformer --modbus meter.example.com:502 --registers 6,8,10 --register-type float32
  ampgrant meter bridge north transformer --mqtt mqtts://broker.example.com --topics building/status/em:0 --fields a_current,b_current,c_current`,
		Args: cobra.ExactArgs(2),
	}
	flags := command.Flags()
	kind.addFlags(flags, "the meter's values are watts")
	flags.Float64Var(&bridge.Scale, "scale", 1, "`factor` from the meter's values to amperes or watts, such as 0.001")
	flags.Float64SliceVar(&bridge.ErrorValues, "error-values", nil, "the meter's error `codes`, before --scale, for which nothing is sent")
	flags.BoolVar(&isDryRun, "dry-run", false, "print each reading, have the server check it, and save nothing")
	sources.addFlags(command)
	return s.bindCommand(command, func(ctx context.Context, arguments []string) (err error) {
		if bridge.Scale == 0 || math.IsNaN(bridge.Scale) || math.IsInf(bridge.Scale, 0) {
			return newExitError(ExitUsage, "--scale %v must be a finite number other than 0", bridge.Scale)
		}
		if !kind.usesWatts && flags.Changed("power-factor-percent") {
			return newExitError(ExitUsage, "--power-factor-percent needs --watts")
		}
		if bridge.Source, err = sources.selectSource(); err != nil {
			return &exitError{code: ExitUsage, cause: err}
		}
		bridge.Report = func(ctx context.Context, values meterbridge.Values) error {
			reading, unit := client.Reading{Amps: values[:]}, "A"
			if kind.usesWatts {
				reading, unit = client.Reading{Watts: values[:]}, "W"
			}
			if kind.completeReading(flags, &reading); isDryRun {
				fmt.Fprintf(command.OutOrStdout(), "L1 %[2]v %[1]s, L2 %[3]v %[1]s, L3 %[4]v %[1]s\n", unit, values[0], values[1], values[2])
			}
			_, err := s.api.PutBaseLoad(ctx, arguments[0], arguments[1], reading, client.WriteOptions{DryRun: isDryRun})
			return err
		}
		bridge.HandleState = func(err error) {
			if err != nil {
				command.PrintErrln("Warning:", EscapeText(err.Error()))
			} else {
				command.PrintErrln("The server accepts the meter's readings.")
			}
		}
		bridge.Run(ctx)
		return nil
	})
}

func (s *bridgeSources) addFlags(command *cobra.Command) {
	modbus, mqtt := pflag.NewFlagSet("", pflag.ContinueOnError), pflag.NewFlagSet("", pflag.ContinueOnError)
	modbus.StringVar(&s.modbus.Address, "modbus", "", "`HOST:PORT` of a Modbus TCP meter, which is read once a second")
	modbus.Uint8Var(&s.modbus.UnitID, "unit-id", 1, "the meter's Modbus unit `id`")
	modbus.StringSliceVar(&s.registers, "registers", nil, "`addresses` of L1, L2 and L3, from 0 as in a request")
	modbus.StringVar(&s.modbus.RegisterType, "register-type", "", "`type` of each value: float32, int16, uint16, int32 or uint32")
	modbus.BoolVar(&s.modbus.UsesHoldingRegisters, "holding-registers", false, "read holding registers (function 3) instead of input registers (function 4)")
	modbus.BoolVar(&s.modbus.IsLowWordFirst, "low-word-first", false, "the first register of a 32-bit value has its low word")
	mqtt.StringVar(&s.mqtt.URL, "mqtt", "", "`URL` of an MQTT 5 broker, with mqtts:// or mqtt://")
	mqtt.StringSliceVar(&s.mqtt.Topics, "topics", nil, "the meter's topic, or the `topics` of L1, L2 and L3")
	mqtt.StringSliceVar(&s.mqtt.Fields, "fields", nil, "`paths` of L1, L2 and L3 in a JSON message, such as ENERGY.Current.0")
	mqtt.StringVar(&s.mqtt.Username, "mqtt-username", "", "user `name` at the broker")
	mqtt.StringVar(&s.passwordFile, "mqtt-password-file", "", "`file` with that user's password")
	mqtt.StringVar(&s.mqttCAFile, "mqtt-ca-file", "", "PEM `file` of the broker's CA, instead of the system's")
	command.Flags().AddFlagSet(modbus)
	command.Flags().AddFlagSet(mqtt)
	command.MarkFlagsOneRequired("modbus", "mqtt")
	modbus.VisitAll(func(flag *pflag.Flag) { command.MarkFlagsMutuallyExclusive(flag.Name, "mqtt") })
	mqtt.VisitAll(func(flag *pflag.Flag) { command.MarkFlagsMutuallyExclusive(flag.Name, "modbus") })
}

func (s *bridgeSources) selectSource() (_ meterbridge.Source, err error) {
	if s.modbus.Address != "" {
		for _, text := range s.registers {
			address, err := strconv.ParseUint(strings.TrimSpace(text), 10, 16)
			if err != nil {
				return nil, fmt.Errorf("--registers has %q, which is no decimal address from 0 to %d", text, math.MaxUint16)
			}
			s.modbus.Registers = append(s.modbus.Registers, uint(address))
		}
		return &s.modbus, s.modbus.Validate()
	}
	if s.passwordFile != "" {
		if s.mqtt.Password, err = readSecretFile("mqtt-password-file", s.passwordFile); err != nil {
			return nil, err
		}
	}
	if s.mqtt.Authorities, err = loadAuthorities(s.mqttCAFile); err != nil {
		return nil, err
	}
	return &s.mqtt, s.mqtt.Validate()
}
