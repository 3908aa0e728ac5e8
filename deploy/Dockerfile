# From the top of the repository:
#   docker build -f deploy/Dockerfile -t barge .
#   docker run --rm --network host --user "$(id -u)" -v "$PWD/alice:/barge" barge
# Run that from a systemd unit with Restart=always and RestartPreventExitStatus=8. Docker's own policies would also restart a node whose key is running elsewhere.
# For a validator, make /run/barge, owned by that user, and add: -v /run/barge:/run/barge -e RUNTIME_DIRECTORY=/run/barge

FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /out/barge ./cmd/barge

FROM scratch
# For the client commands, when a node speaks HTTPS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/barge /usr/local/bin/barge
USER 65532:65532
EXPOSE 7000 7001
ENTRYPOINT ["/usr/local/bin/barge"]
CMD ["node", "--home", "/barge"]
