# Installs Camunda's clients into .clients, and builds the example workers and the
# tests' drivers against them. This needs Python, Node.js, a JDK and Maven.
CLIENTS := .clients/zbctl .clients/python/built .clients/typescript/built .clients/java/built
DRIVERS := e2e/testdata/clients
WORKERS := examples/workers

.clients/zbctl:
	GOBIN=$(CURDIR)/.clients go install github.com/camunda/zeebe/clients/go/v8/cmd/zbctl@v8.3.0

.clients/python/built: $(WORKERS)/python/requirements.txt
	python3 -m venv $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check --requirement $<
	touch $@

.clients/schemathesis/built: e2e/clients.mk
	python3 -m venv $(@D)
	$(@D)/bin/pip install --quiet --disable-pip-version-check schemathesis==4.32.5
	touch $@

.clients/typescript/built: $(addprefix $(WORKERS)/typescript/,package.json tsconfig.json worker.ts) $(DRIVERS)/driver.mjs
	mkdir -p $(@D) && cp $^ $(@D)
	cd $(@D) && npm install --ignore-scripts --no-audit --no-fund --loglevel error && npm run --silent build
	touch $@

.clients/java/built: $(WORKERS)/java/pom.xml $(WORKERS)/java/ShipmentWorker.java $(DRIVERS)/Driver.java
	rm -rf $(@D) && mkdir -p $(@D) && cp $< $(@D)
	cd $(@D) && mvn --quiet --batch-mode dependency:copy-dependencies -DoutputDirectory=.
	javac -classpath '$(@D)/*' -d $(@D) $(filter %.java,$^)
	touch $@
