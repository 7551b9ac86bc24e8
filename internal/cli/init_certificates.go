package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/provision"
)

func addValidityFlag(command *cobra.Command, options *pki.LeafOptions) {
	command.Flags().DurationVar(&options.Validity, "valid-for", 0, "`duration` after which the certificates expire, such as 8760h (default: 10 years)")
}

func addGatewayHostsFlag(command *cobra.Command, options *pki.LeafOptions) {
	command.Flags().StringSliceVar(&options.Hosts, "gateway-hosts", nil, "DNS `names` and IP addresses of the gateways, for chargers that verify them, as with OCPP")
}

func newInitChargerCommand(directory *string) *cobra.Command {
	var options pki.LeafOptions
	command := &cobra.Command{
		Use:   "charger ID FILE",
		Short: "Issue a charger's certificate for a key generated on the device",
		Long: `Print a PEM certificate that lets one device authenticate as the charger ID.

FILE is the device's public key, certificate signing request or earlier certificate,
in PEM. The key is Ed25519, ECDSA P-256 or RSA, and the private key stays on the device.
The command needs only the subdirectory charger-issuer of --output-dir, whose node-ca.crt
the device must trust, or gateway-ca.crt if it has no Ed25519.`,
		Example: `  openssl genpkey -algorithm ed25519 -out device.key      # on the device
  openssl pkey -in device.key -pubout -out device.pub     # on the device
  ampgrant init charger north-001 device.pub > device.crt`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			certificate, err := provision.IssueCharger(provision.Directory(*directory), arguments[0], arguments[1], options)
			if err != nil {
				return err
			}
			_, err = command.OutOrStdout().Write(certificate)
			return err
		},
	}
	addValidityFlag(command, &options)
	return command
}

func newInitChargersCommand(directory *string) *cobra.Command {
	var options pki.LeafOptions
	command := &cobra.Command{
		Use:   "chargers INPUT_DIRECTORY OUTPUT_DIRECTORY",
		Short: "Issue the certificates of many chargers",
		Long: `Like "init charger", for each file ID.pub, ID.csr, ID.pem or ID.crt in INPUT_DIRECTORY.
It writes OUTPUT_DIRECTORY/ID.crt, and nothing if any file is invalid or two have the same key.`,
		Example: "  ampgrant init chargers requests certificates",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			issuedCount, skipped, err := provision.IssueChargers(provision.Directory(*directory), arguments[0], arguments[1], options)
			if err != nil {
				return err
			}
			if len(skipped) > 0 {
				command.PrintErrf("Skipped %d files that are hidden or have none of the extensions %v, such as %q.\n", len(skipped), provision.RequestExtensions, skipped[0])
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Wrote %d certificates to %s.\n", issuedCount, arguments[1])
			return err
		},
	}
	addValidityFlag(command, &options)
	return command
}

func newInitRenewCommand(directory *string) *cobra.Command {
	var options pki.LeafOptions
	var isLeaked bool
	command := &cobra.Command{
		Use:   "renew NODE...",
		Short: "Give nodes new keys and certificates",
		Long: `Replace the credentials of nodes in --output-dir, which must have the authority.
The old keys stay valid until they expire or are revoked. Chargers do not learn of "key revoke",
so add --leaked if a gateway's credentials may be in other hands.`,
		Example: "  ampgrant init renew gateway-1",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			files, renew := provision.Directory(*directory), provision.Renew
			if isLeaked {
				renew = provision.RenewLeaked
			}
			renewal, err := renew(files, names, options)
			if err != nil {
				return err
			}
			lines := []string{"Then revoke the old keys, which include those of earlier renewals:"}
			for _, name := range slices.Sorted(maps.Keys(renewal.ReplacedKeys)) {
				for _, keyID := range renewal.ReplacedKeys[name] {
					lines = append(lines, fmt.Sprintf("  ampgrant key revoke %s  # %s", keyID, name))
				}
			}
			if renewal.IncludesGateway && isLeaked {
				lines = append(lines, "Install the renewed gateways first: native chargers refuse their old certificates once any gateway has its files.",
					`OCPP chargers and earlier native firmware accept those until "ampgrant init rotate" has replaced the CAs.`)
			} else if renewal.IncludesGateway {
				lines = append(lines, "Chargers still accept a gateway's old key. If it has leaked, repeat this command with --leaked.")
			}
			return printRenewal(command.OutOrStdout(), files, renewal, strings.Join(lines, "\n"))
		},
	}
	command.Flags().BoolVar(&isLeaked, "leaked", false, "make native chargers refuse all earlier certificates of these gateways, which reconnects each of them once")
	addValidityFlag(command, &options)
	addGatewayHostsFlag(command, &options)
	return command
}

// rotationAdvice says what follows each step.
var rotationAdvice = map[pki.RotationStep]string{
	pki.StepTrust: `Once every node has logged "certificates reloaded", run "ampgrant init rotate issue".`,
	pki.StepIssue: `Then give each charger a new certificate for its key, and the new node-ca.crt and gateway-ca.crt
of charger-issuer. Both kinds of chargers work until "ampgrant init rotate finish".`,
	pki.StepFinish: "Then remove the old CA from the chargers, by giving them node-ca.crt and gateway-ca.crt again.",
}

func newInitRotateCommand(directory *string) *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "rotate trust|issue|finish",
		Short: "Replace the certificate authorities, in three steps",
		Long: `Take the next step in replacing the CAs, and rewrite all credentials in --output-dir.
Install them on every node before the next step. No node needs a restart.

  trust   Create new CAs, which nodes trust beside the old ones.
  issue   Sign with the new CAs. Chargers with old and with new files work, for as long as needed.
  finish  Drop the old CAs, which locks out each charger that still has an old certificate.`,
		Example:   "  ampgrant init rotate trust",
		ValidArgs: []string{string(pki.StepTrust), string(pki.StepIssue), string(pki.StepFinish)},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(command *cobra.Command, arguments []string) error {
			files, step := provision.Directory(*directory), pki.RotationStep(arguments[0])
			if step == pki.StepFinish && !isConfirmed {
				return errors.New("this step locks out each charger that has an old certificate or lacks the new CA. " +
					`Check that ampgrant_gateway_previous_ca_connections{credential="certificate"} is 0 on every gateway, ` +
					"that each charger with a password has the new CA file, and that no charger is offline, " +
					"and add --confirm-chargers-updated")
			}
			renewal, err := provision.Rotate(files, step)
			if err != nil {
				return err
			}
			return printRenewal(command.OutOrStdout(), files, renewal, rotationAdvice[step])
		},
	}
	command.Flags().BoolVar(&isConfirmed, "confirm-chargers-updated", false, "for finish: every charger has a new certificate and trusts the new CA")
	return command
}

func printRenewal(output io.Writer, directory provision.Directory, renewal *provision.Renewal, advice string) error {
	lines := []string{"Copy these over the --credentials directories of their nodes, which reload them within 2 s:"}
	for _, name := range renewal.ChangedNodes {
		lines = append(lines, "  "+directory.GetCredentialsPath(name))
	}
	if renewal.IsIssuerChanged {
		lines = append(lines, fmt.Sprintf("After that, replace any copies of %s.", directory.GetChargerIssuerPath()))
	}
	_, err := fmt.Fprintln(output, strings.Join(append(lines, advice), "\n"))
	return err
}
