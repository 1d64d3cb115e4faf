# Needs Python 3.11+, Rust and make. Everything else goes into .venv/, target/ and build/.

PYTHON ?= python3
VENV ?= .venv
BIN := $(abspath $(VENV))/bin
export PATH := $(BIN):$(PATH)

SOURCES := $(shell find crates etcd -type f -not -name '*.pyc') Cargo.toml Cargo.lock pyproject.toml

.PHONY: all quick demo test audit lint wheel docs clean
.NOTPARALLEL:

all: $(BIN)/stratum

# Builds target/quick/stratum in seconds after a small change. Tests and benchmarks take it from STRATUM_BIN.
quick: | $(BIN)/stratum-etcd
	cargo build --quiet --profile quick -p stratum-cli
	@ln -sf $(BIN)/stratum-etcd target/quick/

demo: $(BIN)/stratum
	@examples/demo/run.sh

test: lint $(BIN)/stratum
	cargo test --workspace --quiet
	STRATUM_BIN=$(BIN)/stratum $(BIN)/pytest -n auto --dist worksteal --durations 10

# Needs root. docs/promises.md says what it checks.
audit: $(VENV)/test.installed $(BIN)/stratum
	rm -rf build/audit
	STRATUM_BIN=$(BIN)/stratum PYTHONPATH=tests $(BIN)/python -m audit run build/audit \
		--seed $(or $(SEED),1) --scenario $(or $(SCENARIO),grid) --minutes $(or $(MINUTES),10) \
		--clients $(if $(LAUNCHER),--launcher $(LAUNCHER))

# Runs on any Linux with glibc 2.17 or later. The trial installs it and trains with nothing on PATH.
wheel: $(VENV)/wheel.installed
	rm -rf dist build/wheels
	$(BIN)/pip wheel --quiet --no-build-isolation --no-deps --wheel-dir dist . \
		--config-settings build-args="--locked --zig --compatibility manylinux2014"
	$(BIN)/pip download --quiet --dest build/wheels dist/*.whl
	PYTHON=$(BIN)/python tests/try_wheel.sh build/wheels

# Fails on a broken link. To read the site with its search: python3 -m http.server -d site
docs: $(VENV)/docs.installed
	rm -rf build/docs site
	$(BIN)/python docs/gather.py build/docs
	$(BIN)/zensical build --clean --strict

lint: $(VENV)/test.installed
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --quiet -- -D warnings
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/mypy

clean:
	rm -rf $(VENV) build dist site target

$(BIN)/stratum: $(VENV)/build.installed $(SOURCES)
	@echo "Building stratum and etcd. The first time takes a few minutes."
	$(BIN)/pip install --quiet --no-build-isolation --no-deps --editable .

$(BIN)/stratum-etcd:
	$(MAKE) all

$(VENV)/%.installed: requirements/%.txt | $(BIN)/pip
	$(BIN)/pip install --quiet -r requirements/build.txt -r $<
	@touch $@

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "Stratum needs Python 3.11 or later: make PYTHON=python3.11")'
	$(PYTHON) -m venv $(VENV)
