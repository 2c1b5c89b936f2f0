GO ?= go
TEST_FLAGS ?=
SEED_COUNT ?= 2000
FAILED_SEEDS = test/simulation/testdata/failed_seeds
SPLIT_PACKAGES = ./internal/node ./internal/store ./test/simulation
FUZZ_TIME ?= 20000x
RELEASES ?= 0.1.0 0.2.0 0.3.0 0.4.0 0.5.0

.PHONY: build test test-short simulate interop test-mobile test-upgrade test-blackbox test-disk-use fuzz lint release clean

# Builds the static binary ./coppice.
build:
	CGO_ENABLED=0 $(GO) build -trimpath -o coppice ./cmd/coppice

# Needs only Go and make. Example: make test TEST_FLAGS=-race
# Every package runs, also after a failure.
test:
	@status=0; \
	$(GO) test -timeout 30m $(TEST_FLAGS) $$($(GO) list ./... | grep -vxF "$$($(GO) list $(SPLIT_PACKAGES))") || status=1; \
	$(GO) test -timeout 30m $(TEST_FLAGS) -exec "'$(CURDIR)/test/split-tests'" $(SPLIT_PACKAGES) || status=1; \
	$(GO) test -C examples/inspector -timeout 30m $(TEST_FLAGS) ./... || status=1; \
	exit $$status

# Runs the unit tests, without the fleets of internal/node and the tests that test/slow_tests.txt lists.
test-short:
	$(GO) test $(TEST_FLAGS) -skip "^($$(paste -sd '|' test/slow_tests.txt))$$" $$($(GO) list ./internal/... | grep -v '/internal/node$$')

# Runs whole fleets under simulated faults, one per seed; see docs/testing.md.
simulate:
	$(GO) run ./test/simulation/cmd/simulate -count $(SEED_COUNT) -seed-file $(FAILED_SEEDS)/default.txt
	$(GO) run ./test/simulation/cmd/simulate -small-disks -count 48 -seed-file $(FAILED_SEEDS)/small_disks.txt
	$(GO) run ./test/simulation/cmd/simulate -unreliable -count 16 -seed-file $(FAILED_SEEDS)/unreliable.txt
	$(GO) run ./test/simulation/cmd/simulate -authentication -count 40
	$(GO) run ./test/simulation/cmd/simulate -groups -count 20
	$(GO) run ./test/simulation/cmd/simulate -merge -count 300

# Runs real CouchDB clients and a real CouchDB; see docs/compatibility.md.
interop:
	test/interop/run

# Runs a Java program on the generated binding. Needs Linux, a C compiler and a JDK.
test-mobile:
	$(GO) test -timeout 30m -tags mobile -count=1 ./test/e2e -run '^TestJava'

# Upgrades a fleet from each of RELEASES, built from the git history.
test-upgrade:
	@set -e; for release in $(RELEASES); do \
		echo "upgrade from $$release"; \
		$(GO) test -timeout 30m -tags upgrade -count=1 $(TEST_FLAGS) ./test/upgrade -release $$release; \
	done

# Checks ad hoc replication under faults. Run it alone: a timeout without a fault is a violation.
test-blackbox:
	$(GO) test -timeout 30m -count=1 $(TEST_FLAGS) ./test/faults/blackbox -duration 10s

# Checks that disk use levels off without a compaction request.
test-disk-use:
	$(GO) test -timeout 30m -count=1 $(TEST_FLAGS) ./internal/store -run '^TestDiskUseLevelsOff$$' -steady-edits 500000

# Runs every fuzz test for FUZZ_TIME, an iteration count or a duration. Example: make fuzz FUZZ_TIME=1m
fuzz:
	@set -e; git grep -o '^func Fuzz[A-Za-z0-9_]*' -- '*_test.go' | while IFS=': ' read -r file _ name; do \
		echo "fuzz $$name"; \
		$(GO) test -C $$(dirname $$file) $(TEST_FLAGS) -run '^$$' -fuzz "^$$name$$" -fuzztime $(FUZZ_TIME) -fuzzminimizetime 100x; \
	done

# Vets and lints every Go module in the repository.
lint:
	@set -e; for module in $$(git ls-files '*go.mod' | xargs -n1 dirname); do \
		echo "lint $$module"; \
		(cd $$module && $(GO) vet ./... && golangci-lint run --allow-parallel-runners --config $(CURDIR)/.golangci.yml ./...); \
	done

# Writes an archive for each supported platform to dist/.
release:
	packaging/release

clean:
	rm -rf coppice bin dist
