package operator

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

const completionTimeout = 2 * time.Second

// listIDsFunc returns at least the ids that start with prefix.
type listIDsFunc func(ctx context.Context, api *client.Client, prefix string) ([]string, error)

// completeIDs completes a flag value or an argument with ids from the API.
func (s *session) completeIDs(listIDs listIDsFunc) cobra.CompletionFunc {
	return func(command *cobra.Command, _ []string, prefix string) ([]cobra.Completion, cobra.ShellCompDirective) {
		api, err := s.connection.newClient(0)
		if err != nil {
			return nil, cobra.ShellCompDirectiveError
		}
		api.MaxAttempts = 1
		ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
		defer cancel()
		ids, err := listIDs(ctx, api, prefix)
		if err != nil {
			return nil, cobra.ShellCompDirectiveError
		}
		return slices.DeleteFunc(ids, func(id string) bool { return !strings.HasPrefix(id, prefix) }), cobra.ShellCompDirectiveNoFileComp
	}
}

func setFlagCompletion(command *cobra.Command, flagName string, complete cobra.CompletionFunc) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(flagName, complete))
}

func completeChoices(choices ...string) cobra.CompletionFunc {
	return cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)
}

func collectIDs[T any](items []T, getID func(T) string) []string {
	ids := make([]string, len(items))
	for index, item := range items {
		ids[index] = getID(item)
	}
	return ids
}

func listRuleIDs(ctx context.Context, api *client.Client, prefix string) ([]string, error) {
	page, err := api.ListRules(ctx, client.RuleFilter{IDPrefix: prefix})
	if err != nil {
		return nil, err
	}
	return collectIDs(page.Rules, func(entry client.RuleEntry) string { return entry.ID }), nil
}

func listDepotIDs(ctx context.Context, api *client.Client, _ string) ([]string, error) {
	list, err := api.ListDepots(ctx)
	if err != nil {
		return nil, err
	}
	return collectIDs(list.Depots, func(depot client.DepotSummary) string { return depot.ID }), nil
}

func listChargerIDs(ctx context.Context, api *client.Client, _ string) ([]string, error) {
	fleet, _, err := api.GetTopology(ctx)
	if err != nil {
		return nil, err
	}
	var ids []string
	for _, depot := range fleet.Depots {
		ids = append(ids, collectIDs(depot.Chargers, func(charger client.Charger) string { return charger.ID })...)
	}
	return ids, nil
}

func listTokenIDs(ctx context.Context, api *client.Client, _ string) ([]string, error) {
	list, err := api.ListTokens(ctx)
	if err != nil {
		return nil, err
	}
	return collectIDs(list.Tokens, func(token client.Token) string { return token.ID }), nil
}

func listMemberNames(ctx context.Context, api *client.Client, _ string) ([]string, error) {
	status, err := api.GetCluster(ctx)
	if err != nil {
		return nil, err
	}
	return collectIDs(status.Stores, func(store client.StoreStatus) string { return store.Name }), nil
}
