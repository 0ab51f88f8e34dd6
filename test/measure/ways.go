//go:build ignore

// Command ways times each feature through each way in, as an ordinary user at a centre, on a new lab in $TMPDIR.
// Every answer is checked. It needs root, and twinfs, rclone and curl on the PATH.
//
//	go run test/measure/ways.go [PATTERN...]
//
// A PATTERN picks cells, whose names are like "tree copy dav". A cell may need those above it. See journal/740-each-way-in.md.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
)

var ways = []string{"mount", "command", "go", "dav", "s3"}

// A row has a shell command for each way but Go. $I is the input, $O a free local name, and $D the cell's folder: $M/$D on the
// mount, $DAV/$D, $S3/$D, dav:$D or s3:$D. In it, s is a copy of the input that this way has not met.
type row struct {
	name                    string
	mount, command, dav, s3 string
	goes                    func(c *client.Client, in, dir, out string) error
	check                   string // run by an administrator at a site, whose own mount has the folder as $V
}

const (
	saved   = `diff -r $I $V/a`
	fetched = `diff -r $I $O`
	copied  = `diff -r $I $V/c`
	moved   = `diff -r $I $V/m && ! test -e $V/c`
	deleted = `test -z "$(find $V/m -type f 2>/dev/null)"`
	listed  = `test $(wc -l <$O) = $(find $I -type f | wc -l)`
	each    = `for n in $(seq 40); do `
)

// few is 40 files of 3 KB, one after another. curl keeps its connection, and the command is started for each.
var few = []row{
	{"save", `mkdir $M/$D/a; cp $I/* $M/$D/a`, `mkdir $M/$D/a;` + each + `twinfs cp $I/$n $M/$D/a/$n; done`,
		`dav -X MKCOL $DAV/$D/a; dav -T "$I/[1-40]" $DAV/$D/a/`, `for n in $(seq 40); do echo -T $I/$n $S3/$D/a/$n; done | xargs bash -c 's3 "$@"' -`, put("a", 1), saved},
	{"read", `cp -r $M/$D/s $O`, `mkdir $O;` + each + `twinfs cp $M/$D/s/$n $O/$n; done`,
		`dav --create-dirs -o "$O/#1" "$DAV/$D/s/[1-40]"`, `s3 --create-dirs -o "$O/#1" "$S3/$D/s/[1-40]"`, get("s", 1), fetched},
	{"copy", `cp -r $M/$D/s $M/$D/c`, `mkdir $M/$D/c;` + each + `twinfs cp $M/$D/s/$n $M/$D/c/$n; done`,
		`dav -X MKCOL $DAV/$D/c;` + each + `echo --next $DAVS -X COPY -H Destination:/ada/$D/c/$n $DAV/$D/s/$n; done | cut -d' ' -f2- | sed '2,$s/^/--next /' | xargs curl`,
		each + `echo $S3S -X PUT -H x-amz-copy-source:$D/s/$n $S3/$D/c/$n; done | sed '2,$s/^/--next /' | xargs curl`, duplicate(1), copied},
	{"rename", `mkdir $M/$D/m; mv $M/$D/c/* $M/$D/m; rmdir $M/$D/c`, `mkdir $M/$D/m;` + each + `twinfs mv $M/$D/c/$n $M/$D/m/$n; done; rmdir $M/$D/c`,
		`dav -X MKCOL $DAV/$D/m;` + each + `echo $DAVS -X MOVE -H Destination:/ada/$D/m/$n $DAV/$D/c/$n; done | sed '2,$s/^/--next /' | xargs curl; dav -X DELETE $DAV/$D/c`, ``, renameEach, moved},
	{"delete", `rm $M/$D/m/*`, each + `twinfs rm $M/$D/m/$n; done`, `dav -X DELETE "$DAV/$D/m/[1-40]"`, `s3 -X DELETE "$S3/$D/c/[1-40]"; test -z "$(s3 "$S3/b?prefix=${D#b/}/c/" | grep '<Key>')"`, removeEach, deleted},
}

var file = []row{
	{"save", `cp $I $M/$D/a`, `twinfs cp $I $M/$D/a`, `dav -T $I $DAV/$D/a`, `rclone copyto $I s3:$D/a`, put("a", 1), saved},
	{"save-one-put", ``, ``, ``, `s3 -T $I $S3/$D/a`, nil, saved},
	{"read", `cp $M/$D/s $O`, `twinfs cp $M/$D/s $O`, `dav -o $O $DAV/$D/s`, `s3 -o $O $S3/$D/s`, get("s", 1), fetched},
	{"ranges", `python3 -c "
import os
f = os.open('$M/$D/a', os.O_RDONLY)
os.write(1, b''.join(os.pread(f, 4096, n * 7919 % 41 * 650000) for n in range(1, 41)))" >$O`, ``,
		each + `echo $DAVS -r $((at = n * 7919 % 41 * 650000))-$((at + 4095)) $DAV/$D/a; done | sed '2,$s/^/--next /' | xargs curl >$O`,
		each + `echo $S3S -r $((at = n * 7919 % 41 * 650000))-$((at + 4095)) $S3/$D/a; done | sed '2,$s/^/--next /' | xargs curl >$O`, ranges,
		each + `dd if=$I iflag=skip_bytes skip=$((n * 7919 % 41 * 650000)) bs=4096 count=1 status=none; done | cmp - $O`},
	{"copy", `cp $M/$D/a $M/$D/c`, `twinfs cp $M/$D/a $M/$D/c`, `dav -X COPY -H Destination:/ada/$D/c $DAV/$D/a`, `rclone copyto s3:$D/a s3:$D/c`, duplicate(1), copied},
	{"rename", `mv $M/$D/c $M/$D/m`, `twinfs mv $M/$D/c $M/$D/m`, `dav -X MOVE -H Destination:/ada/$D/m $DAV/$D/c`, `rclone moveto s3:$D/c s3:$D/m`, rename, moved},
	{"delete", `rm $M/$D/m`, `twinfs rm $M/$D/m`, `dav -X DELETE $DAV/$D/m`, `s3 -X DELETE $S3/$D/m`, remove, deleted},
}

var (
	list = row{"list", `find $M/$D/s -type f -printf '%s %p\n' >$O`, `twinfs find $M/$D/s -type f --json >$O`, `rclone ls dav:$D/s >$O`, `rclone ls --fast-list s3:$D/s >$O`, listing("s"), listed}
	tree = []row{
		{"save", `cp -r $I $M/$D/a`, `twinfs cp -r $I $M/$D/a`, `rclone copy $I dav:$D/a`, `rclone copy $I s3:$D/a`, put("a", 32), saved},
		list,
		{"read", `cp -r $M/$D/s $O`, `twinfs cp -r $M/$D/s $O`, `rclone copy dav:$D/s $O`, `rclone copy --fast-list s3:$D/s $O`, get("s", 32), fetched},
		{"copy", `cp -r $M/$D/s $M/$D/c`, `twinfs cp -r $M/$D/s $M/$D/c`, `dav -X COPY -H Destination:/ada/$D/c $DAV/$D/s`, `rclone copy --fast-list s3:$D/s s3:$D/c`, duplicate(32), copied},
		{"rename", `mv $M/$D/c $M/$D/m`, `twinfs mv $M/$D/c $M/$D/m`, `dav -X MOVE -H Destination:/ada/$D/m $DAV/$D/c`, `rclone move --fast-list s3:$D/c s3:$D/m`, rename, moved},
		{"delete", `rm -r $M/$D/m`, `twinfs rm -r $M/$D/m`, `dav -X DELETE $DAV/$D/m`, `rclone purge --fast-list s3:$D/m`, remove, deleted},
	}
	wide = []row{list,
		{"delete", ``, `twinfs rm -r $M/$D/s`, `dav -X DELETE $DAV/$D/s`, `rclone purge s3:$D/s`,
			func(c *client.Client, _, dir, _ string) error { return c.RemoveAll(ctx, dir+"/s") }, `test -z "$(find $V/s -type f 2>/dev/null)"`},
	}
	// These name 1,000 files of one directory, as a shell's pattern or xargs does.
	named = []row{
		{"save", ``, `mkdir $M/$D/a; twinfs cp $I/* $M/$D/a`, ``, ``, nil, saved},
		{"stat", `stat -c %s $M/$D/s/* >$O`, `twinfs stat --json $M/$D/s/* >$O`, ``, ``, nil, listed},
		{"ls -l", `ls -l $M/$D/s/* >$O`, `twinfs ls -l $M/$D/s/* >$O`, ``, ``, nil, listed},
		{"read", `mkdir $O; cp $M/$D/s/* $O`, `mkdir $O; twinfs cp $M/$D/s/* $O`, ``, ``, nil, fetched},
		{"chmod", ``, `twinfs chmod --any-order 600 $M/$D/s/*`, ``, ``, nil, `test -z "$(find $V/s -type f ! -perm 600)"`},
		{"copy", ``, `mkdir $M/$D/c; twinfs cp $M/$D/s/* $M/$D/c`, ``, ``, nil, copied},
		{"rename", ``, `mkdir $M/$D/m; twinfs mv --any-order $M/$D/c/* $M/$D/m; rmdir $M/$D/c`, ``, ``, nil, moved},
		{"delete", ``, `twinfs find $M/$D/s -type f -print0 | xargs -0 twinfs rm --any-order`, ``, ``, nil, `test -z "$(ls $V/s)"`},
	}
	// These go over a tree with many directories.
	surveys = []row{
		list,
		{"ls -R", `ls -AR $M/$D/s >$O`, `twinfs ls -aR $M/$D/s >$O`, ``, ``, nil, `test $(grep -c '\.go$' $O) = $(find $I -name '*.go' | wc -l)`},
		{"find -atime", `find $M/$D/s -type f -atime -9999 >$O`, `twinfs find $M/$D/s -type f -atime -9999 >$O`, ``, ``, nil, listed},
		{"find -single-site", ``, `twinfs find $M/$D/s -type f ! -single-site >$O`, ``, ``, nil, listed},
		{"du", `du -s --inodes $M/$D/s >$O`, `twinfs du --json $M/$D/s >$O`, ``, ``, nil, `grep -qw $(find $I | wc -l) $O`},
		{"du --by-age", ``, `twinfs du --by-age --json $M/$D/s >$O`, ``, ``, nil, `grep -qw $(find $I -type f | wc -l) $O`},
		{"sum", ``, `twinfs sum -r --relative $M/$D/s >$O`, ``, ``, nil, listed + `; cd $I; sha256sum --quiet -c $O`},
		{"warm", ``, `twinfs warm --json $M/$D/s >$O`, ``, ``, nil, `grep -qw $(find $I -type f | wc -l) $O`},
		{"share", ``, `twinfs share $M/$D/s --with bob`, ``, ``, nil, `test $(getfacl -Rn $V/s | grep -c '^user:[0-9]') = $(find $I | wc -l)`},
		{"freeze", ``, `twinfs immutable on $M/$D/s`, ``, ``, nil, `! touch $V/s/new`},
	}
	// In these, s is immutable, or leads into a snapshot.
	frozen = tree[1:3]
)

var (
	ctx  = context.Background()
	work string
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const functions = `set -eo pipefail; dav() { curl $DAVS "$@"; }; s3() { curl $S3S "$@"; }; export -f dav s3; `

func shell(asAda bool, line string) (string, error) {
	cmd := exec.Command("bash", "-c", functions+line)
	if cmd.Dir = work; asAda {
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 501, Gid: 501}}
		cmd.Env = append(os.Environ(), "TWINFS_CONFIG=", "HOME="+work)
	}
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %w: %.600s", line, err, out)
	}
	return strings.TrimSpace(string(out)), err
}

func admin(line string) string { return must(shell(false, line)) }

// fromCentre returns an address here that leads to a gateway by way of the lab's link.
func fromCentre(grid *config.Grid, address string) string {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		for {
			near, far := must(l.Accept()), must(net.Dial("tcp", grid.Link))
			far.Write(transport.Crossing{From: "centre", To: grid.Sites[0], Address: address}.Encode())
			go func() { io.Copy(far, near); far.Close() }()
			go func() { io.Copy(near, far); near.Close() }()
		}
	}()
	return "https://" + l.Addr().String()
}

func start() (grid *config.Grid, stop func()) {
	work = must(os.MkdirTemp("", "ways"))
	os.Setenv("TWINFS_CONFIG", work+"/grid/cluster.toml")
	up := exec.Command("sh", "-c", "exec twinfs up --dir grid --centres 1 >up.log 2>&1")
	up.Dir = work
	must(0, up.Start())
	stop = func() {
		shell(false, "twinfs unmount m")
		up.Process.Signal(os.Interrupt)
		up.Wait()
		os.RemoveAll(work)
	}
	admin(`timeout 60 sh -c 'until grep -qs ^ready up.log; do sleep 0.2; done'
		for line in "user add ada --home /ada" "user add bob" "centre add centre" "centre map centre ada 501" "centre map centre ada 501 --group" "credential issue centre/centre" "credential issue user/ada"; do twinfs $line; done
		twinfs --credential ada mkdir /ada/b; twinfs quota set project /ada --scratch; twinfs snapshot allow /ada 100GiB
		mkdir m out in; twinfs mount m --credential centre --lab-place centre >mount.log 2>&1 &
		timeout 60 sh -c 'until mountpoint -q m; do sleep 0.2; done'
		cp grid/credentials/{ada.pem,northgate-gateway.crt,northgate-s3.crt} .; chmod a+rx . ada.pem *.crt; chmod 777 out`)
	grid = must(config.Load(os.Getenv("TWINFS_CONFIG")))
	key := strings.Fields(admin(`eval "$(twinfs --credential ada s3 key create --root /ada 2>/dev/null)"; echo $AWS_ACCESS_KEY_ID $AWS_SECRET_ACCESS_KEY`))
	dav, s3 := fromCentre(grid, grid.Gateways[0].Address), fromCentre(grid, grid.S3[0].Address)
	for name, value := range map[string]string{
		"M": work + "/m/ada", "DAV": dav + "/ada", "S3": s3, "AWS_CA_BUNDLE": "",
		"DAVS": "-sSf --noproxy 127.0.0.1 --cacert northgate-gateway.crt --cert ada.pem",
		"S3S":  "-sSf --noproxy 127.0.0.1 --cacert northgate-s3.crt -H x-amz-content-sha256:UNSIGNED-PAYLOAD --aws-sigv4 aws:amz:twinfs:s3 -u " + key[0] + ":" + key[1],

		"RCLONE_CONFIG": "/dev/null", "RCLONE_CA_CERT": "northgate-gateway.crt,northgate-s3.crt", "RCLONE_CLIENT_CERT": "ada.pem", "RCLONE_CLIENT_KEY": "ada.pem",
		"RCLONE_TRANSFERS": "32", "RCLONE_CHECKERS": "16", "RCLONE_RETRIES": "1", "RCLONE_USE_SERVER_MODTIME": "true",
		"RCLONE_CONFIG_DAV_TYPE": "alias", "RCLONE_CONFIG_DAV_REMOTE": ":webdav,url='" + dav + "',vendor=owncloud,pacer_min_sleep=0:ada",
		"RCLONE_CONFIG_S3_TYPE": "s3", "RCLONE_CONFIG_S3_PROVIDER": "Other", "RCLONE_CONFIG_S3_ENDPOINT": s3, "RCLONE_CONFIG_S3_REGION": "twinfs",
		"RCLONE_CONFIG_S3_ACCESS_KEY_ID": key[0], "RCLONE_CONFIG_S3_SECRET_ACCESS_KEY": key[1], "RCLONE_CONFIG_S3_ACL": "bucket-owner-full-control",
		"RCLONE_CONFIG_S3_NO_CHECK_BUCKET": "true",
	} {
		os.Setenv(name, value)
	}
	return grid, stop
}

func main() {
	picked := regexp.MustCompile(strings.Join(os.Args[1:], "|"))
	grid, stop := start()
	defer stop()
	source := admin("go env GOROOT") + "/src/internal"
	fmt.Println("| seconds | " + strings.Join(ways, " | ") + " |\n|---|--:|--:|--:|--:|--:|")
	for _, in := range []struct {
		name, make, then string
		rows             []row
	}{
		{"few", `mkdir $I;` + each + `head -c 3000 /dev/urandom >$I/$n; done`, ``, few},
		{"27MB", `head -c 27000000 /dev/urandom >$I`, ``, file},
		{"700MB", `head -c 700000000 /dev/urandom >$I`, ``, file},
		{"tree", `cp -rL ` + source + ` $I`, ``, tree},
		{"wide", `mkdir $I; cd $I; seq -f part-%06g.dat 50000 | xargs touch`, ``, wide},
		{"named", `mkdir $I; for n in $(seq 1000); do head -c $((n * 7)) /dev/urandom >$I/$n; done`, ``, named},
		{"deep", `cp -rL ` + filepath.Dir(source) + ` $I`, ``, surveys},
		{"immutable", `cp -rL ` + source + ` $I`, `twinfs immutable on /ada/$D/s`, frozen},
		{"snapshot", `cp -rL ` + source + ` $I`, `twinfs snapshot create /ada ${D##*/}; twinfs rm -r /ada/$D/s`, frozen},
		{"log", `seq 40 >$I`, ``, appends},
	} {
		input := work + "/in/" + in.name
		os.Setenv("I", input)
		admin(in.make + "; chmod -R u+w,a+rX $I")
		seeded := map[string]bool{}
		for _, r := range in.rows {
			var cells []string
			for i, way := range ways {
				line := []string{r.mount, r.command, "", r.dav, r.s3}[i]
				if cells = append(cells, ""); !picked.MatchString(in.name+" "+r.name+" "+way) || line == "" && (way != "go" || r.goes == nil) {
					continue
				}
				dir, out := "b/"+in.name+"-"+way, work+"/out/"+rand.Text()
				os.Setenv("D", dir)
				os.Setenv("O", out)
				os.Setenv("V", work+"/grid/mnt/southmere/ada/"+dir)
				if !seeded[way] {
					admin(`export TWINFS_CREDENTIAL=ada; twinfs mkdir /ada/$D; twinfs cp -r $I twinfs:/ada/$D/s;` + in.then)
					time.Sleep(time.Second) // for small files to reach the stores
					seeded[way] = true
				}
				from := "/ada/" + dir
				if in.name == "snapshot" {
					from = "/ada/.twinfs-snapshots/" + filepath.Base(dir) + "/" + dir
					line = strings.NewReplacer("$M/$D/s", "$M/.twinfs-snapshots/${D##*/}/$D/s", "$DAV/$D/s", "$DAV/.twinfs-snapshots/${D##*/}/$D/s",
						"dav:$D/s", "dav:.twinfs-snapshots/${D##*/}/$D/s", "s3:$D/s", "s3:.twinfs-snapshots/${D##*/}/$D/s").Replace(line)
				}
				took, err := timed(grid, line, r, input, from, out)
				if err == nil {
					_, err = shell(false, r.check)
				}
				if cells[i] = fmt.Sprintf("%.2f", took.Seconds()); err != nil {
					cells[i] = "failed"
					fmt.Fprintln(os.Stderr, in.name, r.name, way, err)
				}
				os.RemoveAll(out)
			}
			if strings.Join(cells, "") != "" {
				fmt.Printf("| %s, %s | %s |\n", in.name, r.name, strings.Join(cells, " | "))
			}
		}
		os.RemoveAll(input)
	}
}

// timed runs a line, or else the row's Go on a client that has just connected.
func timed(grid *config.Grid, line string, r row, in, dir, out string) (time.Duration, error) {
	if line != "" {
		began := time.Now()
		_, err := shell(true, line)
		return time.Since(began), err
	}
	dialer := must(transport.NewDialer(grid, work+"/ada.pem", grid.Sites[0]))
	dialer.Place = "centre"
	c := must(client.Dial(transport.WithDialer(ctx, dialer), "", client.Options{}))
	defer c.Close()
	must(c.Stat(ctx, "/ada"))
	began := time.Now()
	err := r.goes(c, in, dir, out)
	return time.Since(began), err
}

type goWay = func(c *client.Client, in, dir, out string) error

// walk calls mkdir for each directory, and then do for its files, so many at once.
func walk(tree fs.FS, top string, width int, mkdir, do func(below string) error) error {
	var group errgroup.Group
	group.SetLimit(width)
	err := fs.WalkDir(tree, top, func(name string, e fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if name = name[len(top):]; e.IsDir() {
			return mkdir(name)
		}
		group.Go(func() error { return do(name) })
		return nil
	})
	return errors.Join(err, group.Wait())
}

func put(to string, width int) goWay {
	return func(c *client.Client, in, dir, _ string) error {
		return walk(os.DirFS("/"), in[1:], width, func(below string) error { return c.Mkdir(ctx, dir+"/"+to+below, 0o755) }, func(below string) error {
			f := must(os.Open(in + below))
			defer f.Close()
			return c.Put(ctx, dir+"/"+to+below, f, client.PutOptions{})
		})
	}
}

func get(from string, width int) goWay {
	return func(c *client.Client, _, dir, out string) error {
		return walk(c.FS(ctx), dir[1:]+"/"+from, width, func(below string) error { return os.Mkdir(out+below, 0o755) }, func(below string) error {
			f, local := must(c.Open(ctx, dir+"/"+from+below)), must(os.Create(out+below))
			_, err := io.Copy(local, f)
			return errors.Join(err, f.Close(), local.Close())
		})
	}
}

func duplicate(width int) goWay {
	return func(c *client.Client, _, dir, _ string) error {
		to := dir + "/c"
		return walk(c.FS(ctx), dir[1:]+"/s", width, func(below string) error { return c.Mkdir(ctx, to+below, 0o755) }, func(below string) error {
			f := must(c.Open(ctx, dir+"/s"+below))
			defer f.Close()
			return c.Put(ctx, to+below, f, client.PutOptions{})
		})
	}
}

func listing(of string) goWay {
	return func(c *client.Client, _, dir, out string) error {
		var lines bytes.Buffer
		err := walk(c.FS(ctx), dir[1:]+"/"+of, 1, func(string) error { return nil }, func(below string) error {
			_, err := fmt.Fprintln(&lines, below)
			return err
		})
		return errors.Join(err, os.WriteFile(out, lines.Bytes(), 0o644))
	}
}

func ranges(c *client.Client, _, dir, out string) error {
	f, all := must(c.Open(ctx, dir+"/a")), make([]byte, 40*4096)
	defer f.Close()
	for n := range 40 {
		must(f.ReadAt(all[n*4096:][:4096], int64((n+1)*7919%41*650000)))
	}
	return os.WriteFile(out, all, 0o644)
}

func rename(c *client.Client, _, dir, _ string) error { return c.Rename(ctx, dir+"/c", dir+"/m") }
func remove(c *client.Client, _, dir, _ string) error { return c.RemoveAll(ctx, dir+"/m") }

func forty(do func(n string) error) (err error) {
	for n := 1; n <= 40 && err == nil; n++ {
		err = do(fmt.Sprint(n))
	}
	return err
}

func renameEach(c *client.Client, _, dir, _ string) error {
	return errors.Join(c.Mkdir(ctx, dir+"/m", 0o755), forty(func(n string) error { return c.Rename(ctx, dir+"/c/"+n, dir+"/m/"+n) }), c.Remove(ctx, dir+"/c"))
}

func removeEach(c *client.Client, _, dir, _ string) error {
	return forty(func(n string) error { return c.Remove(ctx, dir+"/m/"+n) })
}

// appends opens a file, adds a line and closes it, 40 times.
var appends = []row{{name: "append", mount: each + `echo $n >>$M/$D/a; done`, check: saved, goes: func(c *client.Client, _, dir, _ string) error {
	return forty(func(n string) error {
		f := must(c.OpenFile(ctx, dir+"/a", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
		_, err := fmt.Fprintln(f, n)
		return errors.Join(err, f.Close())
	})
}}}
