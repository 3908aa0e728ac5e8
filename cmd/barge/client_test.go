package main

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/barge-chain/barge/client"
)

func exitCodeOf(err error) int {
	exit, _ := errors.AsType[exitError](err)
	return exit.code
}

func barge(line string) int {
	root := newRoot()
	root.SetArgs(strings.Fields(line))
	root.SetOut(io.Discard)
	return exitCodeOf(root.Execute())
}

func TestAPendingPostIsSafeToTryAgain(t *testing.T) {
	if code := exitCodeOf(withExitCode(client.ErrPending)); code != exitTryAgain {
		t.Errorf("got exit code %d, want %d", code, exitTryAgain)
	}
}

func TestWatchDoesNotTakeHeightZeroForTheLatest(t *testing.T) {
	if code := barge("watch demo --from 0 --node http://127.0.0.1:0"); code != exitUsage {
		t.Errorf("got exit code %d, want %d", code, exitUsage)
	}
}

func TestNoPrivateKeyGetsIntoTheCharter(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Chdir(t.TempDir())
	barge("keygen --home a --name a --address 127.0.0.1:7000")
	for dir, line := range map[string]string{
		"one": "genesis --dir one --chain-id x --operator-key one/operator.key a/contact.json",
		"two": "init --dir two",
	} {
		if dir == "two" {
			barge("genesis --dir two --chain-id x --operator-key operator.key a/contact.json")
		} else if err := os.Mkdir(dir, 0o755); err != nil {
			t.Fatal(err)
		}
		code := barge(line)
		if _, err := os.Stat(dir + "/operator.key"); err == nil {
			t.Errorf("%q exited with %d, and left a private key in the public folder", line, code)
		}
	}
}
