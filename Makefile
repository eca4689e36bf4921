# The commands: `make demo`, `make check` and `make test`.

# First, so that a Rust which .ci/toolchain installs is chosen over an older one of the system's.
export PATH := $(or $(CARGO_HOME),$(HOME)/.cargo)/bin:$(PATH)

# No test or demo may ask a real router for anything, or call the public DHT.
export SWARMSTEP_UPNP := 0
export SWARMSTEP_DHT := 0

.PHONY: demo quick check test models outside bugs planted storm-counts audit lock
.PHONY: build venv lint test-real-time test-virtual-time test-docs test-python test-quick test-upgrade test-open-bugs

SIDE_BY_SIDE := $(MAKE) --no-print-directory --jobs --keep-going --output-sync=target
# The stages run side by side, so each says how long after the start it ended.
BEGAN_S := $(or $(BEGAN_S),$(shell date +%s))
export BEGAN_S
ENDED = @echo "$@ ended after $$(( $$(date +%s) - $(BEGAN_S) )) s"
NEXTEST := cargo nextest run --locked --workspace
# Installs this checkout's package in .venv. Cargo runs one build at a time in a folder, so this has its own.
DEVELOP := . .venv/bin/activate && python -m maturin develop --locked --quiet --target-dir target/python
# Most of a Python test's time goes on waiting for its peers.
PYTEST_JOBS := $(shell echo $$(( $$(getconf _NPROCESSORS_ONLN) / 4 + 2 )))

demo:
	@.ci/toolchain
	cargo run --locked --release --bin swarmstep -- lab run scenarios/demo.toml --out out/demo

# After a change to the protocol: its own tests and forty storms. It builds neither the command nor the Python package.
quick:
	@.ci/toolchain nextest
	cargo nextest run --locked --package swarmstep-protocol --package swarmstep-lab --profile quick
	$(ENDED)

# Formatting, lints, unit tests and a few simulated faults. It installs no system package.
check:
	@.ci/toolchain fmt clippy nextest
	@$(SIDE_BY_SIDE) lint test-quick

# Everything. It asks before it uses sudo, unless CI is set.
test:
	@.ci/toolchain fmt clippy nextest browser patch strace python routers
	@$(SIDE_BY_SIDE) lint test-real-time test-virtual-time test-docs test-python test-upgrade
	@$(MAKE) --no-print-directory test-open-bugs

build:
	cargo build --locked --workspace --all-targets
	$(ENDED)

venv:
	.ci/python
	$(ENDED)

lint: build venv
	cargo fmt --all --check
	nice cargo clippy --locked --workspace --all-targets --target-dir target/clippy -- -D warnings
	.venv/bin/ruff format --check
	.venv/bin/ruff check
	nice .venv/bin/python -m mypy
	$(ENDED)

# The larger models of finality, which take minutes each.
models:
	@.ci/toolchain
	cargo test --locked --release --package swarmstep-protocol --lib finality::models -- --ignored

test-quick: build
	$(NEXTEST) --profile check
	$(ENDED)

test-real-time: build
	$(NEXTEST) --profile real-time
	$(ENDED)

test-virtual-time: build
	nice $(NEXTEST) --profile virtual-time
	$(ENDED)

test-upgrade: build
	nice .ci/next-release
	$(NEXTEST) --test organiser --run-ignored only -E 'test(upgrades::)'
	$(ENDED)

test-docs: build
	nice cargo test --locked --workspace --doc
	$(ENDED)

test-python: build venv
	$(DEVELOP)
	.venv/bin/python -m pytest --quiet --numprocesses $(PYTEST_JOBS) --dist worksteal
	. .venv/bin/activate && python .ci/smoke.py
	$(ENDED)

# The scripts of the open bugs, as expected failures. They come last, so that they starve no other test.
test-open-bugs: venv
	$(DEVELOP)
	.venv/bin/python -m pytest --quiet -rfsX --numprocesses $$((2 * $(PYTEST_JOBS) - 2)) --dist loadgroup python/tests/open_bugs.py
	$(ENDED)

# Real clients under faults, held against the promises. See outside/README.md.
outside:
	@.ci/toolchain python
	@.ci/python && $(DEVELOP)
	.venv/bin/python -m outside $(if $(CASE),--case $(CASE)) $(if $(SEED),--seed $(SEED)) \
		$(if $(DURATION),--duration $(DURATION)) $(if $(JOBS),--jobs $(JOBS))

# The reproductions of the known bugs, on real peers. Each fails while its bug is there. See outside/README.md.
bugs:
	@.ci/toolchain python
	@.ci/python && $(DEVELOP)
	.venv/bin/python -m outside.reproduce $(BUG) $(if $(JOBS),--jobs $(JOBS))

# Tests the fuzzer: it must find one planted bug against each promise. See journal/planted-bugs.md.
planted:
	@.ci/toolchain
	crates/lab/planted/hunt

# Plays the fixed storms, and writes down how many need each excuse. See docs/lab-formats.md.
storm-counts:
	cargo test --locked --workspace --test swarms -- --nocapture --test-threads 3 fuzz::eight_hundred fuzz::forty fuzz::nor_do_open \
		| tee target/storms.log
	grep '^storms ' target/storms.log | sort | grep . >target/storm-counts.txt
	mv target/storm-counts.txt crates/lab/tests/

# The dependencies' licences and advisories. Needs cargo-deny, pip-audit and the internet.
audit:
	cargo deny --locked check
	pip-audit --strict --requirement .ci/constraints.txt --no-deps --disable-pip

# Moves the Python tests' dependencies to their newest versions. Needs uv.
lock:
	uv pip compile --quiet --upgrade --universal --python-version 3.10 --group test --no-annotate \
		--custom-compile-command "make lock" --output-file .ci/constraints.txt
