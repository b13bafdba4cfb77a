# All but test-clients, test-openapi, test-postgres, test-console, console, test-feel and test-alerts needs only Go. The tools are fetched by `go run`.
STATICCHECK := go run honnef.co/go/tools/cmd/staticcheck@v0.8.2
BUF         := go run github.com/bufbuild/buf/cmd/buf@v1.76.0
MODULE      := github.com/millrace-io/millrace

# These start real nodes, which take a starved core for a fault. So they run
# after the others, one package at a time.
CLUSTER_TESTS := $(addprefix $(MODULE)/,internal/localcluster internal/verify/faults internal/verify e2e)
UNIT_TESTS     = $(filter-out $(CLUSTER_TESTS),$(shell go list ./...))
# The race detector pays where goroutines meet: in these packages, and between the
# loops of real nodes, which the end-to-end tests then build with it too.
RACE_TESTS    := ./client ./internal/bench ./internal/gateway/... ./internal/link ./internal/loop
RACE_E2E      := KillingEachNode|Drained|Snapshot|EveryRoute

FUZZ_TIME   ?= 2m
BENCH_FLAGS ?= --nodes 3

.PHONY: build demo test test-unit test-race test-cluster test-disk test-clients test-openapi test-postgres test-console console lint generate soak test-feel test-alerts fuzz bench
.NOTPARALLEL:

build:
	CGO_ENABLED=0 go build -trimpath -o bin/millrace ./cmd/millrace

demo: build
	bin/millrace demo

test: lint test-unit test-race test-cluster test-disk test-clients test-openapi test-postgres test-console

test-unit:
	go test $(UNIT_TESTS)

test-race:
	@if [ "$$(go env CGO_ENABLED)" = 1 ]; then set -x; go test -race $(RACE_TESTS) && go test -race -count 1 -run '$(RACE_E2E)' ./e2e; \
	else echo "The race detector needs a C compiler. Its packages have been tested without it."; fi

# The binary under test is built by the tests, so Go's cache cannot tell when it changes.
test-cluster:
	go test -count 1 -p 1 -timeout 20m $(CLUSTER_TESTS)

# The mounts are made in a namespace that ends with the test, however that ends.
test-disk:
	@if unshare -rm mount -t tmpfs tmpfs /tmp 2>/dev/null; then set -x; unshare -rm go test -count 1 -tags mount -run FullDisk ./e2e; \
	else echo "This machine does not let a test mount a small disk. Full disks have been tested by injected errors only."; fi

include e2e/clients.mk
test-clients: $(CLIENTS)
	go test -count 1 -tags clients -run StockClients ./e2e

test-openapi: .clients/schemathesis/built
	go test -count 1 -timeout 0 -tags clients -run Schemathesis ./e2e $(OPENAPI_FLAGS)

test-postgres:
	@command -v initdb >/dev/null || ls /usr/lib/postgresql/*/bin/initdb >/dev/null 2>&1 || { set -x; apt-get update -q && apt-get install -qy postgresql; }
	go test -count 1 -tags postgres -run Postgres ./e2e

# The bundle is committed. Rebuild it after a change to console/src.
console: console/node_modules
	cd console && npm run --silent format && npm run --silent build

test-console: console/node_modules
	@[ -n "$$CHROMIUM" ] || command -v chromium >/dev/null || { set -x; apt-get update -q && apt-get install -qy --no-install-recommends chromium fonts-dejavu-core; }
	cd console && npm run --silent check
	go test -count 1 -tags console -run Console ./e2e

console/node_modules: console/package-lock.json
	cd console && npm ci --ignore-scripts --no-audit --no-fund --loglevel error
	touch $@

lint:
	@unformatted=$$("$$(go env GOROOT)/bin/gofmt" -l .) && [ -z "$$unformatted" ] || { echo "Run gofmt -w on:" $$unformatted; exit 1; }
	go vet -tags mount,clients,postgres,console,oracle ./...
	$(STATICCHECK) -tags mount,clients,postgres,console,oracle ./...

generate:
	$(BUF) generate

soak: build
	bin/millrace verify --nodes 5 --duration 1h
	go test ./internal/sim -timeout 0 -seeds 5000 -nodes 1000
	go test ./internal/sim -timeout 0 -run Backup -backup-seeds 2000
	$(MAKE) test-openapi OPENAPI_FLAGS="-schemathesis-seconds 900"
	$(MAKE) test-feel test-alerts fuzz

# Compares FEEL with Camunda's library, which Maven fetches. Needs Java 17.
test-feel:
	go test -count 1 -tags oracle -run Oracle -v ./internal/feel

test-alerts:
	@command -v promtool >/dev/null || { set -x; apt-get update -q && apt-get install -qy --no-install-recommends prometheus; }
	promtool check config --syntax-only deploy/prometheus/prometheus.yml
	promtool test rules deploy/prometheus/alerts_test.yml

fuzz:
	@grep -r --include '*_test.go' -o '^func Fuzz[A-Za-z0-9]*' . | sed 's|/[^/]*:func | |' | while read -r package target; do \
		(set -x; go test "$$package" -run '^$$' -fuzz "^$$target$$" -fuzztime $(FUZZ_TIME) -fuzzminimizetime 100x) || exit 1; \
	done

bench: build
	bin/millrace bench shipments $(BENCH_FLAGS)
