package s3

import (
	"os"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1361AChangeOfMetadataLeavesAWriterItsFile(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, s3, files := t.Context(), w.adaAt(t, gridtest.North), w.ClientOf("ada", gridtest.North)
	for key, acl := range map[string]types.ObjectCannedACL{"plain": "", "closed": types.ObjectCannedACLPrivate} {
		succeed(t, putObject(ctx, s3, key, "1"))
		name := "/ada/" + *usualBucket + "/" + key
		log, err := files.OpenFile(ctx, name, os.O_WRONLY|os.O_APPEND, 0)
		succeed(t, err)
		before, err := files.Stat(ctx, name)
		succeed(t, err)
		copied, err := s3.CopyObject(ctx, &awss3.CopyObjectInput{
			Bucket: usualBucket, Key: &key, CopySource: new(*usualBucket + "/" + key), ACL: acl,
			MetadataDirective: types.MetadataDirectiveReplace, Metadata: map[string]string{"note": "x"},
			TaggingDirective: types.TaggingDirectiveReplace, Tagging: new("a=b"),
		})
		succeed(t, err)
		head, err := s3.HeadObject(ctx, &awss3.HeadObjectInput{Bucket: usualBucket, Key: &key})
		succeed(t, err)
		tags, err := s3.GetObjectTagging(ctx, &awss3.GetObjectTaggingInput{Bucket: usualBucket, Key: &key})
		succeed(t, err)
		if head.Metadata["note"] != "x" || *head.ETag != *copied.CopyObjectResult.ETag || len(tags.TagSet) != 1 {
			t.Errorf("%s has the metadata %v, the ETag %s and %d tags", key, head.Metadata, *head.ETag, len(tags.TagSet))
		}
		after, err := files.Stat(ctx, name)
		succeed(t, err)
		if !after.ModTime().After(before.ModTime()) || (after.Mode() == 0o600) != (acl != "") {
			t.Errorf("%s has the mode %v, and its time went from %v to %v", key, after.Mode(), before.ModTime(), after.ModTime())
		}
		_, err = log.Write([]byte("2"))
		succeed(t, err)
		succeed(t, log.Close())
		if got := startOf(ctx, s3, key); got != "12" {
			t.Errorf("%s: a save was confirmed, and the object is %q", key, got)
		}
	}
}

func TestX1367ADirectoryThatWasGivenASpecialBitStays(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, s3, files := t.Context(), w.adaAt(t, gridtest.North), w.ClientOf("ada", gridtest.North)
	dir := "/ada/" + *usualBucket + "/shared"
	succeed(t, putObject(ctx, s3, "shared/f", "x"))
	succeed(t, files.Chmod(ctx, dir, os.ModeSetgid|0o755))
	succeed(t, putObject(ctx, s3, "shared/inheriting/f", "x"))
	succeed(t, deleteObject(ctx, s3, "shared/f"))
	succeed(t, deleteObject(ctx, s3, "shared/inheriting/f"))
	_, err := files.Stat(ctx, dir)
	succeed(t, err)
	if _, err := files.Stat(ctx, dir+"/inheriting"); err == nil {
		t.Error("one that only inherited the bit stayed too")
	}
}
