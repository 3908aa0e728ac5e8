package api

import (
	"bytes"
	"log/slog"
)

// ownFaults passes on what net/http reports about this node, such as a panic.
// It drops the reports of failed TLS handshakes, because they quote the
// client, who could cause any number of them.
type ownFaults struct{ logger *slog.Logger }

func (f ownFaults) Write(report []byte) (int, error) {
	if !bytes.HasPrefix(report, []byte("http: TLS handshake error")) {
		f.logger.Debug(string(bytes.TrimSpace(report)))
	}
	return len(report), nil
}
