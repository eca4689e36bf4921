# Builds the wheel on each system that volunteers use, installs it, and trains with it there.
name: wheels

on:
  push:
    branches: [main]
    tags: ["v*"]
  pull_request:
  workflow_dispatch:

permissions:
  contents: read

concurrency:
  group: ${{ github.workflow }}-${{ github.ref }}
  cancel-in-progress: true

env:
  SWARMSTEP_UPNP: "0"
  SWARMSTEP_DHT: "0"

jobs:
  wheel:
    name: ${{ matrix.system }}
    runs-on: ${{ matrix.runner }}
    timeout-minutes: 60
    strategy:
      fail-fast: false
      matrix:
        include:
          # Zig links against an old glibc, so that the wheel installs on old distributions too.
          - { system: linux-x86_64, runner: ubuntu-24.04, options: --zig --compatibility manylinux_2_28 }
          - { system: linux-aarch64, runner: ubuntu-24.04-arm, options: --zig --compatibility manylinux_2_28 }
          - { system: macos-arm64, runner: macos-15, options: "" }
          - { system: macos-x86_64, runner: macos-15-intel, options: "" }
          - { system: windows-x86_64, runner: windows-2025, options: "" }
    defaults:
      run:
        shell: bash
    steps:
      - uses: actions/checkout@v5
        with:
          persist-credentials: false
      - uses: actions/setup-python@v6
        with:
          python-version: "3.12"
      - name: Install the tools
        run: |
          rustup toolchain install stable --profile minimal --no-self-update
          rustup default stable
          python -m pip install "maturin[zig]>=1.9.4,<2"
      - name: Build the wheel
        env:
          OPTIONS: ${{ matrix.options }}
        run: maturin build --release --locked --out dist $OPTIONS
      - name: Install it, and take a run from init to export
        run: |
          python -m pip install dist/*.whl safetensors
          python .ci/smoke.py
      - name: Install it as a volunteer would, and run the README's job
        # PyTorch no longer has wheels for Intel's Macs.
        if: matrix.system != 'macos-x86_64'
        run: |
          python -m pip install uv
          UV_TOOL_BIN_DIR=tools uv tool install --torch-backend auto "$(echo dist/*.whl)[train]"
          python .ci/readme_job.py tools/swarmstep
      - name: Test the step's bits, the disk and the network on this system
        run: cargo test --locked -p swarmstep-tensor -p swarmstep-node
      - uses: actions/upload-artifact@v4
        with:
          name: wheel-${{ matrix.system }}
          path: dist/*.whl
          if-no-files-found: error
