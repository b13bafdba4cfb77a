version: v2
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: module=github.com/millrace-io/millrace
  - local: [go, tool, protoc-gen-go-grpc]
    out: .
    opt: module=github.com/millrace-io/millrace
  - local: [go, tool, protoc-gen-go-vtproto]
    out: .
    opt: [module=github.com/millrace-io/millrace, features=marshal+unmarshal+size]
    strategy: all # So that messages of another package are called directly.
