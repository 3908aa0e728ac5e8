package api

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/barge-chain/barge/internal/monotonic"
)

// reloadInterval is how soon a renewed certificate comes into use.
const reloadInterval = time.Minute

// takingTurns makes each handshake wait for a turn, once the client's hello has arrived.
func takingTurns(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if !unwrap(hello.Conn).takeTurn(monotonic.Now().Add(turnTimeout)) {
			return nil, errors.New("this address asks for more handshakes than its share")
		}
		return nil, nil
	}
	return config
}

// LoadTLS serves the certificate in a pair of PEM files, and notices when they are replaced.
func LoadTLS(certFile, keyFile string, logger *slog.Logger) (*tls.Config, error) {
	cert, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("check api.tls_cert and api.tls_key: %w", err)
	}
	var mu sync.Mutex
	current, loaded := &cert, monotonic.Now()
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(loaded) >= reloadInterval {
			loaded = monotonic.Now()
			if renewed, err := tls.LoadX509KeyPair(certFile, keyFile); err != nil {
				logger.Warn("keeping the old TLS certificate", "error", err)
			} else {
				current = &renewed
			}
		}
		return current, nil
	}}, nil
}
