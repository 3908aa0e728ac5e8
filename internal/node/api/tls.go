package api

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/barge-chain/barge/internal/monotonic"
	"github.com/barge-chain/barge/internal/node/api/fair"
	"github.com/barge-chain/barge/internal/text"
)

// reloadInterval is how soon a renewed certificate comes into use.
const reloadInterval = time.Minute

// handshake is what a connection holds during a TLS handshake. One goroutine does all of that and waits
// only for the socket, so it holds a turn only from a read of the socket to the next read or write.
type handshake struct {
	costly bool // from the client's hello to the step that has the last of the key exchange and the signature
	turn   *fair.Turn
}

func (h *handshake) pause() {
	if h.turn != nil {
		h.turn.End()
		h.turn = nil
	}
}

func (c *connection) resumeHandshake() error {
	if c.handshake.turn = c.limits.turnsFor(connecting).Take(c.ctx, c.client(), monotonic.Now().Add(turnTimeout)); c.handshake.turn == nil {
		return errors.New("this address asks for more handshakes than its share")
	}
	return nil
}

// takingTurns makes the costly steps of each handshake wait for turns. Usually all of them follow the client's
// hello, but a client can put them off to its next flight by using TLS 1.2, or by offering no key that fits.
func takingTurns(config *tls.Config) *tls.Config {
	outer := config.Clone()
	outer.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		c, own := hello.Conn.(*connection), config.Clone()
		c.handshake.costly = true
		own.VerifyConnection = func(tls.ConnectionState) error { // Nothing costly follows the next read.
			c.handshake.costly = false
			return nil
		}
		return own, c.resumeHandshake()
	}
	return outer
}

// LoadTLS serves the certificate in a pair of PEM files, and notices when they are replaced.
func LoadTLS(certFile, keyFile string, logger *slog.Logger) (*tls.Config, error) {
	cert, err := loadPair(certFile, keyFile)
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
			if renewed, err := loadPair(certFile, keyFile); err != nil {
				logger.Warn("keeping the old TLS certificate", "error", err)
			} else {
				current = &renewed
			}
		}
		return current, nil
	}}, nil
}

func loadPair(certFile, keyFile string) (tls.Certificate, error) {
	cert, errCert := text.ReadFile(certFile)
	key, errKey := text.ReadFile(keyFile)
	if err := cmp.Or(errCert, errKey); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}
