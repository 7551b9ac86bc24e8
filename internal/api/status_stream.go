package api

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	// reportStreamBytes covers a stream's window, and one chunk of rules with its JSON.
	reportStreamBytes = 8 << 20
	// streamedRuleBytes is what the owner holds for each rule until the stream ends. Its reservation here bounds that memory.
	streamedRuleBytes = 8
	// ruleChunkTimeout is how long a paused owner delays the end of a response that has started.
	ruleChunkTimeout = 5 * time.Second
)

// reportStream is a call of StreamDepot. It ends with its request.
type reportStream struct {
	messages rpc.Controller_StreamDepotClient
	cancel   context.CancelFunc
}

// startCall returns the report without its rules. It ends an earlier call.
func (r *reportStream) startCall(ctx context.Context, owner rpc.ControllerClient, request *wire.GetDepotRequest) (_ *wire.DepotReport, err error) {
	if r.cancel != nil {
		r.cancel()
	}
	ctx, r.cancel = context.WithCancel(ctx)
	defer time.AfterFunc(ownerCallTimeout, r.cancel).Stop()
	if r.messages, err = owner.StreamDepot(ctx, request); err != nil {
		return nil, err
	}
	return r.messages.Recv()
}

func (r *reportStream) receiveRules() ([]*wire.Rule, error) {
	defer time.AfterFunc(ruleChunkTimeout, r.cancel).Stop()
	chunk, err := r.messages.Recv()
	return chunk.GetActiveRules(), err
}

// streamDepotStatus answers with any number of active rules, of which the node holds one chunk at a time.
func (s *server) streamDepotStatus(ctx context.Context, caller *wire.Token, request *wire.GetDepotRequest) (*huma.StreamResponse, error) {
	stream := new(reportStream)
	status, err := s.queryDepotOwner(ctx, request.DepotId, func(owner rpc.ControllerClient) (*wire.DepotReport, error) {
		report, err := stream.startCall(node.WithTokenID(ctx, caller.Id), owner, request)
		if err != nil {
			markDegraded(ctx)
			return nil, err
		}
		return report, reserveMemory(ctx, answerExpansion*report.SizeVT()+reportStreamBytes+streamedRuleBytes*int(report.OmittedRuleCount))
	})
	if err != nil {
		return nil, err
	}
	s.directory.getLatest().markRestored(&status.DepotHeader)
	return &huma.StreamResponse{Body: func(response huma.Context) {
		if s.writeDepotStatus(ctx, caller, startJSONResponse(response), status, stream) != nil {
			// The status line has been sent. A client repeats a request whose response breaks off.
			panic(http.ErrAbortHandler)
		}
	}}, nil
}

// writeDepotStatus writes status with the rules from stream in place of its OmittedRuleCount.
func (s *server) writeDepotStatus(ctx context.Context, caller *wire.Token, body io.Writer, status client.DepotStatus, stream *reportStream) error {
	const rulesPrefix = `"active_rules":[`
	remainingCount := status.OmittedRuleCount
	status.OmittedRuleCount = 0
	var document, chunk bytes.Buffer
	if err := huma.DefaultJSONFormat.Marshal(&document, status); err != nil {
		return err
	}
	// No text can match, because its quotes are escaped, and no label, because its value is no array.
	_, err := body.Write(document.Next(bytes.Index(document.Bytes(), []byte(rulesPrefix)) + len(rulesPrefix)))
	for err == nil && remainingCount > 0 {
		var activeRules []*wire.Rule
		if activeRules, err = stream.receiveRules(); err != nil {
			return err
		}
		remainingCount -= len(activeRules)
		if err = s.pacer.ruleEncoder.Run(ctx, caller.Id, func() error { return encodeRules(&chunk, activeRules, remainingCount > 0) }); err == nil {
			_, err = chunk.WriteTo(body)
		}
	}
	if err == nil {
		_, err = document.WriteTo(body)
	}
	return err
}

// encodeRules appends elements of a JSON array, with a final comma if hasMore is set.
func encodeRules(buffer *bytes.Buffer, activeRules []*wire.Rule, hasMore bool) error {
	for index, rule := range activeRules {
		if err := huma.DefaultJSONFormat.Marshal(buffer, convertRule(rule)); err != nil {
			return err
		}
		buffer.Truncate(len(bytes.TrimSuffix(buffer.Bytes(), []byte("\n"))))
		if hasMore || index < len(activeRules)-1 {
			buffer.WriteByte(',')
		}
	}
	return nil
}

func startJSONResponse(response huma.Context) (body io.Writer) {
	response.SetHeader("Content-Type", "application/json")
	response.SetStatus(http.StatusOK)
	return response.BodyWriter()
}
