package operator

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func newTokenCommand() *cobra.Command {
	return newGroupCommand("token", "Create, list, revoke, enable and sign API tokens",
		newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand(), newTokenEnableCommand(), newTokenSignCommand())
}

func newTokenCreateCommand() *cobra.Command {
	s := new(session)
	var spec client.TokenSpec
	var validity time.Duration
	command := &cobra.Command{
		Use:   "create ID --role ROLE",
		Short: "Create a token, and print it this once",
		Example: `  (umask 077; ampgrant token create north-ops --role operator --depots north > north-ops.token)
  ampgrant token create grid-east --role utility --labels region=east --valid-for 2160h`,
		Args: cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&spec.Role, "role", "", "`role` of the token: admin, safety, utility, operator, meter or viewer")
	command.Flags().StringSliceVar(&spec.Depots, "depots", nil, "limit the token to the depots with these `ids`")
	command.Flags().StringToStringVar(&spec.Labels, "labels", nil, "limit the token to depots with all these `key=value` labels, and those of --depots")
	command.Flags().StringVar(&spec.Group, "group", "", "print no secret, and give the token's rights to the members of this `group` at a single sign-on")
	command.Flags().DurationVar(&validity, "valid-for", 0, "`duration` after which the token expires, such as 2160h (default: never)")
	cobra.CheckErr(command.MarkFlagRequired("role"))
	setFlagCompletion(command, "role", completeChoices(token.Roles...))
	setFlagCompletion(command, "depots", s.completeIDs(listDepotIDs))
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		if command.Flags().Changed("valid-for") {
			if validity <= 0 {
				return newExitError(ExitUsage, "--valid-for %v must be positive; omit it for a token that does not expire", validity)
			}
			spec.ExpiresAt = new(time.Now().Add(validity).UTC())
		}
		spec.ID = arguments[0]
		created, err := s.api.CreateToken(ctx, spec)
		if err != nil {
			return err
		}
		if spec.Group != "" {
			return s.printMessage(created, "Members of the group %s now get the role %s when they sign on.", spec.Group, spec.Role)
		}
		command.PrintErrf("Created token %s. Its secret cannot be shown again.\n", created.ID)
		return s.printMessage(created, "%s", created.Bearer)
	})
}

func newTokenListCommand() *cobra.Command {
	s := new(session)
	return s.bindCommand(&cobra.Command{
		Use:     "list",
		Short:   "List tokens, without their secrets",
		Example: "  ampgrant token list",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, _ []string) error {
		list, err := s.api.ListTokens(ctx)
		if err != nil {
			return err
		}
		return s.printResult(list, func(r *report) {
			r.startTable("TOKEN", "ROLE", "DEPOTS", "LABELS", "CREATED", "EXPIRES", "GROUP")
			for _, entry := range list.Tokens {
				creationTime := ""
				if !entry.CreatedAt.IsZero() {
					creationTime = entry.CreatedAt.UTC().Format(time.RFC3339)
				}
				r.addRow(entry.ID, formatRole(entry), strings.Join(entry.Depots, ","), formatLabels(entry.Labels), creationTime, formatExpiry(entry.ExpiresAt), entry.Group)
			}
		})
	})
}

func formatRole(entry client.Token) string {
	if entry.Disabled {
		return entry.Role + " (disabled)"
	}
	return entry.Role
}

func formatExpiry(expiresAt *time.Time) string {
	switch {
	case expiresAt == nil:
		return "never"
	case expiresAt.After(time.Now()):
		return expiresAt.UTC().Format(time.RFC3339)
	default:
		return expiresAt.UTC().Format(time.RFC3339) + " (expired)"
	}
}

func newTokenRevokeCommand() *cobra.Command {
	s := new(session)
	command := &cobra.Command{
		Use:               "revoke ID",
		Short:             "Revoke a token",
		Long:              "Revoke a token, and wait until no api node accepts it. That takes up to 30 s if one is cut off from the store.",
		Example:           "  ampgrant token revoke north-ops",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: s.completeIDs(listTokenIDs),
	}
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		result, err := s.api.RevokeToken(ctx, arguments[0], client.WriteOptions{})
		if err != nil {
			return err
		}
		if seconds := result.CompletesInSeconds; seconds != nil && *seconds > 0 {
			nodeNames := cmp.Or(strings.Join(result.PendingAPINodes, ", "), "the other api nodes")
			command.PrintErrf("Saved. The token may still read status on %s for %d s; waiting.\n", EscapeText(nodeNames), *seconds)
			if err := wait.Sleep(ctx, time.Duration(*seconds)*time.Second); err != nil {
				return err
			}
			result.CompletesInSeconds, result.PendingAPINodes = new(0), nil
		}
		return s.printMessage(result, "Revoked token %s.", arguments[0])
	})
}

func newTokenSignCommand() *cobra.Command {
	s := new(session)
	var directory string
	var validity time.Duration
	command := &cobra.Command{
		Use:   "sign --credentials DIR",
		Short: "Print a token that reads status while the store has no quorum",
		Long: `Sign a status token with the key of an api node. It reads the status of the cluster, of depots
and of chargers on every api node, and nothing else. The command needs no running node.`,
		Example: "  AMPGRANT_TOKEN=$(ampgrant token sign --credentials cluster/api-1/credentials) ampgrant cluster status",
		Args:    cobra.NoArgs,
	}
	command.Flags().StringVar(&directory, "credentials", "", "credentials `directory` of any api node")
	command.Flags().DurationVar(&validity, "valid-for", time.Hour, "`duration` after which the token expires, at most 24h")
	cobra.CheckErr(command.MarkFlagRequired("credentials"))
	return s.bindOfflineCommand(command, func(context.Context, []string) error {
		if validity <= 0 || validity > pki.MaxStatusTokenValidity {
			return newExitError(ExitUsage, "--valid-for %v must be positive, and at most 24h", validity)
		}
		credentials, err := pki.Load(directory)
		if err != nil {
			return &exitError{code: ExitUsage, cause: err}
		}
		expiryTime := time.Now().Add(validity).UTC().Truncate(time.Second)
		bearer, err := credentials.SignStatusToken(expiryTime)
		if err != nil {
			return newExitError(ExitUsage, "--credentials %s: %v", directory, err)
		}
		return s.printMessage(map[string]any{"token": bearer, "expires_at": expiryTime}, "%s", bearer)
	})
}

func newTokenEnableCommand() *cobra.Command {
	s := new(session)
	var selection client.Selection
	command := &cobra.Command{
		Use:               "enable ID... | enable --all",
		Short:             "Vouch for tokens that a restore has disabled",
		Long:              "State that no write which a restore has lost revoked these tokens. They get all their rights back at once.",
		Example:           "  ampgrant token enable fire-panel north-meter --token-file recovery.token",
		Args:              cobra.ArbitraryArgs,
		ValidArgsFunction: s.completeIDs(listTokenIDs),
	}
	command.Flags().BoolVar(&selection.All, "all", false, "enable every token")
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		if selection.IDs = arguments; selection.All == (len(arguments) > 0) {
			return newExitError(ExitUsage, "give either token ids or --all")
		}
		result, err := s.api.EnableTokens(ctx, selection, client.WriteOptions{})
		if err != nil {
			return err
		}
		return s.printMessage(result, "Enabled %s.", cmp.Or(strings.Join(arguments, ", "), "all tokens"))
	})
}
