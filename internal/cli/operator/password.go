package operator

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func newPasswordCommand() *cobra.Command {
	return newGroupCommand("password", "Create and delete the passwords of OCPP chargers", newPasswordCreateCommand(), newPasswordDeleteCommand())
}

func newPasswordCreateCommand() *cobra.Command {
	s := new(session)
	var request client.PasswordRequest
	var depotID string
	command := &cobra.Command{
		Use:   "create [CHARGER...]",
		Short: "Create passwords for security profile 2, and print them once as CSV",
		Long: `Create a password for each of the chargers, or for each OCPP charger of a depot. The gateways accept it within a second.
A charger that has a password or a bound device keeps it, so the command can be repeated after chargers are added.`,
		Example: "  ampgrant password create --depot north > north-passwords.csv\n  ampgrant password create north-001 --replace",
		Args: func(_ *cobra.Command, arguments []string) error {
			if (len(arguments) == 0) == (depotID == "") {
				return errors.New("name either CHARGERs or a --depot")
			}
			return nil
		},
	}
	command.Flags().StringVar(&depotID, "depot", "", "all OCPP chargers of the depot with this `id`")
	command.Flags().BoolVar(&request.Replace, "replace", false, "replace the passwords of chargers that have no bound device")
	setFlagCompletion(command, "depot", s.completeIDs(listDepotIDs))
	return s.bindCommand(command, func(ctx context.Context, arguments []string) (err error) {
		if request.Chargers = arguments; depotID != "" {
			if request.Chargers, err = s.listOCPPChargers(ctx, depotID); err != nil {
				return err
			}
		}
		created, err := s.api.CreatePasswords(ctx, request)
		if err != nil {
			return err
		}
		if s.isJSON {
			return writeJSON(command.OutOrStdout(), created)
		}
		if len(created.Kept) > 0 {
			command.PrintErrf("%d chargers keep the password or the device that they have.\n", len(created.Kept))
		}
		return created.WriteCSV(command.OutOrStdout())
	})
}

func (s *session) listOCPPChargers(ctx context.Context, depotID string) (ids []string, err error) {
	depot, _, err := s.api.GetDepot(ctx, depotID)
	if err != nil {
		return nil, err
	}
	for _, charger := range depot.Chargers {
		if charger.Protocol == topology.ProtocolOCPP {
			ids = append(ids, charger.ID)
		}
	}
	if len(ids) == 0 {
		return nil, newExitError(ExitRefused, "depot %s has no OCPP charger", depotID)
	}
	return ids, nil
}

func newPasswordDeleteCommand() *cobra.Command {
	s := new(session)
	command := &cobra.Command{Use: "delete CHARGER", Short: "Delete a charger's password, which ends its connection", Example: "  ampgrant password delete north-001", Args: cobra.ExactArgs(1)}
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		result, err := s.api.DeletePassword(ctx, arguments[0], client.WriteOptions{})
		if err != nil {
			return err
		}
		return s.printMessage(result, "Deleted the password of %s.", arguments[0])
	})
}
