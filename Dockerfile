# docker build --tag shoal .
# docker run --rm shoal demo --duration 60

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN --mount=type=cache,target=/usr/local/cargo/registry \
    --mount=type=cache,target=/source/target \
    cargo build --release --locked --package shoal \
    && strip -o /shoal target/release/shoal

# It has the C library and the CA certificates, and no shell.
FROM gcr.io/distroless/cc-debian12:nonroot
COPY --from=build /shoal /usr/local/bin/shoal
USER 65532:65532
# PostgreSQL, Flight SQL, HTTP and peers, as docs/deployment.md assigns them.
EXPOSE 5432 8815 8080 7000/tcp 7000/udp
ENTRYPOINT ["/usr/local/bin/shoal"]
CMD ["--help"]
