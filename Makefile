# The two commands: `make demo` and `make test`.

# First, so that a Rust which .ci/toolchain installs is chosen over an older one of the system's.
export PATH := $(or $(CARGO_HOME),$(HOME)/.cargo)/bin:$(PATH)

# No test or demo may ask a real router for anything.
export SWARMSTEP_UPNP := 0

.PHONY: demo test test-python outside bugs planted audit lock

demo:
	@.ci/toolchain
	cargo run --locked --release --bin swarmstep -- lab run scenarios/demo.toml --out out/demo

test:
	@.ci/toolchain fmt clippy browser patch strace
	@.ci/routers
	cargo fmt --all --check
	cargo clippy --locked --workspace --all-targets -- -D warnings
	cargo test --locked --workspace
	@$(MAKE) --no-print-directory test-python

test-python:
	@.ci/toolchain python
	@.ci/python
	.venv/bin/ruff format --check
	.venv/bin/ruff check
	.venv/bin/mypy
	cargo build --locked --example later_version
	.venv/bin/python -m pytest --quiet --numprocesses 3
	. .venv/bin/activate && python .ci/smoke.py

# Real clients under faults, held against the promises. See outside/README.md.
outside:
	@.ci/toolchain python
	@.ci/python
	.venv/bin/python -m outside $(if $(CASE),--case $(CASE)) $(if $(SEED),--seed $(SEED)) \
		$(if $(DURATION),--duration $(DURATION)) $(if $(JOBS),--jobs $(JOBS))

# The reproductions of the known bugs, on real peers. Each fails while its bug is there. See outside/README.md.
bugs:
	@.ci/toolchain python
	@.ci/python
	.venv/bin/pip install --quiet blake3
	.venv/bin/python -m outside.reproduce $(BUG) $(if $(JOBS),--jobs $(JOBS))

# Tests the fuzzer: it must find one planted bug against each promise. See journal/planted-bugs.md.
planted:
	@.ci/toolchain
	crates/lab/planted/hunt

# The dependencies' licences and advisories. Needs cargo-deny, pip-audit and the internet.
audit:
	cargo deny --locked check
	pip-audit --strict --requirement .ci/constraints.txt --no-deps --disable-pip

# Moves the Python tests' dependencies to their newest versions. Needs uv.
lock:
	uv pip compile --quiet --upgrade --universal --python-version 3.10 --group test --no-annotate \
		--custom-compile-command "make lock" --output-file .ci/constraints.txt
