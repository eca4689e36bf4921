# A volunteer's image. See docs/volunteer.md.
FROM rust:1-bookworm AS rust

FROM python:3.12-bookworm AS build
COPY --from=rust /usr/local/cargo /usr/local/cargo
COPY --from=rust /usr/local/rustup /usr/local/rustup
ENV CARGO_HOME=/usr/local/cargo RUSTUP_HOME=/usr/local/rustup PATH=/usr/local/cargo/bin:$PATH
COPY . /src
RUN python -m venv /opt/swarmstep && /opt/swarmstep/bin/pip install --no-cache-dir "/src[train]"

FROM python:3.12-slim-bookworm
COPY --from=build /opt/swarmstep /opt/swarmstep
RUN useradd --create-home volunteer && install -d -o volunteer /data
USER volunteer
ENV PATH=/opt/swarmstep/bin:$PATH SWARMSTEP_HOME=/data XDG_STATE_HOME=/data/.state
VOLUME /data
ENTRYPOINT ["swarmstep"]
CMD ["train"]
