# NOT TRIED: this has never been built. Build from the repository's root:
#
#     docker build -f deploy/Dockerfile -t tidewater .

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates libssl3 logrotate tzdata \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --uid 7400 --create-home --home-dir /var/lib/tidewater tidewater
COPY --from=build /source/target/release/tidewater /usr/local/bin/
USER 7400
WORKDIR /var/lib/tidewater
ENTRYPOINT ["tidewater"]
