package test

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/barge-chain/barge/test/harness"
)

// TestTheReadmeWorks runs the README's commands as written, but in a folder and on ports of its own.
func TestTheReadmeWorks(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("this machine has no curl")
	}
	t.Parallel()
	dir, base := t.TempDir(), harness.Ports(t, 6)
	readme := regexp.MustCompile(`127\.0\.0\.1:70\d\d`).ReplaceAllStringFunc(checkedIn(t, "README.md"), func(address string) string {
		offset, _ := strconv.Atoi(address[len(address)-2:])
		return fmt.Sprint("127.0.0.1:", base+offset)
	})
	shell := func(folder, script string) string {
		sh := exec.CommandContext(t.Context(), "sh", "-ec", script)
		sh.Dir, sh.Env = folder, append(os.Environ(), "GOFLAGS=-buildvcs=false -o="+dir, fmt.Sprint("BARGE_NODE=http://127.0.0.1:", base+1))
		out, err := sh.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", script, err, out)
		}
		return string(out)
	}

	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(readme, -1)
	build, start, _ := strings.Cut(blocks[0][1], "\n")
	shell(harness.Root(), build)
	if start != "./barge devnet\n" {
		t.Fatalf("the README starts its network with %q", start)
	}
	term := runDevnet(t, "--dir", dir+"/devnet", "--base-port", strconv.Itoa(base))
	if explorer := regexp.MustCompile(`explorer at <(.*?)>`).FindStringSubmatch(readme)[1]; !strings.Contains(term.screen, "explorer at "+explorer) {
		t.Errorf("the README names the explorer %s, but devnet prints\n%s", explorer, term.screen)
	}
	var printed string
	for _, block := range blocks[1:] {
		printed += shell(dir, block[1])
	}
	if !regexp.MustCompile(`(?s)^{"height":.*}\nhello, barge.* 11 bytes.* 12 bytes.* 11 bytes.* is live`).MatchString(printed) {
		t.Errorf("want a receipt, the blob, a second receipt, both again and a status, but got\n%s", printed)
	}
	term.pressCtrlC(t)
}
