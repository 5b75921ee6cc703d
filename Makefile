# Every target sets up what it needs in .venv. The package is installed there compiled, not
# editable, so that the tests see what a user gets. Only `make dev` differs: .venv-dev runs src/
# as it is, uncompiled.

PYTHON ?= python3
VENV := .venv
BIN := $(VENV)/bin
DEV := .venv-dev
INSTALL := $(BIN)/python -m pip install --quiet --disable-pip-version-check
# tests/conftest.py chooses how many workers there are, and what each gets.
PYTEST := $(BIN)/python -m pytest -q -n auto --maxprocesses 32 --dist loadgroup
SOURCES := pyproject.toml setup.py MANIFEST.in \
	$(shell find src/gridsieve -name __pycache__ -prune -o -type f ! -name vega.js -print | sort)
# Named after the content of the sources, so an edit, a new file or a deleted one reinstalls.
DIGEST := $(firstword $(shell sha256sum $(SOURCES) | sha256sum))
COMPILED := $(VENV)/compiled-$(DIGEST)
INSTALLED := $(VENV)/installed-$(DIGEST)

.PHONY: help compile install dev wheel tools demo test quick lint bench clean
.NOTPARALLEL:

help:
	@echo "make demo     run the Tarnvale fleet into a new folder under runs/"
	@echo "make install  install the gridsieve command into $(BIN)"
	@echo "make dev      install it uncompiled into $(DEV), where an edit counts at once"
	@echo "make wheel    build a wheel into dist/ that installs without a compiler"
	@echo "make test     run the tests"
	@echo "make quick    run the lint, and the tests that need no clock"
	@echo "make lint     check style, types and the rules on imports"
	@echo "make bench    run the benchmarks; pass options in ARGS"
	@echo "make clean    remove $(VENV) and build products, but no runs"

compile: $(COMPILED)

install: $(INSTALLED)

dev:
	@$(MAKE) --no-print-directory VENV=$(DEV) tools $(DEV)/editable

# auditwheel tags the wheel with the oldest C library that it runs on, and strips it.
wheel: $(VENV)/group-wheel
	@rm -rf build src/*.egg-info
	$(BIN)/python -m pip wheel --quiet --no-deps --wheel-dir build/wheel .
	PATH="$(abspath $(BIN)):$$PATH" auditwheel repair --strip --wheel-dir dist build/wheel/*.whl

demo: $(INSTALLED)
	$(BIN)/gridsieve run tarnvale --out runs/demo-$$(date +%Y%m%d-%H%M%S) $(ARGS)

test: $(INSTALLED) $(VENV)/group-test
	$(PYTEST) -m "not serial"; first=$$?; $(PYTEST) -m serial && exit $$first

quick: $(INSTALLED) tools
	$(MAKE) --no-print-directory lint >$(VENV)/lint.log 2>&1 & \
	$(PYTEST) -m "not serial"; tests=$$?; wait $$!; lint=$$?; cat $(VENV)/lint.log; exit $$((tests | lint))

tools: $(VENV)/libraries $(VENV)/group-lint $(VENV)/group-test

lint: tools
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy --strict src/gridsieve
	PYTHONPATH=src $(BIN)/lint-imports

bench: $(INSTALLED) $(VENV)/group-bench
	$(BIN)/python -m bench $(ARGS)

clean:
	rm -rf $(VENV) $(DEV) build dist src/*.egg-info src/gridsieve/_native/*.so src/gridsieve/tools/charts/assets/vega.js

$(VENV)/ready:
	$(PYTHON) -m venv $(VENV)
	$(INSTALL) "pip>=26.3"
	@touch $@

# A folder with one wheel. It needs no library in .venv, so those can be installed meanwhile.
$(COMPILED): $(VENV)/ready
	@echo "Compiling gridsieve for $(VENV). This takes a few minutes."
	@rm -rf build src/*.egg-info $(VENV)/compiled-* $(VENV)/installed-*
	$(BIN)/python -m pip wheel --quiet --disable-pip-version-check --no-deps --wheel-dir build/wheel .
	@mv build/wheel $@

$(INSTALLED): $(COMPILED)
	@$(BIN)/python -m pip uninstall --quiet --quiet --yes gridsieve
	$(INSTALL) "$$(echo $</*.whl)[notebook]"
	@touch $@

$(DEV)/editable: $(DEV)/libraries setup.py $(wildcard src/gridsieve/_native/*.[ch])
	GRIDSIEVE_INTERPRETED=1 $(INSTALL) --no-deps --editable .
	@touch $@

$(VENV)/libraries: pyproject.toml $(VENV)/ready
	$(INSTALL) --only-deps .
	@touch $@

$(VENV)/group-%: pyproject.toml $(VENV)/ready
	$(INSTALL) --group $*
	@touch $@
