package api

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/url"
	"reflect"
	"strconv"

	"github.com/danielgtaylor/huma/v2"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func (s *server) registerClusterOperations(r *router) {
	s.registerRecoveryOperations(r)
	s.registerClockOperations(r)
	register(r, operation{id: "get-cluster", route: "GET /v1/cluster", summary: "Get the state of all nodes", worksWithoutQuorum: true}, s.getCluster)
	register(r, operation{
		id: "forget-node", route: "DELETE /v1/cluster/nodes/{id}", summary: "Stop expecting a controller, gateway or api node", access: accessAdmin,
	}, s.forgetNode)
	register(r, operation{
		id: "add-member", route: "POST /v1/cluster/members", summary: "Add a store node",
		access: accessAdmin, bodyType: reflect.TypeFor[client.StoreMember](),
	}, s.addMember)
	register(r, operation{id: "remove-member", route: "DELETE /v1/cluster/members/{id}", summary: "Remove a store node", access: accessAdmin}, s.removeMember)
	register(r, operation{
		id: "download-backup", route: "GET /v1/cluster/backup", summary: "Download a backup", access: accessAdmin, fileType: fileContentType,
	}, s.downloadBackup)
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

const fileContentType = "application/octet-stream"

// downloadBackup buffers the file, so that a failure is an error response and a
// slow client does not hold a stream to the store leader.
func (s *server) downloadBackup(ctx context.Context, caller *wire.Token, _ *struct{}) (*huma.StreamResponse, error) {
	file := &backupBuffer{reserve: func(byteCount int) error { return reserveMemory(ctx, byteCount) }}
	if err := s.store.Backup(ctx, caller.NewCaller(), file); err != nil {
		return nil, err
	}
	s.node.Logger.Info("sending a backup", "token_id", caller.Id, "size_bytes", file.sizeBytes)
	return &huma.StreamResponse{Body: func(response huma.Context) {
		response.SetHeader("Content-Type", fileContentType)
		response.SetHeader("Content-Length", strconv.Itoa(file.sizeBytes))
		response.SetStatus(http.StatusOK)
		_, _ = file.chunks.WriteTo(response.BodyWriter()) // A failure means that the client has left.
	}}, nil
}

// backupBuffer keeps each write as a chunk. A growing bytes.Buffer would need up to
// three times the file's size.
type backupBuffer struct {
	reserve   func(byteCount int) error
	chunks    net.Buffers
	sizeBytes int
}

func (b *backupBuffer) Write(data []byte) (int, error) {
	if err := b.reserve(len(data)); err != nil {
		return 0, err
	}
	b.chunks, b.sizeBytes = append(b.chunks, bytes.Clone(data)), b.sizeBytes+len(data)
	return len(data), nil
}
