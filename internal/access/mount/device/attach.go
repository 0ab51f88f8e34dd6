package device

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// helper mounts and unmounts for those who are not root.
const helper = "fusermount3"

// Attach mounts fs on dir. Its calls wait until Serve runs.
func Attach(dir string, fs fuse.RawFileSystem, o *fuse.MountOptions, log *slog.Logger) (*Device, error) {
	options := fmt.Sprintf("max_read=%d", o.MaxWrite)
	if o.AllowOther {
		options += ",allow_other"
	}
	options = strings.Join(append([]string{options}, o.Options...), ",")
	attach := attachByHelper
	if os.Geteuid() == 0 {
		attach = attachAsRoot
	}
	fd, err := attach(dir, o.FsName, o.Name, options)
	if err != nil {
		return nil, err
	}
	d, err := open(fd, fs, o, log)
	if err != nil {
		return nil, errors.Join(err, Detach(dir))
	}
	widenReadAhead(dir, o.MaxWrite)
	return d, nil
}

// widenReadAhead has the kernel fill its page cache by the largest requests, and not 128 KiB at
// a time. FUSE's own negotiation can only lower that, and this way is open only to root.
func widenReadAhead(dir string, bytes int) {
	var root unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC, 0, &root) == nil { // which sends no request
		setting := fmt.Sprintf("/sys/class/bdi/%d:%d/read_ahead_kb", root.Dev_major, root.Dev_minor)
		_ = os.WriteFile(setting, fmt.Append(nil, bytes>>10), 0)
	}
}

// mountFlags are the options that mount(2) takes as flags.
var mountFlags = map[string]uintptr{"ro": unix.MS_RDONLY, "noexec": unix.MS_NOEXEC, "dirsync": unix.MS_DIRSYNC}

func attachAsRoot(dir, source, subtype, options string) (int, error) {
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	flags := uintptr(unix.MS_NOSUID | unix.MS_NODEV)
	data := fmt.Sprintf("fd=%d,rootmode=%o,user_id=0,group_id=%d", fd, unix.S_IFDIR, os.Getegid())
	for option := range strings.SplitSeq(options, ",") {
		if flag, ok := mountFlags[option]; ok {
			flags |= flag
		} else {
			data += "," + option
		}
	}
	if err := unix.Mount(source, dir, "fuse."+subtype, flags, data); err != nil {
		return 0, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

// attachByHelper gets the descriptor from the helper, through a socket.
func attachByHelper(dir, source, subtype, options string) (int, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(pair[0])
	theirs := os.NewFile(uintptr(pair[1]), "socket")
	source = strings.NewReplacer(`\`, `\\`, `,`, `\,`).Replace(source)
	cmd := exec.Command(helper, "-o", fmt.Sprintf("%s,fsname=%s,subtype=%s", options, source, subtype), "--", dir)
	cmd.Env, cmd.ExtraFiles = []string{"_FUSE_COMMFD=3"}, []*os.File{theirs}
	err = run(cmd)
	theirs.Close()
	if err != nil {
		return 0, err
	}

	control := make([]byte, unix.CmsgSpace(4))
	_, n, _, _, err := unix.Recvmsg(pair[0], make([]byte, 4), control, unix.MSG_CMSG_CLOEXEC)
	if err != nil {
		return 0, err
	}
	if messages, _ := unix.ParseSocketControlMessage(control[:n]); len(messages) == 1 {
		if fds, _ := unix.ParseUnixRights(&messages[0]); len(fds) == 1 {
			return fds[0], nil
		}
	}
	return 0, fmt.Errorf("%s sent no descriptor", helper)
}

// Detach unmounts dir, even if it is in use or its process has died.
func Detach(dir string) error { return Unmount(dir, false, true) }

// Unmount is umount(2). Only root can force it.
func Unmount(dir string, force, lazy bool) (err error) {
	flags, option := unix.UMOUNT_NOFOLLOW, "-u"
	if lazy {
		flags, option = flags|unix.MNT_DETACH, "-uz"
	}
	if force {
		flags |= unix.MNT_FORCE
	}
	if os.Geteuid() == 0 {
		err = unix.Unmount(dir, flags)
	} else {
		err = run(exec.Command(helper, option, "--", dir))
	}
	if err != nil {
		return fmt.Errorf("cannot unmount %s: %w", dir, err)
	}
	return nil
}

func run(cmd *exec.Cmd) error {
	out, err := cmd.CombinedOutput()
	if err != nil && len(out) > 0 {
		return errors.New(strings.TrimSpace(string(out)))
	}
	return err
}
