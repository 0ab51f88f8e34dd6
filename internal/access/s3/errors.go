package s3

import (
	"errors"
	"net/http"

	"github.com/versity/versitygw/s3err"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/resolve"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// codes says what each kind of the grid's errors becomes. The word goes in Twinfs-Error.
var codes = map[wire.Kind]struct {
	status     int
	code, word string
}{
	wire.Invalid:      {http.StatusBadRequest, "InvalidArgument", ""},
	wire.NameTooLong:  {http.StatusBadRequest, "KeyTooLongError", ""},
	wire.TooLarge:     {http.StatusBadRequest, "EntityTooLarge", ""},
	wire.Unauthorized: {http.StatusForbidden, "InvalidAccessKeyId", ""},
	wire.AccessDenied: {http.StatusForbidden, "AccessDenied", ""},
	wire.NotPermitted: {http.StatusForbidden, "AccessDenied", ""},
	wire.Immutable:    {http.StatusForbidden, "AccessDenied", "immutable"},
	wire.OverQuota:    {http.StatusForbidden, "QuotaExceeded", "over-quota"},
	wire.NotFound:     {http.StatusNotFound, "NoSuchKey", ""},
	wire.Gone:         {http.StatusNotFound, "NoSuchKey", ""},
	wire.SymlinkLoop:  {http.StatusNotFound, "NoSuchKey", ""},
	wire.NotDirectory: {http.StatusConflict, "ObjectParentIsFile", ""},
	wire.IsDirectory:  {http.StatusConflict, "ExistingObjectIsDirectory", ""},
	wire.Exists:       {http.StatusConflict, "OperationAborted", ""},
	wire.Busy:         {http.StatusConflict, "OperationAborted", ""},
	wire.Changed:      {http.StatusPreconditionFailed, "PreconditionFailed", ""},
	wire.OverLimit:    {http.StatusServiceUnavailable, "SlowDown", ""},
	wire.TooManyOpen:  {http.StatusServiceUnavailable, "SlowDown", ""},
	wire.NoSpace:      {http.StatusInsufficientStorage, "InsufficientStorage", "no-space"},
	wire.ReadOnly:     {http.StatusServiceUnavailable, "ServiceUnavailable", "read-only"},
	wire.Unreachable:  {http.StatusServiceUnavailable, "ServiceUnavailable", "unreachable"},
	wire.NeedsCopy:    {http.StatusServiceUnavailable, "ServiceUnavailable", "unreachable"},
	wire.NeedsRepair:  {http.StatusServiceUnavailable, "ServiceUnavailable", "unreachable"},
	wire.StaleRefused: {http.StatusServiceUnavailable, "ServiceUnavailable", "stale"},
	wire.Unknown:      {http.StatusGatewayTimeout, "InternalError", "unknown-outcome"},
	wire.Damaged:      {http.StatusInternalServerError, "InternalError", "damaged"},
}

// translate returns the S3 error for any error, and the word for Twinfs-Error.
func translate(err error) (refusal s3err.S3Error, word string) {
	if own, ok := errors.AsType[s3err.S3Error](err); ok {
		return own, ""
	}
	kind := wire.ShownKind(err)
	if errors.Is(err, client.ErrUnknownOutcome) {
		kind = wire.Unknown
	}
	c, known := codes[kind]
	if !known {
		c.status, c.code = http.StatusInternalServerError, "InternalError"
	}
	return s3err.APIError{Code: c.code, Description: err.Error(), HTTPStatusCode: c.status}, c.word
}

func invalid(why string) error {
	return s3err.APIError{Code: "InvalidArgument", Description: why, HTTPStatusCode: http.StatusBadRequest}
}

func slowDown(why string) error {
	return s3err.APIError{Code: "SlowDown", Description: why, HTTPStatusCode: http.StatusServiceUnavailable}
}

func notImplemented(what string) error {
	return s3err.APIError{Code: "NotImplemented", Description: "twinfs does not support " + what, HTTPStatusCode: http.StatusNotImplemented}
}

// ifAbsent puts one of S3's errors in the place of one that says that a path leads to nothing.
func (x *exchange) ifAbsent(err error, instead s3err.ErrorCode) error {
	if x.isAbsent(err) {
		return s3err.GetAPIError(instead)
	}
	return err
}

// isAbsent is resolve.Absent, for an error that will go no further. It keeps the error's flag.
func (x *exchange) isAbsent(err error) bool {
	if errors.Is(err, client.ErrStale) {
		x.stale.Store(true)
	}
	return err != nil && resolve.Absent(err)
}
