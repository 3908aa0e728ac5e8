package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// memoryPerCore is what a lane may need for each of its cores. On a machine with less, some cores stay unused.
const memoryPerCore = 2560 << 20

type machine struct {
	cores  []int // The threads of one physical core are neighbours, so a lane that takes an even number shares none.
	memory int   // for so many cores
}

func thisMachine() (m machine, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return m, err
	}
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return m, err
	}
	for core := 0; len(m.cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			m.cores = append(m.cores, core)
		}
	}
	slices.SortStableFunc(m.cores, func(a, b int) int { return cmp.Compare(firstSibling(a), firstSibling(b)) })
	m.memory = max(2, int(uint64(system.Totalram)*uint64(system.Unit)/memoryPerCore))
	m.cores = m.cores[:min(len(m.cores), m.memory)]
	return m, nil
}

// firstSibling returns the first thread of the same physical core. A virtual machine may hide that.
func firstSibling(core int) int {
	if list, err := os.ReadFile(fmt.Sprintf("/sys/devices/system/cpu/cpu%d/topology/thread_siblings_list", core)); err == nil {
		_, _ = fmt.Sscanf(string(list), "%d", &core)
	}
	return core
}

// schedule gives each lane its cores and runs it. It returns when all have ended.
func (m machine) schedule(lanes []*lane, run func(*lane)) {
	var pool atomic.Pointer[[]int] // the cores that no lane has for its own
	free := func() []int { return *pool.Load() }
	pool.Store(&m.cores)
	running, sharing, ended := 0, 0, make(chan *lane)
	hasRoom := func(l *lane) bool {
		if !l.shares {
			return l.wanted <= len(free())
		}
		// A lane keeps about two thirds of the cores busy that it asks for.
		return sharing+l.wanted <= min(len(free())*3/2, m.memory-len(m.cores)+len(free()))
	}
	awaitOne := func() {
		l := <-ended
		if running--; l.shares {
			sharing -= l.wanted
			return
		}
		more := slices.Concat(free(), l.cores())
		slices.SortFunc(more, func(a, b int) int { return slices.Index(m.cores, a) - slices.Index(m.cores, b) })
		pool.Store(&more)
	}
	for _, l := range lanes {
		if l.wanted == 0 || l.wanted > len(m.cores) {
			l.wanted = len(m.cores)
		}
		for !hasRoom(l) {
			awaitOne()
		}
		if running++; l.shares {
			l.cores, sharing = free, sharing+l.wanted
		} else {
			own, rest := free()[:l.wanted], free()[l.wanted:]
			l.cores = func() []int { return own }
			pool.Store(&rest)
		}
		go func() {
			run(l)
			ended <- l
		}()
	}
	for running > 0 {
		awaitOne()
	}
}

// follow keeps every thread of a process group on some cores, as those change.
func follow(ctx context.Context, group int, cores func() []int) {
	for tick := time.Tick(2 * time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		var set unix.CPUSet
		for _, core := range cores() {
			set.Set(core)
		}
		processes, _ := filepath.Glob("/proc/[0-9]*")
		for _, process := range processes {
			if its, _ := unix.Getpgid(idOf(process)); its == group {
				threads, _ := filepath.Glob(process + "/task/*")
				for _, thread := range threads {
					_ = unix.SchedSetaffinity(idOf(thread), &set) // It may have ended.
				}
			}
		}
	}
}

func idOf(path string) int {
	id, _ := strconv.Atoi(filepath.Base(path))
	return id
}

func coreList(cores []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}
