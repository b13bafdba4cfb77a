# Installs what the end-to-end tests use. This needs Python, Node.js, a JDK and Maven.
# Camunda's clients go into .clients, with the example workers and the tests' drivers.
CLIENTS      := .clients/zbctl .clients/python/built .clients/typescript/built .clients/java/built .clients/python-sdk/built .clients/typescript-sdk/built
SCHEMATHESIS := .clients/schemathesis/built
KAFKA        := .clients/kafka/built
DRIVERS      := e2e/testdata/clients
WORKERS      := examples/workers
MODEL_TESTS  := examples/testing

.PHONY: tools chromium postgres
tools: $(CLIENTS) $(SCHEMATHESIS) $(KAFKA) console/node_modules chromium postgres .clients/versitygw

# Two of these at once would fail on apt's own locks, so they take turns.
apt-install = DEBIAN_FRONTEND=noninteractive flock Makefile sh -xc 'apt-get update -q && apt-get install -qy --no-install-recommends $(1)'

chromium:
	@[ -n "$$CHROMIUM" ] || command -v chromium >/dev/null || $(call apt-install,chromium fonts-dejavu-core)

postgres:
	@command -v initdb >/dev/null || ls /usr/lib/postgresql/*/bin/initdb >/dev/null 2>&1 || $(call apt-install,postgresql)

console/node_modules: console/package-lock.json
	cd console && npm ci --ignore-scripts --no-audit --no-fund --loglevel error
	touch $@

.clients/zbctl:
	GOBIN=$(CURDIR)/.clients go install github.com/camunda/zeebe/clients/go/v8/cmd/zbctl@v8.3.0

# An S3 server.
.clients/versitygw:
	GOBIN=$(CURDIR)/.clients go install github.com/versity/versitygw/cmd/versitygw@v1.8.0

# A Kafka broker.
$(KAFKA): examples/connectors/pom.xml
	rm -rf $(@D) && mkdir -p $(@D) && cp $< $(@D)
	cd $(@D) && mvn --quiet --batch-mode dependency:copy-dependencies -DoutputDirectory=.
	touch $@

.clients/helm:
	GOBIN=$(CURDIR)/.clients go install helm.sh/helm/v4/cmd/helm@v4.3.2

.clients/kubernetes:
	micromamba create --yes --quiet --prefix $(CURDIR)/$@ --channel conda-forge kubernetes-server=1.34 kubernetes-client=1.34 etcd

.clients/python/built: $(WORKERS)/python/requirements.txt
	python3 -m venv $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check --requirement $<
	touch $@

# The clients that are generated from Camunda's OpenAPI document. They check each reply against it.
.clients/python-sdk/built: $(MODEL_TESTS)/python/requirements.txt
	python3 -m venv $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check --requirement $<
	touch $@

.clients/typescript-sdk/built: $(addprefix $(MODEL_TESTS)/typescript/,package.json tsconfig.json shipment.test.ts) $(DRIVERS)/tour.mjs
	mkdir -p $(@D) && cp $^ $(@D)
	cd $(@D) && npm install --ignore-scripts --no-audit --no-fund --loglevel error && npm run --silent build
	touch $@

$(SCHEMATHESIS): e2e/tools.mk
	python3 -m venv $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check schemathesis==4.32.5
	touch $@

.clients/typescript/built: $(addprefix $(WORKERS)/typescript/,package.json tsconfig.json worker.ts) $(DRIVERS)/driver.mjs
	mkdir -p $(@D) && cp $^ $(@D)
	cd $(@D) && npm install --ignore-scripts --no-audit --no-fund --loglevel error && npm run --silent build
	touch $@

.clients/java/built: $(WORKERS)/java/pom.xml $(WORKERS)/java/ShipmentWorker.java $(MODEL_TESTS)/java/ShipmentTest.java $(DRIVERS)/Driver.java
	rm -rf $(@D) && mkdir -p $(@D) && cp $< $(@D)
	cd $(@D) && mvn --quiet --batch-mode dependency:copy-dependencies -DoutputDirectory=.
	javac -classpath '$(@D)/*' -d $(@D) $(filter %.java,$^)
	touch $@
