package main

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/barge-chain/barge/chain"
	"github.com/barge-chain/barge/internal/lab/devnet"
	"github.com/barge-chain/barge/internal/lab/traffic"
	"github.com/barge-chain/barge/internal/node/home"
	"github.com/barge-chain/barge/internal/node/token"
)

// makePublic gives every node the settings of one on a public address: the API's
// default limits, posts only with a token, and perhaps TLS. It returns a token for all of them.
func makePublic(network *devnet.Network, senders []traffic.Sender, withTLS bool) (secret string, err error) {
	settings := home.DefaultConfig().API
	if withTLS {
		if settings.TLSCert, settings.TLSKey, err = trustNewCertificate(network.Dir); err != nil {
			return "", err
		}
	}
	grant := token.Grant{Name: "bench", Namespaces: []chain.Namespace{traffic.FloodNamespace}, Share: 1 << 20}
	for _, sender := range senders {
		grant.Namespaces = append(grant.Namespaces, sender.Namespace)
	}
	tokens := network.Home(network.Nodes[0]).Tokens()
	if secret, err = tokens.Add(grant); err != nil {
		return "", err
	}
	for i, node := range network.Nodes {
		dir := network.Home(node)
		config, err := home.ReadConfig(dir)
		if err != nil {
			return "", err
		}
		settings.Listen = config.API.Listen
		config.API = settings
		if withTLS {
			network.Nodes[i].API = strings.Replace(node.API, "http:", "https:", 1)
		}
		if err = config.Write(dir); err == nil && i > 0 {
			err = os.CopyFS(string(dir.Tokens()), os.DirFS(string(tokens)))
		}
		if err != nil {
			return "", err
		}
	}
	return secret, nil
}

// trustNewCertificate writes a certificate for 127.0.0.1, of the kind that public authorities issue, and has every
// client in this process trust it. That works only on Linux and the BSDs, and only before the first handshake.
func trustNewCertificate(dir string) (certFile, keyFile string, err error) {
	if dir, err = filepath.Abs(dir); err != nil {
		return "", "", err
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return "", "", err
	}
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().AddDate(1, 0, 0)}
	cert, certErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	private, keyErr := x509.MarshalPKCS8PrivateKey(key)
	certFile, keyFile = filepath.Join(dir, "tls.crt"), filepath.Join(dir, "tls.key")
	return certFile, keyFile, errors.Join(certErr, keyErr,
		os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), 0o644),
		os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private}), 0o600),
		os.Setenv("SSL_CERT_FILE", certFile))
}
