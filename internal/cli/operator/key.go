package operator

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/provision"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func newDeviceCommand() *cobra.Command {
	return newGroupCommand("device", "List the devices that are bound to chargers", newDeviceListCommand())
}

func newDeviceListCommand() *cobra.Command {
	s := new(session)
	var filter client.DeviceFilter
	command := &cobra.Command{
		Use:     "list",
		Short:   "List chargers with the key ids of their devices",
		Example: "  ampgrant device list --depot north",
		Args:    cobra.NoArgs,
	}
	command.Flags().StringVar(&filter.Depot, "depot", "", "only the chargers of the depot with this `id`")
	command.Flags().StringVar(&filter.Charger, "charger", "", "only the charger with this `id`")
	setFlagCompletion(command, "depot", s.completeIDs(listDepotIDs))
	return s.bindCommand(command, func(ctx context.Context, _ []string) error {
		all := client.DeviceList{Devices: []client.Device{}}
		for {
			page, err := s.api.ListDevices(ctx, filter)
			if err != nil {
				return err
			}
			all.Devices = append(all.Devices, page.Devices...)
			if filter.After = page.NextAfter; filter.After == "" {
				break
			}
		}
		return s.printResult(all, func(r *report) {
			r.startTable("CHARGER", "DEPOT", "KEY", "REVOKED", "RETIRED KEYS")
			for _, device := range all.Devices {
				r.addRow(device.Charger, device.Depot, device.KeyID, formatBool(device.Revoked), len(device.RetiredKeyIDs))
			}
		})
	})
}

func newKeyCommand() *cobra.Command {
	return newGroupCommand("key", "Revoke the keys of nodes and devices", newKeyRevokeCommand(), newKeyListCommand(), newKeyReinstateCommand())
}

// resolveKeyID accepts a key id, or the path of a file that holds the public key.
func resolveKeyID(argument string) (string, error) {
	keyID, parseErr := pki.ParseKeyID(strings.TrimSpace(argument))
	if parseErr == nil {
		return keyID.String(), nil
	}
	publicKey, err := provision.ReadPublicKey(argument)
	if err != nil {
		return "", newExitError(ExitUsage, "KEY %v, or be a PEM certificate or public key: %v", parseErr, err)
	}
	keyID, err = pki.ComputeKeyID(publicKey)
	return keyID.String(), err
}

func newKeyRevokeCommand() *cobra.Command {
	s := new(session)
	var allowInUse bool
	command := &cobra.Command{
		Use:   "revoke KEY",
		Short: "Refuse a key from now on, and close its connections",
		Long: `Revoke every certificate of a key. KEY is a key id, as "ampgrant device list" and
"ampgrant init renew" print it, or a PEM file with the certificate or the public key.`,
		Example: "  ampgrant key revoke device.crt",
		Args:    cobra.ExactArgs(1),
	}
	command.Flags().BoolVar(&allowInUse, "allow-in-use", false, "revoke the key even if a running node uses it, which cuts that node off")
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		keyID, err := resolveKeyID(arguments[0])
		if err != nil {
			return err
		}
		result, err := s.api.RevokeKey(ctx, keyID, allowInUse, client.WriteOptions{})
		if err != nil {
			return err
		}
		return s.printMessage(result, "Revoked key %s.", keyID)
	})
}

func newKeyListCommand() *cobra.Command {
	s := new(session)
	return s.bindCommand(&cobra.Command{
		Use:     "list",
		Short:   "List revoked keys",
		Example: "  ampgrant key list",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, _ []string) error {
		list, err := s.api.ListRevokedKeys(ctx)
		if err != nil {
			return err
		}
		return s.printResult(list, func(r *report) {
			r.startTable("REVOKED KEY")
			for _, keyID := range list.KeyIDs {
				r.addRow(keyID)
			}
		})
	})
}

func newKeyReinstateCommand() *cobra.Command {
	s := new(session)
	return s.bindCommand(&cobra.Command{
		Use:     "reinstate KEY",
		Short:   "Undo a revocation",
		Example: "  ampgrant key reinstate device.crt",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, arguments []string) error {
		keyID, err := resolveKeyID(arguments[0])
		if err != nil {
			return err
		}
		result, err := s.api.ReinstateKey(ctx, keyID, client.WriteOptions{})
		if err != nil {
			return err
		}
		return s.printMessage(result, "Reinstated key %s.", keyID)
	})
}
