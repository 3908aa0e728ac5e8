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

// codeUnder returns the blocks of code under one of a page's headings.
func codeUnder(t *testing.T, page, heading string) (blocks []string) {
	t.Helper()
	_, rest, _ := strings.Cut(checkedIn(t, page), "# "+heading+"\n")
	section, _, _ := strings.Cut(rest, "\n##")
	for _, match := range regexp.MustCompile("(?s)```\\w+\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, match[1])
	}
	if len(blocks) == 0 {
		t.Fatalf("%s has no code under %q", page, heading)
	}
	return blocks
}

// TestTheReadmeWorks runs the README's commands as written, but in a folder and on ports of its own.
// It goes on with the manual's examples that use the same devnet.
func TestTheReadmeWorks(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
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
	var script string // One terminal runs the rest, so what a block exports holds in the next.
	for _, block := range blocks[1:] {
		script += block[1]
	}
	script += codeUnder(t, "docs/registry.md", "Keep the registry in a file")[0] + codeUnder(t, "docs/charter.md", "On a devnet")[0]
	printed := shell(dir, script)
	rest := printed
	for _, step := range []struct{ what, pattern string }{
		{"curl's receipt and blob", `^{"height":.*}\nhello, barge`},
		{"a receipt and its blob", `in demo, 11 bytes.*\nmore cargo\n`},
		{"both blobs, watched", ` 12 bytes.*\n.* 11 bytes`},
		{"a status", `v000 .* is live`},
		{"a payload, read back", `a payload at \d+ in demo, 1988895 bytes.*\nthe same 2 MB\n`},
		{"a registration and its writer's post", `Registry 1 is in force.\n.* in acme, 12 bytes`},
		{"a stranger's post, refused", `not a writer of the namespace acme.*\nrefused without the key\n`},
		{"a dry run", `~ acme: share 1, was 0.5\n.*dry run`},
		{"the applied file", `~ acme: share 1, was 0.5\nRegistry 2 is in force.\n`},
		{"a proposal", `^The proposal is on record`},
		{"a quorum's approvals", `(?s)approval of v000 is on record.*approval of v001 is on record.*approval of v002 is on record`},
		{"the coming charter", `(?s)Charter 0 is in force.*remove v003\n +- add f000`},
	} {
		found := regexp.MustCompile(step.pattern).FindStringIndex(rest)
		if found == nil {
			t.Fatalf("want %s next, but the commands printed\n%s", step.what, printed)
		}
		rest = rest[found[1]:]
	}
	term.pressCtrlC(t)
}
