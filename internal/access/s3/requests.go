package s3

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/twinfs/twinfs/internal/access/gateway"
)

// versitygw passes over whatever it does not know. So a request is refused here if any part of it would be ignored.

// unsupportedHeaders begin the names of those that versitygw would ignore, though their sender relies on them.
var unsupportedHeaders = []string{"x-amz-server-side-encryption", "x-amz-object-lock-", "x-amz-write-offset-bytes", "x-amz-rename-source", "x-amz-grant-"}

func isUnsupported(header string) bool {
	return slices.ContainsFunc(unsupportedHeaders, func(prefix string) bool { return strings.HasPrefix(header, prefix) })
}

// harmlessParameters are a presigned link's signature, and what says nothing of the change that it asks for.
var harmlessParameters = []string{
	"x-amz-algorithm", "x-amz-credential", "x-amz-date", "x-amz-expires", "x-amz-signedheaders", "x-amz-signature", "x-amz-security-token",
	"x-amz-content-sha256", "x-amz-sdk-checksum-algorithm", "x-amz-user-agent", "x-amz-request-payer",
}

// isHarmless reports whether an x-amz- parameter may be ignored, as versitygw will. Amazon's
// libraries make parameters of such headers when they presign a request.
func isHarmless(c fiber.Ctx, name, value string) bool {
	if c.Method() == fiber.MethodGet || c.Method() == fiber.MethodHead {
		return !isUnsupported(name)
	}
	// JavaScript's library gives every link the checksum of an empty body.
	return slices.Contains(harmlessParameters, name) || name == "x-amz-checksum-crc32" && value == "AAAAAA==" || onlyValues[name] == value && value != ""
}

// plainParameters are those with which a request is still about an object's contents.
var plainParameters = []string{"partNumber", "uploadId", "versionId"}

// checkRequest refuses what must not reach versitygw.
func checkRequest(c fiber.Ctx) error {
	header, query := &c.Request().Header, c.Request().URI().QueryArgs()
	for name := range header.All() {
		lower := strings.ToLower(string(name))
		if isUnsupported(lower) {
			return notImplemented("the header " + lower)
		}
	}
	if !gateway.IsStaleWish(c.Get(staleHeader)) {
		return invalid(staleHeader + " is either refuse or accept")
	}
	if c.Method() == fiber.MethodPost && len(header.MultipartFormBoundary()) > 0 {
		return notImplemented("uploading through a form; use a presigned PUT")
	}
	if utils.IsPresignedURLAuthV2(c) || strings.HasPrefix(c.Get("Authorization"), "AWS ") {
		return s3err.APIError{
			Code: "InvalidRequest", HTTPStatusCode: http.StatusBadRequest,
			Description: "Signature Version 2 is not supported; use AWS4-HMAC-SHA256, as boto3 does if its region is " + Region,
		}
	}
	if version := string(query.Peek("versionId")); version != "" && version != "null" {
		return invalid("objects have no version ids")
	}
	// Without these the request would be about the whole object.
	if changes := c.Method() == fiber.MethodPut || c.Method() == fiber.MethodDelete; changes {
		if query.Has("versionId") && len(query.Peek("versionId")) == 0 {
			return invalid("the version id is empty")
		}
		if (query.Has("uploadId") || query.Has("partNumber")) && len(query.Peek("uploadId")) == 0 {
			return invalid("the upload id is missing")
		}
	}
	// versitygw would take an unknown part of an object for the object itself.
	key, err := keyOf(c)
	if err != nil {
		return s3err.GetAPIError(s3err.ErrInvalidURI)
	}
	for name, value := range query.All() {
		switch name := string(name); {
		case name == "x-id":
		case strings.HasPrefix(strings.ToLower(name), "x-amz-"):
			if !isHarmless(c, strings.ToLower(name), string(value)) {
				return notImplemented(name + " as a parameter; send it as a header")
			}
		case key == "" && (c.Method() == fiber.MethodDelete || c.Method() == fiber.MethodPut): // likewise, it would delete or make the bucket
			return notImplemented("the parameter " + name)
		case key == "", slices.Contains(plainParameters, name), name == "tagging":
		case name == "torrent" || c.Method() == fiber.MethodPut || c.Method() == fiber.MethodDelete:
			return notImplemented("the parameter " + name)
		}
	}
	switch length := header.ContentLength(); {
	case isUpload(c):
	case length == -1:
		return s3err.GetAPIError(s3err.ErrMissingContentLength)
	case length > maxDocument:
		return s3err.GetMaxMessageLengthExceeded(maxDocument)
	}
	return nil
}

// A change is a set of the requests that change something.
type change uint8

const (
	putsObject change = 1 << iota
	copiesObject
	beginsUpload
	putsPart
	copiesPart
	completesUpload
	deletesObject
	changesOther

	anyChange = ^change(0)
	describes = putsObject | copiesObject | beginsUpload
	copies    = copiesObject | copiesPart
	saves     = putsObject | copiesObject | completesUpload
)

func changeOf(c fiber.Ctx) change {
	key, _ := keyOf(c)
	query, copying := c.Request().URI().QueryArgs(), c.Get("X-Amz-Copy-Source") != ""
	switch put, inUpload := c.Method() == fiber.MethodPut, query.Has("uploadId"); {
	case key == "" || query.Has("tagging"):
	case put && inUpload && copying:
		return copiesPart
	case put && inUpload:
		return putsPart
	case put && copying:
		return copiesObject
	case put:
		return putsObject
	case c.Method() == fiber.MethodPost && inUpload:
		return completesUpload
	case c.Method() == fiber.MethodPost && query.Has("uploads"):
		return beginsUpload
	case c.Method() == fiber.MethodDelete && !inUpload:
		return deletesObject
	}
	return changesOther
}

// heeded says which changes heed a header. A change is refused if it has a condition or an x-amz- header that it does not heed.
var heeded = map[string]change{
	"content-range": 0, "range": 0, "if-unmodified-since": 0, "if-modified-since": 0,
	"if-match": saves | deletesObject, "if-none-match": saves,
	"x-amz-if-match-size": deletesObject, "x-amz-if-match-last-modified-time": deletesObject,

	"x-amz-copy-source": copies, "x-amz-copy-source-range": copiesPart,
	"x-amz-copy-source-if-match": copies, "x-amz-copy-source-if-none-match": copies,
	"x-amz-copy-source-if-modified-since": copies, "x-amz-copy-source-if-unmodified-since": copies,

	"x-amz-tagging": describes, "x-amz-mp-object-size": completesUpload,
	// Clients repeat these on the other requests of an upload, where Amazon ignores them too.
	aclHeader: anyChange, "x-amz-metadata-directive": anyChange, "x-amz-tagging-directive": anyChange,

	// These are about the request itself, or about what no bucket here has.
	"x-amz-date": anyChange, "x-amz-content-sha256": anyChange, "x-amz-security-token": anyChange, "x-amz-user-agent": anyChange,
	"x-amz-api-version": anyChange, "x-amz-te": anyChange, "x-amz-trailer": anyChange, "x-amz-decoded-content-length": anyChange,
	"x-amz-sdk-checksum-algorithm": anyChange, "x-amz-expected-bucket-owner": anyChange, "x-amz-request-payer": anyChange,
	"x-amz-bypass-governance-retention": anyChange,
}

// onlyValues are the headers that are taken with one value, which asks for what is so anyway.
var onlyValues = map[string]string{
	"x-amz-storage-class": "STANDARD", "x-amz-object-ownership": "BucketOwnerEnforced", "x-amz-bucket-object-lock-enabled": "false",
}

// checkChange refuses a change with a header that versitygw would pass over. It would be
// made whatever its condition, or put a part of an object, or nothing, in the place of the whole.
func checkChange(c fiber.Ctx) error {
	if c.Method() == fiber.MethodGet || c.Method() == fiber.MethodHead {
		return nil
	}
	this := changeOf(c)
	for name, value := range c.Request().Header.All() {
		name, value := strings.ToLower(string(name)), string(value)
		by, known := heeded[name]
		switch only := onlyValues[name]; {
		case only != "" && value != "" && !strings.EqualFold(value, only):
			return notImplemented("any " + name + " but " + only)
		case only != "", strings.HasPrefix(name, "x-amz-meta-"), strings.HasPrefix(name, "x-amz-checksum-"):
		case name == aclHeader && value != "" && value != privateACL && value != neutralACL:
			return notImplemented("any ACL but " + privateACL + " and " + neutralACL + "; rights are the file system's")
		case !isWellFormed(c, name, value):
			return invalid("the header " + name + " is empty or garbled")
		case by&this == 0 && (known || strings.HasPrefix(name, "x-amz-")):
			return notImplemented("the header " + name + " on this request")
		}
	}
	return nil
}

// isWellFormed is false for a condition that versitygw would take for none.
func isWellFormed(c fiber.Ctx, name, value string) bool {
	switch name {
	case "if-match", "if-none-match", "x-amz-copy-source", "x-amz-copy-source-if-match", "x-amz-copy-source-if-none-match":
		return strings.Trim(value, `"`) != ""
	case "x-amz-trailer":
		return strings.HasSuffix(c.Get("X-Amz-Content-Sha256"), "-TRAILER")
	case "x-amz-if-match-size":
		return utils.ParseIfMatchSize(c) != nil
	case "x-amz-if-match-last-modified-time":
		return utils.ParsePreconditionDateHeader(value) != nil
	case "x-amz-copy-source-if-unmodified-since", "x-amz-copy-source-if-modified-since":
		_, err := time.Parse(time.RFC1123, value) // a date in the future is no condition, at Amazon either
		return err == nil || utils.ParsePreconditionDateHeader(value) != nil
	}
	return true
}
