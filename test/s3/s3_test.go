// Package s3 tests the S3 gateways of a whole grid, with programs that were written for Amazon's.
package s3

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }

// Debian's. Another on the PATH may lack what these need.
const python, aws = "/usr/bin/python3", "/usr/bin/aws"

// A world is a grid with the users ada and bob, each with a key whose root is Ada's home.
type world struct {
	*gridtest.Grid
	keys map[string]key
	urls map[string]string
}

type key struct{ ID, Secret, Region string }

func newWorld(t *testing.T) *world {
	w := &world{Grid: gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms"), keys: map[string]key{}}
	w.Run("user", "add", "ada", "--home", "/ada")
	w.Run("user", "add", "bob")
	succeed(t, w.Client(gridtest.North).Chmod(t.Context(), "/ada", 0o755))
	for _, name := range []string{"ada", "bob"} {
		w.Run("credential", "issue", "user/"+name)
		var k key
		succeed(t, json.Unmarshal([]byte(w.Run("s3", "key", "create", "--credential", name, "--root", "/ada", "--json")), &k))
		w.keys[name] = k
	}
	ada := w.ClientOf("ada", gridtest.North)
	succeed(t, ada.Mkdir(t.Context(), "/ada/partly", 0o755))
	succeed(t, ada.Mkdir(t.Context(), "/ada/partly/private", 0o700))
	succeed(t, ada.Mkdir(t.Context(), "/ada/shared", 0o755))
	succeed(t, ada.Mkdir(t.Context(), "/ada/mixed", 0o755))
	succeed(t, ada.Mkdir(t.Context(), "/ada/mixed/shut", 0o700))
	succeed(t, ada.Mkdir(t.Context(), "/ada/forged", 0o755))
	record := []byte(`{"etag": "x", "checksum": {"algorithm": "Type", "value": "x"}, "metadata": {"k": "v", "not a name\r\n": "v"}}`)
	_, err := ada.Make(t.Context(), "/ada/forged/f", client.NewFile{Mode: 0o644, Xattrs: map[string][]byte{wire.ContentsXattrs + "s3": record}})
	succeed(t, err)
	w.urls = w.Status().S3
	return w
}

func (w *world) certificate(site string) string {
	path, _ := w.Config().WebCertificate(site + "-s3")
	return path
}

// environment is for a program that is to have a user's key.
func (w *world) environment(user, home string) []string {
	return []string{
		"HOME=" + home, "PATH=" + os.Getenv("PATH"), "LANG=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true", "AWS_MAX_ATTEMPTS=1",
		"AWS_ACCESS_KEY_ID=" + w.keys[user].ID, "AWS_SECRET_ACCESS_KEY=" + w.keys[user].Secret, "AWS_DEFAULT_REGION=" + w.keys[user].Region,
	}
}

// run runs a program with Ada's key.
func (w *world) run(t *testing.T, env []string, program string, args ...string) string {
	t.Helper()
	cmd, home := exec.CommandContext(t.Context(), program, args...), t.TempDir()
	cmd.Dir, cmd.Env = home, append(env, w.environment("ada", home)...)
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", program, args, err, output)
	}
	return string(output)
}

// boto3 runs one class of the cases in testdata/cases.py.
func (w *world) boto3(t *testing.T, class string) {
	if exec.Command(python, "-c", "import boto3").Run() != nil {
		gridtest.Skip(t, "%s lacks boto3", python)
	}
	script, err := filepath.Abs("testdata/cases.py")
	succeed(t, err)
	w.run(t, []string{
		"TWINFS=" + gridtest.Binary(t), "TWINFS_CONFIG=" + w.ConfigPath(),
		"BOB_ID=" + w.keys["bob"].ID, "BOB_SECRET=" + w.keys["bob"].Secret,
	}, python, script, class)
}

func TestS3(t *testing.T) {
	w := newWorld(t)
	t.Run("while all is well", func(t *testing.T) {
		for name, test := range map[string]func(*testing.T){
			"awscli": w.testAWS, "rclone": w.testRclone, "restic": w.testRestic, "the guide's rclone": w.testRecipeForRclone,
			"boto3 objects":   func(t *testing.T) { w.boto3(t, "Objects") },
			"boto3 listings":  func(t *testing.T) { w.boto3(t, "Listings") },
			"boto3 multipart": func(t *testing.T) { w.boto3(t, "Multipart") },
			"boto3 rights":    func(t *testing.T) { w.boto3(t, "Rights") },
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				test(t)
			})
		}
	})
	t.Run("a directory that has been set up stays", w.testSetUpDirectories)
	t.Run("a listing is whole or fails", w.testWholeListings)
	t.Run("when strangers crowd in", func(t *testing.T) { w.boto3(t, "Crowding") })
	t.Run("when a site is cut off", func(t *testing.T) {
		gridtest.Long(t)
		w.boto3(t, "BeforeCut")
		w.Cut(gridtest.South, "witness")
		w.Cut(gridtest.South, gridtest.North)
		w.WaitFor("one site to go on", func(r *status.Report) bool { return r.Mode == status.SingleSite })
		w.boto3(t, "DuringCut")
		w.Heal()
	})
	w.WaitHealthy()
	w.Run("fsck")
}

// tree makes files with awkward names, one of which is large enough to go in parts.
func tree(t *testing.T) string {
	top := t.TempDir()
	succeed(t, os.MkdirAll(filepath.Join(top, "sub dir/deeper"), 0o755))
	for name, size := range map[string]int{"empty": 0, "a&b <c>%20#?+": 100, "sub dir.txt": 1, "sub dir/größer": 300_000, "sub dir/deeper/large": 17 << 20} {
		data := make([]byte, size)
		rand.Read(data)
		succeed(t, os.WriteFile(filepath.Join(top, name), data, 0o644))
	}
	return top
}

// same fails unless got has all the files of the local directory want.
func same(t *testing.T, want string, got fs.FS) {
	t.Helper()
	succeed(t, fs.WalkDir(os.DirFS(want), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		original, _ := os.ReadFile(filepath.Join(want, name))
		if copied, err := fs.ReadFile(got, name); err != nil || !bytes.Equal(copied, original) {
			t.Errorf("%s differs: %v", name, err)
		}
		return nil
	}))
}

func (w *world) testAWS(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, aws)
	at := func(site string, args ...string) string {
		return w.run(t, nil, aws, append([]string{"--endpoint-url", w.urls[site+"-s3"], "--ca-bundle", w.certificate(site), "s3"}, args...)...)
	}
	local, back := tree(t), t.TempDir()
	at(gridtest.North, "mb", "s3://aws")
	at(gridtest.North, "sync", local, "s3://aws/first")
	if again := at(gridtest.South, "sync", local, "s3://aws/first"); again != "" {
		t.Errorf("a second sync did this:\n%s", again)
	}
	at(gridtest.South, "mv", "--recursive", "s3://aws/first", "s3://aws/second")
	at(gridtest.North, "sync", "s3://aws/second", back)
	same(t, local, os.DirFS(back))
	onGrid, err := w.Client(gridtest.South).OpenDir(t.Context(), "/ada/aws/second")
	succeed(t, err)
	same(t, local, onGrid.FS(t.Context()))
	at(gridtest.South, "rb", "--force", "s3://aws")
}

func (w *world) testRclone(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "rclone")
	rclone := func(args ...string) string {
		return w.run(t, []string{
			"RCLONE_CONFIG=/dev/null", "RCLONE_S3_PROVIDER=Other", "RCLONE_S3_ENV_AUTH=true", "RCLONE_S3_ENDPOINT=" + w.urls["southmere-s3"],
			"RCLONE_CA_CERT=" + w.certificate(gridtest.South), "RCLONE_S3_UPLOAD_CUTOFF=6M", "RCLONE_RETRIES=1", "RCLONE_LOW_LEVEL_RETRIES=1",
		}, "rclone", args...)
	}
	local := tree(t)
	rclone("sync", local, ":s3:rclone/first")
	rclone("check", local, ":s3:rclone/first")
	// A write by another way in, which keeps the size, must not be hidden by the old checksum.
	file, err := w.Client(gridtest.North).OpenFile(t.Context(), "/ada/rclone/first/sub dir/größer", os.O_WRONLY, 0)
	succeed(t, err)
	_, err = file.WriteAt([]byte("changed"), 5)
	succeed(t, err)
	succeed(t, file.Close())
	if output := rclone("sync", "-v", local, ":s3:rclone/first"); !strings.Contains(output, "größer: Copied (replaced existing)") {
		t.Errorf("a second sync missed the change:\n%s", output)
	}
	rclone("move", ":s3:rclone/first", ":s3:rclone/second")
	rclone("check", "--download", local, ":s3:rclone/second")
	rclone("purge", ":s3:rclone")
}

func (w *world) testRestic(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "restic")
	at := func(site string, args ...string) {
		repository := "s3:" + w.urls[site+"-s3"] + "/restic"
		w.run(t, []string{"RESTIC_PASSWORD=x", "RESTIC_REPOSITORY=" + repository}, "restic", append(args, "--no-cache", "--cacert", w.certificate(site))...)
	}
	local, back := tree(t), t.TempDir()
	at(gridtest.North, "init")
	at(gridtest.North, "backup", local)
	succeed(t, os.Remove(filepath.Join(local, "sub dir/größer")))
	at(gridtest.South, "backup", local)
	at(gridtest.South, "forget", "--keep-last=1", "--prune", "--max-unused=0")
	at(gridtest.North, "check", "--read-data")
	at(gridtest.South, "restore", "latest", "--target", back)
	same(t, local, os.DirFS(filepath.Join(back, local)))
}

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
