package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestLanesStartInOrderAndShareNoCore(t *testing.T) {
	for count, want := range map[int][]int{2: {0, 1, 2, 3, 4}, 8: {0, 1, 1, 2, 3}} {
		synctest.Test(t, func(t *testing.T) {
			lanes, _ := parseLanes([]string{"a:0", "b:4", "c:3", "d:2", "e:9"}, "")
			var held sync.Map
			began := time.Now()
			machine{[]int{3, 4, 5, 6, 7, 8, 9, 10}[:count], count}.schedule(lanes, func(l *lane) {
				l.began = time.Since(began)
				for _, core := range l.cores() {
					if other, taken := held.LoadOrStore(core, l.name); taken {
						t.Errorf("%s and %s share core %d", l.name, other, core)
					}
					defer held.Delete(core)
				}
				time.Sleep(time.Second)
			})
			var starts []int
			for _, l := range lanes {
				starts = append(starts, int(l.began.Seconds()))
			}
			if took := int(time.Since(began).Seconds()); !slices.Equal(starts, want) || took != want[4]+1 {
				t.Errorf("on %d cores they start at %v and take %d s, want %v", count, starts, took, want)
			}
		})
	}
}

func TestSharingLanesGetEveryCoreThatNoOtherHolds(t *testing.T) {
	// With memory for twelve cores, three of them start beside lane b. With memory for eight, two do.
	for memory, want := range map[int]string{12: "[0 0 1 1 1 2]", 8: "[0 0 1 1 2 2]"} {
		synctest.Test(t, func(t *testing.T) {
			lanes, _ := parseLanes([]string{"a:4", "b:4", "+", "c:2", "d:2", "e:2", "f:2"}, "")
			lengths := map[string]time.Duration{"a": time.Second, "b": 2 * time.Second}
			began, starts := time.Now(), make([]int, len(lanes))
			machine{[]int{0, 4, 1, 5, 2, 6, 3, 7}, memory}.schedule(lanes, func(l *lane) {
				starts[slices.Index(lanes, l)] = int(time.Since(began).Seconds())
				first := coreList(l.cores())
				time.Sleep(cmp.Or(lengths[l.name], time.Minute))
				if got := first + " " + coreList(l.cores()); l.name == "c" && got != "0,4,1,5 0,4,1,5,2,6,3,7" {
					t.Errorf("its cores were %s", got)
				}
			})
			if fmt.Sprint(starts) != want {
				t.Errorf("with memory for %d cores they start at %v, want %s", memory, starts, want)
			}
		})
	}
}

func TestARunningLaneMovesToTheCoresThatHaveBecomeFree(t *testing.T) {
	host, err := thisMachine()
	if err != nil {
		t.Fatal(err)
	}
	t.Chdir(t.TempDir())
	recipe := "a:\n\tsleep 1\nb:\n\ttimeout --foreground 60 sh -c 'until [ $$(nproc) = 2 ]; do sleep 0.1; done'\n"
	if err := os.WriteFile("Makefile", []byte(recipe), 0o600); err != nil {
		t.Fatal(err)
	}
	lanes, _ := parseLanes([]string{"a:1", "+", "b:1"}, ".")
	machine{host.cores[:2], 2}.schedule(lanes, func(l *lane) { l.run(t.Context(), t.Output()) })
	if lanes[1].err != nil {
		t.Error(lanes[1].err)
	}
}

func TestEveryKindOfFailureIsShownAndStopsNoOtherLane(t *testing.T) {
	t.Chdir(t.TempDir())
	for name, text := range map[string]string{
		"go.mod":   "module example\n",
		"Makefile": "Fails Crashes Passes Skips Listed:\n\tgo test $(JSON) -run $@ .\nlint:\n\t@echo untidy$$((1+1)); false\n",
		"skips":    "# A comment\nListed TestListed It needs a flag\nListed TestSkips Only in this lane\n",
		"a_test.go": `package example; import "testing"
			func TestFails(t *testing.T) { t.Error("wrong answer") }
			func TestCrashes(t *testing.T) { go panic("no verdict"); select {} }
			func TestSkips(t *testing.T) { t.Skip("no root") }
			func TestListed(t *testing.T) { t.Skip() }
			func TestPasses(t *testing.T) { t.Log("a figure") }`,
	} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	lanes, _ := parseLanes([]string{"Fails:0", "Crashes:0", "lint:0", "Skips:0", "Passes:0", "Listed:0"}, ".")
	if err := allowSkips(lanes, "skips"); err != nil {
		t.Fatal(err)
	}
	host, err := thisMachine()
	if err != nil {
		t.Fatal(err)
	}
	var terminal strings.Builder
	host.schedule(lanes, func(l *lane) { l.run(t.Context(), &terminal) })
	if summarise(&terminal, lanes, 0) || !summarise(&terminal, lanes[4:], 0) {
		t.Error("the verdict is wrong")
	}
	log, _ := os.ReadFile("Passes.log")
	list, _ := os.ReadFile("Passes.tsv")
	for want, text := range map[string]string{
		"wrong answer": terminal.String(), "panic: no verdict": terminal.String(), "untidy2": terminal.String(),
		"see Fails.log\n    example TestFails\n": terminal.String(), "2 of 6 lanes passed": terminal.String(),
		"no root": terminal.String(), "example TestSkips was skipped": terminal.String(),
		"a figure": string(log), "example\tTestPasses\tpass\t": string(list),
	} {
		if !strings.Contains(text, want) {
			t.Errorf("%q is not in\n%s", want, text)
		}
	}
}
