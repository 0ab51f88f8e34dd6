package s3

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1700AListingLeavesOutNothingForWantOfRights(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, aws)
	gridtest.Need(t, "rclone")
	w, ctx := newWorld(t), t.Context()
	ada, bob := w.ClientOf("ada", gridtest.North), w.connect(t, w.keys["bob"])
	files := []string{"a", "private/f", "z"}
	for _, name := range files {
		succeed(t, ada.WriteFile(ctx, "/ada/partly/"+name, []byte(name), 0o644))
	}
	succeed(t, ada.Symlink(ctx, "../partly/private/f", "/ada/shared/link"))

	list := func(in awss3.ListObjectsV2Input) (keys []string, err error) {
		for pages := awss3.NewListObjectsV2Paginator(bob, &in); pages.HasMorePages(); {
			page, err := pages.NextPage(ctx)
			if err != nil {
				return keys, err
			}
			for _, o := range page.Contents {
				keys = append(keys, *o.Key)
			}
		}
		return keys, nil
	}
	for _, c := range []struct {
		in      awss3.ListObjectsV2Input
		keys    []string
		refused bool
	}{
		{awss3.ListObjectsV2Input{Bucket: usualBucket}, nil, true},
		{awss3.ListObjectsV2Input{Bucket: usualBucket, MaxKeys: new(int32(1))}, []string{"a"}, true},
		{awss3.ListObjectsV2Input{Bucket: usualBucket, Prefix: new("pri")}, nil, true},
		{awss3.ListObjectsV2Input{Bucket: usualBucket, StartAfter: new("private0")}, []string{"z"}, false},
		{awss3.ListObjectsV2Input{Bucket: usualBucket, Delimiter: new("/")}, []string{"a", "z"}, false},
		{awss3.ListObjectsV2Input{Bucket: new("shared")}, []string{"link"}, false},
	} {
		keys, err := list(c.in)
		named := codeOf(err) == "AccessDenied" && strings.Contains(err.Error(), `"private/"`)
		if !slices.Equal(keys, c.keys) || named != c.refused || !named && err != nil {
			t.Errorf("got %q and %v; want %q, refused: %v", keys, err, c.keys, c.refused)
		}
	}

	// Bob's mirrors date from when he could read everything.
	for bucket, kept := range map[string]string{"partly": "private/f", "shared": "link"} {
		for _, command := range [][]string{
			{aws, "--endpoint-url", w.urls["northgate-s3"], "--ca-bundle", w.certificate(gridtest.North), "s3", "sync", "--delete", "s3://" + bucket, "."},
			{"rclone", "sync", "--retries=1", ":s3:" + bucket, "."},
			{"rclone", "sync", "--retries=1", "--fast-list", ":s3:" + bucket, "."},
		} {
			mirror := t.TempDir()
			succeed(t, os.MkdirAll(filepath.Join(mirror, filepath.Dir(kept)), 0o755))
			succeed(t, os.WriteFile(filepath.Join(mirror, kept), []byte("private/f"), 0o644))
			cmd := exec.CommandContext(ctx, command[0], command[1:]...)
			cmd.Dir, cmd.Env = mirror, append(w.environment("bob", t.TempDir()), "RCLONE_CONFIG=/dev/null", "RCLONE_S3_PROVIDER=Other",
				"RCLONE_S3_ENV_AUTH=true", "RCLONE_S3_ENDPOINT="+w.urls["northgate-s3"], "RCLONE_CA_CERT="+w.certificate(gridtest.North))
			output, err := cmd.CombinedOutput()
			if left, _ := os.ReadFile(filepath.Join(mirror, kept)); err == nil || string(left) != "private/f" {
				t.Errorf("%q ended with %v, and left %q in %s\n%s", command, err, left, kept, output)
			}
		}
	}
}

func TestX1701APrivateFolderIsClosedOrRefused(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w, ctx := newWorld(t), t.Context()
	grid, ada, bob := w.ClientOf("ada", gridtest.North), w.connect(t, w.keys["ada"]), w.connect(t, w.keys["bob"])
	succeed(t, grid.Mkdir(ctx, "/ada/partly/team", 0o755))
	succeed(t, putObject(ctx, ada, "implied/f", ""))
	succeed(t, putObject(ctx, ada, "hers/", ""))
	succeed(t, grid.Chmod(ctx, "/ada/partly/hers", 0o777))
	for _, c := range []struct {
		who       *awss3.Client
		key, code string
		mode      fs.FileMode
	}{
		{ada, "new/", "OK", 0o700},
		{ada, "new/", "OK", 0o700},
		{ada, "implied/", "OK", 0o700},
		{ada, "private/", "OK", 0o700},
		{ada, "team/", "AccessDenied", 0o755},
		{bob, "hers/", "AccessDenied", 0o777},
	} {
		_, refusal := c.who.PutObject(ctx, &awss3.PutObjectInput{Bucket: usualBucket, Key: &c.key, ACL: types.ObjectCannedACLPrivate})
		info, err := grid.Stat(ctx, "/ada/partly/"+c.key)
		succeed(t, err)
		if codeOf(refusal) != c.code || info.Mode().Perm() != c.mode {
			t.Errorf("%s: got %s and mode %v, want %s and %v", c.key, codeOf(refusal), info.Mode(), c.code, c.mode)
		}
	}
}

func TestX1705ADirectoryThatHidesItsNamesOutlastsItsLastKey(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w, ctx := newWorld(t), t.Context()
	grid, ada := w.ClientOf("ada", gridtest.North), w.connect(t, w.keys["ada"])
	for mode, stays := range map[fs.FileMode]bool{0o711: true, 0o710: true, 0o751: true, 0o750: true, 0o700: true, 0o755: false} {
		succeed(t, grid.MkdirAll(ctx, "/ada/partly/drop", 0o755))
		succeed(t, errors.Join(grid.Chmod(ctx, "/ada/partly", mode), grid.Chmod(ctx, "/ada/partly/drop", mode)))
		succeed(t, putObject(ctx, ada, "drop/secret-name", ""))
		succeed(t, deleteObject(ctx, ada, "drop/secret-name"))
		if _, err := grid.Stat(ctx, "/ada/partly/drop"); (err == nil) != stays {
			t.Errorf("with mode %v, looking for it gives %v", mode, err)
		}
	}
}
