// The check of the promises from outside, kept apart so that it can share no code with the node.
module github.com/barge-chain/barge/test/blackbox

go 1.26.8

require github.com/consensys/gnark-crypto v0.22.0

require (
	github.com/bits-and-blooms/bitset v1.25.0 // indirect
	golang.org/x/sys v0.50.0 // indirect
)
