# Importing the client without the node

**Problem.** Package `client` compiles only a few libraries, but it shared the node's module. Go takes the highest version that any module asks for, so importing it raised 20 modules in a build of the OP Stack.
The import paths must stay, and so must `go install …/cmd/barge@latest`, which refuses a module with a `replace` directive.

| Option | Verdict |
|---|---|
| Modules in `chain/` and `client/`, with `replace` | `go install` fails |
| The same with `go.work` | `go mod tidy` ignores the workspace, so the node cannot be tidied until each change of `chain` is published. `go install …@main` would build against an old `chain`, and `./...` would skip both |
| A light root, and the node in modules below it | The same, with more modules |
| **One module on the branch, and three in each release** | Chosen, and the only one built |

`tools/tag.sh` makes three commits beside the branch, each with one tag. Go prefers the longest module path, so an importer gets the light modules with no change.
A program outside the checkout then has 24 modules in its graph. None is the node's storage, metrics or HTTP library. It still asks for our versions of gnark-crypto and `golang.org/x`, and of Go.
The install from outside took about a minute on shared cores, so CI only has Go plan it, with `-n`.

**Price.** Whoever imports a commit of the branch, and not a release, still gets the whole module. A release lacks the client's tests and examples, since those start nodes and `go mod tidy` follows the tests of direct imports. The first try kept the examples, and failed so.

## Vectors

They are made and checked by the Go code, so they show agreement with it, and not that the docs are enough. No client in another language has been run against them. Only the black box, which shares no code with the node, encodes headers independently.

## Why consecutive commands take a second each

A client believes a receipt only with a testimony from the last 10 s, and each command is a new client. A node begins one inquiry a second at most, so the second command waits for that, however fast the chain.
A program that keeps its client does not wait. The limit was left: at 120 validators each inquiry costs every validator a signature, and the peers' budgets rest on it.
A testimony kept on disk would spare the wait, but its age would rest on the wall clock, which is what it is there to avoid.
