package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/provision/kubernetes"
)

func newInitFromSecretCommand() *cobra.Command {
	var dataDirectory, accountDirectory string
	command := &cobra.Command{
		Use:   "from-secret SECRET",
		Short: "Move a store's first data from a Kubernetes secret to its volume",
		Long: `The Helm chart runs this before each start of a store. It deletes the secret before the store can use the data,
so that a lost volume never starts a second cluster. It changes nothing if the data directory exists.`,
		Example: "  ampgrant init from-secret ampgrant-store-1-first-data --data-dir /var/lib/ampgrant/data",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			api, err := kubernetes.NewClient(accountDirectory)
			if err != nil {
				return err
			}
			outcome, err := kubernetes.InstallFirstData(command.Context(), api, arguments[0], dataDirectory)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), outcome)
			}
			return err
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "the store's data `directory`, below the root of its volume")
	command.Flags().StringVar(&accountDirectory, "service-account-dir", kubernetes.DefaultAccountDirectory, "`directory` with the token of the pod's service account")
	requireFlags(command, "data-dir")
	return command
}
