# Run by `go generate ./internal/wire`.
version: v2
inputs:
  - directory: ../internal/wire/pb
plugins:
  - local: [go, tool, protoc-gen-go]
    out: ../internal/wire/pb
    opt: paths=source_relative
