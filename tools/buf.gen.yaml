# Run by `go generate ./internal/net/wire`.
version: v2
inputs:
  - directory: ../internal/net/wire/pb
plugins:
  - local: [go, tool, protoc-gen-go]
    out: ../internal/net/wire/pb
    opt: paths=source_relative
