package api

import (
	"bytes"
	"context"
	"net"
	"reflect"
	"strconv"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// listMembersTimeout is how long unreachable stores delay the cluster's status.
const listMembersTimeout = time.Second

func (s *server) registerClusterOperations(r *router) {
	register(r, operation{id: "get-cluster", route: "GET /v1/cluster", summary: "Get the state of the stores and controllers"}, s.getCluster)
	register(r, operation{
		id: "add-member", route: "POST /v1/cluster/members", summary: "Add a store node",
		access: accessAdmin, bodyType: reflect.TypeFor[client.StoreMember](),
	}, s.addMember)
	register(r, operation{id: "remove-member", route: "DELETE /v1/cluster/members/{id}", summary: "Remove a store node", access: accessAdmin}, s.removeMember)
	register(r, operation{
		id: "download-backup", route: "GET /v1/cluster/backup", summary: "Download a backup", access: accessAdmin, returnsFile: true,
	}, s.downloadBackup)
}

func (s *server) getCluster(ctx context.Context, caller *wire.Token, _ *struct{}) (*output[client.ClusterStatus], error) {
	d := s.directory.getLatest()
	status := client.ClusterStatus{APINode: s.node.Name, HasQuorum: s.store.IsDirectoryFresh()}
	var calls sync.WaitGroup
	calls.Go(func() { status.Stores = s.listStores(ctx) })
	responses := fetchSummaries(ctx, d)
	calls.Wait()

	depotCounts := map[string]int{}
	for _, depot := range d.depots {
		if caller.CanAccessDepot(depot.Id, depot.Labels) {
			depotCounts[depot.Owner]++
			status.DepotCount++
		}
	}
	status.UnownedDepotCount = depotCounts[""]
	status.Controllers = convertAll(d.entries.Controllers, func(entry *wire.ControllerEntry) client.ControllerStatus {
		_, isReachable := responses[entry.Name]
		return client.ControllerStatus{
			Name: entry.Name, Address: entry.Address, Reachable: isReachable, Draining: entry.Draining, DepotCount: depotCounts[entry.Name],
		}
	})
	return &output[client.ClusterStatus]{status}, nil
}

// listStores returns an empty list if no store answers.
func (s *server) listStores(ctx context.Context) []client.StoreStatus {
	ctx, cancel := context.WithTimeout(ctx, listMembersTimeout)
	defer cancel()
	members, err := s.store.ListMembers(ctx)
	if err != nil {
		s.node.Logger.Debug("cannot list the store's members", "error", err)
	}
	return convertAll(members, func(member *wire.Member) client.StoreStatus {
		return client.StoreStatus{
			StoreMember:       client.StoreMember{Name: member.Name, Address: member.Address},
			Voter:             member.Voter,
			Leader:            member.Leader,
			Reachable:         member.Reachable,
			UnavailableReason: member.UnavailableReason,
		}
	})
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
	return nil, s.store.AddMember(ctx, member.Name, member.Address)
}

func validateMember(member client.StoreMember) error {
	host, portText, _ := net.SplitHostPort(member.Address) // Both are empty after an error.
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 || host == "" {
		return invalid.Errorf("address", member.Address, "must be host:port")
	}
	return topology.ValidateID("name", member.Name)
}

func (s *server) removeMember(ctx context.Context, caller *wire.Token, input *idInput) (*struct{}, error) {
	if err := topology.ValidateID("id", input.ID); err != nil {
		return nil, err
	}
	s.node.Logger.Info("removing a store member", "token_id", caller.Id, "member", input.ID)
	return nil, s.store.RemoveMember(ctx, input.ID)
}

const fileContentType = "application/octet-stream"

type backupOutput struct {
	ContentType   string `header:"Content-Type"`
	ContentLength int    `header:"Content-Length"`
	Body          []byte
}

// downloadBackup buffers the file, so that a failure is an error response and a
// slow client does not hold a stream to the store leader.
func (s *server) downloadBackup(ctx context.Context, caller *wire.Token, _ *struct{}) (*backupOutput, error) {
	var file bytes.Buffer
	if err := s.store.Backup(ctx, &file); err != nil {
		return nil, err
	}
	s.node.Logger.Info("sending a backup", "token_id", caller.Id, "size_bytes", file.Len())
	return &backupOutput{ContentType: fileContentType, ContentLength: file.Len(), Body: file.Bytes()}, nil
}
