package s3

import (
	"os"
	"testing"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// The aws command changes the metadata of any object of 8 MiB or more in this way.
func TestX1430ACopyOntoItselfInPartsLeavesAWriterItsFile(t *testing.T) {
	knownbug.Open(t, "X1430")
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, s3, key := t.Context(), w.adaAt(t, gridtest.North), "log"
	succeed(t, putObject(ctx, s3, key, "1"))
	log, err := w.ClientOf("ada", gridtest.North).OpenFile(ctx, "/ada/"+*usualBucket+"/"+key, os.O_WRONLY|os.O_APPEND, 0)
	succeed(t, err)

	begun, err := s3.CreateMultipartUpload(ctx, &awss3.CreateMultipartUploadInput{Bucket: usualBucket, Key: &key, Metadata: map[string]string{"note": "x"}})
	succeed(t, err)
	one := new(int32(1))
	part, err := s3.UploadPartCopy(ctx, &awss3.UploadPartCopyInput{
		Bucket: usualBucket, Key: &key, UploadId: begun.UploadId, PartNumber: one, CopySource: new(*usualBucket + "/" + key),
	})
	succeed(t, err)
	_, err = s3.CompleteMultipartUpload(ctx, &awss3.CompleteMultipartUploadInput{
		Bucket: usualBucket, Key: &key, UploadId: begun.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: one, ETag: part.CopyPartResult.ETag}}},
	})
	succeed(t, err)

	_, err = log.Write([]byte("2"))
	succeed(t, err)
	succeed(t, log.Close())
	if got := startOf(ctx, s3, key); got != "12" {
		t.Errorf("a save was confirmed, and the object is %q", got)
	}
}

func TestX1431APrivateCopyOntoItselfLeavesAnotherUsersWriterItsFile(t *testing.T) {
	knownbug.Open(t, "X1431")
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t)
	ctx, s3, key := t.Context(), w.adaAt(t, gridtest.North), "log"
	name, admin := "/ada/"+*usualBucket+"/"+key, w.Client(gridtest.North)
	log, err := admin.OpenFile(ctx, name, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o666)
	succeed(t, err)
	succeed(t, admin.Chmod(ctx, name, 0o666))

	// To refuse it would be right too.
	_, refusal := s3.CopyObject(ctx, &awss3.CopyObjectInput{
		Bucket: usualBucket, Key: &key, CopySource: new(*usualBucket + "/" + key),
		ACL: types.ObjectCannedACLPrivate, MetadataDirective: types.MetadataDirectiveReplace,
	})

	_, err = log.Write([]byte("saved"))
	succeed(t, err)
	succeed(t, log.Close())
	if got := startOf(ctx, s3, key); got != "saved" {
		t.Errorf("the copy gave %v, then a save was confirmed, and the object is %q", refusal, got)
	}
}
