GO ?= go
TEST_FLAGS ?=

.PHONY: build test interop lint clean

# Builds the static binary ./coppice.
build:
	CGO_ENABLED=0 $(GO) build -trimpath -o coppice ./cmd/coppice

# Needs only Go and make. Example: make test TEST_FLAGS=-race
test:
	$(GO) test -timeout 14m $(TEST_FLAGS) ./...

# Runs real CouchDB clients and a real CouchDB; see docs/compatibility.md.
interop:
	test/interop/run

# Vets and lints every Go module in the repository.
lint:
	@set -e; for module in $$(git ls-files '*go.mod' | xargs -n1 dirname); do \
		echo "lint $$module"; \
		(cd $$module && $(GO) vet ./... && golangci-lint run --allow-parallel-runners --config $(CURDIR)/.golangci.yml ./...); \
	done

clean:
	rm -rf coppice bin dist
