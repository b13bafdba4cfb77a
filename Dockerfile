ARG GO_IMAGE=docker.io/library/golang:1.26.12
FROM ${GO_IMAGE} AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION
RUN CGO_ENABLED=0 go build -trimpath -buildvcs=false -ldflags "-s -X github.com/millrace-io/millrace/internal/platform/version.release=${VERSION}" \
    -o /out/millrace ./cmd/millrace && mkdir /out/data
# An upgrade needs the earlier release's binary, whose source is in git's history.
RUN scripts/build-earlier.sh /out || [ $? = 3 ]

# The binary is static and has its own time zones. The authorities are for OIDC, S3 and traces.
FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/millrace* /usr/local/bin/
COPY --from=build --chown=10001:10001 /out/data /data
COPY --from=build --chown=10001:10001 /out/data /state
USER 10001:10001
ENV PATH=/usr/local/bin XDG_STATE_HOME=/state
VOLUME /data /state
EXPOSE 8080 26500 7400
ENTRYPOINT ["millrace"]
# Off loopback a node also needs MILLRACE_CERTS and MILLRACE_TOKENS, or MILLRACE_INSECURE=true.
# A new cluster then waits until `millrace init` has been run once.
CMD ["node", "--data=/data", "--listen=:8080", "--grpc-listen=:26500", "--peer-listen=:7400"]
