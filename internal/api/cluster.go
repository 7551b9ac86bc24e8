package api

import (
	"context"
	"net"
	"net/url"
	"reflect"
	"strconv"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func (s *server) registerClusterOperations(r *router) {
	s.registerRecoveryOperations(r)
	s.registerClockOperations(r)
	s.registerSiteOperations(r)
	register(r, operation{id: "get-cluster", route: "GET /v1/cluster", summary: "Get the state of all nodes", outageAccess: outageAccessAlways}, s.getCluster)
	register(r, operation{
		id: "forget-node", route: "DELETE /v1/cluster/nodes/{id}", summary: "Stop expecting a controller, gateway or api node", access: accessAdmin,
	}, s.forgetNode)
	register(r, operation{
		id: "add-member", route: "POST /v1/cluster/members", summary: "Add a store node",
		access: accessAdmin, bodyType: reflect.TypeFor[client.StoreMember](),
	}, s.addMember)
	register(r, operation{id: "remove-member", route: "DELETE /v1/cluster/members/{id}", summary: "Remove a store node", access: accessAdmin}, s.removeMember)
	register(r, operation{id: "finalize-upgrade", route: "POST /v1/cluster/finalize", summary: "Raise the cluster version to that of the nodes", access: accessAdmin}, s.finalizeUpgrade)
	s.registerBackupOperations(r)
}

func (s *server) finalizeUpgrade(ctx context.Context, caller *wire.Token, _ *struct{}) (*output[client.Finalization], error) {
	s.node.Logger.Info("finalizing the upgrade", "token_id", caller.Id)
	clusterVersion, err := s.store.FinalizeUpgrade(ctx, caller.NewCaller())
	return &output[client.Finalization]{client.Finalization{ClusterVersion: clusterVersion}}, err
}

func (s *server) addMember(ctx context.Context, caller *wire.Token, input *bodyInput) (*struct{}, error) {
	var member client.StoreMember
	if err := document.DecodeJSON(input.RawBody, &member); err != nil {
		return nil, err
	}
	if err := validateMember(member); err != nil {
		return nil, err
	}
	s.node.Logger.Info("adding a store member", "token_id", caller.Id, "member", member.Name, "address", member.Address)
	return nil, s.store.AddMember(ctx, caller.NewCaller(), member.Name, member.Address)
}

func validateMember(member client.StoreMember) error {
	host, portText, _ := net.SplitHostPort(member.Address) // Both are empty after an error.
	_, urlErr := url.Parse("//" + member.Address)          // gRPC dials it as part of a URL.
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || urlErr != nil || port == 0 || host == "" {
		return invalid.Errorf("address", member.Address, "must be host:port")
	}
	return topology.ValidateID("name", member.Name)
}

func (s *server) removeMember(ctx context.Context, caller *wire.Token, input *idInput) (*struct{}, error) {
	if err := topology.ValidateID("id", input.ID); err != nil {
		return nil, err
	}
	s.node.Logger.Info("removing a store member", "token_id", caller.Id, "member", input.ID)
	return nil, s.store.RemoveMember(ctx, caller.NewCaller(), input.ID)
}

func (s *server) forgetNode(ctx context.Context, caller *wire.Token, input *idInput) (*struct{}, error) {
	if err := topology.ValidateID("id", input.ID); err != nil {
		return nil, err
	}
	s.node.Logger.Info("forgetting a node", "token_id", caller.Id, "name", input.ID)
	return nil, s.store.ForgetNode(ctx, caller.NewCaller(), input.ID)
}
