package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/passwordfile"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/qualify"
	"github.com/veltra-depots/ampgrant/internal/gateway/ocppserver"
)

type qualifyOptions struct {
	listenAddress, credentialsPath, passwordsPath string
	usesWatts                                     bool
	model                                         topology.OCPPModel
}

func newChargerCommand() *cobra.Command {
	options := qualifyOptions{model: (&topology.Charger{}).GetOCPPModel()}
	qualify := &cobra.Command{
		Use:   "qualify CHARGER",
		Short: "Test an OCPP charger, and print the settings for its model",
		Long: `Act as the server of one OCPP charger, test it, and print the settings for its model.

Point the charger at wss://ADDRESS/CHARGER, reboot it, and charge one vehicle. The experiments
take about 15 minutes. They replace its maximum profiles, and ask you for one power cut.
They run twice if the charger offers both OCPP versions.

No cluster counts this current, so use a circuit that carries the charger's hardware maximum.`,
		Example: "  ampgrant charger qualify bus-1 --listen :7443 --credentials gateway-1/credentials --ocpp-passwords ocpp-passwords",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return options.run(command, arguments[0])
		},
	}
	flags := qualify.Flags()
	flags.StringVar(&options.listenAddress, "listen", "", "`address` to which the charger connects")
	flags.StringVar(&options.credentialsPath, "credentials", "", "credentials `directory` of a gateway")
	flags.StringVar(&options.passwordsPath, "ocpp-passwords", "", "`file` that \"ampgrant init charger-password\" writes (default: client certificates only)")
	flags.BoolVar(&options.usesWatts, "watts", false, "send limits in watts, for a three-phase DC charger")
	flags.Int32Var(&options.model.ReplyTimeoutSeconds, "reply-timeout-seconds", options.model.ReplyTimeoutSeconds, "age in `seconds` from which it should ignore a reply")
	cobra.CheckErr(cmp.Or(qualify.MarkFlagRequired("listen"), qualify.MarkFlagRequired("credentials")))

	command := &cobra.Command{Use: "charger", Short: "Qualify a model of OCPP charger", Example: qualify.Example}
	command.AddCommand(qualify)
	return command
}

func (o *qualifyOptions) run(command *cobra.Command, chargerID string) error {
	err := cmp.Or(topology.ValidateChargerID("CHARGER", chargerID),
		invalid.CheckRange("--reply-timeout-seconds", o.model.ReplyTimeoutSeconds, 1, topology.MaxReplyTimeoutSeconds))
	if err != nil {
		return err
	}
	config := ocppserver.LinkConfig{ChargerID: chargerID, Prompts: command.ErrOrStderr(), Logger: slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))}
	if config.Credentials, err = pki.Load(o.credentialsPath); err != nil {
		return fmt.Errorf("--credentials: %w", err)
	}
	if config.TLSConfig, err = config.Credentials.OCPPServerConfig(nil); err != nil {
		return err
	}
	if config.Passwords, err = openPasswordFile("--ocpp-passwords", o.passwordsPath, passwordfile.Open); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(command.Context())
	defer cancel()
	listener, err := (&net.ListenConfig{}).Listen(ctx, "tcp", o.listenAddress)
	if err != nil {
		return fmt.Errorf("--listen %q: %w", o.listenAddress, err)
	}
	command.PrintErrf("Waiting for a boot at wss://%s/%s\n", listener.Addr(), chargerID)

	if o.usesWatts {
		o.model.Unit, o.model.Output = topology.UnitWatts, topology.OutputDC
	}
	milliwattsPerAmp := o.model.GetMilliwattsPerAmp(topology.PhaseCount, topology.DefaultVoltage)
	result, err := qualify.Run(ocppserver.ServeLink(ctx, listener, config), o.model, milliwattsPerAmp, func(experiment string, failure error) {
		if failure == nil {
			command.PrintErrf("passed  %s\n", experiment)
		} else {
			command.PrintErrf("FAILED  %s: %q\n", experiment, failure.Error())
		}
	})
	if err != nil {
		return err
	}
	return printQualification(command.OutOrStdout(), result)
}

func printQualification(output io.Writer, result qualify.Result) error {
	model := result.Model
	_, err := fmt.Fprintf(output, `# The evidence is the charger's own meter and one vehicle. Not tested: a second
# connector and the clock's drift.
protocol: ocpp
settle_seconds: %d
ocpp:
  trust: %s
  firmware_version: %q
  lease_seconds: %d
  reply_timeout_seconds: %d
  unit: %s
  connectors: %d
  limit_mode: %s
  keeps_transaction_at_zero: %t
`, result.SettleSeconds, model.Trust, model.FirmwareVersion, max(model.LeaseSeconds, 3*result.SettleSeconds),
		model.ReplyTimeoutSeconds, model.Unit, model.Connectors, model.LimitMode, model.KeepsTransactionAtZero)
	if err == nil && model.Output != "" {
		_, err = fmt.Fprintf(output, "  output: %s\n", model.Output)
	}
	return err
}
