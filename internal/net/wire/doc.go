// Package wire defines the messages that peers exchange, and their encoding.
//
// A decoded message is well formed but not yet trusted: signatures are checked
// by whoever acts on it. A message is never changed after it is sent, so one
// value may be shared by many receivers.
//
// # Adding a message or a field
//
//  1. Add it to pb/wire.proto, and run go generate ./internal/net/wire.
//  2. Add it to message.go, encode.go and decode.go. A new message also needs a kind in kind.go, and a size there if it can
//     pass 1 KiB. If it answers a request, or brings signatures to check, tell package budget.
//  3. Add it to the samples in codec_test.go.
//  4. Run go test ./internal/lint -run Pinned -repin. That fails if the [Protocol] is released.
//
// An older node skips an unknown field, but bans the sender of an unknown kind. So a new message needs a new [Protocol].
package wire
