package wal

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Copy is what was read from one file of a [Mirror].
type Copy struct {
	Path    string
	Frames  [][]byte
	Damaged bool
}

// MirrorConfig says where the two copies of a log are.
type MirrorConfig struct {
	FS    vfs.FS
	Paths [2]string
	// Choose returns the index of the copy to go on from. Only the log's owner can tell which is newer.
	Choose func([2]Copy) (int, error)
	Mark   Mark
	// Others are marks that other runs have kept for this log. They are voided, since they would prove a backup of it.
	Others []Mark
	// IsFurther reports whether one note shows more than another. It is needed if there are Others.
	IsFurther func(a, b []byte) bool
	// Serial writes one copy after the other, so that a simulation can be replayed. It doubles the wait for the disk.
	Serial bool
}

// Mirror is one log in two files, so that it outlasts the loss of either. A write returns once both have it.
// A power cut may leave the last write in only one, and nobody was told that it is durable, so either will do then.
type Mirror struct {
	logs    [2]*Log
	serial  bool
	damaged bool

	mark            Mark
	others          []Mark
	digest          digest // of the frames
	note            []byte
	proved, putBack bool
}

// OpenMirror returns the log and the frames of the chosen copy, which replace those of the other.
// If the chosen copy is damaged, neither is replaced until [Mirror.Rewrite].
func OpenMirror(c MirrorConfig) (_ *Mirror, frames [][]byte, err error) {
	m := &Mirror{serial: c.Serial, mark: c.Mark, others: c.Others}
	defer func() {
		if err != nil {
			err = errors.Join(err, m.Close())
		}
	}()
	var copies [2]Copy
	for i, path := range c.Paths {
		if m.logs[i], frames, err = Open(c.FS, path); err != nil {
			return nil, nil, err
		}
		copies[i] = Copy{path, frames, m.logs[i].Damaged()}
	}
	i, err := c.Choose(copies)
	if err != nil {
		return nil, nil, err
	}
	marked, note, err := c.readMarks()
	if err != nil {
		return nil, nil, err
	}
	m.note = note
	matches := func(d digest) bool { return !m.damaged && slices.Contains(marked, d) }
	chosen, other := copies[i], copies[1-i]
	if m.damaged = chosen.Damaged; !m.damaged && (other.Damaged || !slices.EqualFunc(chosen.Frames, other.Frames, slices.Equal)) {
		if err := m.logs[1-i].replace(chosen.Frames); err != nil {
			return nil, nil, err
		}
	}
	if m.digest = m.digest.with(chosen.Frames...); marked != nil {
		m.proved = matches(m.digest)
		m.putBack = !m.proved && !matches(m.digest.unproved())
		err = m.KeepNote()
	}
	return m, chosen.Frames, err
}

// DifferByOneWrite reports whether two copies' frames are equal, but for the last write, which a crash may leave in only one.
func DifferByOneWrite(a, b [][]byte) bool {
	if len(a) > len(b) {
		a, b = b, a
	}
	if slices.EqualFunc(a, b[:len(a)], slices.Equal) {
		return len(b)-len(a) <= 1
	}
	return len(a) == 1 // It has been rewritten.
}

// readMarks returns the furthest note of any mark, and the digests that prove the log. A mark that another has overtaken proves none.
func (c MirrorConfig) readMarks() (marked []digest, note []byte, err error) {
	if marked, note, err = c.Mark.read(); err != nil {
		return nil, nil, err
	}
	for _, other := range c.Others {
		_, found, err := other.read()
		if err := cmp.Or(err, other.Void()); err != nil {
			return nil, nil, err
		}
		if c.IsFurther(found, note) {
			marked, note = []digest{void}, found
		}
	}
	return marked, note, nil
}

// Proved reports whether the log is known to have all that was ever written to it: it has matched its [Mark], or [Mirror.Prove] was called.
func (m *Mirror) Proved() bool { return m.proved }

// WasPutBack reports whether there was a [Mark], and the log did not match it.
func (m *Mirror) WasPutBack() bool { return m.putBack }

// Note returns the furthest note of any [Mark], whether or not the log has matched it.
func (m *Mirror) Note() []byte { return m.note }

// SetNote replaces the note, of at most [MaxNote] bytes. It is written before the next frame.
func (m *Mirror) SetNote(note []byte) { m.note = note }

// Prove has the mark prove the log from now on.
// The other marks get its note too, so that they do not bring back what the owner has dropped from it.
func (m *Mirror) Prove() error {
	for _, other := range m.others {
		if err := other.write(void, void, m.note); err != nil {
			return err
		}
	}
	m.proved = true
	return m.KeepNote()
}

// KeepNote writes the note now. That touches no disk.
func (m *Mirror) KeepNote() error { return m.keepMark(m.digest) }

// keepMark has the mark know the log as it is, and as a write will leave it.
func (m *Mirror) keepMark(after digest) error {
	switch {
	case m.proved:
		return m.mark.write(m.digest, after, m.note)
	case m.putBack: // The log that it matched would lack what is written from now on.
		return m.mark.write(void, void, m.note)
	}
	return m.mark.write(m.digest.unproved(), after.unproved(), m.note)
}

// Damaged reports whether the chosen copy has lost frames that were once durable.
func (m *Mirror) Damaged() bool { return m.damaged }

// Created reports whether [OpenMirror] found neither file.
func (m *Mirror) Created() bool { return m.logs[0].Created() && m.logs[1].Created() }

// Size returns the length of one copy in bytes.
func (m *Mirror) Size() int64 { return m.logs[0].Size() }

// Append is [Log.Append] for both copies.
func (m *Mirror) Append(frame []byte) error {
	if m.damaged {
		return ErrDamaged
	}
	return m.write((*Log).Append, frame, m.digest.with(frame))
}

// Rewrite is [Log.Rewrite] for both copies.
func (m *Mirror) Rewrite(frame []byte) error {
	err := m.write((*Log).Rewrite, frame, digest{}.with(frame))
	m.damaged = m.damaged && err != nil
	return err
}

// write changes the log, and the mark before and after. So the mark matches at every moment, and no older log does once the frame is relied on.
func (m *Mirror) write(do func(*Log, []byte) error, frame []byte, after digest) error {
	if err := m.keepMark(after); err != nil {
		return err
	}
	if err := m.writeBoth(do, frame); err != nil {
		return err
	}
	m.digest = after
	return m.KeepNote()
}

func (m *Mirror) writeBoth(do func(*Log, []byte) error, frame []byte) error {
	var errs [2]error
	var second sync.WaitGroup
	if m.serial {
		errs[1] = do(m.logs[1], frame)
	} else {
		second.Go(func() { errs[1] = do(m.logs[1], frame) })
	}
	errs[0] = do(m.logs[0], frame)
	second.Wait()
	return cmp.Or(errs[0], errs[1])
}

// Close releases the files. It writes nothing.
func (m *Mirror) Close() (err error) {
	for _, log := range m.logs {
		if log != nil {
			err = errors.Join(err, log.Close())
		}
	}
	return err
}
