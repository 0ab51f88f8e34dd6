package blockcache

import (
	"container/list"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// folder is made in the directory that the user names, which may hold other things.
	folder = "twinfs-blocks"
	// fileUnit is what a file system rounds a file up to.
	fileUnit = 4 << 10
	// maxFiles bounds the index, which is in memory.
	maxFiles = 1 << 20
	// maxWriting bounds the bytes on their way to the disk. More are not kept, so that
	// a slow disk does not slow the readers.
	maxWriting = 32 << 20

	checksumSize = 4
)

// A Disk keeps a file for each block, and evicts the one that was used longest ago. The files'
// names are its whole index, and nothing is synced: what a crash has torn fails its checksum.
// docs/formats.md has the format.
type Disk struct {
	root      *os.Root
	lock      *os.File
	log       *slog.Logger
	complaint rate.Sometimes

	mu      sync.Mutex
	room    int64
	writing int64
	files   map[fileKey]*list.Element // nil while the file is being written or removed
	order   list.List                 // of fileKeys; the next to be evicted is at the back
	guesses map[fileKey]*Ledger       // of those that have left memory unread
}

// A fileKey is a digest of a blob's name, then the block's offset and size.
type fileKey [32]byte

func fileKeyOf(k blockKey) (key fileKey) {
	b := k.blob
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %d %d %d %d %d", b.Grid, b.Ino, b.Session, b.Number, b.Size, b.Checksum))
	copy(key[:20], digest[:])
	binary.BigEndian.PutUint64(key[20:], uint64(k.at))
	binary.BigEndian.PutUint32(key[28:], uint32(k.size))
	return key
}

func (k fileKey) name() string { return hex.EncodeToString(k[:]) }
func (k fileKey) size() int64  { return int64(binary.BigEndian.Uint32(k[28:])) }

// cost is the space that the file takes, with its checksums and its name.
func (k fileKey) cost() int64 { return (k.size() + 2*fileUnit - 1) / fileUnit * fileUnit }

// checksums returns one for each Medium part of data, which is at an offset in the file. They
// cover the place too, so that good bytes in the wrong place do not pass.
func (k fileKey) checksums(data []byte, at int64) (sums []byte) {
	for part := range slices.Chunk(data, int(Medium)) {
		place := wire.Checksum(0, binary.BigEndian.AppendUint64(k[:], uint64(at)))
		sums, at = binary.BigEndian.AppendUint32(sums, wire.Checksum(place, part)), at+Medium
	}
	return sums
}

// OpenDisk keeps so many bytes in a directory, and takes up what was kept there before.
func OpenDisk(dir string, bytes int64, log *slog.Logger) (*Disk, error) {
	dir = filepath.Join(dir, folder)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	d := &Disk{root: root, log: log, complaint: rate.Sometimes{Interval: time.Minute}, room: bytes, files: map[fileKey]*list.Element{}, guesses: map[fileKey]*Ledger{}}
	if err = d.takeOver(); err == nil {
		err = d.scan()
	}
	if err != nil {
		d.Close()
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	return d, nil
}

// takeOver makes sure that nobody else can read the blocks, or slip others in.
func (d *Disk) takeOver() (err error) {
	if d.lock, err = d.root.Open("."); err != nil {
		return err
	}
	info, err := d.lock.Stat()
	named, unnamed := os.Lstat(d.root.Name())
	switch {
	case err != nil || unnamed != nil:
		return errors.Join(err, unnamed)
	case !os.SameFile(info, named):
		return errors.New("it must not be a symbolic link")
	case int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() || info.Mode().Perm()&0o077 != 0:
		return errors.New("it must be this user's, with mode 0700")
	}
	if err = syscall.Flock(int(d.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		return errors.New("another mount is using it")
	}
	return err
}

func (d *Disk) scan() error {
	for {
		names, err := d.lock.Readdirnames(1024)
		for _, name := range names {
			raw, _ := hex.DecodeString(name)
			if len(raw) != len(fileKey{}) || fileKey(raw).name() != name {
				continue
			}
			if key := fileKey(raw); key.cost() <= d.room && len(d.files) < maxFiles {
				d.files[key], d.room = d.order.PushFront(key), d.room-key.cost()
			} else if err := d.root.Remove(name); err != nil {
				return err
			}
		}
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// Close must come after the last use of the Cache.
func (d *Disk) Close() error { return errors.Join(d.lock.Close(), d.root.Close()) }

// keeps reports whether a block is worth a file. A Small one is not, unless that is all of its part.
func (d *Disk) keeps(k blockKey) bool {
	return d != nil && k.at%Medium == 0 && (k.size%Medium == 0 || k.end() == k.blob.Size)
}

// read fills p with a block, from its own file or from that of the Large one that it is in.
func (d *Disk) read(k blockKey, p []byte) bool {
	if !d.keeps(k) {
		return false
	}
	for _, within := range slices.Compact([]blockKey{keyOf(k.blob, Large, k.at), k}) {
		key := fileKeyOf(within)
		if !d.touch(key) {
			continue
		}
		err := d.readFile(key, p, k.at-within.at)
		if err == nil {
			return true
		}
		if d.unlist(key) { // otherwise it has just been evicted
			d.failed(err)
			d.remove(key)
		}
	}
	return false
}

// has reports whether read is likely to succeed.
func (d *Disk) has(k blockKey) bool {
	return d.keeps(k) && (d.touch(fileKeyOf(keyOf(k.blob, Large, k.at))) || d.touch(fileKeyOf(k)))
}

func (d *Disk) touch(key fileKey) (found bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	e := d.files[key]
	if e != nil {
		d.order.MoveToFront(e)
		delete(d.guesses, key)
	}
	return e != nil
}

func (d *Disk) readFile(key fileKey, p []byte, at int64) error {
	f, err := d.root.Open(key.name())
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err := f.ReadAt(p, at); err != nil {
		return fmt.Errorf("%s: %w", f.Name(), err)
	}
	want := key.checksums(p, at)
	stored := make([]byte, len(want))
	if _, err := f.ReadAt(stored, key.size()+at/Medium*checksumSize); err != nil || !slices.Equal(stored, want) {
		return fmt.Errorf("%s fails its checksum", f.Name())
	}
	return nil
}

// write keeps a block, if it can.
func (d *Disk) write(k blockKey, data []byte) {
	if !d.keeps(k) {
		return
	}
	key := fileKeyOf(k)
	evicted, ok := d.reserve(key)
	for _, old := range evicted {
		d.remove(old)
	}
	if !ok {
		return
	}
	err := d.writeFile(key, data)
	d.mu.Lock()
	d.writing -= key.cost()
	d.files[key] = d.order.PushFront(key)
	d.mu.Unlock()
	if err != nil && d.unlist(key) {
		d.failed(err)
		d.remove(key)
	}
}

// reserve makes room for a file. The caller must remove the evicted ones before it writes.
func (d *Disk) reserve(key fileKey) (evicted []fileKey, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, taken := d.files[key]; taken || d.writing >= maxWriting {
		return nil, false
	}
	for d.room < key.cost() || d.order.Len() >= maxFiles {
		if d.order.Len() == 0 {
			return evicted, false
		}
		old := d.order.Remove(d.order.Back()).(fileKey)
		d.guesses[old].add(old.size())
		delete(d.guesses, old)
		d.files[old], d.room, evicted = nil, d.room+old.cost(), append(evicted, old)
	}
	d.files[key], d.room, d.writing = nil, d.room-key.cost(), d.writing+key.cost()
	return evicted, true
}

func (d *Disk) writeFile(key fileKey, data []byte) error {
	f, err := d.root.OpenFile(key.name(), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = f.Write(data); err == nil {
		_, err = f.Write(key.checksums(data, 0))
	}
	return errors.Join(err, f.Close())
}

// unlist reports whether the file was in use. If so, the caller must remove it.
func (d *Disk) unlist(key fileKey) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.guesses, key)
	e := d.files[key]
	if e != nil {
		d.order.Remove(e)
		d.files[key], d.room = nil, d.room+key.cost()
	}
	return e != nil
}

// remove deletes a file that is no longer listed. One that will not go still takes its space.
func (d *Disk) remove(key fileKey) {
	err := d.root.Remove(key.name())
	d.mu.Lock()
	defer d.mu.Unlock()
	if err == nil || errors.Is(err, os.ErrNotExist) {
		delete(d.files, key)
	} else {
		d.room -= key.cost()
	}
}

func (d *Disk) failed(err error) {
	diskErrors.Inc()
	d.complaint.Do(func() {
		d.log.Warn("the cache's disk has failed for a block; the stores are used instead", "error", err)
	})
}
