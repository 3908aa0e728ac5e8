package main

import (
	"fmt"
	"io"
	"path/filepath"
	"testing"

	"github.com/barge-chain/barge/internal/node/home"
)

func TestPastedValuesMeanWhatCleanOnesDo(t *testing.T) {
	run := func(args ...string) {
		t.Helper()
		root := newRoot()
		root.SetArgs(args)
		root.SetOut(io.Discard)
		if err := root.Execute(); err != nil {
			t.Fatal(err)
		}
	}
	dir := home.Dir(filepath.Join(t.TempDir(), "a path keeps its end' "))
	run("keygen", "--home", string(dir), "--name", `"alice"`, "--region", "europe\r", "--address", " alice.example:7000\n")
	var got home.Contact
	if err := home.ReadJSON(dir.Path(home.ContactFile), &got); err != nil || got != (home.Contact{Key: got.Key, BLSKey: got.BLSKey, BLSProof: got.BLSProof, Name: "alice", Region: "europe", Address: "alice.example:7000"}) {
		t.Errorf("the contact is %+v: %v", got, err)
	}

	run("init", "--dir", dir.Path("net"), "--validators", "1\r", "--followers", " 0", "--retention", "'2d'")
	validator := home.Dir(dir.Path("net/v000"))
	run("token", "add", "acme\r\n", "--home", string(validator), "--namespace", "a, b,")
	grants, err := validator.Tokens().List()
	if err != nil || len(grants) != 1 || grants[0].Name != "acme" || fmt.Sprint(grants[0].Namespaces) != "[a b]" {
		t.Errorf("the tokens are %+v: %v", grants, err)
	}
}
