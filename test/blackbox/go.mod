// The check of the promises from outside, kept apart so that it can share no code with the node.
module github.com/barge-chain/barge/test/blackbox

go 1.26.8
