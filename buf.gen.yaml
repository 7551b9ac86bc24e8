version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: module=github.com/veltra-depots/ampgrant
  - local: protoc-gen-go-grpc
    out: .
    opt: module=github.com/veltra-depots/ampgrant
  - local: protoc-gen-go-vtproto
    out: .
    opt:
      - module=github.com/veltra-depots/ampgrant
      - features=marshal+unmarshal+size+clone+equal+pool
      - pool=github.com/veltra-depots/ampgrant/internal/common/wire.RelayUplink
