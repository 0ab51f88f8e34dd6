package s3

import (
	"bytes"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3err"
	"golang.org/x/sync/semaphore"
)

// A document is the body of any request but an upload. versitygw holds it in memory, and
// decodes it to as much as a hundred times its size.
const (
	// maxElements has room for the parts of an upload, each with a number, an ETag, a size and a checksum.
	maxElements = 6 * maxParts
	// maxAttributes is held against every equals sign, so it has room for those of keys and checksums.
	maxAttributes = 2 * maxElements
	// userDocuments is how many bytes of them a user may have at work.
	userDocuments = 2 << 20
	// maxCharge is all that one counts for: beyond it, those two are what bound the cost.
	maxCharge = userDocuments / 2
)

// isUpload reports whether a request's body is the contents of an object or a part.
func isUpload(c fiber.Ctx) bool {
	key, _ := keyOf(c)
	return c.Method() == fiber.MethodPut && key != "" && c.Get("X-Amz-Copy-Source") == "" && !c.Request().URI().QueryArgs().Has("tagging")
}

// admitDocument waits for room for a request's document, if it has one, and reads it.
func (x *exchange) admitDocument(c fiber.Ctx, room *semaphore.Weighted) error {
	charge := int64(min(c.Request().Header.ContentLength(), maxCharge))
	if charge <= 0 || isUpload(c) {
		return nil
	}
	if err := acquire(x.ctx, room, charge); err != nil {
		return err
	}
	x.atEnd(func() { room.Release(charge) })
	text := c.Request().Body()
	if bytes.Count(text, []byte("<"))-bytes.Count(text, []byte("</")) > maxElements || bytes.Count(text, []byte("=")) > maxAttributes {
		return s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	return nil
}
