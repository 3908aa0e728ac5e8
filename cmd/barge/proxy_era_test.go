package main

import (
	"log/slog"
	"testing"
)

func TestAProxyCanBeToldOfAnUnsignedOrder(t *testing.T) {
	if err := proxyCommand().ParseFlags([]string{"--settled-through", "7"}); err != nil {
		t.Error(err)
	}
	f := proxyFlags{namespaces: []string{"a"}, listen: "127.0.0.1:0", archive: t.TempDir()}
	f.genesis, f.nodes, f.era = newSigningDesk(t).genesis, []string{"http://node.example"}, 7
	if cfg, err := f.config(slog.New(slog.DiscardHandler)); err != nil || cfg.Client.Era != 7 {
		t.Errorf("its client is told of era %d: %v", cfg.Client.Era, err)
	}
}
