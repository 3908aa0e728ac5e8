# `make test` runs every test, in lanes that run side by side. `make LANE` runs one lane. See docs/testing.md.
SHELL := bash
.SHELLFLAGS := -euo pipefail -c

FILES := git ls-files --cached --others --exclude-standard
# Modules of their own keep the dependencies of tests and comparisons out of the node.
MODULES := $(patsubst %/go.mod,%,$(shell $(FILES) '*/go.mod'))

# Each lane with its cores, where 0 is all. They start in this order as there is room, the longest first.
# Those with real clocks have cores of their own, and come first, since they need a quiet machine.
# Those in virtual time, after the plus sign, share the rest.
LANES := prepare:0 one-core:0 \
	chaos:6 flood:4 serial:4 soak:4 processes:8 sieges:4 short:2 raced-sieges:4 raced-processes:8 sockets:6 \
	open:4 $(MODULES:%=module/%:4) tagged:4 \
	+ regions:2 scripts:4 raced-seeds:6 seeds:8 raced:6 storms:4 store:6 $(patsubst %,raced-store/%:2,1 2 3 4) crowds:4 \
	checker:4 lint:4 planted:8 few-shifts:4 attacks-120:4 smaller:2 attacks:2

.PHONY: build release test rollup blackbox mutants shifts install jumps $(filter-out + module/% raced-store/%,$(foreach lane,$(LANES),$(firstword $(subst :, ,$(lane)))))

build:
	CGO_ENABLED=0 go build ./cmd/barge

# Archives, Debian packages and checksums, in out/release. See CONTRIBUTING.md.
release:
	tools/release.sh
	go test -tags release -count=1 ./test -run '^TestThePackageRunsANetworkOutsideTheCheckout$$'

test:
	go -C tools build -o ../bin/ ./lanes
	rm -rf out/test
	bin/lanes -logs out/test -skips .ci/skips $(LANES)

# Runs a whole OP Stack chain on Barge through failures, and tells what happens. See docs/rollups.md.
rollup:
	go -C test/opstack test -count=1 -v .

# A whole run of the black box, which wants six quiet cores. Its module's tests have a short run.
SEED ?= 0
blackbox: build
	go -C test/blackbox build -o ../../bin/ .
	bin/blackbox run -barge ./barge -seed $(SEED) -out out/blackbox-$(SEED)

# Mutation testing, which is not part of `make test`. MUTANTS takes further flags, such as -sample 20.
mutants:
	go -C tools build -o ../bin/ ./mutants
	mkdir -p out
	bin/mutants $(MUTANTS) >out/mutants.tsv

# The simulator's scripted tests under other random streams, which is not part of `make test`.
SHIFTS ?= $(shell seq 20)
shifts: $(SHIFTS:%=shift/%)
shift/%:
	$(BOUNDED) $(TEST) ./internal/lab/sim -skip '$(SEEDS)' -shift $*

# The runner sets JSON to -json.
TEST = go test $(JSON) -vet=off -count=1 -timeout 60m
LONG = $(TEST) -tags long
# By default the race detector maps fresh pages for each allocation over 64 KiB, which can take most of a test's time.
RACE := -race -modfile bin/.raced/go.mod
RACED = GORACE=clear_shadow_mmap_threshold=16777216 $(TEST) $(RACE)
raced-processes raced-sieges sockets raced raced-seeds: bin/.raced/go.mod
bin/.raced/go.mod: go.mod go.sum tools/raced.sh
	tools/raced.sh $(@D)
# These tests make garbage faster than a small machine could hold it.
BOUNDED := GOMEMLIMIT=16GiB

# Compiles everything into Go's cache, so that no two lanes compile the same package, and none does beside a timed test.
prepare:
	$(MAKE) -j install compile-raced compile/. $(MODULES:%=compile/%) bin/staticcheck
install:
	.ci/install
compile-raced: bin/.raced/go.mod $(if $(shell command -v gcc),,install)
	go list $(RACE) -test -export ./... >/dev/null
	go list -race -export ./cmd/barge >/dev/null
compile/%:
	go -C $* list -tags long -test -export ./... >/dev/null
bin/staticcheck: tools/go.mod
	go -C tools build -o ../bin/ honnef.co/go/tools/cmd/staticcheck

lint: lint-format lint-scripts lint-contracts lint-pages lint-builds lint/. $(MODULES:%=lint/%)
lint-format:
	$(FILES) -z '*.go' | xargs -0 gofmt -l | { ! sed 's/^/Run gofmt -w /' | grep .; }
	go mod tidy -diff
lint-scripts:
	$(FILES) -z '*.sh' .ci/run .ci/install | xargs -0 shellcheck --external-sources --source-path=SCRIPTDIR
	$(FILES) -z '*.py' | xargs -0 pyflakes3
	$(FILES) -z '*.py' | xargs -0 mypy --strict --cache-dir=/dev/null
lint-contracts: install
	bin/.solidity/node_modules/.bin/solhint --disc --noPoster --max-warnings 0 --config contracts/.solhint.json contracts/*.sol
lint-pages: install
	bin/.javascript/node_modules/.bin/tsc --project internal/node/explorer
	bin/.javascript/node_modules/.bin/biome lint --error-on-warnings
# The files that the tag or Linux leaves out, and the build without C.
lint-builds:
	GOOS=darwin go vet ./...
	CGO_ENABLED=0 go build -o bin/ ./cmd/barge
lint/%: bin/staticcheck
	go -C $* vet -tags long,release ./...
	cd $* && "$(CURDIR)/bin/staticcheck" -tags long,release ./...

# The README's quick command.
short:
	go test $(JSON) -count=1 -short ./...

## Lanes with real clocks

# These tests of ./test are not parallel, since they load their cores or need them quiet.
SERIAL := TestAClockThatIsAnEraAheadLeavesNoTrace|TestNodesReceiveFewCopiesOfABlob
SERIAL := $(SERIAL)|TestANodeThatConnectsToOneThatIsStoppingForAForkStopsToo|TestStrangersDelayNoTokenHolderAtNodesWithLittleCPU
chaos:
	$(LONG) ./test -run '^TestChaos$$'
soak:
	$(LONG) ./test -run '^TestSoak$$'
# This one fills a core, which is slower while the other half of it works. So it has the machine to itself.
ONE_CORE := TestNodesThatShareOneCoreSaveEveryPost
one-core:
	$(LONG) ./test -run '^$(ONE_CORE)$$'
serial:
	$(LONG) ./test -run '^($(SERIAL))$$'
processes:
	$(LONG) ./test -skip '^(TestChaos|TestSoak|$(ONE_CORE)|$(SERIAL))$$'
open:
	$(LONG) ./test/open
# The nodes that these tests start have the race detector too.
# Each test runs a network, so four at once fill the lane.
raced-processes:
	$(RACED) -parallel 4 ./test

# These measure the time of one core.
FLOOD := ^(TestWhatAFloodCostsAValidator|TestLiarsThatNeverWaitCostNoMoreThanTheirBudgets)$$
flood:
	$(LONG) ./internal/net/p2p -run '$(FLOOD)'
sieges:
	$(LONG) ./internal/net/p2p -skip '$(FLOOD)'
raced-sieges:
	$(RACED) ./internal/net/p2p

module/%:
	go -C $* test $(JSON) -vet=off -count=1 -tags long ./...

# The packages that no other lane names. The second lane has those whose tests the tag changes.
OWN_LANES := ./test ./test/open ./internal/net/p2p ./internal/storage/store ./internal/lab/sim
LIST := go list -f '{{.ImportPath}} {{.TestGoFiles}} {{.XTestGoFiles}}'
sockets:
	$(RACED) -p 3 $$(go list ./... | grep -vxFf <(go list $(OWN_LANES) $(CLOCKLESS) ./internal/lab/{adversary,checker,hostile}))
TAGGED = $(shell comm -23 <($(LIST) -tags long ./... | sort) <($(LIST) ./... | sort) | cut -d ' ' -f 1 | grep -vxFf <(go list $(OWN_LANES) ./internal/lab/planted))
tagged:
	$(if $(TAGGED),$(LONG) -p 1 $(TAGGED))

## Lanes in virtual time

CLOCKLESS := ./chain/... ./internal/protocol/... ./internal/net/budget ./internal/lab/mesh ./internal/lint
# This one hashes millions of headers on one goroutine, which takes ten times as long under the race detector.
JUMPS := ^TestAJumpForEveryHundredIntervalsLeavesEightTenthsOfTheWindow$$
raced: jumps
	$(RACED) $(CLOCKLESS) -skip '$(JUMPS)'
jumps:
	$(TEST) ./chain -run '$(JUMPS)'

store:
	GOGC=400 GOMEMLIMIT=8GiB $(LONG) ./internal/storage/store
# Most of these tests are not parallel, so four processes take every fourth each.
raced-store/%: bin/.raced/go.mod
	tests=$$(go test $(RACE) -vet=off -list . ./internal/storage/store | grep -E '^(Test|Fuzz|Example)' | sed -n '$*~4p' | paste -sd '|'); \
	$(BOUNDED) $(RACED) ./internal/storage/store -run "^($$tests)$$"

SEEDS := ^TestSeeds|^TestASeedReplaysExactly$$
REGIONS := ^TestARegionReturns
# Without the tag these play a smaller scenario. Any other test then plays the same, or only the first of the same seeds.
SMALLER := $(REGIONS)|^TestAValidatorFarBehindResumesFromTheRightAnchor$$|^TestNoStreamOutlivesItsHeight$$|^TestWrongClocksCostNoBlobAndNeedNoOperator$$
seeds:
	$(BOUNDED) $(LONG) ./internal/lab/sim -run '$(SEEDS)'
regions:
	$(BOUNDED) $(LONG) ./internal/lab/sim -run '$(REGIONS)'
smaller:
	$(TEST) ./internal/lab/sim -run '$(SMALLER)'
# The longest scripts have lanes of their own.
CROWDS := ^TestMany|^TestFollowersGet|HoldUpNoOther$$|^TestAFollower(With|Whose|Among)|^TestNodesThatShare|^TestAFullBlockAmong120|^TestAQuarterOfHarbor$$
STORMS := ^TestStorms|^TestWrongClocks|^TestSaturatedLinks|^TestScenariosThatOnceFailed$$|^TestNoStreamOutlivesItsHeight$$
crowds:
	$(BOUNDED) $(LONG) ./internal/lab/sim -run '$(CROWDS)'
storms:
	$(BOUNDED) $(LONG) ./internal/lab/sim -run '$(STORMS)'
scripts:
	$(BOUNDED) $(LONG) ./internal/lab/sim -skip '$(SEEDS)|$(REGIONS)|$(CROWDS)|$(STORMS)'
# The quick scripts under three other sets of random streams.
few-shifts:
	for shift in 1 2 3; do $(TEST) -short ./internal/lab/sim -skip '$(SEEDS)' -shift $$shift; done
# A simulation has one goroutine, so it can race only with Pebble's and with other simulations.
# The seeds try both under every kind of fault, and the scripted tests would add nothing.
raced-seeds:
	GOMEMLIMIT=4GiB $(RACED) ./internal/lab/sim -run '^TestSeeds'

checker:
	$(TEST) ./internal/lab/checker -size short

# The adversary's saved attacks and a short search, and a few seeds of the hostile members.
attacks:
	$(TEST) ./internal/lab/adversary ./internal/lab/hostile
# The saved attacks among 120 validators, with hashes for signatures.
attacks-120:
	mkdir -p bin && internal/lab/adversary/lean.sh bin/adversary
	cd internal/lab/adversary && $(if $(JSON),go tool test2json -p among-120) ../../../bin/adversary -test.v -test.run Among120 -large -test.parallel 4

planted:
	$(LONG) ./internal/lab/planted
