# `make test` is what CI runs. Plain `go test ./...` is the quick part of it.

# Modules of their own keep the dependencies of tests and comparisons out of the node.
MODULES := $(filter-out ./ tools/,$(dir $(shell git ls-files '*go.mod')))

CORES := $(shell nproc)
# How many of the steps that need no real clock run at once. Each can use every core, but none does throughout.
JOBS := $(shell echo $$(($(CORES) / 8 + 1)))
# The tests with real clocks mostly wait. With 16 cores or more, the simulator meanwhile gets an eighth of them, at the lowest priority.
BESIDE := $(shell [ $(CORES) -lt 16 ] || echo GOMAXPROCS=$$(($(CORES) / 8)) nice -n 19)

.PHONY: build test lint timed unit modules long simulated untagged exhaustive raced planted attacked checked blackbox mutants tools

build:
	CGO_ENABLED=0 go build ./cmd/barge

# Archives, Debian packages and checksums, in out/release. See CONTRIBUTING.md.
.PHONY: release
release:
	tools/release.sh
	go test -tags release -count=1 ./test -run '^TestThePackageRunsANetworkOutsideTheCheckout$$'

# The last steps are listed longest first.
test:
	$(MAKE) -j1 tools lint
	$(MAKE) -j$(if $(BESIDE),2,1) -O timed simulated SIMULATOR='$(BESIDE)'
	$(MAKE) -j$(JOBS) -O raced checked untagged exhaustive planted attacked

# The steps with real processes and clocks, one at a time.
timed:
	$(MAKE) unit
	$(MAKE) modules
	$(MAKE) long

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

# With the race detector, which the nodes that test/ starts then have too. The sieges of the peer port time real sockets, so they run alone.
unit:
	go test -race -count=1 -timeout 30m $$(go list ./... | grep -vE '/internal/(lab/(sim|adversary|checker|hostile)|storage/store|net/p2p)$$')
	go test -race -count=1 -timeout 30m ./internal/net/p2p

# The store's share of that is slow, but needs no real clock. A simulation has one goroutine, so it can race only with
# Pebble's and with other simulations. The seeds try both under every kind of fault, and the scripted tests would add nothing.
raced:
	go test -race -count=1 -timeout 60m ./internal/storage/store
	go test -race -count=1 -timeout 60m ./internal/lab/sim -run '^TestSeeds'

# The adversary's saved attacks and a short search, a few seeds of the hostile members, and then the attacks among 120 validators, with hashes for signatures.
attacked:
	go test -count=1 ./internal/lab/adversary ./internal/lab/hostile
	mkdir -p bin && internal/lab/adversary/lean.sh bin/adversary
	cd internal/lab/adversary && ../../../bin/adversary -test.run Among120 -large -test.parallel 4

modules:
	@set -ex; for module in $(MODULES); do go -C $$module vet ./...; go -C $$module test -count=1 ./...; done

# The tests behind the tag, at full speed: first those with real processes or clocks.
long:
	go test -tags long -count=1 -timeout 60m ./test
	go test -tags long -count=1 -timeout 60m ./internal/net/p2p

simulated:
	$(SIMULATOR) go test -tags long -count=1 -timeout 60m ./internal/lab/sim

# The tag changes the sizes of the simulator's tests, so they run without it too.
untagged:
	go test -count=1 -timeout 60m ./internal/lab/sim

exhaustive:
	go test -tags long -count=1 -timeout 60m \
		$$(git grep -l '^//go:build.*long' -- 'internal/*_test.go' ':!internal/lab/sim' ':!internal/lab/planted' ':!internal/net/p2p' | sed 's|^|./|; s|/[^/]*$$||' | sort -u)

planted:
	go test -tags long -count=1 -timeout 60m ./internal/lab/planted

# The model checker's short run.
checked:
	go test -count=1 -timeout 30m ./internal/lab/checker -size short

# A whole run of the black box, which wants six quiet cores. The step `modules` has its short run.
SEED ?= 0
blackbox: build
	go -C test/blackbox build -o ../../bin/ .
	bin/blackbox run -barge ./barge -seed $(SEED) -out out/blackbox-$(SEED)

# Mutation testing, which is not part of `make test`. MUTANTS takes further flags, such as -sample 20.
mutants:
	go -C tools build -o ../bin/ ./mutants
	mkdir -p out
	bin/mutants $(MUTANTS) >out/mutants.tsv
