//go:build linux

package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
	"unsafe"
)

func (n *node) image() string { return filepath.Join(n.Home, "disk.img") }

// format makes an empty file system for a node.
func (n *node) format() error {
	return errors.Join(os.RemoveAll(n.image()), exec.Command("mkfs.ext4", "-q", "-E", "lazy_itable_init=1,lazy_journal_init=1", n.image(), "1G").Run())
}

// mount mounts a node's file system so that it writes nothing early of its own accord.
func (n *node) mount(at string) error {
	return exec.Command("mount", "-n", "-o", "loop,noinit_itable,noauto_da_alloc,commit=300", n.image(), at).Run()
}

// unmount waits until the harness's own readers have let go.
func unmount(at string) {
	if !until(deadline*time.Second, func() bool { return syscall.Unmount(at, 0) == nil }) {
		must(errors.New("cannot unmount " + at))
	}
}

// cutPower drops all that a dead node had not synced, by shutting its file system down without a flush.
func (r *run) cutPower(n *node) {
	const shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, and its flag
	root, err := os.Open(n.data())
	must(err)
	how := uint32(noLogFlush)
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, root.Fd(), shutdown, uintptr(unsafe.Pointer(&how))); errno != 0 {
		must(errno)
	}
	root.Close()
	unmount(n.data())
	must(n.mount(n.data()))
	r.add(&Line{Kind: "disk", What: "power", Node: n.Name})
	r.reboot(n)
}

// crash kills some nodes at one moment, does something to the disk of each, and starts them.
func (r *run) crash(nodes []*node, do func(*node)) {
	for _, n := range nodes {
		n.process.Process.Signal(syscall.SIGSTOP)
	}
	restart := r.failAll("kill", nodes...)
	for _, n := range nodes {
		do(n)
	}
	restart()
}

// power moves each node to a file system of its own, and cuts the power under load: of all nodes at once, of some that have just
// crashed and started, and of one that fills an empty disk and one that rebuilds its index. It needs root, for the loop devices.
func (r *run) power(dice *rand.Rand) {
	first, spare := r.nodes[0], r.file("spare")
	must(os.MkdirAll(spare, 0o755))
	if err := errors.Join(first.format(), first.mount(spare)); err != nil {
		fmt.Printf("        left out, since no ext4 can be made and mounted: %q\n", err)
		return
	}
	unmount(spare)
	defer r.mix()()
	defer r.every(2, func() { r.try(r.newPost("blob", "cargo", 1), oneOf(r.nodes...), 8*time.Second) })()
	r.crash(r.nodes, func(n *node) {
		must(errors.Join(n.format(), n.mount(spare)))
		must(errors.Join(os.Remove(filepath.Join(spare, "lost+found")), os.CopyFS(spare, os.DirFS(n.data())), os.RemoveAll(n.data()), os.Mkdir(n.data(), 0o755)))
		unmount(spare)
		must(n.mount(n.data()))
	})
	for range 4 {
		if r.settle(r.nodes...); r.gaveUp.Load() {
			break
		}
		sleep(2 * dice.Float64())
		r.crash(r.nodes, r.cutPower)
		r.settle(r.nodes...)

		some := shuffled(dice, r.nodes)[:5]
		r.crash(some, func(*node) {}) // They read what they had written and not synced.
		r.crash(some[:1], func(n *node) {
			r.add(&Line{Kind: "disk", What: "wipe", Node: n.Name})
			unmount(n.data())
			must(errors.Join(n.format(), n.mount(n.data()), os.RemoveAll(n.signingCopy())))
		})
		r.crash(some[1:2], func(n *node) {
			r.alter("unindex", n)
			unmount(n.data()) // So the power cut does not bring the index back.
			must(n.mount(n.data()))
		})
		sleep(dice.Float64())
		r.crash(some, r.cutPower)
	}
	r.settle(r.nodes...)
	r.crash(r.nodes, func(n *node) {
		must(errors.Join(os.RemoveAll(spare), os.CopyFS(spare, os.DirFS(n.data()))))
		unmount(n.data())
		must(errors.Join(os.Remove(n.data()), os.Rename(spare, n.data()), os.Remove(n.image())))
	})
	r.settle(r.nodes...)
}
