package api_test

import (
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/barge-chain/barge/internal/api"
	"github.com/barge-chain/barge/internal/api/apitest"
)

func TestARenewedCertificateNeedsNoRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		certFile, keyFile := filepath.Join(t.TempDir(), "crt"), filepath.Join(t.TempDir(), "key")
		first := apitest.WriteCertificate(certFile, keyFile)
		config := must(api.LoadTLS(certFile, keyFile, slog.New(slog.DiscardHandler)))
		wantLater := func(when string, roots *x509.CertPool) {
			time.Sleep(time.Minute)
			if _, err := must(config.GetCertificate(nil)).Leaf.Verify(x509.VerifyOptions{Roots: roots}); err != nil {
				t.Errorf("%s: %v", when, err)
			}
		}
		must(0, os.WriteFile(keyFile, []byte("half written"), 0o600))
		wantLater("during a renewal", first)
		wantLater("after it", apitest.WriteCertificate(certFile, keyFile))
	})
}
