# `make test` is what CI runs. Plain `go test ./...` is the quick part of it.

# Modules of their own keep the dependencies of tests and comparisons out of the node.
MODULES := $(filter-out ./ tools/,$(dir $(shell git ls-files '*go.mod')))

.PHONY: build test lint unit modules long simulated raced planted attacked checked mutants tools

build:
	CGO_ENABLED=0 go build ./cmd/barge

# The steps with real processes and clocks each want the machine to themselves. The rest can share it.
test:
	$(MAKE) -j1 tools lint unit modules long
	$(MAKE) -j4 -O simulated raced planted attacked checked

tools:
	.ci/install

bin/staticcheck: tools/go.mod
	go -C tools build -o ../bin/ honnef.co/go/tools/cmd/staticcheck

lint: bin/staticcheck
	@unformatted=$$(git ls-files -z '*.go' | xargs -0 gofmt -l); \
		[ -z "$$unformatted" ] || { echo "Run gofmt -w on:" $$unformatted; exit 1; }
	go mod tidy -diff
	go vet -tags long ./...
	bin/staticcheck -tags long ./...
	CGO_ENABLED=0 go build -o bin/ ./cmd/barge

# With the race detector, which the nodes that test/ starts then have too.
unit:
	go test -race -count=1 -timeout 30m $$(go list ./... | grep -vE '/internal/lab/(sim|adversary|checker)$$')

# The simulator's share of that is slow, but needs no real clock.
raced:
	go test -race -count=1 -timeout 60m ./internal/lab/sim

# The adversary's saved attacks and a short search, and then the attacks among 120 validators, with hashes for signatures.
attacked:
	go test -count=1 ./internal/lab/adversary
	mkdir -p bin && internal/lab/adversary/lean.sh bin/adversary
	cd internal/lab/adversary && ../../../bin/adversary -test.run Among120 -large -test.parallel 4

modules:
	@set -ex; for module in $(MODULES); do go -C $$module vet ./...; go -C $$module test -count=1 ./...; done

# The tests behind the tag, at full speed: first those with real processes.
long:
	go test -tags long -count=1 -timeout 60m ./test

simulated:
	go test -tags long -count=1 -timeout 60m \
		$$(git grep -l '^//go:build.*long' -- 'internal/*_test.go' | sed 's|^|./|; s|/[^/]*$$||' | sort -u)

# Each planted bug must be caught by the simulator, or by the adversary.
planted:
	internal/lab/sim/planted.sh internal/lab/sim/testdata/planted/*.patch internal/lab/adversary/testdata/planted/*.patch

# The model checker's short run, and the bugs that it must find.
checked:
	go test -count=1 ./internal/lab/checker -size short
	internal/lab/sim/planted.sh internal/lab/checker/testdata/planted/*.patch

# Mutation testing, which is not part of `make test`. MUTANTS takes further flags, such as -sample 20.
mutants:
	go -C tools build -o ../bin/ ./mutants
	mkdir -p out
	bin/mutants $(MUTANTS) >out/mutants.tsv
