# Needs Python 3.11+, Rust and make. Everything else goes into .venv/, target/ and build/.

PYTHON ?= python3
VENV ?= .venv
BIN := $(abspath $(VENV))/bin
export PATH := $(BIN):$(PATH)

SOURCES := $(shell find crates etcd -type f -not -name '*.pyc') Cargo.toml Cargo.lock pyproject.toml

# Builds, lints and Rust tests each leave cores idle. On a small machine they would starve each other.
SIDE_BY_SIDE := --no-print-directory $(shell [ $$(nproc) -ge 8 ] && echo --jobs)

.PHONY: all quick demo check check-rust check-python test test-rust release-libraries audit lint wheel docs clean

all: $(BIN)/stratum

# Builds target/quick/stratum in seconds after a small change. Tests and benchmarks take it from STRATUM_BIN.
quick: | $(BIN)/stratum-etcd
	cargo build --quiet --profile quick -p stratum-cli
	@ln -sf $(BIN)/stratum-etcd target/quick/

demo: $(BIN)/stratum
	@examples/demo/run.sh

# The lints and the engine's tests, on the quick build.
check:
	@$(MAKE) $(SIDE_BY_SIDE) lint check-rust check-python

# The node's random grids take minutes in full, so this tries two of each kind.
check-rust:
	STRATUM_RANDOM_GRIDS=$(or $(STRATUM_RANDOM_GRIDS),2) $(PYTHON) tests/cargo_test.py kernels model plan wire node

check-python: quick $(VENV)/test.installed
	STRATUM_BIN=$(abspath target/quick/stratum) $(BIN)/pytest -n auto --quiet \
		tests/test_same_bits.py tests/test_plans.py tests/test_budgets.py tests/test_racks.py \
		tests/test_faults.py::test_a_killed_node_is_named_and_only_it_starts_again \
		tests/test_faults.py::test_a_killed_node_and_a_frozen_one_change_no_bit_of_rounded_rows \
		tests/test_faults.py::test_what_is_frozen_is_reported_and_replaced

# Many end-to-end tests hold the product to its timeouts, so they have the machine to themselves.
test:
	@$(MAKE) $(SIDE_BY_SIDE) release-libraries all $(BIN)/versitygw lint test-rust
	STRATUM_BIN=$(BIN)/stratum $(BIN)/pytest -n auto --durations 10

test-rust:
	$(PYTHON) tests/cargo_test.py

# Most of the release build. It can begin at once, while `all` still installs Go and builds etcd.
release-libraries:
	cargo build --quiet --release -p stratum-cli --lib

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

# For the quick build alone. The release installs its own.
$(BIN)/stratum-etcd: | $(VENV)/build.installed
	PYTHONPATH=etcd $(BIN)/python -c 'import build_backend; build_backend.build_etcd()'
	install build/wheel-data/scripts/stratum-etcd $@

# A real S3 server, for the tests of datasets in buckets.
$(BIN)/versitygw: | $(VENV)/build.installed
	GOBIN=$(BIN) nice $(BIN)/go install github.com/versity/versitygw/cmd/versitygw@v1.8.0

# Two pips must not install the same package at once.
$(VENV)/test.installed $(VENV)/docs.installed $(VENV)/wheel.installed: | $(VENV)/build.installed

$(VENV)/%.installed: requirements/%.txt | $(BIN)/pip
	$(BIN)/pip install --quiet -r requirements/build.txt -r $<
	@touch $@

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.exit(sys.version_info < (3, 11) and "Stratum needs Python 3.11 or later: make PYTHON=python3.11")'
	$(PYTHON) -m venv $(VENV)
